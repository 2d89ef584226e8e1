#pragma once

#include <functional>

#include "protocol/request.hpp"

namespace keelhold {

struct OutboxContents {
  TransferId next_id = 1;           // above every id that was ever saved, forgotten ones too
  std::vector<Transfer> transfers;  // saved and not forgotten, by increasing id
};

// What a gateway must remember across a crash. No id is sent, or told to the caller, before it is saved.
class Outbox {
 public:
  virtual ~Outbox() = default;

  // What earlier lives of the gateway left. Called once, before anything is saved.
  virtual OutboxContents recover() = 0;
  // Calls `saved` on the gateway's thread, perhaps at once, when a crash can no longer lose the transfers.
  // Saves finish in order. One that fails never finishes.
  virtual void save(std::span<const Transfer> transfers, std::function<void()> saved) = 0;
  // The caller has been told the last word on this id. A crash may bring it back.
  virtual void forget(TransferId id) = 0;
};

// Keeps nothing. For a gateway that only reads, or that has set aside the ids from `next_id` on in some other
// way and has no caller to tell after a crash.
class ForgetfulOutbox final : public Outbox {
 public:
  explicit ForgetfulOutbox(TransferId next_id = 1) : next_id_(next_id) {}

  OutboxContents recover() override { return {.next_id = next_id_}; }
  void save(std::span<const Transfer> /*transfers*/, std::function<void()> saved) override { saved(); }
  void forget(TransferId /*id*/) override {}

 private:
  TransferId next_id_;
};

}  // namespace keelhold
