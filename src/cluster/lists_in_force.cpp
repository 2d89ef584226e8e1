#include "cluster/lists_in_force.hpp"

#include <set>

#include "cluster/restated.hpp"
#include "cluster/survey.hpp"
#include "host/images.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

constexpr Duration survey_limit = 3s;

// Leaving out the f highest claims, as long as one remains.
std::optional<LedgerVersion> reported_version(const Survey& survey) {
  std::vector<LedgerVersion> claims;
  for (const SeatSurvey& seat : survey.seats) {
    if (const ReplicaReport* voter = voter_of(seat)) claims.push_back(voter->ledger.version);
  }
  if (claims.empty()) return std::nullopt;
  std::ranges::sort(claims, std::greater());
  return claims[std::min<std::size_t>(survey.thresholds.f(), claims.size() - 1)];
}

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

Expected<> check_runs_the_ledger(const Cluster& cluster, const ClusterDirectory& directory,
                                 const ImageList& list) {
  const auto known = list_in_force(cluster, directory.images());
  KEELHOLD_TRY(known);
  // It is in force already, or install_approval() says why it refuses it.
  if (!follows(list, *known)) return {};
  const auto newest = newest_version_run_by(list, directory.images());
  if (!newest)
    return failure("{}: submit this where it was proposed, or copy `images` from there", newest.error().message);
  if (*newest >= newest_ledger_version) return {};
  const auto surveyor = Surveyor::open(directory);
  if (!surveyor) {
    return failure(
        "these images run the ledger only up to version {}, and the wardens cannot be asked for its version "
        "({}): run this where `keelhold status` works",
        *newest, surveyor.error().message);
  }
  const auto reported = reported_version(surveyor->survey(survey_limit));
  if (!reported) {
    return failure(
        "these images run the ledger only up to version {}, and no replica says what its version is: run "
        "`approve-images` while the cluster serves",
        *newest);
  }
  // The wardens hear of a raise only a moment later.
  const auto noted = noted_version(cluster.id(), directory);
  KEELHOLD_TRY(noted);
  const auto terms = load_recovery_terms(cluster, directory);
  KEELHOLD_TRY(terms);
  if (terms->has_value()) {
    return failure("these images run the ledger only up to version {}, and cannot read a recovery by this release",
                   *newest);
  }
  return check_runs_version(cluster, list, directory.images(), std::max({*reported, *noted, cluster.opening_version()}));
}

Expected<> check_images_can_run(const ClusterDirectory& directory, const Survey& survey,
                                LedgerVersion version, std::span<const Seat> ignored) {
  const auto known = load_cluster(directory.genesis()).and_then([&](const Cluster& cluster) {
    return list_in_force(cluster, directory.images());
  });
  KEELHOLD_TRY(known);
  const auto has_other_images = [&](const std::optional<HostStatus>& host) {
    return host && host->report.image_list != digest_of(*known) &&
           !(known->withdraws && host->report.image_list_version == known->replaces);
  };
  for (const SeatSurvey& seat : survey.seats) {
    const auto other = std::ranges::find_if(seat.status.hosts, has_other_images);
    if (other == seat.status.hosts.end() || std::ranges::count(ignored, seat.status.seat) > 0) continue;
    return failure(
        "seat {} is not ready for version {}: one of its hosts has list {} of images, and this directory "
        "another, with number {}. Copy the newer `images` to where it is missing",
        seat.status.seat, version, (*other)->report.image_list_version, known->version);
  }
  const auto newest = newest_version_run_by(*known, directory.images());
  // An office is not given the first list's programs. Whatever runs is one of those, and has said what it can.
  if (!newest && approved_by(*known) == 1) return {};
  if (!newest) return failure("{}: copy `images` here from where they were approved", newest.error().message);
  if (*newest >= version) return {};
  return failure(
      "the approved images run the ledger only up to version {}, so version {} would stop every payment. "
      "Approve this release's images first",
      *newest, version);
}

}  // namespace keelhold
