#include "cluster/survey.hpp"

#include <set>

#include "base/rank.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

void make_printable(std::string& text) {
  std::ranges::replace_if(text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
}

// Leaves out the f highest claims. With fewer than 2f + 1, the rest could all be lies. A silent warden claims
// nothing. One that has seen no header, as before the first block, passes on the word of its voting replica.
template <class Figure>
std::optional<Figure> reached_by_an_honest_seat(const Survey& survey,
                                                Figure WardenStatus::* figure, Figure ReplicaReport::* own) {
  std::vector<Figure> claims;
  claims.reserve(survey.seats.size());
  for (const SeatSurvey& seat : survey.seats) {
    if (!seat.answered) continue;
    if (seat.status.block_time != Time{}) {
      claims.push_back(seat.status.*figure);
    } else if (seat.is_voting()) {
      claims.push_back(*seat.status.incumbent.replica.*own);
    }
  }
  if (claims.size() < survey.thresholds.honest_majority()) return {};
  return nth_highest(std::move(claims), survey.thresholds.weak_quorum());
}

}  // namespace

bool SeatSurvey::is_voting() const {
  return status.incumbent.replica && status.incumbent.replica->phase == ReplicaPhase::voting;
}

std::size_t SeatSurvey::serving_doors() const {
  std::set<u16> serving;
  for (const DoorStatus& door : status.doors) {
    if (door.process.door && door.process.door->serving && door.door < config.settings.doors)
      serving.insert(door.door);
  }
  return serving.size();
}

void SeatSurvey::vet() {
  status.seat = config.settings.seat;
  for (std::string* text : {&status.rebuild_reason, &status.rebuild_step, &status.incumbent.variant}) {
    make_printable(*text);
  }
  if (status.successor) make_printable(status.successor->variant);
  for (std::vector<DiskStatus>* disks : {&status.kept, &status.vaults}) {
    for (DiskStatus& disk : *disks) make_printable(disk.variant);
  }
  for (Alarm& alarm : status.alarms) {
    make_printable(alarm.name);
    make_printable(alarm.detail);
  }
}

const ReplicaReport* voter_of(const SeatSurvey& seat) {
  const auto votes = [](const DiskStatus& disk) {
    return disk.replica && disk.replica->phase == ReplicaPhase::voting;
  };
  const WardenStatus& status = seat.status;
  if (status.successor && votes(*status.successor)) return &*status.successor->replica;
  return votes(status.incumbent) ? &*status.incumbent.replica : nullptr;
}

std::vector<EntryPoint> entry_points_of(const SeatSurvey& seat) {
  std::vector<EntryPoint> points;
  const DiskStatus& incumbent = seat.status.incumbent;
  if (seat.config.settings.doors == 0 && incumbent.replica)
    points.push_back({incumbent, incumbent.replica->door});
  for (const DoorStatus& door : seat.status.doors) {
    if (door.process.door) points.push_back({door.process, *door.process.door});
  }
  return points;
}

double seconds_between(Time earlier, Time later) {
  return in_seconds(later.time_since_epoch()) - in_seconds(earlier.time_since_epoch());
}

std::optional<LedgerReport> ledger_of(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats) {
  std::vector<const LedgerReport*> reports;
  for (const SeatSurvey& seat : seats) {
    if (const ReplicaReport* voter = voter_of(seat)) reports.push_back(&voter->ledger);
  }
  if (reports.size() < thresholds.honest_majority()) return {};
  const auto ranked = [&]<class Figure>(Figure LedgerReport::* figure) {
    std::vector<Figure> claims;
    for (const LedgerReport* report : reports) claims.push_back(report->*figure);
    return nth_highest(std::move(claims), thresholds.weak_quorum());
  };
  return LedgerReport{ranked(&LedgerReport::version),           ranked(&LedgerReport::open_window),
                      ranked(&LedgerReport::unsettled_windows), ranked(&LedgerReport::members),
                      ranked(&LedgerReport::suspended_members), ranked(&LedgerReport::open_holds)};
}

std::size_t Survey::voting() const {
  return std::ranges::count_if(seats, &SeatSurvey::is_voting);
}

std::optional<Epoch> Survey::epoch() const {
  return reached_by_an_honest_seat(*this, &WardenStatus::epoch, &ReplicaReport::epoch);
}

std::optional<u64> Survey::journal_size() const {
  return reached_by_an_honest_seat(*this, &WardenStatus::journal_size, &ReplicaReport::journal_size);
}

std::optional<Seat> Survey::leader() const {
  std::vector<std::tuple<Epoch, View, Seat>> claims;
  for (const SeatSurvey& seat : seats) {
    const auto& report = seat.status.incumbent.replica;
    if (seat.is_voting() && report->leader < seats.size())
      claims.emplace_back(report->epoch, report->view, report->leader);
  }
  if (claims.size() < thresholds.weak_quorum()) return {};
  std::ranges::sort(claims, std::greater{});
  return std::get<Seat>(claims[thresholds.f()]);
}

void Survey::add_alarms_for_old_images() {
  std::vector<u64> newest(seats.size());
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    for (const std::optional<HostStatus>& host : seats[seat].status.hosts) {
      if (host) newest[seat] = std::max(newest[seat], host->report.image_list_version);
    }
  }
  const u64 approved = nth_highest(newest, thresholds.weak_quorum());
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (newest[seat] == 0 || newest[seat] >= approved) continue;
    seats[seat].status.alarms.push_back(
        {"images_behind",
         fmt::format("no host of the seat has list {} of images, which other seats have", approved)});
  }
}

Expected<Surveyor> Surveyor::open(const ClusterDirectory& directory,
                                  const std::optional<std::filesystem::path>& key_file) {
  auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const auto key = load_key(key_file.value_or(directory.console_key()));
  KEELHOLD_TRY(key);
  std::vector<WardenContact> wardens;
  wardens.reserve(cluster->seats());
  for (Seat seat = 0; seat < cluster->seats(); ++seat) {
    wardens.push_back({(*configs)[seat].listen, warden_of(*cluster, cluster->wardens().list, seat).key});
  }
  return Surveyor(directory, *cluster, std::move(*configs), std::move(wardens), *key);
}

Survey Surveyor::survey(Duration limit) const {
  auto answers = ask_wardens(wardens_, key_, AskStatus{}, limit);
  Survey survey{.thresholds = thresholds_};
  for (Seat seat = 0; seat < static_cast<Seat>(configs_.size()); ++seat) {
    auto& answer = answers[seat];
    survey.seats.push_back(
        {configs_[seat], answer.has_value(), answer ? std::move(*answer) : last_saved(seat)});
    survey.seats.back().vet();
  }
  survey.add_alarms_for_old_images();
  return survey;
}

std::optional<WardenStatus> Surveyor::status_of(Seat seat, Duration limit) const {
  return ask_wardens({wardens_.at(seat)}, key_, AskStatus{}, limit).front();
}

WardenStatus Surveyor::last_saved(Seat seat) const {
  WardenStatus status =
      open_disk_files(directory_.warden_home(seat))
          .and_then([&](const auto& files) { return saved_status(configs_[seat].settings, *files); })
          .value_or(WardenStatus{.seat = seat});
  status.alarms.push_back(
      {"warden_silent", "the warden does not answer, so nothing known of the seat is current"});
  return status;
}

Expected<WardenStatus> Surveyor::order(Seat seat, const ToWarden& command, Duration limit) const {
  if (seat >= wardens_.size())
    return failure("there is no seat {}: they are 0 to {}", seat, wardens_.size() - 1);
  auto answers = ask_wardens({wardens_[seat]}, key_, command, limit);
  if (!answers[0])
    return failure("the warden of seat {} does not answer, or keys/console is not its console_key", seat);
  return std::move(*answers[0]);
}

}  // namespace keelhold
