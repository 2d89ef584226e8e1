#pragma once

#include <functional>

#include "base/hash.hpp"
#include "client/core/doors.hpp"

namespace keelhold {

// Sends a late request through the warm doors too, one after another, before anybody knows why it is late.
// That is the quickest way round a bad door, and useless in a stall or an overload. So only one request is
// hedged at a time, and hedges are paid for with answers that came in time.
//
// After a stall the request and its copies are executed together, and get the same verdicts. So all doors
// answer together, and one that still has not, a while after another did, is to blame.
//
// A hostile door can learn a result from another lane, so an answer does not show whose lane works. If it
// comes just after a copy, each door that had a copy gets a sample, which no other has. The doors before one
// that answers that may have passed nothing on: a free ride.
class Hedge {
 public:
  // Returns the sample's digest, or nothing if the caller makes none.
  using SendSample = std::function<std::optional<Digest>(DoorId)>;

  Hedge(Runtime& runtime, Doors& doors, SendSample send_sample)
      : runtime_(runtime), doors_(doors), send_sample_(std::move(send_sample)) {}

  struct Oldest {
    DoorId door = 0;
    Digest request{};
    std::size_t operations = 0;
    Time sent;
    Duration bound{};  // beyond which it is late
  };

  struct Verdict {
    std::vector<DoorId> silent;
    std::vector<DoorId> free_riders;
  };

  // The door that a copy must go through now, if any.
  std::optional<DoorId> next_copy(const Oldest& oldest, WakeTime& wake);
  // It has been hedged, or will be if it is late.
  bool covers(const Digest& request, std::size_t operations) const {
    return is_for(request) || can_start(operations);
  }
  bool is_for(const Digest& request) const { return copies_ && copies_->request == request; }
  // The request, or that door's sample.
  bool awaits(DoorId door, const Digest& request) const;
  Time first_sent() const { return copies_->sent; }
  // Its answer came so soon after a copy that the wait says nothing about the cluster.
  bool may_have_rescued(const Digest& request) const { return is_for(request) && copies_->was_prompt; }

  void on_answered(DoorId door, const Digest& request);
  void on_answer_in_time();
  void cancel() { copies_.reset(); }
  Verdict poll(WakeTime& wake);

 private:
  static constexpr u32 answers_per_hedge = 25;
  static constexpr u32 most_savings = 3 * answers_per_hedge;

  struct Asked {
    DoorId door = 0;
    bool has_answered = false;
    std::optional<Digest> sample;
    bool has_carried_sample = false;
  };

  struct Copies {
    Digest request{};
    Time sent;
    std::vector<Asked> asked;  // in the order in which they got it
    Time next_due;
    Time prompt_until;  // for an answer to the newest copy
    bool was_prompt = false;
    Time verdict_due = never;
  };

  bool can_start(std::size_t operations) const;
  void on_first_answer();
  Verdict verdict() const;
  void start_if_late(const Oldest& oldest, WakeTime& wake);

  Runtime& runtime_;
  Doors& doors_;
  SendSample send_sample_;
  std::optional<Copies> copies_;
  u32 savings_ = most_savings;
  Time last_needless_;
};

}  // namespace keelhold
