// Kills, failed syncs and power cuts, at each of SQLite's writes. None may cost an outbox a key or make it
// read as damaged, since either would cost the gateway its number.

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "client/outbox_file.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

enum class Fault : u8 { kill, failed_sync, failed_syncs, failed_sync_and_kill };

// SQLite's file system, for as long as it lives. The real files are the page cache, and this knows what the
// disk has. As in Linux, a failed sync leaves its pages readable, and no later sync writes them.
class Disk {
 public:
  Disk() {
    disk = this;
    vfs_.zName = "disk";
    vfs_.xOpen = open;
    vfs_.xDelete = remove;
    sqlite3_vfs_register(&vfs_, /*makeDflt=*/1);
    const std::string parent = ::access("/dev/shm", W_OK) == 0 ? "/dev/shm/" : testing::TempDir();
    std::string name = parent + "keelhold-outbox-XXXXXX";
    directory_ = ::mkdtemp(name.data());
  }
  Disk(const Disk&) = delete;
  ~Disk() {
    sqlite3_vfs_unregister(&vfs_);
    sqlite3_vfs_register(real_, /*makeDflt=*/1);
    fs::remove_all(directory_);
  }

  fs::path path() const { return directory_ / "outbox"; }

  void plan(Fault fault, int calls_before) {
    fault_ = fault;
    calls_left_ = calls_before;
  }
  bool has_struck() const { return calls_left_ < 0; }
  void kill() { is_killed_ = true; }
  void start_process() { is_killed_ = fails_syncs_ = false; }

  // Of what was not synced, any part may have reached the disk.
  void cut_power(std::mt19937_64& random) {
    const u64 percent_written = random() % 3 * 50;
    std::erase_if(names_, [](const auto& name) { return !fs::exists(name.first); });
    if (random() % 2 == 0) names_ = synced_names_;
    synced_names_ = names_;
    fs::remove_all(directory_);
    fs::create_directory(directory_);
    for (const auto& [name, file] : names_) {
      std::erase_if(file->dirty, [&](std::size_t /*page*/) { return random() % 100 >= percent_written; });
      if (!file->dirty.empty()) file->write_back();
      file->cached = file->stored;
      std::ofstream(name, std::ios::binary) << file->stored;
    }
  }

 private:
  static constexpr std::size_t page_bytes = 4096;

  struct File {
    std::string cached;
    std::string stored;
    std::set<std::size_t> dirty;

    void write_back() {
      stored.resize(cached.size());
      for (const std::size_t page : std::exchange(dirty, {})) {
        const std::size_t at = page * page_bytes;
        if (at < cached.size()) stored.replace(at, page_bytes, cached, at, page_bytes);
      }
    }
  };

  struct Opened {
    std::shared_ptr<File> file;
    const sqlite3_io_methods* real = nullptr;
    sqlite3_io_methods methods{};
    bool syncs_directory = false;  // as SQLite does at the first sync of a journal or a log
  };

  // False if the call does nothing.
  bool passes(bool is_sync) {
    if (is_killed_) return false;
    if (fault_ != Fault::kill && !is_sync) return true;
    if (calls_left_-- == 0) {
      is_killed_ = fault_ == Fault::kill || fault_ == Fault::failed_sync_and_kill;
      fails_syncs_ = fault_ == Fault::failed_syncs;
      return false;
    }
    return !(is_sync && fails_syncs_);
  }

  static int open(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* handle, int flags, int* out_flags) {
    handle->pMethods = nullptr;
    if (disk->is_killed_) return SQLITE_CANTOPEN;
    // The outbox makes its file, empty and private, just before SQLite opens it.
    const bool is_new =
        name != nullptr && (!fs::exists(name) || (fs::is_empty(name) && !disk->names_.contains(name)));
    const int status = disk->real_->xOpen(disk->real_, name, handle, flags, out_flags);
    if (status != SQLITE_OK || name == nullptr) return status;
    if (is_new) disk->names_[name] = std::make_shared<File>();
    const bool syncs_directory = (flags & SQLITE_OPEN_CREATE) != 0 && (flags & SQLITE_OPEN_MAIN_DB) == 0;
    Opened& opened = disk->opened_[handle];
    opened = {disk->names_.at(name), handle->pMethods, *handle->pMethods, syncs_directory};
    opened.methods.xWrite = write;
    opened.methods.xTruncate = truncate;
    opened.methods.xSync = sync;
    handle->pMethods = &opened.methods;
    return status;
  }

  static int remove(sqlite3_vfs* /*vfs*/, const char* name, int syncs_directory) {
    if (!disk->passes(false)) return SQLITE_IOERR_DELETE;
    disk->names_.erase(name);
    if (syncs_directory != 0) disk->synced_names_ = disk->names_;
    return disk->real_->xDelete(disk->real_, name, 0);
  }

  static int write(sqlite3_file* handle, const void* bytes, int size, sqlite3_int64 offset) {
    if (!disk->passes(false)) return SQLITE_IOERR_WRITE;
    const Opened& opened = disk->opened_.at(handle);
    const auto start = static_cast<std::size_t>(offset);
    const auto count = static_cast<std::size_t>(size);
    std::string& cached = opened.file->cached;
    cached.resize(std::max(cached.size(), start + count));
    cached.replace(start, count, static_cast<const char*>(bytes), count);
    for (std::size_t page = start / page_bytes; page * page_bytes < start + count; ++page)
      opened.file->dirty.insert(page);
    return opened.real->xWrite(handle, bytes, size, offset);
  }

  static int truncate(sqlite3_file* handle, sqlite3_int64 size) {
    if (!disk->passes(false)) return SQLITE_IOERR_TRUNCATE;
    const Opened& opened = disk->opened_.at(handle);
    opened.file->cached.resize(static_cast<std::size_t>(size));
    return opened.real->xTruncate(handle, size);
  }

  static int sync(sqlite3_file* handle, int /*flags*/) {
    if (disk->is_killed_) return SQLITE_IOERR_FSYNC;
    Opened& opened = disk->opened_.at(handle);
    if (!disk->passes(true)) {
      if (disk->fault_ != Fault::kill) opened.file->dirty.clear();
      return SQLITE_IOERR_FSYNC;
    }
    opened.file->write_back();
    if (std::exchange(opened.syncs_directory, false)) disk->synced_names_ = disk->names_;
    return SQLITE_OK;
  }

  static inline Disk* disk = nullptr;
  sqlite3_vfs* real_ = sqlite3_vfs_find(nullptr);
  sqlite3_vfs vfs_ = *real_;
  fs::path directory_;
  std::map<std::string, std::shared_ptr<File>> names_;
  std::map<std::string, std::shared_ptr<File>> synced_names_;
  std::map<sqlite3_file*, Opened> opened_;
  Fault fault_ = Fault::kill;
  int calls_left_ = std::numeric_limits<int>::max();
  bool is_killed_ = false;
  bool fails_syncs_ = false;
};

// The processes that use one outbox, one after another.
class Lives {
 public:
  explicit Lives(Disk& disk) : disk_(disk) {}

  // False if the disk stopped it.
  bool live(int payments, bool is_killed) {
    disk_.start_process();
    OutboxFile file(disk_.path(), {}, 0);
    const bool has_finished = use(file, payments);
    EXPECT_FALSE(file.damage()) << file.damage()->message;
    if (is_killed) disk_.kill();
    return has_finished;
  }

 private:
  bool use(OutboxFile& file, int payments) {
    const auto contents = file.open();
    if (!contents) return false;
    EXPECT_GE(contents->next_id, sent_below_) << "it is behind the ledger";
    for (TransferId id = 1; id < contents->next_id; ++id)
      EXPECT_EQ(file.find(std::to_string(id)).value_or(std::vector<Transfer>{}).size(), 1U) << id;
    // A session opens, and whatever waited is sent.
    if (!file.commit({.state = contents->state})) return false;
    sent_below_ = contents->next_id;
    for (; payments > 0; --payments, ++sent_below_) {
      const Transfer transfer{sent_below_, 0, 1, 100, {}, 9};
      if (!file.commit({.to_save = {transfer}, .keys = {{std::to_string(transfer.id), {}, {transfer}}}}))
        return false;
    }
    return true;
  }

  Disk& disk_;
  TransferId sent_below_ = 1;
};

// From the making of the file on, through both switches of its journal's mode and a start after a kill. False
// if there are not that many calls.
bool strike(Disk& disk, Lives& lives, Fault fault, int call) {
  disk.plan(fault, call);
  for (const bool is_killed : {false, true, false}) {
    if (!disk.has_struck()) lives.live(1, is_killed);
  }
  return disk.has_struck();
}

void expect_to_survive_a_power_cut(Disk& disk, Lives& lives, std::mt19937_64& random) {
  disk.cut_power(random);
  EXPECT_TRUE(lives.live(1, /*is_killed=*/true));
  EXPECT_TRUE(lives.live(0, /*is_killed=*/true));
}

// The power is cut at once, or after one of the processes that follow.
void strike_everywhere(Fault fault, int least_calls) {
  std::mt19937_64 random(1);
  for (int lives_after = 0; lives_after <= 2; ++lives_after) {
    for (int call = 0; !testing::Test::HasFailure(); ++call) {
      SCOPED_TRACE(
          fmt::format("fault {} at call {}, then {} lives", static_cast<int>(fault), call, lives_after));
      Disk disk;
      Lives lives(disk);
      if (!strike(disk, lives, fault, call)) {
        EXPECT_GE(call, least_calls);
        break;
      }
      for (int life = 1; life <= lives_after; ++life) EXPECT_TRUE(lives.live(1, /*is_killed=*/life == 1));
      expect_to_survive_a_power_cut(disk, lives, random);
    }
  }
}

TEST(OutboxPower, AKillAndAPowerCutLoseNoKey) {
  strike_everywhere(Fault::kill, 100);
}

TEST(OutboxPower, AFailedSyncIsNotBelievedByTheNextProcess) {
  for (const Fault fault : {Fault::failed_sync, Fault::failed_syncs, Fault::failed_sync_and_kill})
    strike_everywhere(fault, 20);
}

TEST(OutboxPower, NorIsItIfThePowerFailsWhileThatProcessStarts) {
  std::mt19937_64 random(1);
  for (int sync = 0; !HasFailure(); ++sync) {
    for (int call = 0; !HasFailure(); ++call) {
      SCOPED_TRACE(fmt::format("sync {} fails, and the power at call {}", sync, call));
      Disk disk;
      Lives lives(disk);
      if (!strike(disk, lives, Fault::failed_sync_and_kill, sync)) return;
      disk.plan(Fault::kill, call);
      lives.live(0, /*is_killed=*/false);
      if (!disk.has_struck()) break;
      expect_to_survive_a_power_cut(disk, lives, random);
    }
  }
}

}  // namespace
}  // namespace keelhold
