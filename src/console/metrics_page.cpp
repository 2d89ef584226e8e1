// A name says whose word it is. keelhold_replica_*, keelhold_door_* and keelhold_vault_* are a sandboxed
// process's own, and may be lies. The rest with a `seat` are that seat's warden's and agents'. Those without,
// and keelhold_observed_*, take f + 1 seats.

#include "cluster/releases.hpp"
#include "console/pages.hpp"
#include "os/metrics.hpp"
#include "protocol/suspicion.hpp"

namespace keelhold {
namespace {

constexpr std::string_view alarm_help = "An alarm that is raised";

void add_cluster(const Overview& overview, MetricsPage& page) {
  page.gauge("keelhold_tolerated_faults", "f: how many seats may be hostile", {}, overview.cluster().f());
  page.counter("keelhold_view_changes_total", "Leaders deposed since this console started", {},
               overview.view_changes());
  page.gauge("keelhold_stalled_seconds", "For how long f+1 doors have each left a request unanswered", {},
             in_seconds(overview.stalled_for()));
  if (const auto& leadership = overview.leadership()) {
    page.gauge("keelhold_leader", "The seat that leads", {}, leadership->leader);
  }
  if (const auto& progress = overview.progress()) {
    page.gauge("keelhold_epoch", "Handovers that have committed", {}, progress->epoch.value);
    page.counter("keelhold_journal_entries_total", "Verdicts in the journal", {}, progress->journal_size);
  }
  for (const Equivocation& proof : overview.evidence().all()) {
    const LeaseTerms& accused = proof.first.endorsement.lease.terms;
    page.gauge("keelhold_evidence_lease_end_timestamp_seconds",
               "When the lease ends of the seat's latest replica that is proved to have voted twice",
               {{"seat", std::to_string(accused.seat)}}, seconds_between({}, accused.expires));
  }
}

void add_diagnosis(const Diagnosis& diagnosis, MetricsPage& page) {
  page.gauge("keelhold_spare_seats", "How many more seats can be lost before payments stop", {},
             diagnosis.spare_seats);
  page.gauge("keelhold_spare_healthy_seats", "The same before payments wait for a seat in trouble", {},
             diagnosis.spare_healthy_seats);
  for (const MemberId member : diagnosis.flooders) {
    page.gauge("keelhold_alarm", alarm_help,
               {{"member", std::to_string(member)}, {"name", alarm_for_flooder(member).name}}, 1);
  }
  for (std::size_t number = 0; number < diagnosis.seats.size(); ++number) {
    const SeatHealth& health = diagnosis.seats[number];
    const MetricsPage::Labels seat{{"seat", std::to_string(number)}};
    if (health.sync)
      page.gauge("keelhold_observed_sync_seconds", "How long the seat's syncs take", seat,
                 in_seconds(*health.sync));
    if (health.delay) {
      page.gauge("keelhold_observed_delay_seconds", "How long its replica takes to get to a message", seat,
                 in_seconds(*health.delay));
    }
    if (health.blocks_behind) {
      page.gauge("keelhold_observed_blocks_behind", "How far its replica lags, if by over 2 s", seat,
                 *health.blocks_behind);
    }
    if (health.loss) {
      page.gauge("keelhold_observed_packet_loss_ratio", "What its links with other seats lose", seat,
                 *health.loss);
    }
  }
}

void add_ledger(const Overview& overview, MetricsPage& page) {
  for (const auto& [kind, rate] : overview.entry_rates().rates())
    page.gauge("keelhold_entry_rate", "Entries in the last second", {{"kind", std::string(kind)}}, rate);
  const std::optional<LedgerReport> ledger = ledger_of(overview.cluster(), overview.seats());
  if (!ledger) return;
  page.gauge("keelhold_ledger_version", "The version that the operators have set", {}, ledger->version);
  page.gauge("keelhold_open_window", "The number of the settlement window that is open", {},
             ledger->open_window);
  page.gauge("keelhold_unsettled_windows", "Windows that are closed, and not settled", {},
             ledger->unsettled_windows);
  page.gauge("keelhold_members", "Members of the ledger", {}, ledger->members);
  page.gauge("keelhold_suspended_members", "Those of them that are suspended", {}, ledger->suspended_members);
  page.gauge("keelhold_open_holds", "Holds that have not ended", {}, ledger->open_holds);
}

// No label names an incarnation, so the series do not grow in number with the rebuilds.
class SeatMetrics {
 public:
  SeatMetrics(const SeatSurvey& seat, MetricsPage& page) : seat_(seat), status_(seat.status), page_(page) {}

  void add(Time asked) {
    page_.gauge("keelhold_warden_up", "Whether the warden answers", labels(), seat_.answered);
    for (const Alarm& alarm : status_.alarms) {
      page_.gauge("keelhold_alarm", alarm_help, labels({{"name", alarm.name}}), 1);
    }
    page_.gauge("keelhold_replica_voting", "Whether it is known to vote", labels(),
                voter_of(seat_) != nullptr);
    if (!seat_.answered) return;
    add_warden();
    const double clock_ahead = seconds_between(asked, status_.clock);
    add_clock("warden", clock_ahead, 0s);
    add_usage(labels({{"process", "warden"}}), status_.usage);
    for (std::size_t host = 0; host < status_.hosts.size(); ++host) add_host(host, clock_ahead);
    add_process("replica", status_.incumbent);
    if (status_.successor) add_process("replica", *status_.successor);
    for (const DiskStatus& kept : status_.kept) add_process("replica", kept);
    for (const DiskStatus& copy : status_.vaults) add_vault(copy);
    for (const DoorStatus& door : status_.doors) add_process("door", door.process);
    for (const EntryPoint& door : entry_points_of(seat_)) add_door(door);
    if (status_.incumbent.replica) add_replica(*status_.incumbent.replica);
  }

 private:
  MetricsPage::Labels labels(MetricsPage::Labels more = {}) const {
    more.emplace(more.begin(), "seat", std::to_string(status_.seat));
    return more;
  }

  const std::string& host_of(const DiskStatus& disk) const {
    return seat_.config.settings.hosts[disk.place.host].name;
  }

  void add_warden() {
    const DiskStatus& incumbent = status_.incumbent;
    const MetricsPage::Labels seat = labels();
    const std::optional<Duration> window = status_.window_of_vulnerability.length;
    page_.gauge("keelhold_window_of_vulnerability_seconds", "How long a break-in may count as a fault", seat,
                window ? in_seconds(*window) : std::numeric_limits<double>::infinity());
    page_.gauge("keelhold_incumbent_info", "What fills the seat",
                labels({{"variant", incumbent.variant}, {"host", host_of(incumbent)}}), 1);
    page_.gauge("keelhold_incarnation", "The incarnation that fills the seat", seat,
                incumbent.incarnation.value);
    page_.gauge("keelhold_rebuild_period_seconds", "From one of the seat's turns to the next", seat,
                in_seconds(seat_.config.settings.period));
    page_.gauge("keelhold_next_rebuild_seconds", "Until the seat's turn; below 0 once that has come", seat,
                seconds_between(status_.clock, status_.next_turn));
    page_.gauge("keelhold_rebuilding", "Whether a rebuild is under way", seat,
                !status_.rebuild_reason.empty());
    page_.counter("keelhold_rebuilds_total", "Replicas rebuilt", seat, status_.rebuilds);
    page_.counter("keelhold_resumes_total", "Replicas restarted on their old disks", seat, status_.resumes);
    page_.counter("keelhold_crashes_total", "Processes that ended early, and not by order", seat,
                  status_.crashes);
    page_.counter("keelhold_vault_rebuilds_total", "Vaults replaced", seat, status_.vault_rebuilds);
    page_.gauge("keelhold_doors_wanted", "Doors that the warden keeps running", seat,
                seat_.config.settings.doors);
    page_.gauge("keelhold_doors_serving", "Those that say that they serve", seat, seat_.serving_doors());
    page_.counter("keelhold_doors_rebuilt_total", "Doors rebuilt", seat, status_.door_rebuilds);
    page_.gauge("keelhold_vault_complete", "Whether the seat's store holds all of the history", seat,
                status_.history_complete);
    if (const auto version = newest_version_of(seat_))
      page_.gauge("keelhold_newest_version", "That every process of the seat can run", seat, *version);
    if (!status_.last_rebuild) return;
    page_.gauge("keelhold_last_rebuild_seconds", "From the last successor's start to its first vote", seat,
                in_seconds(*status_.last_rebuild));
  }

  void add_host(std::size_t index, double warden_ahead) {
    const std::string& name = seat_.config.settings.hosts[index].name;
    const MetricsPage::Labels host = labels({{"host", name}});
    const std::optional<HostStatus>& status = status_.hosts[index];
    page_.gauge("keelhold_agent_up", "Whether the agent reports to its warden", host, status.has_value());
    if (!status) return;
    const HostReport& report = status->report;
    page_.gauge("keelhold_host_disk_bytes", "Size of the file system of the bays, or of a fuller store", host,
                report.disk_bytes);
    page_.gauge("keelhold_host_free_disk_bytes", "What is free of that", host, report.free_disk_bytes);
    add_clock(name, warden_ahead, status->clock_ahead);
    add_usage(labels({{"process", "agent"}, {"host", name}}), report.agent);
  }

  void add_clock(const std::string& host, double warden_ahead, Duration ahead_of_warden) {
    page_.gauge("keelhold_clock_offset_seconds", "How far the machine's clock is ahead of the console's",
                labels({{"host", host}}), warden_ahead + in_seconds(ahead_of_warden));
    if (!status_.clock_ahead) return;
    page_.gauge("keelhold_clock_error_seconds",
                "How far the machine's clock is ahead of the median of the wardens'",
                labels({{"host", host}}), in_seconds(*status_.clock_ahead) + in_seconds(ahead_of_warden));
  }

  void add_usage(const MetricsPage::Labels& process, const Usage& usage) {
    page_.counter("keelhold_process_cpu_seconds_total", "Processor time", process,
                  in_seconds(usage.processor));
    page_.gauge("keelhold_process_resident_bytes", "Memory", process, usage.resident_bytes);
  }

  void add_process(const char* kind, const DiskStatus& disk) {
    if (disk.usage.resident_bytes == 0) return;
    add_usage(labels({{"process", kind}, {"host", host_of(disk)}, {"bay", std::to_string(disk.place.bay)}}),
              disk.usage);
  }

  void add_replica(const ReplicaReport& report) {
    const MetricsPage::Labels seat = labels();
    page_.gauge("keelhold_replica_executed_height", "The last block executed", seat, report.executed.value);
    page_.gauge("keelhold_replica_leader_bound_seconds", "How long it lets the leader take", seat,
                in_seconds(report.leader_bound));
    const std::size_t reasons = std::min(suspicion::reason_names.size(), report.leader_changes.size());
    for (std::size_t reason = 0; reason < reasons; ++reason) {
      page_.counter("keelhold_replica_leader_changes_total", "Views that it has left, by its own reason",
                    labels({{"reason", std::string(suspicion::reason_names[reason])}}),
                    report.leader_changes[reason]);
    }
    page_.gauge("keelhold_replica_witnesses", "The witnesses that it was given", seat,
                report.disk.witnesses.size());
    page_.gauge("keelhold_replica_unreached_witnesses",
                "Those of them that have been out of its reach for 5 s", seat,
                std::ranges::count(report.disk.witnesses, WitnessReach::unreached, &WitnessStatus::reach));
    page_.gauge("keelhold_replica_missing_block",
                "Whether it has waited 5 s for a decided block or its batches", seat,
                report.disk.missing_block.has_value());
    page_.gauge("keelhold_replica_unsafe_segments", "Sealed segments that a quorum of vaults does not hold yet", seat,
                report.archive.sealed - std::min(report.archive.safe_below, report.archive.sealed));
  }

  void add_door(const EntryPoint& door) {
    const auto& [process, report] = door;
    const MetricsPage::Labels place =
        labels({{"host", host_of(process)}, {"bay", std::to_string(process.place.bay)}});
    page_.gauge("keelhold_door_callers", "Its connections", place,
                process.replica ? process.replica->callers : report.callers);
    page_.counter("keelhold_door_shed_requests_total", "Requests refused as busy", place, report.shed);
    page_.histogram("keelhold_door_wait_seconds", "From a request's arrival to the answer", place,
                    report.waits);
    add_stages(place, "all", report.stages);
    add_stages(place, "slowest", report.slowest_stages);
  }

  void add_stages(MetricsPage::Labels door, const char* requests, const StageTotals& totals) {
    door.emplace_back("requests", requests);
    page_.counter("keelhold_door_traces_total", "Sampled requests: all, or the slowest of each 100", door,
                  totals.traces);
    door.emplace_back("stage", "");
    for (std::size_t stage = first_door_stage; stage <= last_door_stage; ++stage) {
      door.back().second = stage_names[stage];
      page_.counter("keelhold_door_stage_seconds_total", "The time that those requests spent in a stage",
                    door, static_cast<double>(microseconds_in(totals, stage)) / 1e6);
    }
  }

  void add_vault(const DiskStatus& copy) {
    add_process("vault", copy);
    if (!copy.vault) return;
    const MetricsPage::Labels vault =
        labels({{"host", host_of(copy)}, {"bay", std::to_string(copy.place.bay)}});
    const VaultReport& report = *copy.vault;
    page_.gauge("keelhold_vault_bytes", "History in its store, before compression", vault, report.bytes);
    page_.gauge("keelhold_vault_missing_segments", "Segments that its store lacks", vault, report.missing);
    page_.counter("keelhold_vault_scrubbed_segments_total", "Segments that its scrub has proved", vault,
                  report.scrubbed);
    page_.counter("keelhold_vault_repaired_segments_total", "Damaged objects that it stored again", vault,
                  report.repaired);
  }

  const SeatSurvey& seat_;
  const WardenStatus& status_;
  MetricsPage& page_;
};

}  // namespace

Page metrics_page(const Overview& overview) {
  MetricsPage page;
  page.gauge("keelhold_survey_timestamp_seconds", "When the console last asked the wardens", {},
             seconds_between({}, overview.time()));
  add_cluster(overview, page);
  add_diagnosis(overview.diagnosis(), page);
  add_ledger(overview, page);
  for (const SeatSurvey& seat : overview.seats()) SeatMetrics(seat, page).add(overview.time());
  return {MetricsPage::content_type, page.text()};
}

}  // namespace keelhold
