#pragma once

#include "client/core/router.hpp"

namespace keelhold {

// Stands between a router and its links. A router may send a request to several doors, and hands over only
// the first answer, which may be to a copy that found the work done. This keeps the answer to the copy that
// did it.
class CopyWatch final : public DoorLogic {
 public:
  // All three outlive it.
  CopyWatch(Router& router, Trust& trust, Runtime& runtime)
      : router_(router), trust_(trust), runtime_(runtime) {}

  void watch(const Digest& request) {
    request_ = request;
    answers_ = 0;
    executed_.reset();
  }

  // Not all of them are verified, so this only says when to stop waiting.
  u64 answers() const { return answers_; }
  const std::optional<OperatorResult>& executed() const { return executed_; }

  void on_door_up(DoorId door, const PublicKey& key) override { router_.on_door_up(door, key); }
  void on_door_down(DoorId door) override { router_.on_door_down(door); }
  Time poll() override { return router_.poll(); }

  void on_door_message(DoorId door, FromDoor message) override {
    if (const auto* answer = std::get_if<Answer>(&message);
        answer != nullptr && answer->result.request == request_) {
      ++answers_;
      const OperatorResult* result = answer->result.for_operator();
      if (result != nullptr && result->disposition == Disposition::executed &&
          trust_.verify(*answer, runtime_.now()))
        executed_ = *result;
    }
    router_.on_door_message(door, std::move(message));
  }

 private:
  Router& router_;
  Trust& trust_;
  Runtime& runtime_;
  Digest request_{};
  u64 answers_ = 0;
  std::optional<OperatorResult> executed_;
};

}  // namespace keelhold
