#pragma once

#include <filesystem>

#include "base/runtime.hpp"
#include "client/core/outbox.hpp"

namespace keelhold {

// An outbox in one SQLite file, which no other process can open meanwhile. Saves that arrive during one
// commit share the next. A commit that fails halts the runtime.
class SqliteOutbox final : public Outbox {
 public:
  // An idempotency key is remembered for at least this long.
  static constexpr Duration key_lifetime = 30 * 24h;

  // Creates the file if it is missing, and refuses one that is another gateway's. No id below `least_id` will
  // be given out.
  static Expected<std::unique_ptr<SqliteOutbox>> open(Runtime& runtime, const std::filesystem::path& path,
                                                      const Cluster& cluster, GatewayId gateway,
                                                      TransferId least_id = 1);
  ~SqliteOutbox() override;

  OutboxContents recover() override { return std::move(recovered_); }
  void save(std::span<const Transfer> transfers, std::function<void()> saved) override;
  void forget(TransferId id) override;

  // What `call` saves is also kept under a new idempotency key, by the same commit: after a crash there are
  // both the key and its ids, or neither. `ledger_time` is the latest that was attested: a clock that leaps
  // ahead must not make a retry pay again, so old keys go only when that agrees.
  Expected<> save_under(std::string key, Time ledger_time, const std::function<Expected<>()>& call);
  // The transfers of a save under `key` that has finished, forgotten or not. None if there was no such save.
  void find(std::string key, std::function<void(std::vector<Transfer>)> found);

 private:
  class Database;

  struct Keyed {
    std::string key;
    Time saved;
    Time oldest_kept;
    std::vector<Transfer> transfers;
  };

  struct Changes {
    std::vector<Transfer> to_save;
    std::vector<TransferId> to_forget;
    std::vector<Keyed> keys;
  };

  SqliteOutbox(Runtime& runtime, std::shared_ptr<Database> database, OutboxContents recovered)
      : runtime_(runtime), database_(std::move(database)), recovered_(std::move(recovered)) {}

  void commit_if_due();

  Runtime& runtime_;
  std::shared_ptr<Database> database_;
  OutboxContents recovered_;
  Changes changes_;
  std::optional<Keyed> keyed_;  // during save_under()
  std::vector<std::function<void()>> on_saved_;
  bool is_committing_ = false;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
};

}  // namespace keelhold
