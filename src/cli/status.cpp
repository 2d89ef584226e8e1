#include <csignal>

#include "cli/options.hpp"
#include "cluster/containers.hpp"
#include "cluster/plan.hpp"
#include "cluster/releases.hpp"
#include "cluster/sites.hpp"
#include "cluster/survey_json.hpp"
#include "host/disks.hpp"
#include "os/clock.hpp"
#include "os/process_lock.hpp"
#include "os/units.hpp"
#include "protocol/evidence.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

// Long enough for a warden that was killed to be back.
constexpr Duration answer_limit = 1s;

const char* name_of(ReplicaPhase phase) {
  constexpr std::array names{"fetching", "catching_up", "ready", "voting", "retired", "unfit"};
  static_assert(names.size() == static_cast<std::size_t>(highest(ReplicaPhase{})) + 1);
  return names.at(static_cast<std::size_t>(phase));
}

template <class Value>
Json or_null(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json describe(const std::optional<Release>& release) {
  if (!release) return {};
  return {{"name", release->name()},
          {"oldest_version", release->versions.oldest},
          {"newest_version", release->versions.newest}};
}

// Of the hosts that answer.
std::optional<u64> oldest_address_list(const WardenStatus& status) {
  std::optional<u64> oldest;
  for (const std::optional<HostStatus>& host : status.hosts) {
    if (host) oldest = std::min(oldest.value_or(~u64{0}), host->report.address_list.value);
  }
  return oldest;
}

// Turns what the wardens say into JSON, which the table is then made from.
class Describer {
 public:
  Describer(const ClusterDirectory& directory, const ClusterPlan& plan, const Genesis& genesis)
      : directory_(directory),
        genesis_(genesis),
        founded_(plan.created),
        one_machine_(plan.one_machine),
        supervisor_(process_lock_holder(directory.supervisor_lock())) {}

  bool is_down() const { return one_machine_ && !supervisor_; }

  Json cluster(Survey survey) const {
    const Diagnosis diagnosis = diagnose(survey.thresholds, survey.seats);
    add_alarms(diagnosis, survey.seats);
    Json all{{"epoch", survey.epoch() ? Json(survey.epoch()->value) : Json()},
             {"leader", or_null(survey.leader())},
             {"journal_size", or_null(survey.journal_size())},
             {"rebuild_period_s", in_seconds(survey.seats[0].config.settings.period)},
             {"supervisor_pid", or_null(supervisor_)},
             {"ledger", describe_ledger(ledger_of(survey.thresholds, survey.seats))},
             {"faults", survey.thresholds.f()},
             {"quorum", survey.thresholds.quorum()}};
    all.update(describe_health(diagnosis));
    for (const SeatSurvey& one : survey.seats) {
      all["seats"].push_back(seat(one));
      all["seats"].back().update(describe_health(diagnosis.seats[one.status.seat]));
    }
    return all;
  }

 private:
  Json seat(const SeatSurvey& seat) const {
    const WardenStatus& status = seat.status;
    const std::optional<Duration> window = status.window_of_vulnerability.length;
    Json all{{"seat", status.seat}};
    all.update(disk(seat, status.incumbent));
    all.update({{"voting", seat.is_voting()},
                {"rebuilds", status.rebuilds},
                {"last_rebuild_s", status.last_rebuild ? Json(in_seconds(*status.last_rebuild)) : Json()},
                {"history_bytes", status.history_bytes},
                {"history_complete", status.history_complete},
                {"resumes", status.resumes},
                {"crashes", status.crashes},
                {"vault_rebuilds", status.vault_rebuilds},
                {"doors_wanted", seat.config.settings.doors},
                {"doors_serving", seat.serving_doors()},
                {"door_rebuilds", status.door_rebuilds},
                {"next_rebuild_s",
                 seat.answered ? Json(std::max(0.0, in_seconds(status.next_turn - now_))) : Json()},
                {"window_of_vulnerability_s", !seat.answered ? Json()
                                              : window       ? Json(in_seconds(*window))
                                                             : Json("unbounded")},
                {"rebuild", rebuild(seat)},
                {"address_list", or_null(oldest_address_list(status))},
                {"releases", release_names(seat)},
                {"newest_version", or_null(newest_version_of(seat))},
                {"warden_release", seat.answered ? describe(status.release) : Json()},
                {"warden_pid", or_null(process_lock_holder(directory_.warden_home(status.seat) / "lock"))}});
    for (const char* list : {"kept", "vaults", "doors", "hosts", "alarms"}) all[list] = Json::array();
    for (const DiskStatus& kept : status.kept) all["kept"].push_back(disk(seat, kept));
    for (const DiskStatus& copy : status.vaults) all["vaults"].push_back(vault(seat, copy));
    for (const DoorStatus& one : status.doors) all["doors"].push_back(door(seat, one));
    for (const PoolHost& host : seat.config.settings.hosts) {
      const std::size_t index = all["hosts"].size();
      const bool reports = index < status.hosts.size() && status.hosts[index];
      all["hosts"].push_back({{"host", host.name},
                              {"role", keelhold::name_of(host.role)},
                              {"agent_pid", agent_pid(host)},
                              {"release", reports ? describe(status.hosts[index]->report.release) : Json()}});
      all["hosts"].back().update(machine(seat, index));
    }
    for (const Alarm& alarm : status.alarms)
      all["alarms"].push_back({{"name", alarm.name}, {"detail", alarm.detail}});
    return all;
  }

  Json rebuild(const SeatSurvey& seat) const {
    const WardenStatus& status = seat.status;
    if (status.rebuild_reason.empty()) return {};
    return {{"reason", status.rebuild_reason},
            {"step", status.rebuild_step},
            {"successor", status.successor ? disk(seat, *status.successor) : Json()}};
  }

  Json vault(const SeatSurvey& seat, const DiskStatus& process) const {
    const auto nodes = [](const std::vector<NodeId>& all) {
      Json list = Json::array();
      for (const NodeId node : all) list.push_back({{"level", node.level}, {"number", node.number}});
      return list;
    };
    constexpr std::array troubles{"none", "full", "unwritable", "unreadable"};
    const VaultReport report = process.vault.value_or(VaultReport{});
    Json all = disk(seat, process);
    all.update({{"serving", report.serving},
                {"sealed", or_null(report.sealed)},
                {"confirmed_below", report.confirmed_below},
                {"stored", report.stored},
                {"missing", report.missing},
                {"bytes", report.bytes},
                {"repaired", report.repaired},
                {"scrubbed", report.scrubbed},
                {"counted_below", report.counted_below},
                {"has_checkpoint", report.has_checkpoint},
                {"damaged", nodes(report.damaged)},
                {"lost", nodes(report.lost)},
                {"trouble", troubles.at(static_cast<std::size_t>(report.trouble))}});
    return all;
  }

  Json door(const SeatSurvey& seat, const DoorStatus& door) const {
    Json all{{"door", door.door}};
    all.update(disk(seat, door.process));
    const DoorReport report = door.process.door.value_or(DoorReport{});
    all.update({{"gateway_address",
                 to_string(host_of(seat, door.process).addresses_of(door.process.place.bay).door)},
                {"serving", report.serving},
                {"draining", door.draining},
                {"callers", report.callers},
                {"throttled_members", report.flooders}});
    return all;
  }

  static PoolHost host_of(const SeatSurvey& seat, const DiskStatus& disk) {
    const std::vector<PoolHost>& hosts = seat.config.settings.hosts;
    // The warden's own configuration may name hosts that this copy of it does not.
    return disk.place.host < hosts.size() ? hosts[disk.place.host] : PoolHost{.name = "unknown"};
  }

  // A warden of an earlier release says nothing of this, and replaces no host.
  Json machine(const SeatSurvey& seat, std::size_t index) const {
    const WardenSettings& settings = seat.config.settings;
    const std::vector<HostLife>& lives = seat.status.recycling.value.lives;
    if (index >= std::max(lives.size(), settings.hosts.size()))
      return {{"host_key", {}}, {"host_age_s", {}}, {"host_stage", {}}};
    HostLife life = index < lives.size() ? lives[index] : HostLife{.key = settings.hosts[index].key};
    if (std::ranges::count(genesis_.seats[settings.seat].agents, life.key) > 0) life.made = founded_;
    constexpr std::array stages{"fresh", "used", "cleared", "arriving"};
    const bool has_stages = seat.status.recycling.value.is_on && index < settings.hosts.size() &&
                            settings.hosts[index].role != Role::vault;
    return {{"host_key", to_hex(life.key)},
            {"host_age_s", life.made ? Json(seconds_between(*life.made, now_)) : Json()},
            {"host_stage", has_stages ? Json(stages.at(static_cast<std::size_t>(life.stage))) : Json()}};
  }

  Json disk(const SeatSurvey& seat, const DiskStatus& disk) const {
    const PoolHost host = host_of(seat, disk);
    Json all{{"incarnation", disk.incarnation.value},
             {"pid", or_null(pid_of(seat, host, disk))},
             {"variant", disk.variant},
             {"release", describe(disk.release)},
             {"layout", disk.layout != LayoutSeed{} ? Json(to_hex(disk.layout)) : Json()},
             {"program_sha256", disk.image != Digest{} ? Json(to_hex(disk.image)) : Json()},
             {"host", host.name},
             {"address", to_string(host.addresses_of(disk.place.bay).peers)},
             {"data_dir", HostDisks(directory_.host_home(host.name)).path(disk.place.bay)},
             {"age_s", disk.created == Time{} ? 0 : in_seconds(now_ - disk.created)},
             {"lease_left_s", disk.lease_ends ? Json(in_seconds(*disk.lease_ends - now_)) : Json()},
             {"agent_pid", agent_pid(host)}};
    all.update(machine(seat, disk.place.host));
    if (host.role == Role::replica) all["phase"] = disk.replica ? Json(name_of(disk.replica->phase)) : Json();
    if (const auto& report = disk.replica) {
      all.update({{"view", report->view.value},
                  {"executed", report->executed.value},
                  {"sure", report->disk.is_sure.value},
                  {"awaited_seats", report->disk.roll_call.value.value_or(RollCallReport{}).absent},
                  {"pieces_fetched", report->pieces_fetched},
                  {"pieces_total", report->pieces_total},
                  {"callers", report->callers},
                  {"view_changes", report->view_changes},
                  {"leader_bound_ms", 1000 * in_seconds(report->leader_bound)}});
    }
    return all;
  }

  Json agent_pid(const PoolHost& host) const {
    return or_null(process_lock_holder(directory_.host_home(host.name) / "lock"));
  }

  // On many machines it is as its host knows it.
  std::optional<pid_t> pid_of(const SeatSurvey& seat, const PoolHost& host, const DiskStatus& disk) const {
    const auto pid = static_cast<pid_t>(disk.pid);
    if (pid <= 0 || is_down()) return {};
    if (!one_machine_) return pid;
    if (!is_container(seat.config.settings, host))
      return ::kill(pid, 0) == 0 ? std::optional(pid) : std::nullopt;
    const std::optional<pid_t> agent = process_lock_holder(directory_.host_home(host.name) / "lock");
    return agent ? pid_outside(*agent, pid) : std::nullopt;
  }

  const ClusterDirectory& directory_;
  const Genesis& genesis_;
  Time founded_;
  bool one_machine_;
  std::optional<pid_t> supervisor_;
  Time now_ = Clock().now();
};

// Checked here, or a faulty warden could accuse another seat, and hide the proof against its own.
Json evidence_in(const Survey& survey, const Cluster& cluster) {
  Verifier verifier(cluster);
  Evidence evidence;
  for (const SeatSurvey& seat : survey.seats) {
    for (const Equivocation& proof : seat.status.evidence) evidence.add(verifier, proof, Clock().now());
  }
  Json all = Json::array();
  for (const Equivocation& proof : evidence.all()) {
    const LeaseTerms& accused = proof.first.endorsement.lease.terms;
    all.push_back({{"seat", accused.seat},
                   {"incarnation", accused.incarnation.value},
                   {"height", proof.first.ballot.height.value},
                   {"proof", to_hex(encode(proof))}});
  }
  return all;
}

std::string text_of(const Json& value) {
  if (value.is_number_float()) return fmt::format("{:.0f}s", value.get<double>());
  return value.is_null() ? "-" : value.is_string() ? value.get<std::string>() : value.dump();
}

std::string next_step(const Json& seat) {
  const Json& rebuild = seat["rebuild"];
  if (rebuild.is_null()) return "in " + text_of(seat["next_rebuild_s"]);
  const Json& successor = rebuild["successor"];
  const bool has_pieces =
      rebuild["step"] == "fetching" && successor.is_object() && successor.value("pieces_total", 0) > 0;
  return fmt::format("{}{} ({})", text_of(rebuild["step"]),
                     has_pieces ? fmt::format(" {}/{}", text_of(successor["pieces_fetched"]),
                                              text_of(successor["pieces_total"]))
                                : "",
                     text_of(rebuild["reason"]));
}

bool refuses_transfers(const Json& seat) {
  return std::ranges::any_of(seat["alarms"],
                             [](const Json& alarm) { return alarm["name"] == "transfers_refused"; });
}

std::string margin_of(const Json& cluster) {
  const int spare = cluster["spare_seats"];
  if (spare < 0) return "too few seats are known to vote for payments to settle";
  if (std::ranges::count_if(cluster["seats"], refuses_transfers) > cluster["faults"].get<int>())
    return "payments are refused until more stores take history";
  return fmt::format("{} more seat{} can be lost before payments stop{}", spare, spare == 1 ? "" : "s",
                     cluster["spare_healthy_seats"] < 0 ? ", and they wait for a seat in trouble" : "");
}

std::string versions_of(const Json& cluster) {
  const Json version = cluster["ledger"].is_null() ? Json() : cluster["ledger"]["version"];
  // Null sorts below every number.
  Json of_all = cluster["seats"][0]["newest_version"];
  for (const Json& seat : cluster["seats"]) of_all = std::min(of_all, seat["newest_version"]);
  return fmt::format("ledger version {}{}", text_of(version),
                     of_all > version ? ", and every seat can run version " + text_of(of_all) : "");
}

// What a later version has fixed, and this ledger still has.
void print_old_faults(const Json& cluster, const Output& output) {
  if (cluster["ledger"].is_null()) return;
  const auto version = cluster["ledger"]["version"].get<LedgerVersion>();
  static constexpr std::array<std::string_view, newest_ledger_version - first_ledger_version> faults{
      "a settlement can leave a member above its cap, `set-time` ends every hold, a mistyped account funds "
      "another member, and a lost answer makes payments wait for history",
      "a revoked key's holds can still be captured, and holds can carry a key past its limit"};
  for (auto old = std::max(version, first_ledger_version); old < newest_ledger_version; ++old)
    output.say("until `keelhold admin raise-version --to {}`, {}", old + 1, faults.at(old - first_ledger_version));
}

void print_table(const Json& cluster, const std::vector<SiteLoss>& losses, const Output& output) {
  // A silent warden may be keeping a disk of any age, so then the window is unknown. "unbounded" sorts
  // above every number.
  Json window = 0;
  for (const Json& seat : cluster["seats"]) {
    const Json& own = seat["window_of_vulnerability_s"];
    window = own.is_null() || window.is_null() ? Json() : std::max(window, own);
  }
  output.say("epoch {}, leader {}, {} journal entries, window of vulnerability {}", text_of(cluster["epoch"]),
             text_of(cluster["leader"]), text_of(cluster["journal_size"]), text_of(window));
  output.say("{}", margin_of(cluster));
  if (cluster["spare_seats"] >= 0) {
    for (const SiteLoss& loss : losses) output.say("{}", describe(loss));
  }
  output.say("{}", versions_of(cluster));
  print_old_faults(cluster, output);
  output.say("");
  static constexpr auto row =
      "{:<4} {:<11} {:<11} {:<8} {:<20} {:<8} {:<12} {:<16} {:>6} {:>8} {:>5}  {:<20} {}";
  output.say(row, "SEAT", "INCARNATION", "PHASE", "PID", "VARIANT", "PROGRAM", "RELEASES", "HOST", "AGE",
             "REBUILDS", "DOORS", "HISTORY", "NEXT REBUILD");
  for (const Json& seat : cluster["seats"]) {
    const std::string history =
        format_size(seat["history_bytes"]) + (seat["history_complete"] ? ", complete" : ", incomplete");
    const std::string doors = seat["doors_wanted"] == 0
                                  ? "-"
                                  : text_of(seat["doors_serving"]) + "/" + text_of(seat["doors_wanted"]);
    output.say(row, text_of(seat["seat"]), text_of(seat["incarnation"]), text_of(seat.value("phase", Json())),
               text_of(seat["pid"]), text_of(seat["variant"]), text_of(seat["program_sha256"]).substr(0, 8),
               text_of(seat["releases"]), text_of(seat["host"]), text_of(seat["age_s"]),
               text_of(seat["rebuilds"]), doors, history, next_step(seat));
  }
  for (const Json& seat : cluster["seats"]) {
    for (const Json& alarm : seat["alarms"]) {
      output.say("ALARM seat {}: {}: {}", text_of(seat["seat"]), text_of(alarm["name"]),
                 text_of(alarm["detail"]));
    }
  }
  for (const Json& alarm : cluster["alarms"])
    output.say("ALARM {}: {}", text_of(alarm["name"]), text_of(alarm["detail"]));
  for (const Json& proof : cluster["evidence"]) {
    output.say("EVIDENCE seat {}: incarnation {} voted for two blocks at height {}", text_of(proof["seat"]),
               text_of(proof["incarnation"]), text_of(proof["height"]));
  }
}

Expected<> status(const ClusterDirectory& directory, Output& output) {
  const auto surveyor = Surveyor::open(directory);
  KEELHOLD_TRY(surveyor);
  const auto plan = load_plan(directory.plan());
  KEELHOLD_TRY(plan);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const bool is_down = Describer(directory, *plan, cluster->genesis()).is_down();
  const Survey survey = surveyor->survey(is_down ? 0s : answer_limit);
  output.json = Describer(directory, *plan, cluster->genesis()).cluster(survey);
  output.json["evidence"] = evidence_in(survey, *cluster);
  const std::vector<SiteLoss> losses = site_losses(*cluster, plan->seats, diagnose(*cluster, survey.seats).missing);
  output.json["sites"] = to_json(losses);
  if (is_down)
    return failure("the cluster in {} is not running: `keelhold up` starts it", directory.root().string());
  print_table(output.json, losses, output);
  return {};
}

}  // namespace

Action status_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  return [directory](Output& output) { return status(ClusterDirectory(*directory), output); };
}

}  // namespace keelhold::cli
