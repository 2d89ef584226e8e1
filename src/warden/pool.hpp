#pragma once

#include <map>

#include "base/own_pauses.hpp"
#include "base/runtime.hpp"
#include "warden/clock_check.hpp"
#include "warden/links.hpp"
#include "warden/schedule.hpp"
#include "warden/state.hpp"
#include "warden/status.hpp"
#include "warden/unreached_witnesses.hpp"

namespace keelhold {

// What has become of a disk's standing order.
enum class Condition : u8 {
  changing,  // the order is on its way, or the process is starting
  running,
  hung,
  dead,     // it should run and does not
  stopped,  // as ordered
  wiped,
  unreachable,  // the host's agent is silent
};

// Its host answers, and nothing of use runs on it.
inline bool is_lost(Condition condition) {
  return condition == Condition::dead || condition == Condition::hung || condition == Condition::stopped;
}

// A seat's hosts: what their agents say, and the orders and leases that go to them. The same for replicas,
// vaults and doors.
class Pool {
 public:
  // A process that lasted this long did not fail because of how it started.
  static constexpr Duration stable_run = 10s;

  Pool(const Cluster& cluster, const WardenSettings& settings, const SigningKey& key, Runtime& runtime,
       const ClockCheck& clocks, WardenState& state);

  void on_report(HostId host, AgentReport report);
  // Another machine has taken that host's place.
  void forget(HostId host) { hosts_[host] = {{}, runtime_.now()}; }
  // At the start of each of the warden's polls.
  void discount_own_pause();

  // The seat's part of the newest list of addresses. Null if there is none.
  const SeatAddresses* listed() const;
  // Null unless the host answers.
  const AgentReport* report(HostId host) const;
  // It does not answer, but did within that time, and is not being replaced.
  bool fell_silent_within(HostId host, Duration time) const;
  Condition condition(const Disk& disk) const;
  // How much longer than with a small state the running process may take to catch up.
  Duration time_for_state(const Disk& disk) const;
  // Null unless such a process runs on the disk under its lease.
  const ReplicaReport* replica_report(const Disk& disk) const;
  const VaultReport* vault_report(const Disk& disk) const;
  const DoorReport* door_report(const Disk& disk) const;
  std::string trouble(const Disk& disk) const;
  bool lease_has_ended(const Disk& disk) const;
  // Set while the agent holds back the order to wipe the disk: see ForkCheck.
  std::optional<DiskMark> unproven_mark(const Disk& disk) const;

  // The state has a disk there.
  bool is_used(Place place) const;
  // An empty bay that the state has no use for, on a host that answers and can start something.
  std::optional<Place> free_place(HostId host, Role role) const;
  // A process has run there since the machine was made, as far as Recycling keeps track.
  bool is_stale(HostId host) const { return state_.life_of(settings_, host).stage == HostStage::used; }
  std::optional<Time> made(HostId host) const { return state_.life_of(settings_, host).made; }
  // Empty unless the host answers.
  std::span<const std::string> variants(HostId host) const;
  // The first that follows `last` in the approved list and is not `shunned`, if there is a choice.
  std::string variant_after(HostId host, const std::string& last, const std::string& shunned) const;

  // Its agent answers, and says that its witness serves.
  bool has_witness(HostId host) const;
  // For a new incarnation on that host. Those that it should prefer come first.
  std::vector<HostId> choose_witnesses(HostId own) const;

  // These change only the state.
  void start(Disk& disk, const std::string& variant);
  // From a clean image on the disk as it is. False while it is too soon, or the host can start nothing.
  bool restart(Disk& disk);
  void kill(Disk& disk);
  void wipe(Disk& disk);
  // For a disk with an unproven_mark(). Unless the journal continues that, the disk is set aside.
  void finish_wipe(Disk& disk, bool is_continued);
  // Passes the operators' word on to the disk's process, if that is waiting for it.
  void confirm(const Disk& disk);
  // Signs the lease of a process that has been born, unless its order has had one. `duties` lacks just that.
  void grant(Disk& disk, Role role, Grant duties = {});

  // These act on the state, which must be saved.
  void send_orders(WardenLinks& links);
  void send_drain(const Disk& disk, std::optional<Time> ends, WardenLinks& links,
                  std::optional<Lease> successor = {});

  void add_alarms(std::vector<Alarm>& alarms) const;
  DiskStatus status(const Disk& disk) const;
  std::optional<HostStatus> status(HostId host) const;

 private:
  struct Host {
    std::optional<AgentReport> report;
    Time heard;
    Time reported;
    Time list_since;  // from when it has reported its list of images
    bool has_refused_for_clock = false;  // a lease, and has been behind ever since
    std::string start_failure;           // unless a process has started there since
  };

  struct Sent {
    u64 serial = 0;
    std::size_t kind = 0;
    Time when;
  };

  void overtake_serials(HostId host, const AgentReport& report);
  void note_starts(HostId host, const AgentReport& report);
  void count_crashes(HostId host);
  std::string counterpart_variant(const Disk& disk) const;
  bool is_silent(HostId host) const;
  bool is_away(HostId host) const { return state_.life_of(settings_, host).is_away(); }
  const BayReport* bay(Place place) const;
  const ProcessReport* process(const Disk& disk) const;
  Condition condition_after_start(const Disk& disk, const BayReport& bay) const;
  void order(Disk& disk, decltype(BayOrder::action) action);
  void send_confirmation(const Disk& disk, WardenLinks& links);
  std::optional<PublicKey> unconfirmed_process(const Disk& disk) const;
  void send_witness_contacts(const Disk& disk, WardenLinks& links);
  void send(const Disk& disk, const ToAgent& message, WardenLinks& links);

  const Cluster& cluster_;
  const WardenSettings& settings_;
  const SigningKey& key_;
  Runtime& runtime_;
  const ClockCheck& clocks_;
  WardenState& state_;
  Schedule schedule_;
  std::vector<Host> hosts_;
  OwnPauses pauses_{runtime_.now()};
  UnreachedWitnesses unreached_;
  std::map<Place, Sent> sent_;
  std::map<Place, PublicKey> confirmed_;  // the process that has the operators' word
};

// What the saved state alone says of a disk.
DiskStatus saved_disk_status(const Disk& disk);

}  // namespace keelhold
