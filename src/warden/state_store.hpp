#pragma once

#include "base/runtime.hpp"
#include "protocol/verifier.hpp"
#include "warden/links.hpp"
#include "warden/state.hpp"
#include "warden/status.hpp"

namespace keelhold {

// That seat's warden of the record's term has signed it.
bool is_genuine(const WardenRecord& record, Seat seat, Verifier& verifier);

// Enough agents to share one with those that saved any state which is later than one with that many hosts.
bool is_majority(const WardenSettings& settings, std::size_t hosts_when_written,
                 const std::function<bool(HostId)>& holds);

// Saves a warden's state so that it cannot be rolled back unnoticed.
//
// A state is *saved* once it is on the warden's disk, and a majority of the agents of the seat's replica and
// vault hosts have its
// WardenRecord on theirs. The next state is written only then, and an agent never goes back to an earlier
// record. Any two majorities share an agent, so an older state can never be saved again. That goes for the
// state that a start finds on the disk too: it is not saved until the agents say so anew.
//
// A warden whose state is old or lost takes a later one from an agent, as if it had found that on its disk.
// So that too is not saved until a majority holds it, and which agent's it takes matters only to progress.
// The exception is a state from before a restore of the seat, once the warden has granted a lease since.
//
// A state that does not change is saved again every few seconds. Agents record nothing more from a warden
// once its successor has called, so this is how a warden shows that it has not been replaced.
//
// A new warden does not go on from the last one's state, but gets the same guarantee for the list of wardens:
// it leaves alone any agent whose record tells of a replacement that its own list lacks. If it learns a list
// with that news before its first state is witnessed, it gives those agents the record with that list. Such a
// state is never called saved: it only lets the next be written, which has the news.
class StateStore {
 public:
  // The agents have said that they hold its record at `since` or later.
  using OnSaved = std::function<void(const WardenState&, Time since)>;

  // `state` is as it was read from `files`. `verifier` learns what earlier wardens left with the agents.
  StateStore(const WardenSettings& settings, const SigningKey& key, Runtime& runtime, Files& files,
             WardenLinks& links, Verifier& verifier, WardenState& state, OnSaved on_saved);

  // True if the state has been replaced by the record's. That happens only before any has been witnessed.
  bool on_report(HostId host, const WardenRecord& record);
  // Another machine has taken that host's place.
  void forget(HostId host) { witnesses_[host] = {.counts = witnesses_[host].counts}; }
  // Takes the next step towards saving the state as it stands.
  void poll();

  // The state as it stands is saved.
  bool is_saved() const { return is_witnessed_ && encode(state_) == written_; }
  // That agent has recorded the last state that was written.
  bool is_held_by(HostId host) const { return holds_record(witnesses_[host]); }
  // The latest that is known to be saved. Nothing, for a while after a start.
  const std::optional<WardenState>& saved() const { return saved_; }
  // Why the warden cannot go on in this run, if it cannot.
  const std::optional<Error>& obstacle() const { return obstacle_; }

  void add_alarms(std::vector<Alarm>& alarms) const;

 private:
  struct Witness {
    // A door host does not: it faces the public, so a flood could take most of a seat's hosts away at once.
    bool counts = true;
    std::optional<WardenRecord> record;  // as it has reported since this warden started
    WardenList wardens;                  // that record's, if the operators signed it
    u64 sent_generation = 0;
    Time sent;
    Time first_asked;
    Time next_ask;
    u64 later_generation = 0;          // of its record, if that is beyond this warden's
    std::optional<Digest> lost_state;  // see is_from_lost_line()
  };

  void write();
  void put_on_disk(const WardenState& state);
  void on_written(const WardenState& state);
  bool is_own(const WardenRecord& record) const;
  bool supersedes(const WardenRecord& record) const;
  bool is_from_lost_line(const WardenRecord& record) const;
  bool is_passed_over(const Witness& witness) const;
  u64 latest_generation() const;
  void give_way_to(HostId host, const WardenRecord* record);
  bool adopt(const WardenRecord& record);
  bool knows_more(const Witness& witness) const;
  bool is_held_by_most(const WardenRecord& record) const;
  bool holds_record(const Witness& witness) const;
  bool has_majority(const std::function<bool(const Witness&)>& holds) const;
  void send_record();

  const WardenSettings& settings_;
  const SigningKey& key_;
  Runtime& runtime_;
  Files& files_;
  WardenLinks& links_;
  Verifier& verifier_;
  WardenState& state_;
  OnSaved on_saved_;
  std::vector<Witness> witnesses_;  // by HostId

  // Of the state that is on the disk.
  Bytes written_;
  WardenRecord record_;
  std::size_t hosts_when_written_ = 0;
  Time written_at_;
  Time write_began_;

  bool is_writing_ = false;
  bool has_written_ = false;    // a state of its own, since this warden started
  bool was_witnessed_ = false;  // any state, since this warden started
  bool is_witnessed_ = false;   // never while it is writing
  std::optional<WardenState> saved_;
  std::optional<WardenState> adopted_;  // until it is written
  u64 lost_generation_ = 0;  // the next state skips to it, so that such an agent takes the one after
  std::optional<Error> misfit_;         // why the last state that an agent gave was not taken
  std::optional<Error> obstacle_;
};

}  // namespace keelhold
