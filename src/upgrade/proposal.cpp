#include "upgrade/proposal.hpp"

#include <ranges>

#include "os/disk_files.hpp"
#include "storage/checkpoint_file.hpp"
#include "witness/shell/run.hpp"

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
    if (disks.ignored.contains(seat)) continue;
    KEELHOLD_TRY(proposal.add_disks(seat, folder));
    if (disks.format == 2) KEELHOLD_TRY(proposal.add_witnesses(seat, folder));
  }
  for (const fs::path& folder : disks.vaults) KEELHOLD_TRY(proposal.segments_.add(folder, proposal.folders_));
  for (const Home& home : homes) {
    if (disks.ignored.contains(home.seat)) continue;
    if (const auto added = proposal.add_home(home, disks); !added)
      return in_context(home.path.string(), added.error());
  }
  if (proposal.replicas_.empty())
    return failure("there are no replicas' disks here: name copies of them with --survivor SEAT=DIR");
  auto ending =
      format1::find_ending(cluster, proposal.replicas_, proposal.marks_, proposal.copies_, disks.format);
  KEELHOLD_TRY(ending);
  proposal.flaws_ = ending->flaws;
  auto first = convert_state(cluster, std::move(*ending), time);
  KEELHOLD_TRY(first);
  proposal.first_ = std::move(*first);
  if (const auto whole = proposal.check_history(); !whole) {
    return failure(
        "{}: mount the vaults' {}, or name copies with --vault. If none has it, run the old release until it "
        "has repaired that, and stop it again",
        whole.error().message, disks.format == 1 ? "disks" : "stores");
  }
  return proposal;
}

Expected<> UpgradeProposal::add_disks(Seat seat, const fs::path& root) {
  const auto disks = folders_.disks_under(root);
  KEELHOLD_TRY(disks);
  for (Files* disk : *disks) {
    KEELHOLD_TRY(segments_.add(*disk));
    KEELHOLD_TRY(replicas_segments_.add(*disk));
    replicas_.push_back({seat, disk});
  }
  return {};
}

Expected<> UpgradeProposal::add_witnesses(Seat seat, const fs::path& root) {
  const auto witnesses = folders_.witnesses_under(root);
  KEELHOLD_TRY(witnesses);
  for (Files* witness : *witnesses) {
    auto copies = format1::read_witness_copies(cluster_->id(), seat, *witness);
    KEELHOLD_TRY(copies);
    for (format1::WitnessCopy& copy : *copies) copies_.emplace(seat, std::move(copy));
  }
  return {};
}

Expected<> UpgradeProposal::add_home(const Home& home, const OldDisks& disks) {
  if (disks.format == 2) {
    KEELHOLD_TRY(add_witnesses(home.seat, witness_directory(home.path)));
  } else {
    const auto marks =
        folders_.open(home.path).and_then([](Files* files) { return format1::read_marks(*files); });
    KEELHOLD_TRY(marks);
    for (const format1::BayMark& mark : *marks) marks_.emplace(home.seat, mark);
  }
  if (home.is_host_of(Role::replica) && disks.named.empty()) return add_disks(home.seat, home.path / "disks");
  if (!home.is_host_of(Role::vault)) return {};
  return segments_.add(disks.format == 1 ? home.path / "disks" : std::get<AgentConfig>(home.config).store,
                       folders_);
}

Expected<> UpgradeProposal::check_history() {
  const format1::Journal& journal = first_.journal;
  auto paged = segments_.roots_under(stored_pages(*cluster_, journal));
  KEELHOLD_TRY(paged);
  roots_ = std::move(*paged);
  while (roots_.size() < journal.segments())
    roots_.push_back(journal.segment_roots.leaf(roots_.size() - journal.paged));
  for (SegmentNumber number = 0; number < roots_.size(); ++number) KEELHOLD_TRY(read_segment(number));
  return {};
}

Expected<Bytes> UpgradeProposal::read_segment(SegmentNumber number) const {
  if (first_.journal.sealed.contains(number)) return first_.journal.sealed.at(number);
  return segments_.read(*cluster_, number, roots_[number]);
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
  for (const Digest& root : roots_) append_encoded(roots, root);
  KEELHOLD_TRY(write_atomically(**files, segment_roots_name, roots));
  // A replica drops a segment only once vaults have it, so these are all that they may lack.
  std::set<SegmentNumber> unsafe = replicas_segments_.numbers();
  for (const SegmentNumber number : std::views::keys(first_.journal.sealed)) unsafe.insert(number);
  for (const SegmentNumber number : unsafe) {
    if (number >= roots_.size()) break;
    // A damaged copy on one replica does not show that vaults lack it.
    if (const auto entries = read_segment(number))
      KEELHOLD_TRY(write_atomically(**files, format1::segment_name(number), *entries));
  }
  return Motion{cluster_->genesis(), Upgrade{terms(), *list}};
}

}  // namespace keelhold
