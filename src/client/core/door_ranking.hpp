#pragma once

#include "client/core/door_links.hpp"
#include "client/core/jitter.hpp"

namespace keelhold {

// A door that takes requests.
struct Route {
  DoorId door = 0;
  Seat seat = 0;
};

// What races and trials have shown about a gateway's doors. It uses one door of a seat at a time and keeps
// the record by seat, so a hostile seat gains nothing by having more doors, by hanging up or by being
// rebuilt. Wherever `routes` are given, the first is the primary.
class DoorRanking {
 public:
  // `slow`: an honest door in a burst would have looked the same.
  enum class Fault : u8 { slow, silent };

  DoorRanking(Runtime& runtime, std::size_t seats) : runtime_(runtime), seats_(seats) {}

  // The seat goes behind all others, and rests: for longer at each repeat.
  void demote(Seat seat, Fault fault);
  // It has answered in time.
  void pardon(Seat seat);
  // It goes before all others that are not demoted.
  void choose(Seat seat, Duration latency);
  // It was no quicker, and gets no trial for a while.
  void rest(Seat seat);
  void on_primary_answer(Seat seat, Duration took);

  // Rises with each demotion, and is 0 for a seat that is not demoted.
  u64 demotion(Seat seat) const { return seats_[seat].demotion; }
  bool is_chosen(Seat seat) const { return chosen_ == seat; }
  bool is_silent(Seat seat) const { return demotion(seat) > 0 && seats_[seat].fault == Fault::silent; }
  bool was_demoted_lately(Seat seat) const;
  // A request may be left to it alone.
  bool has_answered_lately(Seat seat) const;
  Time rests_until(Seat seat) const { return seats_[seat].rests_until; }
  // The running mean of the primary's answers.
  Duration latency() const { return latency_; }
  // The spare door whose rest ended first. A rest also ends once the primary has become clearly slower.
  std::optional<Route> next_to_try(std::span<const Route> routes) const;

 private:
  struct Record {
    u64 demotion = 0;
    Fault fault = Fault::slow;
    Time demoted_at;
    Time answered_at;
    Time rests_until;
    Duration primary_latency{};  // when that rest began
    std::size_t offences = 0;
    u32 answers = 0;  // since that last changed
  };

  void rest_for(Record& record, Duration duration);

  Runtime& runtime_;
  std::vector<Record> seats_;
  u64 demotions_ = 0;
  std::optional<Seat> chosen_;
  Duration latency_{};
  int samples_ = 0;
};

}  // namespace keelhold
