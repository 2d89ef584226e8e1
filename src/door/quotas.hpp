#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "door/fair_queue.hpp"
#include "protocol/request.hpp"

namespace keelhold {

// The one currency in which a door charges for work. A unit is one operation of a large request.
namespace price {
inline constexpr std::size_t message = 6;  // reading it, and sending a reply or a refusal
inline constexpr std::size_t query = 25;   // a probe, or a question about history
inline constexpr std::size_t signature_check = 25;
inline constexpr std::size_t handshake = 50;
// A block that is made for one request, or a lane that a forgery holds up.
inline constexpr std::size_t block = 1000;
}  // namespace price

// Whose quota is charged.
struct Payer {
  u32 member = 0;
  u32 gateway = 0;
  bool may_borrow = true;  // capacity that nobody else uses
};

// All of a door's fairness. Each member has a quota of units for each round trip, which its gateways divide
// equally, so more keys buy no more.
//
// A request holds its price until it has been executed, and waits here while its member's quota is taken. So
// a member's backlog is never ahead of anybody else, and a quick cluster serves it quickly. Work that is done
// on arrival, such as a handshake, is a debt that the gateway pays off at its part of the same rate. Backlog
// and debt together say how far a gateway is ahead of its quota, and that one figure decides when it is
// throttled, when it is refused, and when it is told to come back.
//
// The quota grows while members that ask for little are served promptly, and is halved when they are not.
class Quotas {
 public:
  struct Ticket {
    Payer payer;
    std::size_t cost = 0;
  };

  struct Item : Ticket {
    Request request;
    Digest digest{};
  };

  explicit Quotas(Runtime& runtime) : runtime_(runtime) {}

  void set_quorum_delay(Duration delay) { quorum_delay_ = delay; }
  // What a request spends in the lane while the cluster keeps up.
  Duration round_trip_target() const;

  // For work that has been done already.
  void charge(const Payer& payer, std::size_t cost);
  // For how long nothing more should be read from the payer. A queue only orders what has been read, and a
  // refusal costs about as much as an answer.
  Duration throttle_for(const Payer& payer) const;
  // Nothing unless the payer is so far ahead that it is to be refused.
  std::optional<Duration> retry_after(const Payer& payer) const;

  // Its member's quota is taken by requests that have started.
  bool is_held(const Payer& payer) const;
  // Whether it need not queue.
  bool may_start(const Ticket& ticket) const;
  void push(Item item);
  // The request whose turn it is. The caller starts it.
  std::optional<Item> pop();
  void start(const Ticket& ticket);
  // With the time that it spent in the lane, if it was executed.
  void finish(const Ticket& ticket, std::optional<Duration> round_trip = {});

 private:
  struct Gateway {
    std::size_t backlog = 0;
    Time in_debt_until;
  };

  struct Member {
    std::size_t in_flight = 0;
    std::size_t backlog = 0;
    bool is_held = false;
    boost::unordered_flat_map<u32, Gateway> gateways;  // those with a backlog or a recent debt
  };

  // How far a gateway is ahead of its quota.
  struct Lead {
    Duration backlog{};
    Duration debt{};
  };

  // By member, size and gateway. Without the second, a single payment would wait for a file from each of its
  // member's other gateways.
  using Waiting = FairQueue<Item, FairQueue<Item, FairQueue<Item, FifoQueue<Item>>>>;

  std::size_t quota_for(std::size_t units_per_ms) const;
  std::size_t quota_min() const;
  std::size_t quota_of(const Payer& payer, const Member& member) const;
  Duration time_for(std::size_t cost, const Payer& payer, const Member& member) const;
  Lead lead_of(const Payer& payer) const;
  void set_in_flight(const Payer& payer, Member& member, std::size_t in_flight);
  void review(Time now);

  Runtime& runtime_;
  Duration quorum_delay_{};
  boost::unordered_flat_map<u32, Member> members_;
  Waiting waiting_;
  std::size_t spread_load_ = 0;  // in flight, counting only so much of each member's
  std::size_t quota_ = 0;
  Time reviewed_at_;
  bool was_used_up_ = false;  // since then, by a member that may borrow
  // Since then, the requests of members that ask for little.
  u64 prompt_ = 0;
  u64 late_ = 0;
};

}  // namespace keelhold
