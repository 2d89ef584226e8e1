#include "client/sqlite_outbox.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "io/descriptor.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Forgetting is not urgent, so it waits for a save to share a sync with, or for this many.
constexpr std::size_t most_uncommitted_forgets = 1024;

// A finished copy of a damaged outbox's intact rows. While it exists, the outbox itself may be half moved.
fs::path rescued_copy_of(const fs::path& path) {
  return path.string() + ".rescued";
}

Expected<bool> is_present(const fs::path& path) {
  std::error_code error;
  const bool is_there = fs::exists(path, error);
  if (error) return failure("cannot look for {}: {}", path.string(), error.message());
  return is_there;
}

Expected<> rename_if_present(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0 && errno != ENOENT)
    return system_failure("cannot rename", from.string());
  const fs::path parent = to.has_parent_path() ? to.parent_path() : ".";
  const Descriptor directory(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || ::fsync(directory.get()) != 0) return system_failure("cannot sync", parent.string());
  return {};
}

// Can be run again after a crash at any step. Returns the damaged file's new name.
Expected<fs::path> replace_with_rescued_copy(const fs::path& path) {
  const auto is_in_place = is_present(path);
  KEELHOLD_TRY(is_in_place);
  const auto aside_as = [&](int number) { return fmt::format("{}.damaged-{}", path.string(), number); };
  std::error_code error;
  int taken = 0;
  while (fs::exists(aside_as(taken + 1), error)) ++taken;
  const std::string aside = aside_as(*is_in_place ? taken + 1 : taken);
  // The log goes first, since a new file must never meet the old one's log.
  for (const char* suffix : {"-wal", ""})
    KEELHOLD_TRY(rename_if_present(path.string() + suffix, aside + suffix));
  KEELHOLD_TRY(rename_if_present(rescued_copy_of(path), path));
  return aside;
}

// Intact rows need not fit together. A payment that has lost its key would be paid by a release and again by
// a retry. One that has lost the record of its release, or that a stale page has brought back, would be
// released although its key reads `discarded`. So a payment stays only if its key still leads to it.
OutboxFile::Changes keep_what_fits(OutboxFile::IntactRows rows,
                                   const std::function<void(const Transfer&)>& on_discarded) {
  std::map<std::string, TransferId> records;
  for (const OutboxFile::Keyed& keyed : rows.keys) {
    if (keyed.saved == never) records.emplace(keyed.key, keyed.transfers.at(0).id);
  }
  // As a retry does. A release gives a higher id, so this ends.
  const auto follow = [&](TransferId id) {
    while (records.contains(release_key(id))) id = records.at(release_key(id));
    return id;
  };
  std::set<TransferId> unreached;
  for (const auto& [transfer, has_key] : rows.waiting) {
    if (has_key) unreached.insert(transfer.id);
  }
  for (const OutboxFile::Keyed& keyed : rows.keys) {
    if (keyed.saved == never) continue;
    for (const Transfer& named : keyed.transfers) unreached.erase(follow(named.id));
  }

  OutboxFile::Changes kept{.keys = std::move(rows.keys)};
  for (const auto& [transfer, has_key] : rows.waiting) {
    const bool was_dealt_with = records.contains(held_key(transfer.id)) || follow(transfer.id) != transfer.id;
    if (was_dealt_with) continue;
    if (!unreached.contains(transfer.id)) {
      kept.to_save.push_back(transfer);
      continue;
    }
    kept.keys.push_back({held_key(transfer.id), never, {transfer}});
    if (on_discarded) on_discarded(transfer);
  }
  return kept;
}

}  // namespace

std::string release_key(TransferId id) {
  return fmt::format("release of {}", id);
}

std::string held_key(TransferId id) {
  return fmt::format("held as {}", id);
}

struct SqliteOutbox::Shared {
  OutboxFile file;
  std::mutex mutex;  // the outbox's destructor commits too
};

Expected<std::unique_ptr<SqliteOutbox>> SqliteOutbox::open(Runtime& runtime, const fs::path& path,
                                                           const Cluster& cluster, GatewayId gateway,
                                                           TransferId least_id) {
  const auto is_half_rescued = is_present(rescued_copy_of(path));
  KEELHOLD_TRY(is_half_rescued);
  if (*is_half_rescued) {
    return failure(
        "`keelhold outbox resume` was cut short: run it again. If you have since put an intact outbox in "
        "place, delete {} instead",
        rescued_copy_of(path).string());
  }
  const std::shared_ptr<Shared> shared(new Shared{{path, cluster.ledger_id(), gateway}});
  auto contents = shared->file.open();
  if (!shared->file.damage()) KEELHOLD_TRY(contents);
  std::unique_ptr<SqliteOutbox> outbox(new SqliteOutbox(runtime, shared));
  outbox->damage_ = shared->file.damage();
  if (contents) outbox->recovered_ = std::move(*contents);
  outbox->recovered_.next_id = std::max(outbox->recovered_.next_id, least_id);
  return outbox;
}

Expected<std::optional<fs::path>> SqliteOutbox::set_aside_if_damaged(
    const fs::path& path, const Cluster& cluster, GatewayId gateway,
    const std::function<void(const Transfer&)>& on_discarded) {
  const auto is_half_rescued = is_present(rescued_copy_of(path));
  KEELHOLD_TRY(is_half_rescued);
  if (*is_half_rescued) return replace_with_rescued_copy(path);
  OutboxFile old(path, cluster.ledger_id(), gateway);
  const auto checked = old.open().and_then([&](const OutboxContents& /*contents*/) { return old.check(); });
  if (!old.damage()) return checked.map([] { return std::optional<fs::path>(); });
  auto intact = old.intact_rows();
  KEELHOLD_TRY(intact);
  old.close();
  // The copy is finished under another name, so that after a crash or on a full disk this can be run again.
  const fs::path copy = path.string() + ".rescuing";
  const fs::path copys_log = copy.string() + "-wal";
  std::error_code error;
  for (const fs::path& left_over : {copys_log, copy}) {
    fs::remove(left_over, error);
    if (error) return failure("cannot remove {}: {}", left_over.string(), error.message());
  }
  OutboxFile fresh(copy, cluster.ledger_id(), gateway);
  KEELHOLD_TRY(fresh.open());
  KEELHOLD_TRY(fresh.commit(keep_what_fits(std::move(*intact), on_discarded)));
  // Keys may be missing, so it must not pass for an outbox that knows all of some process's payments.
  KEELHOLD_TRY(fresh.commit({.state = OutboxState{}}));
  fresh.close();
  if (fs::exists(copys_log, error) || error)
    return failure("cannot finish {}: check its disk", copy.string());
  KEELHOLD_TRY(rename_if_present(copy, rescued_copy_of(path)));
  return replace_with_rescued_copy(path);
}

SqliteOutbox::~SqliteOutbox() {
  *is_alive_ = false;
  const std::scoped_lock lock(shared_->mutex);
  // If this fails, the caller is told those verdicts once more. A save that is given up here may be a
  // release, whose held payment must then stay.
  if (!changes_.to_forget.empty() && on_saved_.empty()) (void)shared_->file.commit(changes_);
  // A job that has not run yet shares the file, and must not keep it locked.
  shared_->file.close();
}

void SqliteOutbox::save(std::span<const Transfer> transfers, std::function<void()> saved) {
  changes_.to_save.insert(changes_.to_save.end(), transfers.begin(), transfers.end());
  if (keyed_) {
    keyed_->transfers.assign(transfers.begin(), transfers.end());
    changes_.keys.push_back(*std::exchange(keyed_, {}));
  }
  on_saved_.push_back(std::move(saved));
  commit_if_due();
}

void SqliteOutbox::save_state(const OutboxState& state, std::function<void()> saved) {
  changes_.state = state;
  on_saved_.push_back(std::move(saved));
  commit_if_due();
}

void SqliteOutbox::forget(TransferId id) {
  changes_.to_forget.push_back(id);
  // What save_under() forgets goes into the same commit as what it saves.
  if (!keyed_) commit_if_due();
}

Expected<> SqliteOutbox::save_under(std::string key, Time ledger_time,
                                    const std::function<Expected<>()>& call) {
  const Time now = runtime_.now();
  changes_.oldest_kept = std::min(now, ledger_time) - key_lifetime;
  return save_as({std::move(key), std::max(now, ledger_time)}, call);
}

Expected<> SqliteOutbox::save_for_ever_under(std::string key, const std::function<Expected<>()>& call) {
  return save_as({std::move(key), never}, call);
}

Expected<> SqliteOutbox::save_as(OutboxFile::Keyed keyed, const std::function<Expected<>()>& call) {
  keyed_ = std::move(keyed);
  auto called = call();
  keyed_.reset();
  return called;
}

void SqliteOutbox::note(std::string key, const Transfer& transfer) {
  changes_.keys.push_back({std::move(key), never, {transfer}});
}

template <class Work, class Done>
void SqliteOutbox::with_file(Work work, Done done) {
  runtime_.run(
      Queue::log,
      [shared = shared_, work = std::move(work)] {
        const std::scoped_lock lock(shared->mutex);
        auto result = work(shared->file);
        return std::pair(std::move(result), shared->file.damage());
      },
      [this, is_alive = is_alive_, done = std::move(done)](auto outcome) {
        if (!*is_alive) return;
        if (outcome.second && !damage_) runtime_.warn("payments are refused: {}", outcome.second->message);
        damage_ = std::move(outcome.second);
        done(std::move(outcome.first));
      });
}

void SqliteOutbox::find(std::string key, std::function<void(Expected<std::vector<Transfer>>)> found) {
  with_file(
      [key = std::move(key)](OutboxFile& file) -> Expected<std::vector<Transfer>> {
        if (file.damage()) return tl::unexpected(*file.damage());
        return file.find(key);
      },
      std::move(found));
}

void SqliteOutbox::commit_if_due() {
  if (is_committing_ || (on_saved_.empty() && changes_.to_forget.size() < most_uncommitted_forgets)) return;
  is_committing_ = true;
  with_file([changes = std::exchange(changes_, {})](OutboxFile& file) { return file.commit(changes); },
            [this, on_saved = std::exchange(on_saved_, {})](const Expected<>& committed) {
              if (!committed) return runtime_.halt(committed.error());
              is_committing_ = false;
              commit_if_due();
              for (const auto& saved : on_saved) saved();
            });
}

}  // namespace keelhold
