#include "storage/vote_copy.hpp"

#include "base/overloaded.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

std::optional<VoteRecord> vote_record_in(const OrderingRecord& record) {
  return std::visit(Overloaded{[](const SharedBatch& /*batch*/) { return std::optional<VoteRecord>(); },
                               [](const auto& vote) { return std::optional<VoteRecord>(vote); }},
                    record);
}

Epoch epoch_of_vote(const VoteRecord& record) {
  return std::visit(Overloaded{[](const Lock& lock) { return lock.block.epoch; },
                               [](const auto& other) { return other.epoch; }},
                    record);
}

bool VoteCopy::join(const VoteBasis& basis) {
  const bool is_later = basis.executed > basis_.executed;
  if (is_later) {
    basis_.executed = basis.executed;
    basis_.chain = basis.chain;
  }
  basis_.checkpoint = std::max(basis_.checkpoint, basis.checkpoint);
  basis_.newest = std::max(basis_.newest, basis.newest);
  basis_.oldest = std::max({basis_.oldest, basis.oldest, basis_.newest - 1});
  epochs_.erase(epochs_.begin(), epochs_.lower_bound(basis_.oldest));
  return is_later;
}

bool VoteCopy::join(const VoteRecord& record) {
  const Epoch epoch = epoch_of_vote(record);
  if (epoch < basis_.oldest) return false;
  if (epoch > basis_.newest) join(VoteBasis{.newest = epoch});
  return std::visit([&](const auto& vote) { return epochs_[epoch].join(vote); }, record);
}

bool VoteCopy::join(const VotePiece& piece) {
  bool has_news = join(piece.basis);
  for (const VoteRecord& record : piece.records) has_news = join(record) || has_news;
  return has_news;
}

bool VoteCopy::EpochVotes::join(const EnteredView& entered) {
  if (entered.view <= view) return false;
  view = entered.view;
  return true;
}

bool VoteCopy::EpochVotes::join(const Reservation& later) {
  if (later <= reservation) return false;
  reservation = later;
  return true;
}

// As Agreement keeps them: a lock is dropped only for one that is a pipeline's depth higher.
bool VoteCopy::EpochVotes::join(const Lock& lock) {
  const Height height = lock.block.height;
  if (const auto known = locks.find(height); known != locks.end() && known->second.view >= lock.view)
    return false;
  locks.insert_or_assign(height, lock);
  locks.erase(locks.begin(), locks.upper_bound(locks.rbegin()->first - limits::pipeline_depth));
  return locks.contains(height);
}

VotePiece VoteCopy::whole() const {
  VotePiece piece{basis_};
  for (const auto& [epoch, votes] : epochs_) {
    piece.records.emplace_back(EnteredView{epoch, votes.view});
    if (votes.reservation != Reservation{}) piece.records.emplace_back(votes.reservation);
    for (const auto& [height, lock] : votes.locks) piece.records.emplace_back(lock);
  }
  return piece;
}

VotePiece VoteCopy::outline() const {
  VotePiece piece = whole();
  for (VoteRecord& record : piece.records) {
    if (auto* lock = std::get_if<Lock>(&record))
      *lock = {lock->view, {.epoch = lock->block.epoch, .height = lock->block.height}};
  }
  return piece;
}

bool VoteCopy::covers(const VotePiece& piece) const {
  return !VoteCopy(*this).join(piece);
}

}  // namespace keelhold
