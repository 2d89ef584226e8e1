#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Has every gateway call, read, follow its feed and ask again, at random. Accounts are few and poor, so that
// order matters.
class Workload {
 public:
  explicit Workload(World& world);

  // From here on only a trickle.
  void ease_off() { eased_ = true; }
  // Stops, and has each gateway pay once more and ask for whole statements and the rest of its feed.
  void finish();

 private:
  void act_later(Member& member);
  void act(Member& member);
  void ask_again(Member& member);
  CallContents draw_call(const Member& member);
  CallOperation draw_operation(const Member& member, bool is_atomic);
  Payment draw_payment(const Member& member);
  // A payment by routing number or an answer, once feeds have shown that the member is listed.
  std::optional<CallOperation> draw_routed(const Member& member, const Payment& payment);
  // A recent `ok` entry of that type, from any member's feed. With none, a made-up one.
  PageEntry draw_event(EntryType type);
  AccountId draw_account(std::optional<InstitutionId> owner);

  World& world_;
  Random& random_;
  std::map<MemberId, Listing> listings_;  // as some feed last showed them
  std::size_t pages_scanned_ = 0;
  bool eased_ = false;
  bool finished_ = false;
};

}  // namespace keelhold::sim
