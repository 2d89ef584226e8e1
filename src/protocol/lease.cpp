#include "protocol/lease.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

std::string_view name_of(Role role) {
  constexpr std::array names{"replica", "vault", "door"};
  return names.at(static_cast<std::size_t>(role));
}

std::optional<Role> role_named(std::string_view name) {
  for (const Role role : {Role::replica, Role::vault, Role::door})
    if (name == name_of(role)) return role;
  return {};
}

bool has_valid_slot(const LeaseTerms& terms) {
  return terms.role == Role::door ? terms.slot > 0 && terms.slot < limits::lanes_per_seat : terms.slot == 0;
}

Lease grant_lease(const Cluster& cluster, const SigningKey& warden, const LeaseTerms& terms) {
  return {terms, cluster.sign(warden, digest_of(terms))};
}

bool is_live(const Cluster& cluster, const Lease& lease, Time now) {
  const LeaseTerms& terms = lease.terms;
  // In this order, no date that a hostile warden signs can overflow.
  const bool has_started = terms.starts <= now + 2 * limits::clock_skew;
  return has_started && now < terms.expires && terms.expires <= terms.starts + cluster.genesis().max_lease;
}

bool is_older(const Lease& one, const Lease& other) {
  return std::tie(one.terms.incarnation, one.terms.number) <
         std::tie(other.terms.incarnation, other.terms.number);
}

}  // namespace keelhold
