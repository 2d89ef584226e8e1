#include "sim/seat_machines.hpp"

#include "storage/first_disk.hpp"
#include "warden/state.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration stream_delay = 200us;
constexpr Duration restart_delay = 300ms;

std::vector<PoolHost> pool_of(const Cluster& cluster, Seat seat) {
  const SeatCharter& charter = cluster.genesis().seats[seat];
  std::vector<PoolHost> pool;
  const auto name = [&] { return fmt::format("host {}/{}", seat, pool.size()); };
  for (const HostAddresses& host : charter.replica_hosts) pool.push_back({name(), Role::replica, host, 1});
  for (const Address& host : charter.vault_hosts)
    pool.push_back({name(), Role::vault, {host}, limits::vault_bays});
  for (const HostAddresses& host : charter.door_hosts) pool.push_back({name(), Role::door, host, 1});
  for (PoolHost& host : pool) host.witness = witness_address_beside(host.addresses.peers);
  return pool;
}

}  // namespace

SeatMachines::SeatMachines(Stage& stage, WardenSettings settings, Duration skew)
    : stage_(stage),
      settings_(std::move(settings)),
      key_(TestCluster::warden_key(settings_.seat)),
      warden_skew_(stage.draw_skew(skew)) {
  settings_.hosts = pool_of(stage.cluster(), seat());
  if (!stage.cluster().genesis().seats[seat()].vault_hosts.empty())
    vault_host_ = settings_.first_vault_host();
  for (HostId host = 0; host < settings_.hosts.size(); ++host) {
    hosts_.push_back(std::make_unique<Host>(
        stage, site_of(seat(), host), settings_.hosts[host], stage.draw_skew(skew), store_of(host),
        [this, host](const AgentReport& report) { on_agent_report(host, report); }));
    hosts_.back()->find_witness = [this](const Address& address) -> Host* {
      const auto found = std::ranges::find(settings_.hosts, address, &PoolHost::witness);
      return found != settings_.hosts.end() ? hosts_[found - settings_.hosts.begin()].get() : nullptr;
    };
  }
  stage.wardens[seat()] = [this](Seat from, const PublicKey& key, const ClockMessage& message) {
    if (!running_) return;
    const Weather& weather = stage_.network.weather;
    if (stage_.random().per_mille(weather.lost_per_mille)) return;
    const bool is_late = stage_.random().per_mille(weather.late_per_mille);
    running_->runtime.post(
        stage_.random().between(weather.shortest_delay, is_late ? weather.latest : weather.longest_delay),
        [=, this] { running_->warden->on_warden_message(from, key, message); });
  };
  const Place first = settings_.first_replica_place();
  format_first_disk(stage, seat(), hosts_[first.host]->disk(first.bay).files);
  for (const HostId host : founding_witnesses(stage.cluster().genesis().seats[seat()]))
    KEELHOLD_ASSERT(format_founding_copy(stage.cluster(), seat(), hosts_[host]->witness().files).has_value());
  KEELHOLD_ASSERT(format_warden(settings_, warden_disk_).has_value());
  if (settings_.fresh_hosts) recycler_.emplace(stage, *this);
}

SeatMachines::Running::Running(SeatMachines& seat)
    : runtime(seat.stage_.scheduler,
              seat.stage_.runtime_options(fmt::format("warden {}", seat.seat()), seat.warden_skew_)),
      doors(
          seat.stage_, runtime, warden_site(seat.seat()), seat.key_.public_key(),
          [this](const Address& door, const FromDoor& message) { warden->on_door_message(door, message); }) {}

void SeatMachines::boot() {
  for (const auto& host : hosts_) host->boot();
  boot_warden();
}

void SeatMachines::boot_all_but(const Host& dead) {
  for (const auto& host : hosts_) {
    if (host.get() != &dead) host->boot();
  }
  boot_warden();
}

void SeatMachines::boot_warden() {
  if (running_ || is_warden_held_down_) return;
  warden_disk_.repair();
  ++warden_starts_;
  running_ = std::make_unique<Running>(*this);
  auto warden = Warden::open(stage_.cluster(), settings_, key_, running_->runtime, warden_disk_, *this);
  if (!warden) {
    running_.reset();
    // As its supervisor would. After a power cut, whoever restores the power starts it.
    if (is_unreadable(warden)) {
      return stage_.scheduler.after(restart_delay, [this, cuts = power_cuts_] {
        if (cuts == power_cuts_) boot_warden();
      });
    }
    return stage_.fail("warden {} cannot start: {}", seat(), warden.error().message);
  }
  running_->warden = std::move(*warden);
  running_->runtime.options().on_halt = [this] {
    const bool is_behind = running_ && running_->runtime.halted() &&
                           running_->runtime.halted()->message.ends_with("to catch up");
    if (!is_behind) return;
    stop_warden();
    boot_warden();
  };
  running_->runtime.drive([this] { return running_->warden->poll(); });
}

void SeatMachines::hold_warden_down(bool is_held) {
  is_warden_held_down_ = is_held;
  if (is_held) stop_warden();
}

void SeatMachines::replace_warden(const SigningKey& key, const SignedWardenList& wardens) {
  stop_warden();
  is_warden_held_down_ = false;
  warden_disk_.repair();
  key_ = key;
  term_ = warden_of(stage_.cluster(), wardens.list, seat()).term;
  warden_disk_.wipe();
  // As the guide says: the recycler is stopped, a host that it has left half made is finished, and the new
  // warden is given the hosts' present keys.
  if (recycler_) recycler_->kill();
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host]->is_destroyed()) hosts_[host]->make_anew(stage_.random().bytes<32>());
    settings_.hosts[host].key = hosts_[host]->key();
  }
  KEELHOLD_ASSERT(format_later_warden(settings_, term_, wardens, warden_disk_).has_value());
  boot_warden();
}

void SeatMachines::replace_witness(Host& host) {
  host.crash_witness();
  host.witness().files.wipe();
  const auto found = std::ranges::find_if(hosts_, [&](const auto& one) { return one.get() == &host; });
  --settings_.hosts.at(found - hosts_.begin()).witness.port;
  if (!running_) return;
  stop_warden();
  boot_warden();
}

void SeatMachines::set_warden_clock(Duration skew) {
  warden_skew_ = skew;
  if (!running_ || !running_->runtime.running() || running_->runtime.set_clock(skew)) return;
  stop_warden();
  boot_warden();
}

void SeatMachines::cut_power() {
  ++power_cuts_;
  if (recycler_) recycler_->kill();
  for (const auto& host : hosts_) host->cut_power();
  stop_warden();
  warden_disk_.cut_power(stage_.random());
}

SeatSnapshot SeatMachines::snapshot() {
  SeatSnapshot all{{[this, restore = back_up(warden_disk_)] {
    stop_warden();
    restore();
  }}};
  for (const auto& host : hosts_) all.push_back(host->snapshot());
  for (auto& [number, files] : stores_) {
    all.push_back({[this, restore = back_up(files)] {
      for (const auto& host : hosts_) {
        if (host->role() == Role::vault) host->cut_power();
      }
      restore();
    }});
  }
  return all;
}

std::vector<SeatMachines::Room> SeatMachines::leased_bays(bool of_doors) const {
  std::vector<Room> leased;
  for (const auto& host : hosts_) {
    if ((host->role() == Role::door) != of_doors) continue;
    for (Bay bay = 0; bay < host->bays(); ++bay) {
      if (host->disk(bay).last_lease) leased.push_back({host.get(), bay});
    }
  }
  return leased;
}

std::optional<SeatMachines::Room> SeatMachines::incumbent() const {
  for (const Room& room : rooms()) {
    const LeaseTerms& terms = room.disk().last_lease->terms;
    if (terms.role == Role::replica && terms.incarnation == stage_.watch.seated(seat())) return room;
  }
  return {};
}

std::vector<Host*> SeatMachines::witnesses() const {
  const Room room = incumbent().value();
  std::vector<HostId> chosen = founding_witnesses(stage_.cluster().genesis().seats[seat()]);
  if (const auto named = chosen_witnesses_.find(room.disk().last_lease->terms.incarnation);
      named != chosen_witnesses_.end())
    chosen = named->second;
  std::vector<Host*> found;
  for (const HostId host : chosen) found.push_back(hosts_[host].get());
  return found;
}

bool SeatMachines::is_voting() const {
  const std::optional<Room> room = incumbent();
  return room && room->process() != nullptr && room->process()->is_voting();
}

bool SeatMachines::lacks_copies() const {
  return incumbent() && !is_voting() && copies() < WitnessLimits::write_quorum;
}

std::size_t SeatMachines::copies() const {
  const Incarnation voter = incumbent().value().disk().last_lease.value().terms.incarnation;
  return std::ranges::count_if(witnesses(), [&](Host* host) {
    const auto owners =
        find_copy_owners(stage_.cluster(), seat(), host->witness().files).value_or(std::vector<CopyOwner>{});
    return !host->is_kept_down() && std::ranges::any_of(owners, [&](const CopyOwner& owner) {
      return owner.voter.incarnation == voter;
    });
  });
}

bool SeatMachines::has_alarm(const std::function<bool(const Alarm&)>& matches) const {
  return running_ && std::ranges::any_of(running_->warden->status().alarms, matches);
}

bool SeatMachines::awaits_seats() const {
  return has_alarm([&](const Alarm& alarm) {
    return alarm.name == "seats_awaited" &&
           alarm.detail.find(fmt::format("keelhold confirm-disks --seat {}", seat())) != std::string::npos;
  });
}

void SeatMachines::confirm_disks_if_asked() {
  if (!awaits_seats()) return;
  stage_.note("the operators confirm the disks of seat {}", seat());
  stage_.count("seats that needed the operators' word");
  warden()->confirm_disks();
}

void SeatMachines::send_to_agent(HostId host, const ToAgent& message) {
  if (const auto* relay = std::get_if<Relay>(&message); relay != nullptr) {
    const auto* grant = std::get_if<Grant>(&relay->message);
    if (grant != nullptr && on_lease) on_lease(grant->lease);
    if (grant != nullptr && grant->lease.terms.role == Role::vault) vault_host_ = host;
    if (grant != nullptr && !grant->witnesses.empty() && grant->lease.terms.incarnation != first_incarnation)
      chosen_witnesses_[grant->lease.terms.incarnation] = grant->witnesses;
  }
  if (!running_->runtime.running() || !stage_.reaches(warden_site(seat()), hosts_[host]->site())) return;
  if (running_->warden->key_of_host(host) != hosts_[host]->key()) return;
  hosts_[host]->deliver(message, stream_delay);
}

void SeatMachines::send_to_warden(Seat to, const ClockMessage& message) {
  if (!running_->runtime.running() || !stage_.reaches(warden_site(seat()), warden_site(to))) return;
  stage_.wardens.at(to)(seat(), key_.public_key(), over_the_wire(message));
}

void SeatMachines::on_agent_report(HostId host, const AgentReport& report) {
  if (!running_ || !stage_.reaches(hosts_[host]->site(), warden_site(seat()))) return;
  const PublicKey key = hosts_[host]->key();
  if (running_->warden->key_of_host(host) != key || !hosts_[host]->obeys(term_)) return;
  running_->runtime.post(stream_delay, [this, host, key, copy = over_the_wire(report)]() mutable {
    running_->warden->on_agent_report(host, key, std::move(copy));
  });
}

void format_first_disk(const Stage& stage, Seat seat, Files& files) {
  Ledger ledger = Ledger::open(stage.cluster(), stage.keys.gateway_keys());
  KEELHOLD_ASSERT(keelhold::format_first_disk(stage.cluster(), seat, ledger, files).has_value());
}

}  // namespace keelhold::sim
