#include "cluster/lists_in_force.hpp"

#include <set>

#include "cluster/survey.hpp"
#include "host/images.hpp"

namespace keelhold {
namespace {

constexpr Duration survey_limit = 3s;

}  // namespace

Expected<ListsInForce> compare_with_hosts(const Cluster& cluster, const ClusterDirectory& directory,
                                          const ImageList& list) {
  ListsInForce found;
  const auto surveyor = Surveyor::open(directory);
  if (!surveyor) return found;
  const auto known = list_in_force(cluster, directory.images());
  KEELHOLD_TRY(known);
  // This directory has missed nothing, and install_approval() says why it refuses the list.
  if (!follows(list, *known) && digest_of(*known) != digest_of(list)) return found;
  // A withdrawal skips numbers, and would undo an upgrade that has taken one of them elsewhere.
  const u64 lowest = list.withdraws ? list.replaces + 1 : std::min(known->version + 1, list.version);
  const std::set<Digest> digests{digest_of(list), digest_of(*known)};
  const auto has_list = [](const auto& host) { return host && host->report.image_list_version > 0; };
  const auto is_beyond = [&](const auto& host) {
    return host && host->report.image_list_version >= lowest && !digests.contains(host->report.image_list);
  };
  const auto has_images = [&](const auto& host) {
    return host && host->report.image_list_version >= approved_by(*known);
  };
  for (const SeatSurvey& seat : surveyor->survey(survey_limit).seats) {
    if (!seat.answered || std::ranges::none_of(seat.status.hosts, has_list)) continue;
    found.answered.push_back(seat.status.seat);
    if (std::ranges::any_of(seat.status.hosts, is_beyond)) {
      found.beyond.push_back(seat.status.seat);
    } else if (std::ranges::none_of(seat.status.hosts, has_images)) {
      found.behind.push_back(seat.status.seat);
    }
  }
  if (found.beyond.size() < cluster.weak_quorum()) return found;
  return failure(
      "the hosts of {} seats have a list of images that this directory has missed: copy `images` into {} "
      "from the machine that submitted the last list, and propose this again. If that is this one, first "
      "copy its `images` to the hosts",
      found.beyond.size(), directory.root().string());
}

}  // namespace keelhold
