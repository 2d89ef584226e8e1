#pragma once

#include "sim/caller.hpp"
#include "sim/recycler.hpp"
#include "warden/warden.hpp"

namespace keelhold::sim {

// One seat: its pool of hosts, and the real Warden on a machine of its own.
class SeatMachines final : WardenLinks {
 public:
  // Formats the first disks. `settings` needs no hosts. Each clock is off by up to `skew`.
  SeatMachines(Stage& stage, WardenSettings settings, Duration skew);

  // Starts whatever is down.
  void boot();
  void boot_all_but(const Host& dead);
  void boot_warden();
  void stop_warden() { running_.reset(); }
  // While it is held down, nothing starts it.
  void hold_warden_down(bool is_held);
  bool is_warden_held_down() const { return is_warden_held_down_; }
  void cut_power();
  // Of each host, the warden's machine, and the stores.
  SeatSnapshot snapshot();
  // Its machine's clock, from true time. If that is set far back, the warden ends and is started again.
  void set_warden_clock(Duration skew);
  Duration warden_skew() const { return warden_skew_; }
  // The warden's machine is gone, with all that it knew, and the one that `wardens` names starts.
  void replace_warden(const SigningKey& key, const SignedWardenList& wardens);
  // As when its host is replaced: the witness there has no files, and a replica finds it only by a contact
  // that the warden, which is restarted for that, has to give it.
  void replace_witness(Host& host);
  // From the warden's next start.
  void set_period(Duration period) { settings_.period = period; }

  // Sees each lease that the warden sends out.
  std::function<void(const Lease&)> on_lease;

  Seat seat() const { return settings_.seat; }
  Term term() const { return term_; }
  const WardenSettings& settings() const { return settings_; }
  const std::vector<std::unique_ptr<Host>>& hosts() const { return hosts_; }
  // That of the host on which a vault was last leased.
  MemoryFiles& store() { return store_of(vault_host_); }
  const MemoryFiles& store() const { return stores_.at(settings_.shared_store ? 0 : vault_host_); }
  MemoryFiles& store_of(HostId host) { return stores_[settings_.shared_store ? 0 : host]; }
  MemoryFiles& warden_disk() { return warden_disk_; }
  // If the seat has fresh hosts.
  Recycler& recycler() { return recycler_.value(); }
  u64 warden_starts() const { return warden_starts_; }
  // Each is null while the warden is down.
  Warden* warden() { return running_ ? running_->warden.get() : nullptr; }
  FakeRuntime* warden_runtime() { return running_ ? &running_->runtime : nullptr; }

  struct Room {
    Host* host = nullptr;
    Bay bay = 0;

    BayDisk& disk() const { return host->disk(bay); }
    MemoryFiles& written() const { return host->written_by(bay); }
    Process* process() const { return host->process(bay); }
  };

  // The replicas' and vaults' bays whose disks have been leased.
  std::vector<Room> rooms() const { return leased_bays(false); }
  std::vector<Room> doors() const { return leased_bays(true); }
  // That of the incarnation in the newest roster.
  std::optional<Room> incumbent() const;
  // The hosts of that incarnation's witnesses, in the order of its list.
  std::vector<Host*> witnesses() const;
  bool is_voting() const;
  // Its replica has been restarted, and only one of its witnesses has a copy to show. One dead host is enough
  // for that, if another witness was cut off for all of the replica's life.
  bool lacks_copies() const;
  // Of the incumbent's votes, at witnesses whose hosts are not lost.
  std::size_t copies() const;
  bool has_alarm(const std::function<bool(const Alarm&)>& matches) const;
  // Its warden says that its replica waits for absent seats, and asks for the operators' word.
  bool awaits_seats() const;
  void confirm_disks_if_asked();

 private:
  struct Running {
    explicit Running(SeatMachines& seat);

    FakeRuntime runtime;
    Caller doors;
    std::unique_ptr<Warden> warden;
  };

  std::vector<Room> leased_bays(bool of_doors) const;
  void send_to_agent(HostId host, const ToAgent& message) override;
  void send_to_door(const Address& door, const ToDoor& message) override {
    running_->doors.send(door, message);
  }
  void send_to_warden(Seat to, const ClockMessage& message) override;
  void on_agent_report(HostId host, const AgentReport& report);

  Stage& stage_;
  WardenSettings settings_;
  SigningKey key_;
  Term term_ = 0;
  bool is_warden_held_down_ = false;
  u64 power_cuts_ = 0;
  u64 warden_starts_ = 0;
  std::optional<Recycler> recycler_;
  Duration warden_skew_;
  MemoryFiles warden_disk_;
  std::map<HostId, MemoryFiles> stores_;
  HostId vault_host_ = 0;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::map<Incarnation, std::vector<HostId>> chosen_witnesses_;
  std::unique_ptr<Running> running_;
};

// The disk of a seat's first incarnation.
void format_first_disk(const Stage& stage, Seat seat, Files& files);

}  // namespace keelhold::sim
