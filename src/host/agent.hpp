#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/own_pauses.hpp"
#include "base/runtime.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

// All that an agent can do to its host. No call may raise one of the Agent's events before it returns.
class Machine {
 public:
  virtual ~Machine() = default;

  virtual std::vector<std::string> approved_variants() = 0;
  virtual bool has_sandbox() = 0;
  virtual bool is_empty(Bay bay) = 0;

  // Gets a program ready for start(), in the background. It is asked again at each poll until it says true.
  virtual bool prepare(Bay /*bay*/, const Start& /*order*/) { return true; }
  // Nothing runs in the bay. Returns the image's digest. Agent::on_exit follows, sooner or later.
  virtual Expected<Digest> start(Bay bay, const Start& order) = 0;
  // Of a process that has been born.
  virtual u32 pid(Bay bay) = 0;
  virtual void tell(Bay bay, const ToProcess& message) = 0;
  virtual void kill(Bay bay) = 0;
  // Nothing runs in the bay. Agent::on_wiped follows.
  virtual void wipe(Bay bay) = 0;

  // Whether a replica has left a fork notice on the disk. See storage/fork_notice.hpp.
  virtual Expected<bool> has_fork_notice(Bay bay) = 0;
  // Nothing runs in the bay. Only a replica's disk has one.
  virtual Expected<std::optional<DiskMark>> journal_mark(Bay /*bay*/) { return std::nullopt; }
  // As wipe(), but the disk's files are kept outside the bays, in a bounded share of the host's room.
  virtual void set_aside(Bay bay) = 0;
  virtual Expected<bool> has_set_aside() = 0;

  // Of the warden that the host obeys.
  virtual Term warden_term() = 0;
  // The one on the host's disk, which may be an earlier warden's.
  virtual WardenRecord saved_record() = 0;
  // One is saved at a time. Agent::on_record_saved follows.
  virtual void save_record(const WardenRecord& record) = 0;

  virtual WitnessReport witness_report() = 0;

  // Unchecked. If it is newer and authentic, processes may connect to its hosts from now on.
  virtual void allow(const SignedAddressList& /*addresses*/) {}

  // Nothing unless it is a vault host.
  virtual std::optional<StoreReport> store_report() { return std::nullopt; }
  // The vault in that bay has found the whole journal in its store. It is called at each such report.
  virtual void mark_store_filled(Bay /*bay*/) {}

  // Lost if the warden is not connected.
  virtual void report_to_warden(const AgentReport& report) = 0;
};

// A host's agent, without any I/O. It remembers no order across a restart, because its processes die with it.
class Agent {
 public:
  // A replica screens a seat's first disk before it asks, and that may hold a state of gigabytes.
  static Duration longest_wait_for_lease(const Start& order, bool is_disk_empty) {
    return order.is_unused && !is_disk_empty ? Duration(10min) : Duration(30s);
  }

  Agent(Bay bays, Runtime& runtime, Machine& machine);

  void on_warden_up() { news_ = true; }
  // Ends all that the last one started, and forgets its orders. The disks stay.
  void on_new_warden();
  void on_warden_message(const ToAgent& message);

  void on_process_message(Bay bay, FromProcess message);
  void on_exit(Bay bay, std::string reason);
  // What the process needs is gone, so it is killed. That is no crash.
  void on_unfit(Bay bay, std::string_view why);
  void on_wiped(Bay bay, const Expected<>& outcome);
  void on_record_saved(const Expected<>& outcome);

  // Called after every run of events, and no later than the time that it returns.
  Time poll();

 private:
  struct Process {
    u64 serial = 0;
    ProcessReport report;
    Time heard;
    Time deadline;  // the end of its lease, or of the wait for one
    Time began;
    bool killed = false;
    Time killed_at;
    u32 changes = 0;  // of its state, that were reported at once
  };

  struct BayState {
    u64 serial = 0;
    std::optional<BayOrder> pending;
    std::optional<Process> process;
    bool wiping = false;
    bool empty = true;
    bool forked = false;
    std::optional<DiskMark> unproven;
    std::string trouble;
    u64 crashed_serial = 0;
    // Of the last process that had a lease here. It is kept only in memory, where it cannot come back old.
    std::optional<Bytes> final_copy;
  };

  void look_into(Bay bay);
  void on_order(const BayOrder& order);
  void on_relay(const Relay& relay);
  void on_record(const WardenRecord& record);
  Process* process_in(Bay bay);
  void kill(Bay bay, BayState& state, std::string_view why);
  void carry_out(Bay bay, BayState& state);
  Expected<> look_for_fork(Bay bay);
  void look_for_set_aside();
  void wipe_or_set_aside(Bay bay, BayState& state, DiskJournal journal);
  AgentReport report(Time now);

  Bay bay_count_;
  Runtime& runtime_;
  Machine& machine_;
  std::map<Bay, BayState> bays_;
  const bool is_vault_host_ = machine_.store_report().has_value();
  std::set<Bay> bays_with_files_;  // of a vault host
  std::deque<WardenRecord> unsaved_records_;  // the first is being saved
  bool is_asked_for_state_ = false;
  bool news_ = true;
  Time next_report_;
  bool is_stuck_ = false;
  std::optional<bool> has_set_aside_;  // by the last look that worked
  bool is_blind_ = false;              // the last one failed
  OwnPauses pauses_;
};

}  // namespace keelhold
