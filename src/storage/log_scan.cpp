#include "storage/log_scan.hpp"

#include <deque>
#include <map>
#include <utility>

#include "base/overloaded.hpp"
#include "consensus/ordering.hpp"

namespace keelhold {
namespace {

// About a pipeline's worth of all lanes' batches.
constexpr std::size_t max_undecoded_votes = 1024;

// The first byte of a record is its index in LogRecord, and the second of a vote its index in OrderingRecord.
constexpr u8 log_start_tag = 0;
static_assert(std::is_same_v<std::variant_alternative_t<log_start_tag, LogRecord>, LogStart>);
constexpr u8 vote_tag = 1;
static_assert(std::is_same_v<std::variant_alternative_t<vote_tag, LogRecord>, OrderingRecord>);
constexpr u8 logged_block_tag = 2;
static_assert(std::is_same_v<std::variant_alternative_t<logged_block_tag, LogRecord>, LoggedBlock>);
constexpr u8 batch_tag = 0;
static_assert(std::is_same_v<std::variant_alternative_t<batch_tag, OrderingRecord>, SharedBatch>);

// Decoding a batch hashes it twice, and nearly all have been executed by a block that soon follows. So votes
// wait undecoded, in their order, until the file ends or they are too many.
class Scanner {
 public:
  LogScan scan(File& file, ScanVotes wanted) && {
    const auto visit = [&](ByteView record) {
      const bool is_wanted =
          wanted == ScanVotes::yes || record.front() == logged_block_tag || record.front() == log_start_tag;
      return !is_wanted || take_record(record);
    };
    scan_.end = read_frames(file, visit, &scan_.last_frame);
    if (!decode_votes(0)) scan_.end = LogEnd::other_release;
    std::erase_if(scan_.votes, [&](const OrderingRecord& vote) {
      const auto* batch = std::get_if<SharedBatch>(&vote);
      return batch != nullptr && is_executed(**batch);
    });
    return std::move(scan_);
  }

 private:
  // These two return false for what does not decode.
  bool take_record(ByteView bytes) {
    if (bytes.front() == vote_tag) {
      if (scan_.start && scan_.start->carried > 0) --scan_.start->carried;
      undecoded_.emplace_back(bytes.begin() + 1, bytes.end());
      return decode_votes(max_undecoded_votes);
    }
    auto record = decode<LogRecord>(bytes);
    if (!record) return false;
    std::visit(Overloaded{
                   [&](LogStart& start) { scan_.start = std::move(start); },
                   [](OrderingRecord& /*taken above*/) {},
                   [&](LoggedBlock& logged) {
                     raise_tips(executed_[logged.block.epoch], logged.block.tips);
                     scan_.blocks.push_back(std::move(logged));
                   },
                   [](FetchedBatch& /*found through its block*/) {},
               },
               *record);
    return true;
  }

  bool decode_votes(std::size_t left) {
    for (; undecoded_.size() > left; undecoded_.pop_front()) {
      const ByteView bytes = undecoded_.front();
      BatchHeader batch;
      if (!bytes.empty() && bytes.front() == batch_tag && codec::Reader(bytes.subspan(1)).read(batch) &&
          is_executed(batch)) {
        enter(batch.epoch);
        continue;
      }
      auto vote = decode<OrderingRecord>(bytes);
      if (!vote) return false;
      enter(epoch_of(*vote));
      scan_.votes.push_back(std::move(*vote));
    }
    return true;
  }

  // Only the last two epochs can be restored. A faulty warden can fill a file with many more.
  void enter(Epoch epoch) {
    if (epoch <= std::exchange(epoch_, epoch)) return;
    std::erase_if(scan_.votes, [&](const OrderingRecord& old) { return epoch_of(old) + 1 < epoch; });
  }

  // The votes rest on the file's blocks, so they need none of the batches that those have executed.
  bool is_executed(const BatchHeader& batch) const {
    const auto tips = executed_.find(batch.epoch);
    return tips != executed_.end() &&
           BatchId{batch.run, batch.number} <= tip_in(tips->second, batch.lane).id();
  }

  LogScan scan_;
  std::map<Epoch, Tips> executed_;
  std::deque<Bytes> undecoded_;
  Epoch epoch_;  // of the last vote that has left that queue
};

}  // namespace

LogScan scan_log_file(File& file, ScanVotes wanted) {
  return Scanner().scan(file, wanted);
}

}  // namespace keelhold
