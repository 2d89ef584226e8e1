#include "bench/fleet.hpp"

namespace keelhold::bench {

PayerOptions Fleet::payer_options(BookId book) {
  // The driver has a limit of its own.
  return {
      .book = book, .reach = max_key_lead + 1s, .has_only_new_keys = true, .max_operations = ~std::size_t{0}};
}

Gateway& Fleet::add(GatewayId id, const SigningKey& key, bool is_impatient) {
  const std::size_t index = members_.size();
  Member& member = members_.emplace_back(*this, id, key, is_impatient);
  if (is_impatient) member.impatience->attach(member.gateway);
  wakes_.push_back(never);
  member.sockets.attach(member.logic(), [this, index] { use(index); });
  return use(index);
}

Gateway& Fleet::use(std::size_t index) {
  Member& member = members_[index];
  if (!std::exchange(member.is_stirred, true)) stirred_.push_back(index);
  return member.gateway;
}

void Fleet::pay(std::size_t index, PayRequest request, BookPayer::OnAnswer done) {
  use(index);
  members_[index].payer.pay(std::move(request), never, std::move(done));
}

u64 Fleet::operations_resent() const {
  u64 total = 0;
  for (const Member& member : members_)
    total += member.impatience ? member.impatience->operations_resent() : 0;
  return total;
}

void Fleet::calm_down() {
  for (Member& member : members_) member.impatience->calm_down();
}

Time Fleet::poll() {
  const Time now = loop_.now();
  if (earliest_wake_ <= now) {
    earliest_wake_ = never;
    for (std::size_t index = 0; index < wakes_.size(); ++index) {
      if (wakes_[index] <= now) {
        use(index);
      } else {
        earliest_wake_ = std::min(earliest_wake_, wakes_[index]);
      }
    }
  }
  for (const std::size_t index : std::exchange(stirred_, {})) {
    Member& member = members_[index];
    member.is_stirred = false;
    runtime_.frozen = loop_.now();
    wakes_[index] = member.logic().poll();
    runtime_.frozen.reset();
    earliest_wake_ = std::min(earliest_wake_, wakes_[index]);
  }
  return earliest_wake_;
}

}  // namespace keelhold::bench
