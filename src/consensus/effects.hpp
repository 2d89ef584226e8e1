#pragma once

// The boundary of the consensus core. The core takes messages and the time, and returns all that it wants
// done as one value. It learns later which records have been synced, and how checks of signatures came out.

#include <bitset>
#include <utility>

#include "protocol/limits.hpp"
#include "protocol/ordering_messages.hpp"

namespace keelhold {

// "I will not vote in an earlier view."
struct EnteredView {
  Epoch epoch;
  View view;
};

// "I may have prepared blocks up to this height in this view." It is written ahead of the votes, so that no
// prepare vote waits for a sync.
struct Reservation {
  Epoch epoch;
  View view;
  Height through;

  auto operator<=>(const Reservation&) const = default;
  bool covers(const Ballot& ballot) const { return ballot.view == view && ballot.height <= through; }
};

// What a replica must never forget, because it has told others: where it may have cast prepare votes, the
// batches behind them, the locks behind its commit votes, and the view that it has reached.
using OrderingRecord = std::variant<SharedBatch, Reservation, Lock, EnteredView>;

using SeatSet = std::bitset<limits::seats>;

// Counts records from 1.
using LogMark = u64;
// Names a check of signatures, from 1.
using CheckId = u64;

struct Effects {
  // To those seats' members in the message's own epoch, or to whoever writes their lanes.
  enum class To : u8 { members, writers };
  struct Message {
    To to = To::members;
    SeatSet seats;
    OrderingMessage message;
  };

  struct RequestCheck {
    CheckId id = 0;
    SharedBatch batch;
    std::vector<u32> indexes;

    // The work itself, for any thread: the first of these requests that is not authentic.
    std::optional<u32> find_forgery(const Cluster& cluster) const;
  };

  std::vector<OrderingRecord> persist;  // in this order
  // At once: the core holds back whatever must wait for a sync.
  std::vector<Message> send;
  // In any order, and perhaps beyond the block that ends the epoch.
  std::vector<Block> decided;
  // Their signatures have not been checked.
  std::vector<Equivocation> equivocations;
  std::vector<RequestCheck> check_requests;
};

// Gathers the effects of one replica's epochs, and keeps track of those that have not completed.
class EffectQueue {
 public:
  // For the core.
  LogMark persist(OrderingRecord record);
  bool is_synced(LogMark mark) const { return mark != 0 && mark <= synced_; }
  // For the record of a vote: it is synced, and at the replica's witnesses too. A batch is only ever synced.
  bool is_saved(LogMark mark) const { return is_synced(mark) && mark <= witnessed_; }
  void send(Effects::Message message) { next_.send.push_back(std::move(message)); }
  void decide(const Block& block) { next_.decided.push_back(block); }
  void accuse(const Equivocation& proof) { next_.equivocations.push_back(proof); }
  CheckId check(SharedBatch batch, std::vector<u32> indexes);

  // For whoever carries them out.
  Effects take() { return std::exchange(next_, {}); }
  // Of the last record that has been asked for.
  LogMark last_mark() const { return last_mark_; }
  void on_synced(LogMark mark);
  void on_witnessed(LogMark mark) { witnessed_ = mark; }

 private:
  Effects next_;
  LogMark last_mark_ = 0;
  LogMark synced_ = 0;
  LogMark witnessed_ = 0;
  CheckId last_check_ = 0;
};

}  // namespace keelhold
