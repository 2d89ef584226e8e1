#pragma once

#include <gtest/gtest.h>

#include "sim/payments.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

// The simulator's whole cluster, with a script in place of random faults. Seat 0 leads at first. The
// simulator's own checks run throughout. KEELHOLD_LOG=1 prints the log, and 2 every message too.
class Scenario : public testing::Test {
 protected:
  using Rule = std::function<bool(Seat from, Seat to, const PeerMessage&)>;

  // Not inline, so that each file of scenarios need not compile them.
  Scenario();
  ~Scenario() override;

  // Returns once the cluster serves. With the default period, no seat's turn comes.
  void begin(Seat seats = 4, Duration period = 16min, GatewayId gateways = 2);
  void begin(const Plan& plan);
  // With one door's process for each seat, as a cluster has by default. Scripts about ordering do without, so
  // that a seat is one process and one lane.
  void begin_with_doors(Duration period = 16min, GatewayId gateways = 2, u64 ring = limits::remembered_calls);
  // Returns before any process has started.
  void prepare(const Plan& plan);
  void TearDown() override;

  World& world() { return *world_; }
  Stage& stage() { return world_->stage; }
  SeatMachines& machines(Seat seat) { return *world_->seats[seat]; }
  Member& member() { return *world_->members[0]; }
  // The seat's incarnation in the newest roster.
  Process& replica(Seat seat);
  // Where the seat serves gateways: its first door, or else its replica.
  Process& door_of(Seat seat);
  ReplicaReport report(Seat seat) { return replica(seat).replica()->report(); }
  Incarnation seated(Seat seat) { return stage().watch.seated(seat); }
  Duration lease() { return world_->plan.shape.max_lease; }

  // Loses the messages between peers that match, until heal().
  void drop(Rule rule) { rules_.push_back(std::move(rule)); }
  void heal() { rules_.clear(); }
  // For good, and its successors too. To its warden it looks alive.
  void silence(Seat seat) { silenced_.insert(seat); }
  // The replica is faulty from now on: set its hooks.
  Process& take_over(Seat seat);
  Process& take_over_door(Seat seat);
  void rebuild(Seat seat);
  void restart(std::initializer_list<Seat> seats, Duration down_for = 100ms);

  // After a power cut from which a seat has not returned. None of `seats` votes, the alarm of each asks for
  // the operators' word, and they give it.
  [[nodiscard]] testing::AssertionResult waits_for_the_word(const std::vector<Seat>& seats);

  // Through the real gateway, which picks its own door.
  void pay();
  // Has seat 1 order reads, one for each block, until it has executed `height`.
  void order_blocks_through(Height height);
  // Straight to one door, over a connection that proves `key`.
  void submit(Seat door, const SigningKey& key, const Request& request);
  // What a door has said to submit(), unverified.
  std::optional<Result> result_of(const Request& request) const;
  // Has the replica put the request into its own lane, as if its sender had called.
  void inject(Process& process, const PublicKey& sender, const Request& request);

  [[nodiscard]] bool eventually(const std::function<bool()>& holds, Duration limit = 60s);
  // Waits until a replica of the seat sends such a message.
  template <class Kind>
  std::optional<Kind> next_from(Seat seat) {
    std::optional<Kind> sent;
    stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
      if (const Kind* found = as<Kind>(message); found != nullptr && from.lease().terms.seat == seat)
        sent = *found;
    };
    static_cast<void>(eventually([&] { return sent.has_value(); }));
    stage().on_send = nullptr;
    return sent;
  }
  bool was_executed(const Block& block);
  // One more payment; then everything is answered, and agrees with the journal and the model.
  testing::AssertionResult settles();

 private:
  std::unique_ptr<World> world_;
  std::unique_ptr<FakeRuntime> outsider_;
  std::map<PublicKey, std::unique_ptr<Caller>> callers_;
  std::map<Digest, Result> results_;
  std::vector<Rule> rules_;
  std::set<Seat> silenced_;
  CallerId last_injector_ = CallerId{1} << 48;
};

}  // namespace keelhold::sim
