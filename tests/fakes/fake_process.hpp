#pragma once

// For tests that hand one part of a replica its inputs directly. It needs the ordering library.

#include "consensus/checks.hpp"
#include "consensus/view_change.hpp"
#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"
#include "protocol/links.hpp"

namespace keelhold::fakes {

// The keys of a cluster of seven seats. With four, f + 1 and 2f are one number, and a mix-up would not show.
struct SevenSeats {
  static constexpr Seat seats = 7;
  static constexpr Seat f = 2;
  static constexpr Seat quorum = 2 * f + 1;
  static constexpr Duration short_lease = 1s;

  explicit SevenSeats(Incarnation members) : incarnation(members) {}

  Identity member(Seat seat) const { return keys.identity(seat, Role::replica, incarnation); }
  Identity successor(Seat seat) const { return keys.identity(seat, Role::replica, incarnation + 1); }
  Identity predecessor(Seat seat) const { return keys.identity(seat, Role::replica, incarnation - 1); }
  Identity vault(Seat seat) const { return keys.identity(seat, Role::vault, incarnation); }
  // Another process of the member, whose lease ends `short_lease` after the start of time.
  Identity expiring(Seat seat) const {
    return keys.identity(seat, Role::replica, incarnation,
                         start_of_time + short_lease - cluster.genesis().max_lease);
  }

  template <class T>
  Endorsement endorse(const Identity& signer, const T& subject) const {
    return signer.endorse(cluster, digest_of(subject));
  }

  // Where the lane of that seat's member begins.
  Tip opening(Seat seat) const { return {{seat}, {member(0).lease.terms.number, 1}}; }
  // A payment of 1 by gateway 0.
  SharedBatch batch_after(Epoch epoch, const Tip& parent, Amount amount = 1) {
    return make_batch(header_after(epoch, parent), {keys.request(0, {MakeTransfer{0, 1, amount}})});
  }

  TestCluster keys{{.seats = seats}};
  const Cluster& cluster = keys.cluster();
  Incarnation incarnation;
};

// A replica process in seat 1, without the replica.
struct FakeProcess : SevenSeats {
  static constexpr Seat own_seat = 1;

  FakeProcess() : SevenSeats(Incarnation{2}) {}

  // Lets jobs finish, and whatever `runtime` drives act on them.
  void settle(Duration duration = 20ms) {
    runtime.wake();
    scheduler.run_for(duration);
  }

  Scheduler scheduler;
  FakeRuntime runtime{scheduler};
  Identity identity = member(own_seat);
  Verifier verifier{cluster};
  DelayGauge gauge{cluster, own_seat};
  TagKeys tag_keys{cluster, identity, runtime};
  Process process{cluster, identity, runtime, verifier, gauge, tag_keys};
};

// Keeps what is sent to peers, once however many it goes to.
struct FakePeerLinks final : PeerLinks {
  void send(std::span<const PeerId> /*peers*/, const PeerMessage& message) override {
    messages.push_back(message);
  }

  template <class Family, class Message>
  std::vector<Message> sent() const {
    std::vector<Message> found;
    for (const PeerMessage& message : messages) {
      if (const auto* one = std::get_if<Message>(std::get_if<Family>(&message))) found.push_back(*one);
    }
    return found;
  }

  std::vector<PeerMessage> messages;
};

// Keeps all that ordering does. Records count as synced at once, except between hold_syncs() and sync().
class FakeOutlet {
 public:
  // Carries out what has gathered in `queue`. True if records have been synced, so that a poll is due.
  bool take_effects(const Process& process, const OnRequestsChecked& on_checked = {}) {
    Effects effects = queue.take();
    for (Effects::Message& outgoing : effects.send) messages.push_back(std::move(outgoing.message));
    std::ranges::move(effects.persist, std::back_inserter(records));
    std::ranges::move(effects.decided, std::back_inserter(decided));
    std::ranges::move(effects.equivocations, std::back_inserter(equivocations));
    start_checks(process, effects, on_checked);
    if (holds_syncs_ || records.empty() || queue.is_synced(records.size())) return false;
    queue.on_synced(records.size());
    queue.on_witnessed(records.size());
    return true;
  }

  void hold_syncs() { holds_syncs_ = true; }
  void sync() { holds_syncs_ = false; }

  template <class Message>
  std::vector<Message> sent() const {
    std::vector<Message> found;
    for (const OrderingMessage& message : messages) {
      if (const auto* one = std::get_if<Message>(&message)) found.push_back(*one);
    }
    return found;
  }

  EffectQueue queue;
  std::vector<OrderingMessage> messages;
  std::vector<OrderingRecord> records;
  std::vector<Block> decided;
  std::vector<Equivocation> equivocations;

 private:
  bool holds_syncs_ = false;
};

}  // namespace keelhold::fakes
