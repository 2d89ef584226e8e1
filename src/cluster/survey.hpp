#pragma once

#include "cluster/directory.hpp"
#include "warden/shell/console.hpp"

namespace keelhold {

struct SeatSurvey {
  WardenConfig config;
  bool answered = false;  // if not, the status is what the warden last saved, where that is at hand
  WardenStatus status;

  bool is_voting() const;
  // How many of its doors have a process that says that it serves.
  std::size_t serving_doors() const;
  // Leaves a faulty warden no way to speak as another seat, or to steer a terminal.
  void vet();
};

// The word of whichever of the seat's replicas says that it votes. For a moment in a handover that is the
// successor. Null if none does.
const ReplicaReport* voter_of(const SeatSurvey& seat);

// A process that serves the seat's gateways, and what it says of that.
struct EntryPoint {
  const DiskStatus& process;
  const DoorReport& report;
};

// The seat's doors, or its replica if it has none.
std::vector<EntryPoint> entry_points_of(const SeatSurvey& seat);

// `later` less `earlier`, in seconds, which overflows for no two times that a seat may claim.
double seconds_between(Time earlier, Time later);

// Each figure as 2f + 1 voting replicas or more give it, leaving out the f highest. Without the entries'
// counts.
std::optional<LedgerReport> ledger_of(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats);

// What the wardens say of a cluster. It is for people and tests: nothing in it is proved.
struct Survey {
  std::vector<SeatSurvey> seats;
  Thresholds thresholds;

  std::size_t voting() const;
  // No f wardens can raise these two.
  std::optional<Epoch> epoch() const;
  std::optional<u64> journal_size() const;
  // As the voting replicas see it, leaving out the f that claim the latest view.
  std::optional<Seat> leader() const;

  // For each seat of which no host has a list of images that f + 1 seats have. Its warden cannot tell.
  void add_alarms_for_old_images();
};

// Asks a cluster's wardens, with the console's key.
class Surveyor {
 public:
  static Expected<Surveyor> open(const ClusterDirectory& directory,
                                 const std::optional<std::filesystem::path>& key_file = {});

  const ClusterDirectory& directory() const { return directory_; }
  Survey survey(Duration limit) const;
  // Nothing if the seat's warden does not answer.
  std::optional<WardenStatus> status_of(Seat seat, Duration limit) const;
  // The status at the moment when the warden had saved the request.
  Expected<WardenStatus> order(Seat seat, const ToWarden& command, Duration limit) const;

 private:
  Surveyor(ClusterDirectory directory, const Thresholds& thresholds, std::vector<WardenConfig> configs, std::vector<WardenContact> wardens,
           SigningKey key)
      : directory_(std::move(directory)),
        thresholds_(thresholds),
        configs_(std::move(configs)),
        wardens_(std::move(wardens)),
        key_(key) {}

  WardenStatus last_saved(Seat seat) const;

  ClusterDirectory directory_;
  Thresholds thresholds_;
  std::vector<WardenConfig> configs_;
  std::vector<WardenContact> wardens_;
  SigningKey key_;
};

}  // namespace keelhold
