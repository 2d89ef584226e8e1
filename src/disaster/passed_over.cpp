#include "disaster/passed_over.hpp"

#include <ranges>

#include "disaster/stored_state.hpp"

namespace keelhold {
namespace {

// The last block that the seat says it has executed or locked.
Height furthest(const Remains& remains, Seat seat) {
  Height height = remains.reach.contains(seat) ? remains.reach.at(seat) : Height{};
  for (const auto& [locked, held] : remains.locks) {
    if (held.author.seat == seat) height = std::max(height, locked);
  }
  return height;
}

// The seat's blocks, locks and intact pieces of checkpoints from `first` on, each with whose word it is.
std::set<std::pair<Author, Digest>> inventory(const Remains& remains, Seat seat, Height first) {
  std::set<std::pair<Author, Digest>> items;
  const auto add = [&](const Author& author, const Digest& digest) {
    if (author.seat == seat) items.emplace(author, digest);
  };
  for (auto next = remains.executed.lower_bound(first); next != remains.executed.end(); ++next) {
    for (const auto& [digest, claim] : next->second) {
      for (const Author& author : claim.authors) add(author, digest);
    }
  }
  for (auto next = remains.locks.lower_bound(first); next != remains.locks.end(); ++next)
    add(next->second.author, sha256({encode(next->second.lock)}));
  for (const auto& [name, copies] : remains.checkpoints) {
    if (name.height < first) break;
    for (const auto& [author, file] : copies) {
      const std::vector<Digest>& pieces = file.manifest().pieces;
      for (std::size_t index = 0; author.seat == seat && index < pieces.size(); ++index) {
        if (file.read_piece(index)) add(author, pieces[index]);
      }
    }
  }
  return items;
}

Trail chosen_trail(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
                   const LockChoices& choices) {
  Trail trail = follow_trail(cluster, remains, {});
  if (trail.dispute) trail = follow_trail(cluster, remains, trusted, choices);
  return trail;
}

}  // namespace

ChosenDisks::ChosenDisks(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted,
                         const LockChoices& choices)
    : cluster_(cluster),
      remains_(remains),
      trusted_(trusted),
      trail_(chosen_trail(cluster, remains, trusted, choices)),
      history_(cluster, remains, trail_) {}

bool ChosenDisks::lack_part_of(Seat seat, const Remains& other) {
  if (lack_votes_of(seat, other) || contradict(other) || lack_checkpoint_of(other)) return true;
  const SegmentNumber founded = cluster_.first_entries() / cluster_.segment_entries();
  for (const auto& [range, disk] : other.segments) {
    for (SegmentNumber number = std::max(range.first, founded); number < range.end; ++number) {
      if (lack_segment(seat, number, disk)) return true;
    }
  }
  return false;
}

// The measure is how far the chosen disks really lead, and not how far they say that they go.
bool ChosenDisks::lack_votes_of(Seat seat, const Remains& other) const {
  const Height reached =
      trail_.certain ? std::min(trail_.certain->header.height, furthest(remains_, seat)) : Height{};
  if (furthest(other, seat) <= reached) return false;
  const Height first = trail_.certain ? reached + 1 : Height{};
  const auto is_held = [&](const Digest& batch) { return remains_.batches.contains(batch); };
  return !std::ranges::all_of(std::views::keys(other.batches), is_held) ||
         !std::ranges::includes(inventory(remains_, seat, first), inventory(other, seat, first));
}

// As a disk from the other side of a fork does.
bool ChosenDisks::contradict(const Remains& other) const {
  const auto is_rival_block = [&](const auto& executed) {
    const auto chosen = remains_.executed.find(executed.first);
    return chosen != remains_.executed.end() &&
           !std::ranges::includes(std::views::keys(chosen->second), std::views::keys(executed.second));
  };
  const auto is_rival_checkpoint = [&](const CheckpointName& name) {
    return !remains_.checkpoints.contains(name) &&
           std::ranges::count(std::views::keys(remains_.checkpoints), name.height, &CheckpointName::height) >
               0;
  };
  return std::ranges::any_of(other.executed, is_rival_block) ||
         std::ranges::any_of(std::views::keys(other.checkpoints), is_rival_checkpoint);
}

// A stored checkpoint has the entries that are in no segment yet.
bool ChosenDisks::lack_checkpoint_of(const Remains& other) const {
  const auto theirs = stored_sizes(cluster_, other, trail_);
  if (theirs.empty()) return false;
  u64 reached = trail_.state ? trail_.state->ledger().journal().size() : cluster_.first_entries();
  for (const auto& [range, disk] : remains_.segments)
    reached = std::max(reached, range.end * cluster_.segment_entries());
  for (const auto& [seat, size] : stored_sizes(cluster_, remains_, trail_))
    reached = std::max(reached, size.value_or(0));
  return std::ranges::any_of(theirs, [&](const auto& one) { return !one.second || *one.second > reached; });
}

bool ChosenDisks::lack_segment(Seat seat, SegmentNumber number, const SurvivingDisk& other) {
  if (verified_.contains(number)) return false;
  if (number < history_.followed()) {
    const auto root = history_.root_of(number);
    return !root || !history_.entries_with({{0, number}, *root}) || !verified_.insert(number).second;
  }
  const auto theirs = history_.versions_on(other, number);
  for (const SurvivingDisk& disk : history_.holders_of(number)) {
    // Beyond the logs, only the trusted seat's own segments are taken.
    if (trusted_ == seat && disk.seat != seat) continue;
    const auto chosen = history_.versions_on(disk, number);
    const auto is_intact = [](const auto& version) { return version.second.has_value(); };
    if (chosen == theirs ||
        (std::ranges::any_of(chosen, is_intact) && std::ranges::none_of(theirs, is_intact)))
      return false;
  }
  return true;
}

}  // namespace keelhold
