#include "admin/membership.hpp"

#include "protocol/admitted_key.hpp"

namespace keelhold {
namespace {

std::optional<InstitutionId> member_named_by(const OperatorAction& action) {
  if (const auto* open = std::get_if<OpenAccounts>(&action)) return open->institution;
  if (const auto* admit = std::get_if<AdmitGateway>(&action)) return admit->institution;
  return std::nullopt;
}

bool is_admission(const JournalEntry& entry) {
  return entry.kind == EntryKind::admission && entry.outcome == Outcome::ok;
}

bool is_member(InstitutionId member, const Opening& opening, std::span<const JournalEntry> earlier) {
  return member < opening.institutions ||
         std::ranges::any_of(
             earlier,
             [&](const JournalEntry& entry) {
               const bool is_opening = entry.kind == EntryKind::opening && entry.outcome == Outcome::ok;
               return (is_opening || is_admission(entry)) && entry.debit == member;
             });
}

bool names_key(const Genesis& genesis, const PublicKey& key) {
  return key == genesis.clerk || std::ranges::count(genesis.operators, key) > 0 ||
         std::ranges::any_of(genesis.seats, [&](const SeatCharter& seat) {
           return key == seat.warden || std::ranges::count(seat.agents, key) > 0;
         });
}

// A key that was replaced or revoked counts too, since its holder still knows it.
Expected<> check_key(const AdmitGateway& admit, const MembershipCheck& check,
                     std::span<const JournalEntry> earlier) {
  const auto taken = [&](u64 gateway, u64 member) {
    return failure(
        "that key was admitted for gateway {} of institution {}, whose holder could then spend institution "
        "{}'s "
        "money. Have each member make its own",
        gateway, member, admit.institution);
  };
  if (names_key(check.genesis, admit.key))
    return failure("that key is an operator's, the clerk's or a machine's. Have the member make its own");
  for (std::size_t gateway = 0; gateway < check.first_gateway_keys.size(); ++gateway) {
    const u64 member = gateway % check.genesis.opening.institutions;
    if (check.first_gateway_keys[gateway] == admit.key && member != admit.institution)
      return taken(gateway, member);
  }
  for (const JournalEntry& entry : earlier) {
    if (is_admission(entry) && admitted_key(entry) == admit.key && entry.debit != admit.institution)
      return taken(entry.gateway, entry.debit);
  }
  return {};
}

}  // namespace

bool MembershipCheck::is_needed() const {
  const auto member = member_named_by(action);
  return std::holds_alternative<AdmitGateway>(action) ||
         (member && (is_new_member || *member >= genesis.opening.institutions));
}

Expected<> MembershipCheck::run(std::span<const JournalEntry> earlier) const {
  const auto member = member_named_by(action);
  if (!member) return {};
  const bool exists = is_member(*member, genesis.opening, earlier);
  if (!exists && !is_new_member)
    return failure("there is no institution {}. Check the number, or add --new-member to bring it in",
                   *member);
  if (exists && is_new_member)
    return failure("institution {} is a member already. Check the number, or leave --new-member out",
                   *member);
  const auto* admit = std::get_if<AdmitGateway>(&action);
  return admit != nullptr ? check_key(*admit, *this, earlier) : Expected<>();
}

}  // namespace keelhold
