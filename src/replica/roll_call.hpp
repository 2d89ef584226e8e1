#pragma once

#include "consensus/context.hpp"
#include "execution/block_chain.hpp"
#include "protocol/control_messages.hpp"
#include "storage/vote_copy.hpp"

namespace keelhold {

// The answers that an unsure replica has had from the other members of one epoch, and what follows from them.
//
// It may vote from view v on once f + 1 sure members, or all, have answered first from below v and then from
// v. Every quorum has a true member among those. So the first answers put v above every view in which a
// former process can have voted, and the second hold every lock that votes still in flight can complete.
class RollCall {
 public:
  RollCall(const Process& process, EpochTerms terms);

  // For a replica in `view`.
  CallRoll question(View view) const;
  void on_answer(const Lease& from, const RollAnswer& answer);

  // Nothing unless a replica that stands there may vote. Otherwise the locks that it must first add to `own`.
  std::optional<std::vector<Lock>> outcome(View view, const BlockChain& executed,
                                           const std::vector<Lock>& own) const;
  RollCallReport report(View view, const BlockChain& executed, const std::vector<Lock>& own) const;
  // A lock that was shown holds a vote of this seat's, which came after that reservation.
  bool shows_own_vote_after(const Reservation& latest) const;

 private:
  using Locks = std::map<Height, Lock>;

  // What one process has said.
  struct Member {
    PublicKey process{};
    std::optional<Time> heard_at;
    Memory memory = Memory::unsure;
    std::optional<View> first;       // in the present round
    std::optional<View> first_sure;  // in any round
    View view;                       // the latest
    BlockChain executed;             // by its first answer from that view

    bool has_moved() const { return (first && *first < view) || (first_sure && *first_sure < view); }
  };

  std::optional<View> earliest_view() const;
  Locks joined_with(const std::vector<Lock>& own) const;
  bool covers_own(const Locks& locks, Height executed) const;

  const Process& process_;
  EpochTerms terms_;
  Time began_ = process_.now();
  u64 round_ = 1;
  std::map<Seat, Member> others_;
  VoteCopy shown_;  // verified locks
};

}  // namespace keelhold
