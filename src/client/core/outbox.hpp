#pragma once

#include <functional>

#include "protocol/request.hpp"

namespace keelhold {

// What the owner of an outbox that is behind or damaged must do.
inline constexpr std::string_view without_a_good_outbox =
    "Stop every process with this number, and move in the whole directory of an intact outbox that has every "
    "payment. If there is none, have the operators retire the number: see developer/retiring-a-gateway.md";

// What an outbox knows about its own past, to be compared with the ledger's record when a session opens.
struct OutboxState {
  // The cluster and the admission under which the transfers from `held_below` on were taken in.
  Digest cluster{};
  PublicKey key{};
  u64 admissions = 0;
  // No transfer with a lower id is ever sent again.
  TransferId held_below = 0;

  bool operator==(const OutboxState&) const = default;
};

struct OutboxContents {
  TransferId next_id = 1;           // above every id that was ever saved, forgotten ones too
  std::vector<Transfer> transfers;  // saved and not forgotten, by increasing id
  OutboxState state;                // as last saved
};

// What a gateway must remember across a crash. No id is sent, or told to the caller, before it is saved.
class Outbox {
 public:
  virtual ~Outbox() = default;

  // What earlier lives of the gateway left. Called once, before anything is saved.
  virtual OutboxContents recover() = 0;
  // Calls `saved` on the gateway's thread, perhaps at once, when a crash can no longer lose the transfers.
  // Saves finish in order. One that fails never finishes. To save a transfer that is kept changes nothing.
  virtual void save(std::span<const Transfer> transfers, std::function<void()> saved) = 0;
  // Like save(), but each of `releases` takes the place of one of `held`. No crash leaves both. An outbox
  // that may meet `recover` must override this and find_replaced().
  virtual void save_releases(std::span<const Transfer> held, std::span<const Transfer> releases,
                             std::function<void()> saved) {
    for (const Transfer& transfer : held) forget(transfer.id);
    save(releases, std::move(saved));
  }
  // The held transfer whose place the one with this id took, if any. An error if that cannot be told now.
  virtual void find_replaced(TransferId /*id*/, std::function<void(Expected<std::vector<Transfer>>)> found) {
    found({});
  }
  // Like save(), and in one order with it.
  virtual void save_state(const OutboxState& state, std::function<void()> saved) = 0;
  // The caller has been told the last word on this id. A crash may bring it back.
  virtual void forget(TransferId id) = 0;
  // Whether a save of that very transfer has finished, forgotten or not. An error if that cannot be told now.
  // It may say no about one that a later verdict has followed for as long as keys are kept.
  virtual void has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) = 0;

  // Only a gateway whose outbox outlives it opens sessions.
  virtual bool is_durable() const { return true; }
  // Set once something stored has turned out wrong. An outbox never hands out anything that is damaged.
  virtual std::optional<Error> damage() const { return std::nullopt; }
};

// Keeps nothing. For a gateway that only reads, or that has set aside the ids from `next_id` on in some other
// way and has no caller to tell after a crash. Nothing keeps two of these from giving out the same id.
class ForgetfulOutbox final : public Outbox {
 public:
  explicit ForgetfulOutbox(TransferId next_id = 1) : next_id_(next_id) {}

  OutboxContents recover() override { return {.next_id = next_id_}; }
  void save(std::span<const Transfer> /*transfers*/, std::function<void()> saved) override { saved(); }
  void save_state(const OutboxState& /*state*/, std::function<void()> saved) override { saved(); }
  void forget(TransferId /*id*/) override {}
  void has_saved(TransferId /*id*/, Origin /*origin*/, std::function<void(Expected<bool>)> done) override {
    done(false);
  }
  bool is_durable() const override { return false; }

 private:
  TransferId next_id_;
};

}  // namespace keelhold
