#include "vault/store_prover.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

// One proves about 70 MB of entries a second.
constexpr std::size_t max_confirming = 3;
constexpr std::size_t max_scrubs = 3;
// For segments that f + 1 seats call safe already. A faulty seat can ask for all of history that way.
constexpr u64 laggards_bytes_per_second = 50'000'000;
constexpr std::size_t max_suspects = 64;
constexpr Duration suspect_gap = 50ms;
constexpr Duration retry_gap = 1s;
constexpr Duration sample_gap = 3s;
// A tiny segment costs its files' opening, more than its bytes.
constexpr u64 min_scrubbed_bytes = 64 * kib;
// A scrub that is behind the clock goes so many times as fast.
constexpr int catch_up_factor = 2;
constexpr Duration min_scrub_wake = 5ms;

}  // namespace

StoreProver::StoreProver(const StoreFiller::Parts& parts, StoreFiller& filler, const VaultDuties& duties)
    : parts_(parts),
      filler_(filler),
      shape_(parts.cluster),
      duties_(duties),
      laggards_pace_(laggards_bytes_per_second),
      last_scrubbed_(duties.scrub_from) {
  for (const NodeId node : duties.recheck) {
    if (suspects_.size() < max_suspects / 2) suspect(node);
  }
}

void StoreProver::suspect(NodeId node) {
  if (shape_.is_valid(node) && suspects_.size() < max_suspects) suspects_.try_emplace(node);
}

bool StoreProver::has_suspects() const {
  return next_suspect_ == never || std::ranges::any_of(suspects_, [&](const auto& one) {
           return parts_.cover.over(one.first).has_value();
         });
}

Time StoreProver::poll(const std::optional<SafeMarks>& marks) {
  const Time now = parts_.runtime.now();
  if (marks && now >= confirming_resumes_) {
    while (confirm_next({marks->by_weak_quorum, parts_.tree.sealed()})) {
    }
    while (laggards_pace_.allows(now) && confirm_next({marks->by_quorum, marks->by_weak_quorum}))
      laggards_pace_.spend(now, nominal_segment_bytes(shape_));
  }
  if (now >= next_suspect_) check_suspect();
  if (!is_sampling_ && now >= next_sample_) sample();
  return scrub();
}

std::optional<StoreProver::Target> StoreProver::target(ObjectKind kind, NodeId node) const {
  if (const auto above = parts_.cover.over(node)) return Target{kind, node, *above};
  const auto root = parts_.tree.root_of(node);
  if (kind != ObjectKind::page || !root || !filler_.has_page(node)) return std::nullopt;
  return Target{kind, node, {node, *root}};
}

std::vector<NodeId> StoreProver::closed_by(SegmentNumber segment) const {
  std::vector<NodeId> pages;
  for (NodeId page = shape_.over(segment, 1); shape_.end_segment(page) == segment + 1;
       page = shape_.parent(page))
    pages.push_back(page);
  return pages;
}

void StoreProver::prove(std::vector<Target> targets, bool syncs, std::function<void(bool)> done) {
  const auto read_back = [&stored = parts_.stored, &intake = parts_.intake, targets, syncs] {
    Reading reading;
    for (const Target& one : targets) {
      const auto name = stored.descend(one.above, one.node).and_then([&](const TreeNode& node) {
        return stored.check({one.kind, node.id, node.root});
      });
      if (!name) return Reading{name.error()};
      if (syncs) reading.synced = intake.sync(*name);
      if (!reading.synced.is_stored()) break;
    }
    return reading;
  };
  parts_.runtime.run(Queue::bulk_read, read_back,
                     [this, targets, syncs, done = std::move(done)](const Reading& reading) {
                       if (reading.flaw) {
                         on_flaw(*reading.flaw);
                       } else {
                         parts_.health.on_read();
                         for (const Target& one : targets) parts_.health.on_intact(one.node);
                       }
                       if (syncs && !reading.flaw && !targets.empty()) parts_.health.on_sync(reading.synced);
                       done(!reading.flaw && reading.synced.is_stored());
                     });
}

void StoreProver::on_flaw(const Flaw& flaw) {
  const Time now = parts_.runtime.now();
  if (flaw.kind == Flaw::Kind::unreadable && !parts_.health.on_unreadable(flaw)) {
    suspect(flaw.node);
    if (suspects_.contains(flaw.node)) suspects_[flaw.node] = now + retry_gap;
    // To find out whether the rest can be read.
    next_sample_ = std::min(next_sample_, now + retry_gap / 2);
    return;
  }
  ++losses_;
  if (flaw.kind == Flaw::Kind::absent) confirmed_ = {};
  confirmed_.erase(shape_.end_segment(flaw.node) - 1);
  filler_.on_damage(flaw);
}

// No denial proves a loss: a seat that is away, or a disk that is kept, may have the only copy, and would
// lose it once the mark has passed. So it takes an operator, whose word covers what was sealed by then.
bool StoreProver::is_given_up(NodeId node) const {
  const auto lost = duties_.accepted_below ? filler_.lost_over(node) : std::nullopt;
  return lost && shape_.end_segment(node) <= *duties_.accepted_below;
}

bool StoreProver::waits_for_lost(SegmentNumber segment) const {
  return segment < parts_.tree.sealed() && filler_.lost_over({0, segment}) && !is_given_up({0, segment});
}

// Replicas' disks are wiped on this word. So it covers the pages too, without which nobody could prove the
// segment, and rests on the writer's own sync.
bool StoreProver::confirm_next(SegmentRange range) {
  if (confirming_.size() >= max_confirming) return false;
  SegmentNumber number = confirmed_.next_absent(range.first);
  while (confirming_.contains(number)) number = confirmed_.next_absent(number + 1);
  if (number >= std::min(range.end, parts_.tree.sealed())) return false;
  std::vector<Target> targets;
  std::vector<NodeId> nodes = closed_by(number);
  nodes.push_back({0, number});
  std::erase_if(nodes, [&](NodeId node) { return is_given_up(node); });
  for (const NodeId node : nodes) {
    const auto found = target(node.level == 0 ? ObjectKind::segment : ObjectKind::page, node);
    if (!found) return false;
    targets.push_back(*found);
  }
  confirming_.insert(number);
  prove(std::move(targets), true, [this, number, losses = losses_](bool is_held) {
    confirming_.erase(number);
    if (!is_held) confirming_resumes_ = parts_.runtime.now() + retry_gap;
    if (is_held && losses == losses_) confirmed_.insert(number);
  });
  return true;
}

void StoreProver::check_suspect() {
  std::erase_if(suspects_, [&](const auto& one) { return filler_.damaged().contains(one.first); });
  const auto next = std::ranges::find_if(suspects_, [&](const auto& one) {
    return parts_.runtime.now() >= one.second && parts_.cover.over(one.first);
  });
  if (next == suspects_.end()) return;
  const NodeId node = suspects_.extract(next).key();
  std::vector<Target> targets{*target(node.level == 0 ? ObjectKind::segment : ObjectKind::index, node)};
  if (node.level > 0) targets.push_back(*target(ObjectKind::page, node));
  next_suspect_ = never;
  prove(std::move(targets), false,
        [this](bool /*is_intact*/) { next_suspect_ = parts_.runtime.now() + suspect_gap; });
}

void StoreProver::sample() {
  if (parts_.tree.sealed() == 0) return;
  const NodeId segment{0, parts_.runtime.random() % parts_.tree.sealed()};
  const auto above = parts_.cover.over(segment);
  next_sample_ = parts_.runtime.now() + (above ? sample_gap : retry_gap / 2);
  if (!above) return;
  is_sampling_ = true;
  // Other stores may have made the segment safe whose sync failed, and a quiet ledger brings no other.
  if (parts_.health.awaits_sync())
    return prove({{ObjectKind::segment, segment, *above}}, true,
                 [this](bool /*is_held*/) { is_sampling_ = false; });
  parts_.runtime.run(
      Queue::store,
      [&stored = parts_.stored, above, segment] {
        return stored.descend(*above, segment).and_then([&](const TreeNode& node) {
          return stored.summary(node);
        });
      },
      [this](const Stored<RowSummary>& summary) {
        is_sampling_ = false;
        summary ? parts_.health.on_read() : on_flaw(summary.error());
      });
}

// The scrub follows the clock, whose place is the same in all seats, so an attacker can skip it in only f of
// them. It never jumps: one that is behind catches up, and a new vault goes on where the last one stopped. A
// pass has a slot for each number up to a power of two. With any other length, each new segment would move
// the clock's place at random.
Time StoreProver::scrub() {
  const SegmentNumber sealed = parts_.tree.sealed();
  if (duties_.scrub_bytes_per_second == 0 || sealed == 0 || !filler_.has_surveyed()) return never;
  const u64 slots = std::bit_ceil(sealed);
  const u64 bytes = std::max(nominal_segment_bytes(shape_), min_scrubbed_bytes);
  const Duration length = std::max({Duration(bytes * 1'000'000 / duties_.scrub_bytes_per_second),
                                    duties_.period / static_cast<Duration::rep>(slots), Duration(1)});
  const Time now = parts_.runtime.now();
  // The seats take turns within a slot.
  const Time zero(length * parts_.seat / parts_.cluster.seats());
  const auto present = static_cast<u64>((now - zero) / length);
  const bool is_in_this_pass = next_slot_ <= present + 1 && next_slot_ + slots >= present;
  const std::pair pass(length, slots);
  if (std::exchange(pass_, pass) != pass || !is_in_this_pass)
    next_slot_ = present - (present - ~last_scrubbed_.value_or(~present)) % slots;
  while (next_slot_ <= present && scrubbing_.size() < max_scrubs) {
    // The newest first, or a scrub that is slower than the journal grows would never end its pass.
    const SegmentNumber number = ~next_slot_ % slots;
    const auto segment = target(ObjectKind::segment, {0, number});
    // All that is below an index leaves the cover for a moment when damage is found there.
    if (!segment && number < sealed && !filler_.is_lacking(number)) return never;
    if (segment && !catch_up_pace_.allows(now))
      return std::max(catch_up_pace_.free_at(), now + min_scrub_wake);
    ++next_slot_;
    last_scrubbed_ = number;
    if (!segment) continue;
    catch_up_pace_.spend(now, length / catch_up_factor);
    std::vector<Target> targets{*segment};
    for (const NodeId page : closed_by(number)) {
      for (const ObjectKind kind : {ObjectKind::page, ObjectKind::index}) {
        if (const auto found = target(kind, page)) targets.push_back(*found);
      }
    }
    scrubbing_.push_back(number);
    prove(std::move(targets), false, [this, number](bool is_intact) {
      scrubbing_.erase(std::ranges::find(scrubbing_, number));
      scrubbed_ += is_intact ? 1 : 0;
    });
  }
  if (scrubbing_.size() == max_scrubs) return never;
  return std::max(zero + length * static_cast<Duration::rep>(next_slot_), now + min_scrub_wake);
}

}  // namespace keelhold
