#include "client/sqlite_outbox.hpp"

#include <mutex>

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Forgetting is not urgent, so it waits for a save to share a sync with, or for this many.
constexpr std::size_t most_uncommitted_forgets = 1024;

std::string in_doubt(GatewayId gateway) {
  return fmt::format(
      ". The outcome of the payments that were being saved is unknown, and they may yet be made. Retry their "
      "keys, or run `keelhold outbox list --gateway {}`, which finishes and reports them, before you pay "
      "anew",
      gateway);
}

// Like held_key(), for a release's own id: the transfer that it replaced.
std::string replaced_key(TransferId id) {
  return fmt::format("replaced by {}", id);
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

Duration SqliteOutbox::steady_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

Expected<std::unique_ptr<SqliteOutbox>> SqliteOutbox::open(Runtime& runtime, const fs::path& path,
                                                           const Cluster& cluster, GatewayId gateway,
                                                           TransferId least_id, Stopwatch stopwatch) {
  const std::shared_ptr<Shared> shared(new Shared{{path, cluster.ledger_id(), gateway}});
  auto contents = shared->file.open();
  if (!shared->file.damage()) KEELHOLD_TRY(contents);
  std::unique_ptr<SqliteOutbox> outbox(new SqliteOutbox(runtime, shared, std::move(stopwatch)));
  outbox->gateway_ = gateway;
  outbox->damage_ = shared->file.damage();
  if (contents) outbox->recovered_ = std::move(*contents);
  outbox->recovered_.next_id = std::max(outbox->recovered_.next_id, least_id);
  return outbox;
}

SqliteOutbox::~SqliteOutbox() {
  *is_alive_ = false;
  const std::scoped_lock lock(shared_->mutex);
  // If this fails, the caller is told those verdicts once more. A save that is given up here may be a
  // release, whose held payment must then stay.
  if (!changes_.to_forget.empty() && on_saved_.empty()) (void)shared_->file.commit(take_changes());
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

void SqliteOutbox::save_releases(std::span<const Transfer> held, std::span<const Transfer> releases,
                                 std::function<void()> saved) {
  for (std::size_t index = 0; index < held.size(); ++index) {
    const TransferId id = held[index].id;
    changes_.to_forget.push_back(id);
    changes_.keys.push_back({held_key(id), never, {held[index]}});
    changes_.keys.push_back({release_key(id), never, {releases[index]}});
    changes_.keys.push_back({replaced_key(releases[index].id), never, {held[index]}});
  }
  save(releases, std::move(saved));
}

void SqliteOutbox::find_replaced(TransferId id, std::function<void(Expected<std::vector<Transfer>>)> found) {
  find(replaced_key(id), std::move(found));
}

void SqliteOutbox::save_state(const OutboxState& state, std::function<void()> saved) {
  changes_.state = state;
  on_saved_.push_back(std::move(saved));
  commit_if_due();
}

Expected<> SqliteOutbox::keep_keyless_until_told() {
  std::set<TransferId> ids;
  for (const Transfer& transfer : recovered_.transfers) ids.insert(transfer.id);
  const std::scoped_lock lock(shared_->mutex);
  const Expected<> searched = shared_->file.remove_those_with_keys(ids);
  for (const Transfer& transfer : recovered_.transfers) {
    if (ids.contains(transfer.id)) keep_until_told(transfer);
  }
  damage_ = shared_->file.damage();
  return damage_ ? Expected<>() : searched;
}

void SqliteOutbox::note_told(const Transfer& decided) {
  const auto kept = untold_.find(decided.id);
  if (kept == untold_.end() || kept->second != decided) return;
  untold_.erase(kept);
  changes_.to_forget.push_back(decided.id);  // at the latest, the destructor commits it
}

void SqliteOutbox::forget(TransferId id) {
  if (is_untold(id)) return;
  changes_.to_forget.push_back(id);
  commit_if_due();
}

Expected<> SqliteOutbox::save_under(std::string key, Time ledger_time,
                                    const std::function<Expected<>()>& call) {
  const Time now = runtime_.now();
  changes_.oldest_kept = std::min(now, ledger_time) - key_lifetime;
  keyed_ = {std::move(key), std::max(now, ledger_time)};
  auto called = call();
  keyed_.reset();
  return called;
}

OutboxFile::Changes SqliteOutbox::take_changes() {
  const Duration reading = stopwatch_();
  changes_.running_time = reading - std::exchange(last_reading_, reading);
  return std::exchange(changes_, {});
}

template <class Work, class Done>
void SqliteOutbox::with_file(Work work, Done done) {
  if (jobs_++ == 0) progressed_ = runtime_.now();
  runtime_.run(
      Queue::log,
      [shared = shared_, work = std::move(work)] {
        const std::scoped_lock lock(shared->mutex);
        auto result = work(shared->file);
        return std::pair(std::move(result), shared->file.damage());
      },
      [this, is_alive = is_alive_, done = std::move(done)](auto outcome) {
        if (!*is_alive) return;
        --jobs_;
        progressed_ = runtime_.now();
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

void SqliteOutbox::find_with(std::set<TransferId> ids,
                             std::function<void(Expected<std::vector<std::vector<Transfer>>>)> found) {
  with_file(
      [ids = std::move(ids)](OutboxFile& file) -> Expected<std::vector<std::vector<Transfer>>> {
        if (file.damage()) return tl::unexpected(*file.damage());
        return file.find_with(ids);
      },
      std::move(found));
}

void SqliteOutbox::sort_by_first_id(std::vector<TransferId> ids,
                                    std::function<void(Expected<std::vector<TransferId>>)> done) {
  with_file(
      [ids = std::move(ids)](OutboxFile& file) -> Expected<std::vector<TransferId>> {
        std::map<TransferId, TransferId> first_ids;
        for (const TransferId id : ids) {
          for (TransferId& first = first_ids[id] = id;;) {
            const auto replaced = file.find(replaced_key(first));
            KEELHOLD_TRY(replaced);
            if (replaced->empty()) break;
            first = replaced->front().id;
          }
        }
        std::vector<TransferId> sorted = ids;
        std::ranges::sort(sorted, {}, [&](TransferId id) { return first_ids.at(id); });
        return sorted;
      },
      std::move(done));
}

void SqliteOutbox::has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) {
  with_file([=](OutboxFile& file) { return file.has_saved(id, origin); }, std::move(done));
}

void SqliteOutbox::commit_if_due() {
  if (is_committing_ || (on_saved_.empty() && changes_.to_forget.size() < most_uncommitted_forgets)) return;
  is_committing_ = true;
  const bool pays = !changes_.to_save.empty();
  with_file([changes = take_changes()](OutboxFile& file) { return file.commit(changes); },
            [this, pays, on_saved = std::exchange(on_saved_, {})](const Expected<>& committed) {
              // Starting again would mend nothing. No later commit is tried, and reads go on.
              if (!committed && damage_) return;
              // A commit whose sync failed may still be read, and kept, by the next process.
              if (!committed)
                return runtime_.halt({committed.error().message + (pays ? in_doubt(gateway_) : "")});
              is_committing_ = false;
              commit_if_due();
              for (const auto& saved : on_saved) saved();
            });
}

}  // namespace keelhold
