#include "unit/warden/seat_rig.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration latency = 1ms;
constexpr Duration tick_beat = 100ms;
constexpr Duration time_to_get_ready = 300ms;

}  // namespace

RigHost::RigHost(SeatRig& rig, HostId id) : host_key(rig.settings.hosts[id].key), rig_(rig), id_(id) {}

void RigHost::replace(const PublicKey& new_key) {
  EXPECT_TRUE(disks.empty() && !aside) << "a host is destroyed with a disk";
  power_off();
  host_key = new_key;
  record_ = {};
  witness = {};
}

void RigHost::power_on() {
  runtime_ = std::make_unique<fakes::FakeRuntime>(rig_.scheduler);
  agent_ = std::make_unique<Agent>(rig_.settings.hosts[id_].bays, *runtime_, *this);
  runtime_->drive([this] { return agent_->poll(); });
}

void RigHost::power_off() {
  runtime_.reset();
  agent_.reset();
  processes.clear();
}

void RigHost::deliver(const ToAgent& message) {
  if (runtime_) runtime_->post(latency, [this, message] { agent_->on_warden_message(message); });
}

std::vector<std::string> RigHost::approved_variants() {
  return rig_.variants;
}

std::optional<StoreReport> RigHost::store_report() {
  return rig_.settings.hosts[id_].role == Role::vault ? std::optional(store) : std::nullopt;
}

// A vault writes nothing in its bay.
bool RigHost::is_empty(Bay bay) {
  return !disks.contains(bay) || (store_report() && disks.at(bay).junk == 0);
}

Expected<Digest> RigHost::start(Bay bay, const Start& order) {
  EXPECT_FALSE(processes.contains(bay)) << "two processes on one disk";
  EXPECT_FALSE(disks[bay].has_fork_notice) << "a disk with a fork notice is used again";
  if (starts_fail) return failure("the linker fails");
  const PublicKey key = fakes::test_key("process", runtime_->random()).public_key();
  if (store_report()) disks[bay].grant.reset();  // no vault leaves anything there
  processes[bay] = {key, order.variant};
  // A lease may have been signed and never delivered, so the converse does not hold.
  EXPECT_FALSE(disks[bay].grant && order.is_unused) << "a disk that was used would be refused";
  runtime_->post(latency, [this, bay, key] { agent_->on_process_message(bay, Born{key}); });
  return Digest{};
}

void RigHost::tell(Bay bay, const ToProcess& message) {
  if (!processes.contains(bay)) return;
  Process& process = processes.at(bay);
  if (const auto* drain = std::get_if<Drain>(&message)) {
    process.draining = drain->within > 0s;
    process.successor = drain->successor;
    return;
  }
  process.is_disk_confirmed |= std::holds_alternative<DisksAreTrue>(message);
  if (!std::holds_alternative<Grant>(message)) return;
  rig_.check_grant(std::get<Grant>(message), disks.at(bay));
  disks.at(bay).grant = process.grant = std::get<Grant>(message);
  process.granted = runtime_->now();
}

void RigHost::kill(Bay bay) {
  if (processes.erase(bay) != 0) runtime_->post(latency, [this, bay] { agent_->on_exit(bay, "killed"); });
}

void RigHost::wipe(Bay bay) {
  if (disks.contains(bay)) rig_.check_wipe(disks.at(bay));
  if (wipes_fail)
    return runtime_->post(latency, [this, bay] { agent_->on_wiped(bay, failure("read-only")); });
  disks.erase(bay);
  runtime_->post(latency, [this, bay] { agent_->on_wiped(bay, {}); });
}

Expected<bool> RigHost::has_fork_notice(Bay bay) {
  if (looks_fail) return failure("input/output error");
  return disks.contains(bay) && disks.at(bay).has_fork_notice;
}

void RigHost::set_aside(Bay bay) {
  if (!aside) aside = disks.at(bay);
  ++disks_set_aside;
  wipe(bay);
}

void RigHost::save_record(const WardenRecord& record) {
  if (records_hang) return;
  runtime_->post(latency, [this, record] {
    record_ = record;
    agent_->on_record_saved({});
  });
}

void RigHost::report_to_warden(const AgentReport& report) {
  AgentReport sent = report;
  sent.host.image_list_version = image_list_version;
  sent.host.refused_address = refused_address;
  sent.host.lacks_bbr = lacks_bbr;
  if (rig_.tamper_bay) std::ranges::for_each(sent.bays, rig_.tamper_bay);
  rig_.to_warden([this, key = host_key, sent] { rig_.warden->on_agent_report(id_, key, sent); });
}

ReplicaReport RigHost::replica_report(const Process& process) const {
  ReplicaReport report{.epoch = rig_.epoch,
                       .executed = rig_.height(),
                       .archive = {.holds_the_rest = rig_.archives_hold_the_rest}};
  const Incarnation own = process.grant->lease.terms.incarnation;
  if (process.unfit) {
    report.phase = ReplicaPhase::unfit;
  } else if (own <= rig_.seated) {
    report.phase = own == rig_.seated ? ReplicaPhase::voting : ReplicaPhase::retired;
  } else if (rig_.successors_get_ready && runtime_->now() >= process.granted + time_to_get_ready) {
    report.phase = ReplicaPhase::ready;
  }
  if (rig_.tamper_report) rig_.tamper_report(own, report);
  return report;
}

VaultReport RigHost::vault_report(const Process& process) const {
  const SegmentNumber stored = rig_.stores_fill ? rig_.sealed : 0;
  VaultReport report{.serving = runtime_->now() >= process.granted + time_to_get_ready,
                     .sealed = rig_.sealed,
                     .confirmed_below = stored,
                     .stored = stored,
                     .census = rig_.stores_fill ? Census::complete : Census::stalled};
  if (rig_.tamper_vault) rig_.tamper_vault(process.grant->lease.terms.incarnation, report);
  return report;
}

void RigHost::tick() {
  while (vaults_crash && !processes.empty()) kill(processes.begin()->first);
  for (auto& [bay, process] : processes) {
    if (!process.grant) continue;
    EXPECT_LE(runtime_->now(), process.grant->lease.terms.expires + latency) << "it outlived its lease";
    if (process.hung || disks.at(bay).hangs) continue;
    if (process.grant->lease.terms.role == Role::replica) {
      agent_->on_process_message(bay, replica_report(process));
    } else if (process.grant->lease.terms.role == Role::door) {
      const bool serving = doors_serve && runtime_->now() >= process.granted + time_to_get_ready;
      agent_->on_process_message(bay, DoorReport{.serving = serving, .callers = callers_per_door});
    } else {
      agent_->on_process_message(bay, vault_report(process));
    }
    runtime_->wake();
  }
}

SeatRig::SeatRig(const std::function<void(WardenSettings&)>& adjust, u16 door_hosts, Seat seat)
    : cluster({.replica_hosts = 4, .vault_hosts = 2, .door_hosts = door_hosts}),
      settings{.seat = seat, .period = 20s, .origin = scheduler.now()} {
  const SeatCharter& charter = cluster.cluster().genesis().seats[seat];
  for (const HostAddresses& host : charter.replica_hosts)
    settings.hosts.push_back({"replica", Role::replica, host});
  for (const Address& host : charter.vault_hosts)
    settings.hosts.push_back({"vault", Role::vault, {host, {}}, limits::vault_bays});
  for (const HostAddresses& host : charter.door_hosts)
    settings.hosts.push_back({"door", Role::door, host, 2});
  if (adjust) adjust(settings);
  for (HostId id = 0; id < settings.hosts.size(); ++id) hosts.push_back(std::make_unique<RigHost>(*this, id));
  hosts[0]->disks[0] = {};
  for (const auto& host : hosts) host->power_on();
  EXPECT_TRUE(format_warden(settings, files));
  start_warden();
  tick();
}

void SeatRig::tick() {
  for (const auto& host : hosts) host->tick();
  scheduler.after(tick_beat, [this] { tick(); });
}

void SeatRig::start_warden() {
  files.repair();
  runtime_ = std::make_unique<fakes::FakeRuntime>(scheduler);
  warden = Warden::open(cluster.cluster(), settings, key_, *runtime_, files, *this).value();
  runtime_->drive([this] { return warden->poll(); });
}

void SeatRig::kill_warden() {
  runtime_->stop();
  scheduler.after(0s, [this] { files.cut_power(scheduler.random()); });
}

void SeatRig::replace_warden() {
  runtime_->stop();
  files.wipe();
  key_ = fakes::TestCluster::later_warden_key(settings.seat, 1);
  EXPECT_TRUE(format_later_warden(settings, 1, cluster.replace_warden(settings.seat), files));
  for (const auto& host : hosts) host->meet_new_warden();
  start_warden();
}

void SeatRig::to_warden(std::function<void()> event) {
  if (runtime_ && runtime_->running()) runtime_->post(latency, std::move(event));
}

void SeatRig::send_to_agent(HostId host, const ToAgent& message) {
  if (!runtime_->running() || hosts[host]->host_key != warden->key_of_host(host)) return;
  const auto* order = std::get_if<BayOrder>(&message);
  if (!kills_arrive && order != nullptr && std::holds_alternative<Kill>(order->action)) return;
  hosts[host]->deliver(message);
  if (on_warden_acts) on_warden_acts();
}

void SeatRig::send_to_door(const Address& door, const ToDoor& message) {
  const std::vector<SeatCharter>& seats = cluster.cluster().genesis().seats;
  const auto owner = std::ranges::find(seats, door, [&](const SeatCharter& one) {
    const auto& added = other_added_hosts[&one - seats.data()];
    return (added.empty() ? one.replica_hosts : added)[0].door;
  });
  if (!runtime_->running() || !doors_answer || owner == seats.begin() + settings.seat || owner == seats.end())
    return;
  const auto* submit = std::get_if<Submit>(&message);
  const auto reply = [&](FromDoor said) {
    to_warden([this, door, said = std::move(said)] { warden->on_door_message(door, said); });
  };
  if (const auto* probe = std::get_if<Probe>(&message))
    return reply(standing_of(owner - seats.begin(), *probe));
  if (submit == nullptr) return;
  if (std::holds_alternative<NumberedRequest>(submit->request)) return reply(answer_to(submit->request));
  const HandoverOrder order = std::get<HandoverRequest>(submit->request).order;
  if (handovers.empty() || encode(handovers.back()) != encode(order)) {
    EXPECT_TRUE(is_authentic(cluster.cluster(), submit->request));
    handovers.push_back(order);
  }
  if (handovers_commit) commit(order);
  if (on_warden_acts) on_warden_acts();
}

void SeatRig::send_to_warden(Seat seat, const ClockMessage& message) {
  const auto* query = std::get_if<ClockQuery>(&message);
  if (query == nullptr || !other_clocks[seat]) return;
  to_warden([this, seat,
             reading = ClockReading{.nonce = query->nonce,
                                    .time = scheduler.now() + *other_clocks[seat],
                                    .added_hosts = other_added_hosts[seat]}] {
    warden->on_warden_message(seat, cluster.cluster().genesis().seats[seat].warden, reading);
  });
}

void SeatRig::commit(const HandoverOrder& order) {
  if (order.from != seated || order.to <= seated) return;
  EXPECT_NE(host_of(order.to), nullptr) << "the roster names a disk that is gone";
  seated = order.to;
  ever_seated.insert(seated);
  ++epoch;
}

BlockHeader SeatRig::header_with(SegmentNumber segments) const {
  BlockHeader header{.height = {epoch.value + segments + other_blocks},
                     .era = era,
                     .time = block_time,
                     .journal_size = segments * cluster.cluster().segment_entries(),
                     .epoch = epoch,
                     .roster = {{1}, {1}, {1}, {1}}};
  header.roster[settings.seat] = seated;
  return header;
}

Answer SeatRig::answer_to(const Request& read) {
  if (on_read) on_read();
  const Result result{request_digest(read), OperatorResult{}};
  AttestedHeader attested{header_with(sealed)};
  attested.header.result_count = 1;
  attested.header.results_root = digest_of(result);
  for (const Seat signer : {seat_after(1), seat_after(2)})
    attested.endorsements.push_back(
        identity_of(signer).endorse(cluster.cluster(), digest_of(attested.header)));
  Answer answer{.result = result, .attested = std::make_shared<const AttestedHeader>(std::move(attested))};
  if (tamper_with_answer) tamper_with_answer(answer);
  return answer;
}

const Identity& SeatRig::identity_of(Seat seat) {
  const auto known = identities_.find(seat);
  if (known != identities_.end() && known->second.lease.terms.expires >= scheduler.now() + 1min)
    return known->second;
  return identities_.insert_or_assign(seat, cluster.identity(seat, Role::replica, {1}, scheduler.now()))
      .first->second;
}

DoorStanding SeatRig::standing_of(Seat seat, const Probe& probe) {
  const BlockHeader header = header_with(sealed);
  const auto endorsement = [&](Seat signer) {
    Endorsement& known = endorsements_[{signer, digest_of(header)}];
    if (known.lease.terms.expires < scheduler.now() + 1min) {
      known = cluster.identity(signer, Role::replica, {1}, scheduler.now())
                  .endorse(cluster.cluster(), digest_of(header));
    }
    return known;
  };
  DoorStanding standing{
      .query = probe.query,
      .state = DoorState::open,
      .attested = AttestedHeader{header, {endorsement(seat_after(1)), endorsement(seat_after(2))}}};
  if (seat <= seats_that_sync)
    standing.synced = {header,
                       identity_of(seat).endorse(cluster.cluster(), synced_digest(header, probe.query))};
  if (tamper) tamper(seat, standing);
  return standing;
}

void SeatRig::check_grant(const Grant& grant, const RigHost::Disk& disk) {
  const LeaseTerms& terms = grant.lease.terms;
  EXPECT_LE(terms.expires, scheduler.now() + 20min);
  EXPECT_TRUE(!disk.grant || disk.grant->lease.terms.incarnation == terms.incarnation)
      << "a disk was not wiped";
  if (terms.role != Role::replica) return;
  const auto is_same = [&](const Grant& other) { return other.lease.terms.incarnation == terms.incarnation; };
  if (std::ranges::any_of(replica_grants, is_same)) {
    EXPECT_FALSE(grant.first_start) << "a second first start";
    EXPECT_TRUE(disk.grant) << "an incarnation changed disks";
  }
  replica_grants.push_back(grant);
}

void SeatRig::check_wipe(const RigHost::Disk& disk) const {
  if (!disk.grant || disk.grant->lease.terms.role != Role::replica) return;
  const LeaseTerms& terms = disk.grant->lease.terms;
  const bool was_seated = ever_seated.contains(terms.incarnation);
  if (was_seated || std::ranges::count(handovers, terms.incarnation, &HandoverOrder::to) != 0) {
    EXPECT_LT(terms.incarnation, seated) << "it may yet have to serve";
  }
}

RigHost* SeatRig::host_of(Incarnation replica) {
  for (const auto& host : hosts) {
    const auto disk = host->disks.find(0);
    if (disk == host->disks.end() || !disk->second.grant) continue;
    const LeaseTerms& terms = disk->second.grant->lease.terms;
    if (terms.role == Role::replica && terms.incarnation == replica) return host.get();
  }
  return nullptr;
}

RigHost::Process* SeatRig::process_of(Incarnation replica) {
  RigHost* host = host_of(replica);
  if (host == nullptr || !host->processes.contains(0) || !host->processes.at(0).grant) return nullptr;
  return &host->processes.at(0);
}

std::size_t SeatRig::disks_in_use(Role role) const {
  std::size_t count = 0;
  for (HostId id = 0; id < hosts.size(); ++id)
    count += settings.hosts[id].role == role ? hosts[id]->disks.size() : 0;
  return count;
}

bool SeatRig::has_alarm(std::string_view name) const {
  return std::ranges::count(warden->status().alarms, name, &Alarm::name) != 0;
}

}  // namespace keelhold
