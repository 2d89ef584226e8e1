#pragma once

#include "client/core/jitter.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// One gateway's opinion of the seats: an order from its own hash, so that gateways spread evenly, corrected
// by its own experience. The record is the seat's, so a hostile seat gains nothing by being rebuilt.
class SeatRanking {
 public:
  SeatRanking(const Cluster& cluster, Runtime& runtime, const PublicKey& own_key);

  // The seats to be connected to, best first.
  std::vector<Seat> in_order(Time now) const;
  // Lower is better.
  u64 rank(Seat seat) const { return seats_[seat].rank; }
  // When the seat last offended, if it is still shunned for that.
  std::optional<Time> shunned_since(Seat seat, Time now) const;
  bool has_strikes(Seat seat) const { return seats_[seat].strikes > 0; }
  bool is_doubted(Seat seat) const { return seats_[seat].doubt > 0; }

  // The seat failed where another did not. It gets no requests, for longer each time.
  void shun(Seat seat);
  // The seat may have failed. Answers in good time wear that off.
  void doubt(Seat seat);
  // Puts the seat last in order for a while, without blame.
  void demote(Seat seat, Duration duration);
  void demote_while_shunned(Seat seat);
  // The seat gave an answer in good time.
  void credit(Seat seat);

  void offer_changes(WakeTime& wake) const;

 private:
  struct Record {
    u64 rank = 0;
    u32 strikes = 0;
    u32 credits = 0;
    u32 doubt = 0;  // the credits that it takes to forget it
    Time shunned_at;
    Time shunned_until;
    Time demoted_until;
  };

  void limit_shunning(Seat newest, Time now);

  Runtime& runtime_;
  std::size_t most_shunned_;
  std::vector<Record> seats_;
};

}  // namespace keelhold
