#pragma once

#include "warden/keeper.hpp"
#include "warden/state_store.hpp"

namespace keelhold {

// Has each replica and door host destroyed after use, and takes a new machine in its place. The operators'
// program does both, through `keelhold recycle`. See spec/host_keys.py and spec/recycling.py.
//
//   fresh -> used -> cleared -> arriving -> fresh
//                       ^-----------'  if the new machine does not come to work
//
// Invariants:
// - At most one host is away, that is cleared or arriving. It gets no process, and no rebuild waits for it.
// - A host is cleared only if it holds no disk, and the others hold all else that it does.
// - The recycler is given a host, and a key is taken from it, only while the state is saved.
// - A host's key is a part of the state. So an old state cannot reach a new host, whose empty disk would
//   vouch for any state.
class Recycling : Keeper {
 public:
  Recycling(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime, WardenState& state,
            Pool& pool, RosterWatch& watch, const StateStore& store)
      : Keeper(cluster, settings, runtime, state, pool, watch), store_(store) {}

  void on_report(RecyclerReport report);
  // The last report has been acted on, and the outcome is saved.
  bool has_answer() const { return !report_ && store_.is_saved(); }

  // For when the state was saved, after all that may give a host a process.
  void decide();

  void describe(WardenStatus& status) const;

 private:
  std::vector<HostLife>& lives() { return *state_.lives.value; }
  HostLife life_of(HostId host) const { return state_.life_of(settings_, host); }
  const std::string& name_of(HostId host) const { return settings_.hosts[host].name; }
  std::optional<HostId> away_host() const;

  void update_lives();
  void take_key(const NewHost& made);
  void await_arrival(HostId host);
  void clear_next();

  // Each says what stands in the way, if anything does.
  std::optional<std::string> contents_of(HostId host) const;
  std::optional<std::string> obstacle_to_clearing(HostId host) const;
  std::optional<std::string> obstacle_among_witnesses(HostId host) const;
  std::optional<std::string> obstacle_to_arrival(HostId host) const;
  std::string cause_of_delay(HostId host) const;

  const StateStore& store_;
  const Time opened_ = runtime_.now();
  std::optional<RecyclerReport> report_;
  std::optional<Time> last_report_;
  std::string recyclers_trouble_;
  std::string failure_;  // of the last new host
};

}  // namespace keelhold
