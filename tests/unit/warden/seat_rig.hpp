#pragma once

// One seat's real warden and real agents, around make-believe processes and a make-believe rest of the
// cluster. Every grant and every wipe is checked against the design's rules as it happens.

#include <map>
#include <set>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "host/agent.hpp"
#include "warden/warden.hpp"

namespace keelhold {

class SeatRig;

class RigHost final : public Machine {
 public:
  struct Disk {
    std::optional<Grant> grant;  // the last on it
    bool hangs = false;          // each process that is started on it
    bool has_fork_notice = false;
    u64 junk = 0;  // in segments
    std::optional<DiskMark> mark;
  };

  struct Process {
    PublicKey key{};
    std::string variant;
    std::optional<Grant> grant;
    Time granted;
    bool hung = false;
    bool unfit = false;
    bool draining = false;
    bool is_disk_confirmed = false;
    std::optional<Lease> successor;  // as its drain named it
  };

  RigHost(SeatRig& rig, HostId id);

  void power_on();
  void power_off();
  void deliver(const ToAgent& message);
  void tick();
  void lose_record() { record_ = {}; }
  // By an empty machine, which is left without power.
  void replace(const PublicKey& new_key);
  void meet_new_warden() {
    ++term_;
    agent_->on_new_warden();
  }

  std::vector<std::string> approved_variants() override;
  bool has_sandbox() override { return true; }
  bool is_empty(Bay bay) override;
  Expected<Digest> start(Bay bay, const Start& order) override;
  u32 pid(Bay /*bay*/) override { return 1; }
  void tell(Bay bay, const ToProcess& message) override;
  void kill(Bay bay) override;
  void wipe(Bay bay) override;
  Expected<bool> has_fork_notice(Bay bay) override;
  Expected<std::optional<DiskMark>> journal_mark(Bay bay) override {
    return disks.contains(bay) ? disks.at(bay).mark : std::nullopt;
  }
  void set_aside(Bay bay) override;
  Expected<bool> has_set_aside() override { return aside.has_value(); }
  Term warden_term() override { return term_; }
  WardenRecord saved_record() override { return record_; }
  void save_record(const WardenRecord& record) override;
  WitnessReport witness_report() override { return witness; }
  std::optional<StoreReport> store_report() override;
  void mark_store_filled(Bay /*bay*/) override { store.contents = StoreContents::filled; }
  void report_to_warden(const AgentReport& report) override;

  PublicKey host_key;
  bool records_hang = false;
  bool doors_serve = true;
  u32 callers_per_door = 0;
  u64 image_list_version = 0;
  bool lacks_bbr = false;
  bool refused_address = false;
  bool wipes_fail = false;
  bool starts_fail = false;
  bool vaults_crash = false;
  bool looks_fail = false;
  std::optional<Disk> aside;  // the first
  std::size_t disks_set_aside = 0;
  std::map<Bay, Disk> disks;
  std::map<Bay, Process> processes;

  WitnessReport witness;
  StoreReport store{StoreContents::empty};

 private:
  ReplicaReport replica_report(const Process& process) const;
  VaultReport vault_report(const Process& process) const;

  SeatRig& rig_;
  HostId id_;
  std::unique_ptr<fakes::FakeRuntime> runtime_;
  std::unique_ptr<Agent> agent_;
  Term term_ = 0;
  WardenRecord record_;
};

class SeatRig final : public WardenLinks {
 public:
  explicit SeatRig(const std::function<void(WardenSettings&)>& adjust = {}, u16 door_hosts = 0,
                   Seat seat = 0);

  void start_warden();
  // As by a power cut.
  void kill_warden();
  // By one of the next term, which knows nothing of the seat.
  void replace_warden();
  void stall_saves(Duration duration) { runtime_->stall_log(duration); }
  void run_for(Duration duration) { scheduler.run_for(duration); }
  bool run_until(const std::function<bool()>& done, Duration limit) {
    return scheduler.run_until(done, limit);
  }

  Height height() const { return {epoch.value + sealed + other_blocks}; }
  void commit(const HandoverOrder& order);
  RigHost* host_of(Incarnation replica);
  RigHost::Process* process_of(Incarnation replica);
  void crash(Incarnation replica) { host_of(replica)->kill(0); }
  std::size_t disks_in_use(Role role) const;
  bool has_alarm(std::string_view name) const;

  void send_to_agent(HostId host, const ToAgent& message) override;
  void send_to_door(const Address& door, const ToDoor& message) override;
  void send_to_warden(Seat seat, const ClockMessage& message) override;
  void to_warden(std::function<void()> event);
  void check_grant(const Grant& grant, const RigHost::Disk& disk);
  void check_wipe(const RigHost::Disk& disk) const;

  fakes::Scheduler scheduler;
  fakes::TestCluster cluster;
  WardenSettings settings;
  fakes::MemoryFiles files;
  std::unique_ptr<Warden> warden;
  std::vector<std::unique_ptr<RigHost>> hosts;

  // How the world behaves.
  std::vector<std::string> variants{"a", "b", "c"};
  bool doors_answer = true;
  bool handovers_commit = true;
  bool successors_get_ready = true;
  bool archives_hold_the_rest = true;
  bool stores_fill = true;
  bool kills_arrive = true;
  std::array<std::optional<Duration>, 4> other_clocks{0s, 0s, 0s,
                                                      0s};  // wardens', from true time; nothing if silent
  // As the other wardens tell of them. A seat that has any answers at the first, and nowhere else.
  std::array<std::vector<HostAddresses>, 4> other_added_hosts;
  Seat seats_that_sync = 3;
  SegmentNumber sealed = 0;  // as doors show it, and as vaults can fetch it
  u64 other_blocks = 0;      // than those that seal a segment or end an epoch
  Time block_time;
  u64 era = 0;
  std::function<void()> on_read;
  std::function<void(Seat, DoorStanding&)> tamper;
  std::function<void(Incarnation, ReplicaReport&)> tamper_report;
  std::function<void(Incarnation, VaultReport&)> tamper_vault;
  std::function<void(BayReport&)> tamper_bay;
  std::function<void(Answer&)> tamper_with_answer;
  std::function<void()> on_warden_acts;  // after each order or handover that it sends

  // What has happened.
  Incarnation seated{1};
  Epoch epoch;
  std::set<Incarnation> ever_seated{seated};
  std::vector<HandoverOrder> handovers;  // each that was submitted, once
  std::vector<Grant> replica_grants;

 private:
  void tick();
  Seat seat_after(int steps) const { return (settings.seat + steps) % 4; }
  DoorStanding standing_of(Seat seat, const Probe& probe);
  Answer answer_to(const Request& read);
  const Identity& identity_of(Seat seat);
  BlockHeader header_with(SegmentNumber segments) const;

  SigningKey key_ = fakes::TestCluster::warden_key(settings.seat);
  std::unique_ptr<fakes::FakeRuntime> runtime_;
  std::map<std::pair<Seat, Digest>, Endorsement> endorsements_;
  std::map<Seat, Identity> identities_;
};

}  // namespace keelhold
