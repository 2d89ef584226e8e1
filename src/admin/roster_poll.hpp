#pragma once

#include <map>
#include <set>

#include "client/core/tool_shell.hpp"
#include "client/core/trust.hpp"

namespace keelhold {

// Asks every replica and door that it knows or hears of for its newest attested header. It is for tools that
// cannot have a read ordered, since they have no key or must work without a quorum. A seat counts only if its
// replica answers, over a connection that proved the key of its live lease: any number of doors may be
// hostile. A replica with doors lets only staff in, so any other key relies on one honest door.
class RosterPoll final : public DoorLogic {
 public:
  RosterPoll(Trust& trust, ToolShell& shell, const SigningKey& key);

  // 2f + 1 seats have answered. So header() is no older than any that 2f + 1 seats had attested before.
  bool is_complete() const { return answered_.size() >= trust_.cluster().quorum(); }
  const std::optional<BlockHeader>& header() const { return header_; }

  void on_door_up(DoorId door, const PublicKey& key) override;
  void on_door_down(DoorId door) override { doors_.erase(door); }
  void on_door_message(DoorId door, FromDoor message) override;
  Time poll() override { return never; }

 private:
  struct Door {
    PublicKey key{};
    std::optional<LeaseTerms> terms;  // once it has greeted
  };

  void dial_added_hosts(std::span<const Lease> leases);

  Trust& trust_;
  Runtime& runtime_;
  std::unique_ptr<ToolShell::Links> links_;
  std::map<DoorId, Door> doors_;
  std::map<Seat, std::set<Address>> added_;  // dialled because a lease named them
  std::set<Seat> answered_;
  std::optional<BlockHeader> header_;
};

}  // namespace keelhold
