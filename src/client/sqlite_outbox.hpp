#pragma once

#include <filesystem>

#include "base/runtime.hpp"
#include "client/core/outbox.hpp"

namespace keelhold {

// An outbox in one SQLite file, which no other process can open meanwhile. Saves that arrive during one
// commit share the next. A commit that fails halts the runtime.
class SqliteOutbox final : public Outbox {
 public:
  // Creates the file if it is missing, and refuses one that is another gateway's. No id below `least_id` will
  // be given out.
  static Expected<std::unique_ptr<SqliteOutbox>> open(Runtime& runtime, const std::filesystem::path& path,
                                                      const Cluster& cluster, GatewayId gateway,
                                                      TransferId least_id = 1);
  ~SqliteOutbox() override;

  OutboxContents recover() override { return std::move(recovered_); }
  void save(std::span<const Transfer> transfers, std::function<void()> saved) override;
  void forget(TransferId id) override;

 private:
  class Database;

  struct Changes {
    std::vector<Transfer> to_save;
    std::vector<TransferId> to_forget;
  };

  SqliteOutbox(Runtime& runtime, std::shared_ptr<Database> database, OutboxContents recovered)
      : runtime_(runtime), database_(std::move(database)), recovered_(std::move(recovered)) {}

  void commit_if_due();

  Runtime& runtime_;
  std::shared_ptr<Database> database_;
  OutboxContents recovered_;
  Changes changes_;
  std::vector<std::function<void()>> on_saved_;
  bool is_committing_ = false;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
};

}  // namespace keelhold
