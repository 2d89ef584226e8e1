#pragma once

#include "base/runtime.hpp"
#include "client/outbox_file.hpp"

namespace keelhold {

// The keys of what became of a held payment: the transfer that it was released as, and the one that it was.
// No request can name these, since an idempotency key has no spaces. They never expire, since an id can be
// looked up for ever.
std::string release_key(TransferId id);
std::string held_key(TransferId id);

// An outbox in one SQLite file, which no other process can open meanwhile. Saves that arrive during one
// commit share the next. A commit that fails, as on a full disk, halts the runtime.
class SqliteOutbox final : public Outbox {
 public:
  // An idempotency key is remembered for at least this long.
  static constexpr Duration key_lifetime = 30 * 24h;

  // Creates the file if it is missing, and refuses one that is another gateway's or cannot be read. A damaged
  // one opens as empty, with damage() set. No id below `least_id` will be given out.
  static Expected<std::unique_ptr<SqliteOutbox>> open(Runtime& runtime, const std::filesystem::path& path,
                                                      const Cluster& cluster, GatewayId gateway,
                                                      TransferId least_id = 1);
  // Reads the whole file. If it is damaged, gives it another name, which is returned, and copies its intact
  // rows to a new outbox. That one knows nothing of its past, so it is behind the ledger, and holds back what
  // waits. A payment that no intact key leads to any more is discarded instead, and `on_discarded` is told.
  // If this is cut short, it can be run again.
  static Expected<std::optional<std::filesystem::path>> set_aside_if_damaged(
      const std::filesystem::path& path, const Cluster& cluster, GatewayId gateway,
      const std::function<void(const Transfer&)>& on_discarded = {});
  ~SqliteOutbox() override;

  OutboxContents recover() override { return std::move(recovered_); }
  void save(std::span<const Transfer> transfers, std::function<void()> saved) override;
  void save_state(const OutboxState& state, std::function<void()> saved) override;
  void forget(TransferId id) override;
  std::optional<Error> damage() const override { return damage_; }

  // What `call` saves is also kept under a new idempotency key, by the same commit: after a crash there are
  // both the key and its ids, or neither. `ledger_time` is the latest that was attested: a clock that leaps
  // ahead must not make a retry pay again, so old keys go only when that agrees.
  Expected<> save_under(std::string key, Time ledger_time, const std::function<Expected<>()>& call);
  // The same, under a key that never expires.
  Expected<> save_for_ever_under(std::string key, const std::function<Expected<>()>& call);
  // Keeps a transfer under such a key, for find() alone. It goes to disk with the next save.
  void note(std::string key, const Transfer& transfer);
  // The transfers of a save under `key` that has finished, forgotten or not. None if there was no such save,
  // and an error if that cannot be told.
  void find(std::string key, std::function<void(Expected<std::vector<Transfer>>)> found);

 private:
  struct Shared;

  SqliteOutbox(Runtime& runtime, std::shared_ptr<Shared> shared)
      : runtime_(runtime), shared_(std::move(shared)) {}

  Expected<> save_as(OutboxFile::Keyed keyed, const std::function<Expected<>()>& call);
  // Runs `work` on the file, on another thread.
  template <class Work, class Done>
  void with_file(Work work, Done done);
  void commit_if_due();

  Runtime& runtime_;
  std::shared_ptr<Shared> shared_;
  OutboxContents recovered_;
  OutboxFile::Changes changes_;
  std::optional<OutboxFile::Keyed> keyed_;  // during save_under()
  std::vector<std::function<void()>> on_saved_;
  std::optional<Error> damage_;
  bool is_committing_ = false;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
};

}  // namespace keelhold
