// Searches every state of 3f + 2k + 1 seats that order one or two heights, while whole seats lose power or
// come back from snapshots. docs/internals/restored-seats.md has the rules, and README.md what is left out.
//
// - A vote is never taken back, so a dead process's stays in flight.
// - A restore leaves a seat blank. Until it votes it may enter any open view and take any real lock, which
//   gives every other snapshot.
// - A roll call guesses at its start whose answers it will count, and in which view. Each answer is the
//   earliest that counts, since a later one could only add locks.
//
// Arguments are NAME=VALUE, for the fields of Size, and BREAK_<rule>. It prints the assertion that fails, or
// "holds"; then the number of states; then the steps to a failure.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <iostream>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

namespace {

using u8 = std::uint8_t;
using Set = std::uint8_t;

constexpr int most_seats = 7;
constexpr int most_views = 3;
constexpr int most_heights = 2;

struct Size {
  std::string_view blocks = "XY";  // the one that may be proposed in each view, or '-'
  int f = 1;
  int k = 0;
  int hostile = 0;  // such seats have no state, and say whatever is needed
  int heights = 1;
  int depth = 1;     // of the pipeline
  int old = 2;       // seats that are restored and do not yet vote, at one time
  int faults = 0;    // in all; 0 is no limit
  int calls = 2;     // at one time
  int cuts = 0;      // seats also lose power
  int word = 0;      // operators may confirm a seat whose disks are true
  int gone = 0;      // a restore may go back to before the member was made
  int founding = 0;  // all begin unsure
  int executes = 0;  // blocks are executed, also by replicas that have not locked them
  int spared = 0;    // restores begin once a seat has executed a block, and spare that seat
  int handover = 0;  // X ends the epoch
  int progress = 0;  // from every state, the faults end
} size;

// Each is true unless it is broken.
struct Rules {
  bool roll_call = true, enough_sure = true, all_others = true, first_answer = true, second_answer = true;
  bool joining = true, ladder = true, one_round = true, covering = true, checked_locks = true;
  bool passing_word = true, executing_first = true, by_sure = true, by_all = true;
  bool standing_in = true, no_disk_left = true, stand_in_is_unsure = true;
  bool spares_answer = true, spares_vote = true;
} rules;

// For each height, one more than the view of its lock, or 0.
using Locks = std::array<u8, most_heights>;

struct Call {
  u8 view = 0;  // 0 if there is no call
  u8 needs_sure = 0;
  u8 executed = 0;
  Locks locks{};
  Set first_due = 0;
  Set second_due = 0;

  auto operator<=>(const Call&) const = default;
};

struct Seat {
  u8 votes = 0, is_sure = 0, view = 0, executed = 0;
  u8 is_unfit = 0;  // a process on an empty disk answers for the member, and does nothing else
  Locks locks{};
  Set prepared = 0;  // heights, by this process in this view
  Set reserved = 0;  // and by any whose log it has
  // No replica knows the rest.
  u8 is_old = 0, is_spared = 0, had_word = 0, has_left_epoch = 0, was_in_open_view = 0;
  Set prepares = 0, commits = 0;  // ballots
  // By ballot, the locks that its view changes have shown for that height.
  std::array<Set, std::size_t{most_views} * most_heights> shown{};
  Call call;

  auto operator<=>(const Seat&) const = default;
};

struct State {
  std::array<Seat, most_seats> all{};
  u8 open_view = 1;
  u8 faults = 0;
  u8 began_epoch_twice = 0, voted_in_view_twice = 0;
  Set allowed = 0, certified = 0, decided = 0;  // ballots
};

int honest() {
  return 3 * size.f + 2 * size.k + 1 - size.hostile;
}
int quorum() {
  return 2 * size.f + (rules.spares_vote ? size.k : 0) + 1 - size.hostile;
}
// So many seats meet every quorum.
int blocking_set() {
  return size.f + (rules.spares_answer ? size.k : 0) + 1;
}
int views() {
  return static_cast<int>(size.blocks.size());
}
int ballot(int view, int height) {
  return view * most_heights + height;
}
bool has(unsigned set, int member) {
  return (set >> member & 1) != 0;
}
auto seats(auto& state) {
  return std::span(state.all).first(honest());
}
int count(const State& state, auto applies) {
  return static_cast<int>(std::ranges::count_if(seats(state), applies));
}

bool is_decided(const State& state, int height, char block) {
  for (int view = 0; view < views(); ++view) {
    if (size.blocks[view] == block && has(state.decided, ballot(view, height))) return true;
  }
  return false;
}

// Heights count from 0, so this is how many lie at or below the highest lock.
int top(const Locks& locks) {
  return locks[1] != 0 ? 2 : locks[0] != 0 ? 1 : 0;
}

Locks joined(Locks locks, const Locks& others) {
  for (int height = 0; height < most_heights; ++height)
    locks[height] = std::max(locks[height], others[height]);
  for (int height = 0; height < top(locks) - size.depth; ++height) locks[height] = 0;
  return locks;
}

Locks lock_on(int view, int height) {
  Locks locks{};
  locks[height] = view + 1;
  return locks;
}

// Some quorum of view changes has no lock at this height, or its latest on this view's block.
bool new_view_allows(const State& state, int view, int height) {
  for (int latest = 0; latest <= view; ++latest) {
    if (latest > 0 && size.blocks[latest - 1] != size.blocks[view]) continue;
    const auto showing = [&](int locks) {
      return count(state, [&](const Seat& seat) { return (seat.shown[ballot(view, height)] & locks) != 0; });
    };
    const bool liar_has_it =
        size.hostile > 0 && latest > 0 && has(state.certified, ballot(latest - 1, height));
    if ((showing(1 << latest) > 0 || liar_has_it) && showing((2 << latest) - 1) >= quorum()) return true;
  }
  return false;
}

// Everybody prepares at once what any NewView allows. That includes adopted blocks, and those with a lock.
void vote_on(State& state, int view, int height) {
  const int here = ballot(view, height);
  for (Seat& seat : seats(state)) {
    if (seat.votes && seat.view == view && height >= top(seat.locks) - size.depth)
      seat.shown[here] |= 1 << seat.locks[height];
  }
  if (view == 0 || has(state.allowed, here) || new_view_allows(state, view, height)) {
    state.allowed |= 1 << here;
    for (Seat& seat : seats(state)) {
      seat.shown[here] = 0;
      if (!seat.votes || seat.view != view || has(seat.reserved, height) ||
          height >= seat.executed + size.depth)
        continue;
      state.voted_in_view_twice |= has(seat.prepares, here);
      seat.prepares |= 1 << here;
      seat.prepared |= 1 << height;
      seat.reserved |= 1 << height;
    }
  }
  if (count(state, [&](const Seat& seat) { return has(seat.prepares, here); }) >= quorum())
    state.certified |= 1 << here;
  if (count(state, [&](const Seat& seat) { return has(seat.commits, here); }) >= quorum())
    state.decided |= 1 << here;
}

void take_answers(const State& state, Seat& caller) {
  Call& call = caller.call;
  bool is_hopeless = caller.view > call.view;
  for (int other = 0; other < honest(); ++other) {
    if (!has(call.second_due, other)) continue;
    const Seat& peer = state.all[other];
    if (peer.is_unfit) {
      if (!rules.standing_in || (call.needs_sure && rules.stand_in_is_unsure)) continue;
      call.first_due &= ~(1 << other);
      call.second_due &= ~(1 << other);
      continue;
    }
    const bool is_below = peer.view < call.view || !rules.first_answer;
    if (is_below && (peer.is_sure || !call.needs_sure)) call.first_due &= ~(1 << other);
    is_hopeless = is_hopeless || peer.view > call.view || (has(call.first_due, other) && !is_below);
    if (has(call.first_due, other) || (peer.view != call.view && rules.second_answer)) continue;
    call.second_due &= ~(1 << other);
    if (rules.joining) call.locks = joined(call.locks, peer.locks);
    call.executed = std::max(call.executed, peer.executed);
  }
  if (call.second_due == 0) call.needs_sure = 0;
  if (is_hopeless) call = {};
}

// Takes the steps that can only help an attack. A view opens once enough seats may wish for it.
void settle(State& state) {
  const bool opens = count(state, [](const Seat& seat) { return seat.was_in_open_view; }) >=
                     (rules.ladder ? quorum() : size.f + 1);
  if (opens && state.open_view + 1 < views()) ++state.open_view;
  for (int view = 0; view < views(); ++view) {
    for (int height = 0; height < size.heights && size.blocks[view] != '-'; ++height)
      vote_on(state, view, height);
  }
  for (Seat& seat : seats(state)) {
    if (opens || state.open_view + 1 == views()) seat.was_in_open_view = 0;
    seat.commits &= ~state.decided;
    if (seat.call.view != 0) take_answers(state, seat);
  }
}

void stop(State& state, int index, bool is_restored) {
  if (size.faults > 0) ++state.faults;
  Seat& seat = state.all[index];
  seat.prepared = 0;
  seat.call = {};
  if (is_restored) {
    seat.view = seat.executed = seat.reserved = seat.is_unfit = 0;
    seat.locks = {};
    seat.is_old = 1;
  }
  seat.votes = seat.is_sure = !rules.roll_call || seat.had_word;
  // A sure process counts whenever it started. Unsure ones must all have run when the round began.
  for (Seat& caller : seats(state)) {
    if (!has(caller.call.second_due, index)) continue;
    caller.call.first_due |= 1 << index;
    if (!caller.call.needs_sure && rules.one_round) caller.call = {};
  }
}

bool is_enough(int caller, unsigned others, bool are_sure) {
  const int answers = std::popcount(others) + size.hostile;
  if (has(others, caller)) return false;
  if (are_sure) return rules.by_sure && answers == blocking_set() - (rules.enough_sure ? 0 : 1);
  return rules.by_all && answers == (rules.all_others ? honest() : quorum()) + size.hostile - 1;
}

// The locks must lead from its own state to every answer's, and cover its own as far down as a view change
// looks.
bool passes(const State& state, const Seat& seat) {
  if (seat.call.view == 0 || seat.call.second_due != 0 || seat.view != seat.call.view) return false;
  const Locks locks = joined(seat.locks, seat.call.locks);
  const int lowest = std::clamp<int>(std::max<int>(top(locks), seat.executed) - size.depth, 0, seat.executed);
  for (int height = lowest; rules.covering && height < std::max(seat.executed, seat.call.executed);
       ++height) {
    if (locks[height] == 0) return false;
    if (!is_decided(state, height, size.blocks[locks[height] - 1])) return false;
  }
  return true;
}

void begin_voting(Seat& seat) {
  seat.locks = joined(seat.locks, seat.call.locks);
  seat.call = {};
  seat.votes = 1;
  seat.is_old = 0;
  // Without a handover it is sure earlier than the rule allows, which saves states.
  seat.is_sure = !size.handover || !rules.executing_first || top(seat.locks) == 0;
}

void execute(State& state, Seat& seat) {
  if (size.spared && count(state, [](const Seat& one) { return one.is_spared; }) == 0) seat.is_spared = 1;
  if (size.handover && is_decided(state, seat.executed, 'X')) {
    state.began_epoch_twice |= seat.is_sure && seat.has_left_epoch;
    seat.has_left_epoch = 1;
  } else if (seat.votes) {
    seat.is_sure = 1;
  }
  ++seat.executed;
}

// `step` takes a description, and what that changes in copies of the state and of this seat.
void faults(const State& state, int index, auto step) {
  const Seat& self = state.all[index];
  if (size.faults > 0 && state.faults == size.faults) return;
  if (size.cuts) step("loses power", [&](State& next, Seat&) { stop(next, index, false); });
  const auto stand_in = [&](bool is_restored) {
    return [=](State& next, Seat& seat) {
      stop(next, index, is_restored);
      seat.is_unfit = 1;
    };
  };
  if (!rules.no_disk_left) step("is called unfit while its disk is away", stand_in(false));
  if (count(state, [&](const Seat& one) { return one.is_old || &one == &self; }) > size.old) return;
  if (size.spared && (self.is_spared || count(state, [](const Seat& one) { return one.is_spared; }) == 0))
    return;
  step("is restored", [&](State& next, Seat&) { stop(next, index, true); });
  if (size.gone) step("is restored to before its member was made", stand_in(true));
}

void ordering(const State& state, const Seat& self, auto step) {
  for (int view = self.view + 1; view <= state.open_view; ++view) {
    step(view == 1 ? "enters view 1" : "enters view 2", [&](State&, Seat& seat) {
      seat.view = view;
      seat.prepared = seat.reserved = 0;
      seat.was_in_open_view |= view == state.open_view;
    });
  }
  for (int height = 0; height < size.heights; ++height) {
    for (int view = self.votes ? self.view : 0; view <= self.view; ++view) {
      const bool is_forged = !rules.checked_locks && !self.votes && size.blocks[view] != '-';
      if (!has(state.certified, ballot(view, height)) && !is_forged) continue;
      const bool commits = has(self.prepared, height);
      step(commits ? "locks and commits" : "takes a lock", [&](State&, Seat& seat) {
        seat.locks = joined(seat.locks, lock_on(view, height));
        if (commits) seat.commits |= 1 << ballot(view, height);
      });
    }
  }
  if (size.executes && self.executed < size.heights &&
      (is_decided(state, self.executed, 'X') || is_decided(state, self.executed, 'Y')))
    step("executes a block", execute);
}

void roll_call(const State& state, int index, auto step) {
  const Seat& self = state.all[index];
  if (size.word && !self.is_old) {
    step("gets the operators' word", [](State&, Seat& seat) {
      seat.votes = seat.is_sure = 1;
      seat.had_word = !rules.passing_word;
      seat.call = {};
    });
  }
  if (passes(state, self)) step("begins to vote", [](State&, Seat& seat) { begin_voting(seat); });
  if (self.call.view != 0 || count(state, [](const Seat& one) { return one.call.view != 0; }) == size.calls)
    return;
  for (Set others = 0; !has(others, honest()); ++others) {
    for (const bool are_sure : {false, true}) {
      for (int view = 1; view < views() && is_enough(index, others, are_sure); ++view) {
        step(are_sure ? "calls on sure seats" : "calls on all seats", [&](State&, Seat& seat) {
          seat.call = {.view = static_cast<u8>(view),
                       .needs_sure = are_sure,
                       .first_due = others,
                       .second_due = others};
        });
      }
    }
  }
}

// The seats that are present meet in their highest view, call the roll, and change view once.
bool all_come_to_vote(State state, unsigned present, unsigned sure) {
  u8 view = 0;
  for (int index = 0; index < honest(); ++index) {
    if (has(present, index)) view = std::max(view, state.all[index].view);
  }
  for (int index = 0; index < honest(); ++index) {
    Seat& caller = state.all[index];
    bool votes = caller.votes || caller.is_unfit || !has(present, index);
    for (Set others = 0; !votes && !has(others, honest()); ++others) {
      if ((others & ~present) != 0 ||
          (!is_enough(index, others, false) && ((others & ~sure) != 0 || !is_enough(index, others, true))))
        continue;
      caller.call = {.view = static_cast<u8>(view + 1), .first_due = others, .second_due = others};
      for (const int reached : {+view, view + 1}) {
        for (Seat& seat : seats(state)) seat.view = reached;
        take_answers(state, caller);
      }
      votes = passes(state, caller);
    }
    if (!votes) return false;
  }
  return true;
}

const char* violation(const State& state) {
  for (int height = 0; height < size.heights; ++height) {
    if (is_decided(state, height, 'X') && is_decided(state, height, 'Y'))
      return "NO_CONFIRMED_TRANSFER_IS_LOST";
  }
  // With one block for each view, this stands for two rival locks in it.
  if (state.voted_in_view_twice && size.blocks.find('Y') == std::string_view::npos)
    return "NO_SEAT_VOTES_TWICE";
  if (state.began_epoch_twice) return "NO_EPOCH_IS_BEGUN_TWICE";
  if (!size.progress) return nullptr;
  unsigned sure = 0;
  unsigned unfit = 0;
  for (int index = 0; index < honest(); ++index) {
    sure |= state.all[index].is_sure << index;
    unfit |= state.all[index].is_unfit << index;
  }
  for (unsigned present = 0; !has(present, honest()); ++present) {
    const bool must_serve =
        std::popcount(present & ~unfit) >= quorum() &&
        (std::popcount(present) == honest() || std::popcount(present & sure) >= blocking_set());
    if (must_serve && !all_come_to_vote(state, present, sure)) return "IT_WAITS_ONLY_WHEN_IT_MUST";
  }
  return nullptr;
}

// Seats are alike, so they are sorted first. Among ten million states, two share a hash once in 300,000
// searches.
std::size_t hash_of(const State& state) {
  std::array<int, most_seats> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(std::span(order).first(honest()),
                    [&](int one, int other) { return state.all[one] < state.all[other]; });
  const auto renamed = [&](Set set) {
    Set result = 0;
    for (int index = 0; index < honest(); ++index) result |= has(set, order[index]) ? 1 << index : 0;
    return result;
  };
  State sorted = state;
  for (int index = 0; index < honest(); ++index) {
    Seat& seat = sorted.all[index] = state.all[order[index]];
    seat.call.first_due = renamed(seat.call.first_due);
    seat.call.second_due = renamed(seat.call.second_due);
  }
  const auto bytes = std::bit_cast<std::array<char, sizeof(State)>>(sorted);
  return std::hash<std::string_view>{}({bytes.data(), bytes.size()});
}

void search() {
  struct Arrival {
    std::size_t from = 0;
    const char* step = nullptr;
    int seat = 0;
  };
  State first;
  for (Seat& seat : seats(first)) seat.votes = seat.is_sure = !size.founding;
  settle(first);
  std::unordered_map<std::size_t, Arrival> seen{{hash_of(first), {}}};
  bool has_decided = false;
  for (std::deque<State> queue{first}; !queue.empty(); queue.pop_front()) {
    const State& state = queue.front();
    const std::size_t hash = hash_of(state);
    if (const char* assertion = violation(state)) {
      std::string trail;
      for (Arrival at = seen[hash]; at.step != nullptr; at = seen[at.from])
        trail.insert(0, "seat " + std::to_string(at.seat) + " " + at.step + "\n");
      std::cout << assertion << '\n' << seen.size() << '\n' << trail;
      return;
    }
    has_decided = has_decided || is_decided(state, size.heights - 1, 'X');
    for (int index = 0; index < honest(); ++index) {
      const auto step = [&](const char* description, auto change) {
        State next = state;
        change(next, next.all[index]);
        settle(next);
        if (seen.try_emplace(hash_of(next), Arrival{hash, description, index}).second) queue.push_back(next);
      };
      faults(state, index, step);
      if (state.all[index].is_unfit) continue;
      ordering(state, state.all[index], step);
      if (!state.all[index].votes) roll_call(state, index, step);
    }
  }
  std::cout << (has_decided ? "holds" : "NOTHING_IS_DECIDED") << '\n' << seen.size() << '\n';
}

void read_argument(std::string_view argument) {
  const std::map<std::string_view, bool*> breakable{{"roll_call", &rules.roll_call},
                                                    {"enough_sure", &rules.enough_sure},
                                                    {"all_others", &rules.all_others},
                                                    {"first_answer", &rules.first_answer},
                                                    {"second_answer", &rules.second_answer},
                                                    {"joining", &rules.joining},
                                                    {"ladder", &rules.ladder},
                                                    {"one_round", &rules.one_round},
                                                    {"covering", &rules.covering},
                                                    {"checked_locks", &rules.checked_locks},
                                                    {"passing_word", &rules.passing_word},
                                                    {"executing_first", &rules.executing_first},
                                                    {"by_sure", &rules.by_sure},
                                                    {"by_all", &rules.by_all},
                                                    {"spares_answer", &rules.spares_answer},
                                                    {"spares_vote", &rules.spares_vote},
                                                    {"standing_in", &rules.standing_in},
                                                    {"no_disk_left", &rules.no_disk_left},
                                                    {"stand_in_is_unsure", &rules.stand_in_is_unsure}};
  const std::map<std::string_view, int*> numbers{{"f", &size.f},
                                                 {"hostile", &size.hostile},
                                                 {"heights", &size.heights},
                                                 {"depth", &size.depth},
                                                 {"old", &size.old},
                                                 {"faults", &size.faults},
                                                 {"calls", &size.calls},
                                                 {"cuts", &size.cuts},
                                                 {"word", &size.word},
                                                 {"gone", &size.gone},
                                                 {"founding", &size.founding},
                                                 {"executes", &size.executes},
                                                 {"spared", &size.spared},
                                                 {"handover", &size.handover},
                                                 {"progress", &size.progress},
                                                 {"k", &size.k}};
  const std::string_view name = argument.substr(0, argument.find_first_of("=_"));
  const std::string_view value = argument.substr(name.size() + 1);
  if (name == "BREAK") {
    *breakable.at(value) = false;
  } else if (name == "blocks") {
    size.blocks = value;
  } else {
    *numbers.at(name) = std::stoi(std::string(value));
  }
}

}  // namespace

int main(int argc, char** argv) {
  for (const char* argument : std::span(argv, argc).subspan(1)) read_argument(argument);
  search();
}
