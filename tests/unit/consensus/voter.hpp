#pragma once

#include "consensus/ordering.hpp"
#include "fakes/fake_process.hpp"

namespace keelhold {

// One real Ordering, in seat 1. The test plays the other six seats, with their keys. Seat v leads view v.
struct Voter : fakes::FakeProcess {
  static constexpr Epoch epoch{3};
  static constexpr Height start{100};
  static constexpr Height first = start + 1;
  // A quorum without this replica. Tests spoil the last one's part.
  static constexpr std::array<Seat, quorum> others{0, 2, 3, 4, 5};
  static constexpr Seat last = others.back();

  // Where a restart finds the records: as they were appended, or as a new log file would begin.
  enum class Log : u8 { appended, rewritten };

  explicit Voter(bool votes = true);
  void restart(Log log);

  void deliver(const Identity& from, const OrderingMessage& message);
  void execute_through(Height height);

  // Lists `batches`, which are consecutive in one lane.
  Summary summary(const std::vector<SharedBatch>& batches = {}) const;
  SharedSummary sign(const Identity& author, const Summary& summary) const;

  // A valid one, for a block that takes in a new batch. So no two are alike. Its proof ends with the last
  // seat.
  Proposal proposal(Height height = first, View view = {});
  // Signed and sent by the view's leader, or by `from`, and followed by a copy of its batch.
  void propose(Proposal proposal, const std::optional<Identity>& from = std::nullopt);
  void send_copies(const Block& block);
  void prepare(const Identity& from, const Ballot& ballot);
  // Proposes a new block, and has all the others prepare it.
  Proposal lock(Height height = first, View view = {});

  // Valid ones, from `others`.
  Lock lock_of(View view, const Block& block) const;
  SignedViewChange sign(const Identity& author, const ViewChange& change) const;
  // The last view change holds `locks`.
  NewView new_view(View view, const std::vector<Lock>& locks = {}) const;
  // The first `count` of the others ask for that view.
  void wish_for(View view, std::size_t count = quorum);

  bool has_prepared(const Ballot& ballot) const;
  bool has_committed(const Ballot& ballot) const;
  bool is_in(View view) const { return ordering->views().view() == view && ordering->views().in_view(); }
  // In any summary that it has sent.
  bool has_listed(const SharedBatch& batch) const;

  EpochTerms terms{epoch, start, Roster(seats, incarnation)};
  fakes::FakeOutlet outlet;
  std::optional<Ordering> ordering;
  std::map<Digest, SharedBatch> proposed_batches;
};

inline Ballot ballot_of(const Proposal& proposal) {
  return ballot_of(proposal.view, proposal.block);
}

}  // namespace keelhold
