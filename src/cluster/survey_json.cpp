#include "cluster/survey_json.hpp"

#include <nlohmann/json.hpp>

namespace keelhold {
namespace {

using Json = nlohmann::ordered_json;

Json in_ms(std::optional<Duration> time) {
  return time ? Json(static_cast<double>(time->count()) / 1000) : Json();
}

}  // namespace

Json describe_health(const Diagnosis& diagnosis) {
  Json alarms = Json::array();
  for (const MemberId member : diagnosis.flooders) {
    const Alarm alarm = alarm_for_flooder(member);
    alarms.push_back({{"name", alarm.name}, {"member", member}, {"detail", alarm.detail}});
  }
  return {{"spare_seats", diagnosis.spare_seats},
          {"spare_healthy_seats", diagnosis.spare_healthy_seats},
          {"alarms", std::move(alarms)}};
}

Json describe_health(const SeatHealth& seat) {
  return {{"sync_ms", in_ms(seat.sync)},
          {"delay_ms", in_ms(seat.delay)},
          {"blocks_behind", seat.blocks_behind ? Json(*seat.blocks_behind) : Json()},
          {"packet_loss", seat.loss ? Json(*seat.loss) : Json()}};
}

Json describe_ledger(const std::optional<LedgerReport>& ledger) {
  if (!ledger) return {};
  return {{"version", ledger->version},
          {"open_window", ledger->open_window},
          {"unsettled_windows", ledger->unsettled_windows},
          {"members", ledger->members},
          {"suspended_members", ledger->suspended_members},
          {"open_holds", ledger->open_holds}};
}

}  // namespace keelhold
