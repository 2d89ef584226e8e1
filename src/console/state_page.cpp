#include <cmath>
#include <nlohmann/json.hpp>

#include "cluster/releases.hpp"
#include "cluster/survey_json.hpp"
#include "console/pages.hpp"

namespace keelhold {
namespace {

using Json = nlohmann::ordered_json;

double tenths(double value) {
  return std::round(value * 10) / 10;
}

double unix_seconds(Time time) {
  return tenths(seconds_between({}, time));
}

Json describe(const SeatSurvey& seat, const DiskStatus& disk) {
  return {{"incarnation", disk.incarnation.value},
          {"variant", disk.variant},
          {"host", seat.config.settings.hosts[disk.place.host].name}};
}

Json describe_rebuild(const SeatSurvey& seat) {
  const WardenStatus& status = seat.status;
  if (status.rebuild_reason.empty()) return {};
  return {{"reason", status.rebuild_reason},
          {"step", status.rebuild_step},
          {"successor", status.successor ? describe(seat, *status.successor) : Json()}};
}

Json describe(const SeatSurvey& seat, const Evidence& evidence) {
  const WardenStatus& status = seat.status;
  Json all{{"seat", status.seat}, {"answers", seat.answered}, {"alarms", Json::array()}};
  for (const Alarm& alarm : status.alarms) {
    all["alarms"].push_back({{"name", alarm.name}, {"detail", alarm.detail}});
  }
  if (!seat.answered) return all;
  const std::optional<Duration> window = status.window_of_vulnerability.length;
  all.update(describe(seat, status.incumbent));
  all.update({{"voting", voter_of(seat) != nullptr},
              {"accused", evidence.accuses(status.seat, status.incumbent.incarnation)},
              {"next_rebuild_s", tenths(std::max(0.0, seconds_between(status.clock, status.next_turn)))},
              {"rebuild", describe_rebuild(seat)},
              {"releases", release_names(seat)},
              {"last_rebuild_s", status.last_rebuild ? Json(in_seconds(*status.last_rebuild)) : Json()},
              {"window_of_vulnerability_s", window ? Json(in_seconds(*window)) : Json("unbounded")},
              {"doors_wanted", seat.config.settings.doors},
              {"doors_serving", seat.serving_doors()},
              {"history_bytes", status.history_bytes},
              {"history_complete", status.history_complete}});
  return all;
}

Json describe(const std::optional<RecentStages::Means>& means) {
  if (!means) return {};
  Json all = Json::object();
  for (std::size_t stage = first_door_stage; stage <= last_door_stage; ++stage)
    all[std::string(stage_names[stage])] = std::round((*means)[stage]) / 1000;
  return all;
}

Json describe(const Equivocation& proof) {
  const LeaseTerms& accused = proof.first.endorsement.lease.terms;
  return {{"seat", accused.seat},
          {"incarnation", accused.incarnation.value},
          {"height", proof.first.ballot.height.value},
          {"blocks", {to_hex(proof.first.ballot.block), to_hex(proof.second.ballot.block)}}};
}

Json describe(const Overview::Point& point) {
  return {{"time", unix_seconds(point.time)},
          {"rate", point.transfers_per_second ? Json(tenths(*point.transfers_per_second)) : Json()},
          {"p99_ms", point.p99 ? Json(tenths(1000 * in_seconds(*point.p99))) : Json()}};
}

Json describe(const Overview::Event& event) {
  return {
      {"time", unix_seconds(event.time)}, {"kind", event.kind}, {"seat", event.seat}, {"text", event.text}};
}

}  // namespace

Page state_page(const Overview& overview) {
  const auto& progress = overview.progress();
  Json all{{"cluster", to_hex(overview.cluster().id())},
           {"f", overview.cluster().f()},
           {"quorum", overview.cluster().quorum()},
           {"time", unix_seconds(overview.time())},
           {"period_s", in_seconds(overview.seats().front().config.settings.period)},
           {"stalled_s", tenths(in_seconds(overview.stalled_for()))},
           {"epoch", progress ? Json(progress->epoch.value) : Json()},
           {"journal_size", progress ? Json(progress->journal_size) : Json()},
           {"leader", overview.leadership() ? Json(overview.leadership()->leader) : Json()},
           {"ledger", describe_ledger(ledger_of(overview.cluster(), overview.seats()))},
           {"entry_rates", Json::object()}};
  all.update(describe_health(overview.diagnosis()));
  for (const auto& [kind, rate] : overview.entry_rates().rates())
    all["entry_rates"][std::string(kind)] = tenths(rate);
  for (const char* list : {"seats", "evidence", "points", "events"}) all[list] = Json::array();
  for (const SeatSurvey& seat : overview.seats()) {
    Json one = describe(seat, overview.evidence());
    const RecentStages& stages = overview.stages(seat.status.seat);
    one.update({{"stages_ms", describe(stages.all())}, {"slowest_stages_ms", describe(stages.slowest())}});
    one.update(describe_health(overview.diagnosis().seats[seat.status.seat]));
    all["seats"].push_back(std::move(one));
  }
  for (const Equivocation& proof : overview.evidence().all()) all["evidence"].push_back(describe(proof));
  for (const Overview::Point& point : overview.points()) all["points"].push_back(describe(point));
  for (const Overview::Event& event : overview.events()) all["events"].push_back(describe(event));
  return {"application/json", all.dump(-1, ' ', true, Json::error_handler_t::replace)};
}

}  // namespace keelhold
