#include "upgrade/proposal.hpp"

#include <ranges>

#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Past any list that a host has seen and the office has not, and any that is signed and not yet submitted.
constexpr u64 image_list_step = 100;

}  // namespace

Expected<UpgradeProposal> UpgradeProposal::examine(const Cluster& cluster, const ClusterDirectory& directory,
                                                   const std::vector<Home>& homes, const OldDisks& disks,
                                                   Time time) {
  UpgradeProposal proposal(cluster, directory);
  for (const Seat seat : disks.ignored) {
    if (seat >= cluster.seats()) return failure("--ignore-seat: there is no seat {}", seat);
  }
  for (const auto& [seat, folder] : disks.named) {
    if (seat >= cluster.seats()) return failure("--survivor: there is no seat {}", seat);
    if (!fs::is_directory(folder)) return failure("--survivor: {} is not a directory", folder.string());
    if (!disks.ignored.contains(seat)) KEELHOLD_TRY(proposal.add_disks(seat, Role::replica, folder));
  }
  std::multimap<Seat, format1::BayMark> marks;
  for (const Home& home : homes) {
    if (disks.ignored.contains(home.seat)) continue;
    const auto kept =
        proposal.folders_.open(home.path).and_then([](Files* files) { return format1::read_marks(*files); });
    if (!kept) return in_context(home.path.string(), kept.error());
    for (const format1::BayMark& mark : *kept) marks.emplace(home.seat, mark);
    for (const Role role : {Role::replica, Role::vault}) {
      if (disks.named.empty() && home.is_host_of(role))
        KEELHOLD_TRY(proposal.add_disks(home.seat, role, home.path / "disks"));
    }
  }
  if (proposal.replicas_.empty())
    return failure("there are no replicas' disks here: name copies of them with --survivor SEAT=DIR");
  auto ending = format1::find_ending(cluster, proposal.replicas_, marks);
  KEELHOLD_TRY(ending);
  proposal.flaws_ = ending->flaws;
  auto first = convert_state(cluster, std::move(*ending), time);
  KEELHOLD_TRY(first);
  proposal.first_ = std::move(*first);
  const SegmentNumber sealed = proposal.first_.journal.segment_roots.size();
  for (SegmentNumber number = 0; disks.named.empty() && number < sealed; ++number)
    KEELHOLD_TRY(proposal.read_segment(number));
  return proposal;
}

Expected<> UpgradeProposal::add_disks(Seat seat, Role role, const fs::path& root) {
  const auto disks = folders_.disks_under(root);
  KEELHOLD_TRY(disks);
  for (Files* disk : *disks) {
    KEELHOLD_TRY(segments_.add(*disk));
    if (role != Role::replica) continue;
    KEELHOLD_TRY(replicas_segments_.add(*disk));
    replicas_.push_back({seat, disk});
  }
  return {};
}

Expected<Bytes> UpgradeProposal::read_segment(SegmentNumber number) const {
  const format1::Journal& journal = first_.journal;
  if (journal.sealed.contains(number)) return journal.sealed.at(number);
  auto entries = segments_.read(*cluster_, number, journal.segment_roots.leaf(number));
  if (entries) return entries;
  return failure("{}: run the old release until it has repaired that, and stop it again",
                 entries.error().message);
}

Expected<Motion> UpgradeProposal::hand_out(const fs::path& images, const ClusterDirectory& handout) const {
  const auto last = list_in_force(*cluster_, directory_.images());
  KEELHOLD_TRY(last);
  auto list = file_images(*cluster_, images, handout.images());
  KEELHOLD_TRY(list);
  list->version = last->version + image_list_step;
  list->replaces = list->version - 1;
  const auto files = open_disk_files(handout.root());
  KEELHOLD_TRY(files);
  KEELHOLD_TRY(CheckpointFile::write(**files, terms().first_height(), first_.pages));
  Bytes roots;
  for (SegmentNumber number = 0; number < first_.journal.segment_roots.size(); ++number)
    append_encoded(roots, first_.journal.segment_roots.leaf(number));
  KEELHOLD_TRY(write_atomically(**files, segment_roots_name, roots));
  // A replica drops a segment only once vaults have it, so these are all that they may lack.
  std::set<SegmentNumber> unsafe = replicas_segments_.numbers();
  for (const SegmentNumber number : std::views::keys(first_.journal.sealed)) unsafe.insert(number);
  for (const SegmentNumber number : unsafe) {
    if (number >= first_.journal.segment_roots.size()) break;
    // A damaged copy on one replica does not show that vaults lack it.
    if (const auto entries = read_segment(number))
      KEELHOLD_TRY(write_atomically(**files, format1::segment_name(number), *entries));
  }
  return Motion{cluster_->genesis(), Upgrade{terms(), *list}};
}

}  // namespace keelhold
