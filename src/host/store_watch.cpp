#include "host/store_watch.hpp"

#include <chrono>
#include <condition_variable>
#include <mutex>

#include "os/threads.hpp"
#include "vault/shell/bucket_config.hpp"

namespace keelhold {
namespace {

using std::chrono::steady_clock;

constexpr Duration directory_beat = 500ms;
// Each look at a bucket is a request that may be billed.
constexpr Duration bucket_beat = 3s;
// Longer than a bucket's process takes to give up.
constexpr Duration look_timeout = 20s;

}  // namespace

struct StoreWatch::Shared {
  void look(StoreIdentity& identity, const std::filesystem::path& path) {
    Expected<AdoptedStore> found = identity.adopt();
    const Expected<StorePlace> place = found ? found->place : place_of_store(path);
    std::unique_lock lock(mutex);
    if (sight.store && !is_same(*sight.store, found, place)) sight = {sight.generation + 1};
    if (found && found->contents != StoreContents::filled && filled == sight.generation) {
      lock.unlock();
      const Expected<> marked = identity.mark_filled();
      lock.lock();
      if (marked) found->contents = StoreContents::filled;
      if (!marked) found->trouble = marked.error().message;
    }
    if (const auto news = std::exchange(journal, std::nullopt); news && found) {
      lock.unlock();
      const Expected<> noted = identity.note_journal(news->sealed, news->has_loss);
      lock.lock();
      if (!noted) found->trouble = noted.error().message;
    }
    sight.trouble = found ? found->trouble : found.error().message;
    if (found && sight.store) found->is_replacement = sight.store->is_replacement;
    if (found) sight.store = std::move(*found);
    looked = steady_clock::now();
  }

  // A store that cannot be read is taken to be as it was. One that has lost its mark was emptied.
  static bool is_same(const AdoptedStore& known, const Expected<AdoptedStore>& found,
                      const Expected<StorePlace>& place) {
    if (place && *place != known.place) return false;
    if (!found) return is_unreadable(found);
    return known.contents != StoreContents::filled || found->contents == StoreContents::filled;
  }

  struct Journal {
    SegmentNumber sealed = 0;
    bool has_loss = false;
  };

  std::mutex mutex;
  std::condition_variable wake;
  Sight sight;
  std::optional<u64> filled;
  std::optional<Journal> journal;  // by a vault's report since the last look
  steady_clock::time_point looked = steady_clock::now();
  bool is_stopping = false;
};

StoreWatch::StoreWatch(const Cluster& cluster, const AgentConfig& config, const std::filesystem::path& home)
    : shared_(std::make_shared<Shared>()) {
  auto watch = [shared = shared_, identity = std::make_shared<StoreIdentity>(cluster, config, home),
                path = config.store] {
    while (true) {
      shared->look(*identity, path);
      std::unique_lock lock(shared->mutex);
      shared->wake.wait_for(lock, is_bucket_file(path) ? bucket_beat : directory_beat);
      if (shared->is_stopping) return;
    }
  };
  start_thread("store-watch", Priority::normal, std::move(watch)).detach();
}

StoreWatch::~StoreWatch() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->is_stopping = true;
}

StoreWatch::Sight StoreWatch::sight() const {
  const std::scoped_lock lock(shared_->mutex);
  Sight sight = shared_->sight;
  if (steady_clock::now() > shared_->looked + look_timeout) sight.trouble = "it does not answer";
  return sight;
}

void StoreWatch::note_report(const VaultReport& report) {
  const std::scoped_lock lock(shared_->mutex);
  if (report.sealed) shared_->journal = Shared::Journal{*report.sealed, !report.lost.empty()};
}

void StoreWatch::note_filled(u64 generation) {
  const std::scoped_lock lock(shared_->mutex);
  if (std::exchange(shared_->filled, generation) != generation) shared_->wake.notify_one();
}

}  // namespace keelhold
