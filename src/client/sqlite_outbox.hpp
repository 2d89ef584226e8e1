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
// commit share the next. A commit that fails, as on a full disk, halts the runtime. One that meets damage
// sets damage() instead.
class SqliteOutbox final : public Outbox {
 public:
  static constexpr Duration key_lifetime = OutboxFile::key_lifetime;

  static constexpr Duration disk_patience = 10s;

  // A clock that nobody sets. Only differences between its readings count.
  using Stopwatch = std::function<Duration()>;
  static Duration steady_time();

  // Creates the file if it is missing, and refuses one that is another gateway's or cannot be read. A damaged
  // one opens as empty, with damage() set. No id below `least_id` will be given out.
  static Expected<std::unique_ptr<SqliteOutbox>> open(Runtime& runtime, const std::filesystem::path& path,
                                                      const Cluster& cluster, GatewayId gateway,
                                                      TransferId least_id = 1,
                                                      Stopwatch stopwatch = steady_time);
  ~SqliteOutbox() override;

  OutboxContents recover() override { return std::move(recovered_); }
  void save(std::span<const Transfer> transfers, std::function<void()> saved) override;
  void save_releases(std::span<const Transfer> held, std::span<const Transfer> releases,
                     std::function<void()> saved) override;
  void find_replaced(TransferId id, std::function<void(Expected<std::vector<Transfer>>)> found) override;
  void save_state(const OutboxState& state, std::function<void()> saved) override;
  void forget(TransferId id) override;
  void has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) override;
  std::optional<Error> damage() const override { return damage_; }

  // A caller with no idempotency key can only be recognised by its transfer. So forget() does not take effect
  // for such a transfer until note_told() says that its verdict has reached that caller.
  void keep_until_told(const Transfer& transfer) { untold_.emplace(transfer.id, transfer); }
  // The same for each transfer without a key that earlier processes left. Call it before recover().
  Expected<> keep_keyless_until_told();
  bool is_untold(TransferId id) const { return untold_.contains(id); }
  void note_told(const Transfer& decided);

  // Work has waited for the disk for `disk_patience`, and none has finished.
  bool is_hung() const { return jobs_ > 0 && runtime_.now() > progressed_ + disk_patience; }

  // What `call` saves is also kept under a new idempotency key, by the same commit: after a crash there are
  // both the key and its ids, or neither. `ledger_time` is the latest that was attested: a clock that leaps
  // ahead must not make a retry pay again, so old keys go only when that agrees, and the stopwatch too.
  Expected<> save_under(std::string key, Time ledger_time, const std::function<Expected<>()>& call);
  // The transfers of a save under `key` that has finished, forgotten or not. None if there was no such save,
  // and an error if that cannot be told.
  void find(std::string key, std::function<void(Expected<std::vector<Transfer>>)> found);
  // The same for every key that stands for one of these ids, release_key() and held_key() too. It reads all
  // keys, and no payment is saved meanwhile.
  void find_with(std::set<TransferId> ids,
                 std::function<void(Expected<std::vector<std::vector<Transfer>>>)> found);
  // The ids of held payments, in the order in which those were first taken in. One that was released and is
  // held again has a later id by now.
  void sort_by_first_id(std::vector<TransferId> ids,
                        std::function<void(Expected<std::vector<TransferId>>)> done);

 private:
  struct Shared;

  SqliteOutbox(Runtime& runtime, std::shared_ptr<Shared> shared, Stopwatch stopwatch)
      : runtime_(runtime), shared_(std::move(shared)), stopwatch_(std::move(stopwatch)) {}

  OutboxFile::Changes take_changes();
  // Runs `work` on the file, on another thread.
  template <class Work, class Done>
  void with_file(Work work, Done done);
  void commit_if_due();

  Runtime& runtime_;
  std::shared_ptr<Shared> shared_;
  Stopwatch stopwatch_;
  Duration last_reading_ = stopwatch_();
  OutboxContents recovered_;
  OutboxFile::Changes changes_;
  std::optional<OutboxFile::Keyed> keyed_;  // during save_under()
  std::vector<std::function<void()>> on_saved_;
  std::map<TransferId, Transfer> untold_;
  std::optional<Error> damage_;
  GatewayId gateway_ = 0;
  std::size_t jobs_ = 0;
  Time progressed_;
  bool is_committing_ = false;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
};

}  // namespace keelhold
