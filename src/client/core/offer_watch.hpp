#pragma once

#include <map>

#include "client/core/gateway.hpp"

namespace keelhold {

// Finds how offers end. Only the proved feed says that: an offer whose time is up by this clock may have been
// accepted. The feed is read on from each offer, and readers that meet go on as one, so waiting for many
// costs no more than waiting for one.
class OfferWatch {
 public:
  OfferWatch(Runtime& runtime, Gateway& gateway) : runtime_(runtime), gateway_(gateway) {}
  OfferWatch(const OfferWatch&) = delete;
  OfferWatch& operator=(const OfferWatch&) = delete;

  // The position is that of a hold that the member is a party to. `done` gets the `ok` capture, void or
  // expiry that ended it, and runs once, later.
  void await_end(Position offer, Time deadline, OnRead<StatementLine> done);

 private:
  using SharedWaiter = std::shared_ptr<Waiter<ReadReply<StatementLine>>>;
  using Waiters = std::multimap<Position, SharedWaiter>;

  // Finds a place in the feed that is a little before the offer. Fetching each offer for that would take a
  // query each, and a gateway has few of those in flight.
  void place(Position offer, const SharedWaiter& waiter, Time deadline);
  void mark(const PageEntry& event);
  // No entry up to `after` has ended any of these offers.
  void read_on(SequenceNumber after, Waiters waiters);
  void take(SequenceNumber after, const ReadReply<FeedEvents>& page);

  Runtime& runtime_;
  Gateway& gateway_;
  std::map<SequenceNumber, Waiters> readers_;   // by where each has asked the feed to go on
  std::map<Position, SequenceNumber> open_to_;  // by offer: no entry up to there has ended it
  std::map<Position, SequenceNumber> marks_;    // of some recent events
  struct Unplaced {
    Position offer = 0;
    SharedWaiter waiter;
    Time deadline;
  };
  std::map<Position, std::vector<Unplaced>> fetches_;  // with the later offers that wait for each one's mark
};

}  // namespace keelhold
