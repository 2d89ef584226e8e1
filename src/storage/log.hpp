#pragma once

#include <deque>
#include <map>

#include "storage/bad_files.hpp"
#include "storage/log_format.hpp"
#include "storage/resume_point.hpp"

namespace keelhold {

struct LogScan;

struct ExecutedBlock {
  Block block;
  std::vector<SharedBatch> batches;
  Digest chain_before{};  // as in LoggedBlock
};

// A replica's votes and executed blocks, on disk. Whatever is appended while one sync runs shares the next.
class Log {
 public:
  // A dropped file, to be written over. A sync that only overwrites changes none of the file system's own
  // records, and needs no zeros ahead.
  struct Spare {
    std::shared_ptr<File> file;
    u64 bytes = 0;
  };

  // One file. Jobs on Queue::log open it; others use it only for records that are synced.
  struct Handle {
    u64 number = 0;
    std::shared_ptr<File> file;
    bool is_named = false;
    Spare over;
    Height highest_block;
    Height start;  // the block that its start names
    bool seems_torn = false;
  };

  struct StoredBlock : LoggedBlock {
    std::shared_ptr<Handle> handle;
    LogMark mark = 0;

    std::size_t batch_bytes() const;
    // Blocks. Fails unless the block's tips vouch for every batch.
    Expected<ExecutedBlock> read() const { return read(0, batches.size()); }
    // Only the batches from `begin` to before `end`. Their last is checked against the one that follows it.
    Expected<ExecutedBlock> read(std::size_t begin, std::size_t end) const;
  };

  // What the newest file says, as the start of a new file would say it.
  struct Votes {
    LogStart start;
    std::vector<OrderingRecord> records;
  };

  Log(Runtime& runtime, Files& files) : runtime_(runtime), files_(files) {}

  // Lets other threads begin what read() would do. They only read.
  void begin_reading();
  // Once, at start-up. Finds the blocks in all files, and fails if the newest is missing, damaged or
  // unreadable, or if any is from another release. What it finds is durable by the time it returns.
  Expected<Votes> read();
  // Those that read() found. For a log that has lost votes: `keelhold recover` may need what is left of them.
  void keep_old_files();
  // Of those, the ones that may have held a block up to `height`. For a replica that has lost such a block:
  // damage to a file's last frame looks like a torn write, so no file can be said not to hold it.
  void keep_files_begun_below(Height height);
  // For the same replica, whose replay has ended at `reached`. If a file seems torn there, and the next one
  // was begun at a later block, the frame had been read back or synced before. So it is damaged.
  void report_lost_frame_after(Height reached);

  // Must come before the first append().
  void start_file(LogStart start, const std::vector<OrderingRecord>& records);
  LogMark append(const OrderingRecord& record);
  // A block is safe without this record, in the locks of f + 1 honest replicas, so it starts no sync itself.
  LogMark append(const ExecutedBlock& executed);

  LogMark last_mark() const { return appended_; }
  LogMark synced() const { return synced_; }
  bool is_synced(LogMark mark) const { return mark != 0 && mark <= synced_; }
  // The disk is far behind: execute no more for now.
  bool is_congested() const;
  Duration sync_time() const { return sync_time_; }
  Duration last_sync_time() const { return last_sync_time_; }

  // Nothing if the block is not held.
  const StoredBlock* find(Height height) const;
  // The first that is held above `height`, if any.
  const StoredBlock* find_above(Height height) const;
  bool is_readable(const StoredBlock& stored) const { return stored.mark <= synced_; }
  // Those below an installed checkpoint stay: this replica's votes have promised that it can serve them.
  void forget_blocks_above(Height executed);
  // Removes the files that hold nothing above `height`, but for one that the next file is written over.
  // After very many blocks, that takes several calls. Files that were begun before the block `unproven` stay.
  void drop_through(Height height, std::optional<Height> unproven = {});

  void on_read_failed(const StoredBlock& stored, const Error& error);
  ResumePoint& resume_point() { return resume_point_; }
  BadFiles& bad_files() { return bad_files_; }
  const BadFiles& bad_files() const { return bad_files_; }

  Time poll();

 private:
  struct Write {
    std::shared_ptr<Handle> handle;
    FrameBuilder frame;
    LogMark mark = 0;
    bool ends_start = false;  // once it is written, the file gets its name
    bool has_vote = false;
  };

  // Of the newest file.
  struct Zeros {
    u64 end = 0;
    u64 min_room = 0;  // more are written once fewer than this lie ahead
    u64 last_vote_end = 0;
  };

  struct Reading;

  Expected<> take_file(const std::shared_ptr<Handle>& handle, LogScan& scan, Votes* votes);
  void remember(StoredBlock stored);
  void add(const OrderingRecord& record);
  Extent take_extent_of(const SharedBatch& batch);
  Extent add_to_frame(LogRecord record);
  void close_frame();
  void write_next();
  void write_zeros_ahead(u64 end);
  void retire(std::shared_ptr<Handle> handle);

  Runtime& runtime_;
  Files& files_;
  std::shared_ptr<Reading> reading_;
  BadFiles bad_files_{runtime_, files_};
  ResumePoint resume_point_{files_};
  std::deque<std::shared_ptr<Handle>> handles_;
  u64 kept_through_ = 0;            // no file up to this number is removed
  std::deque<StoredBlock> blocks_;  // by increasing height, with gaps for damage and installed checkpoints
  // Those in the newest file that have not been executed.
  std::map<std::weak_ptr<const Batch>, Extent, std::owner_less<>> batches_;

  bool is_making_spare_ = false;
  Spare spare_;
  Zeros zeros_;

  std::optional<FrameBuilder> open_frame_;
  bool frame_has_vote_ = false;
  Time close_frame_at_ = never;
  std::deque<std::shared_ptr<Write>> writes_;  // the first may be running
  bool writing_ = false;
  LogMark appended_ = 0;
  LogMark synced_ = 0;
  LogMark newest_file_mark_ = 0;
  Duration sync_time_{};
  Duration last_sync_time_{};
};

}  // namespace keelhold
