#include "disaster/surviving_history.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

// An honest disk has one, and a recovered cluster's perhaps its ancestors' too.
constexpr std::size_t max_versions = 16;

}  // namespace

SurvivingHistory::SurvivingHistory(const Cluster& cluster, const Remains& remains, const Trail& trail)
    : remains_(remains), trail_(trail), tree_(TreeShape(cluster)) {
  if (trail.state) tree_.advance_to(trail.state->ledger().journal().pages());
}

SurvivingHistory::Source::Source(TreeShape shape, const SurvivingDisk& disk)
    : reader(objects_on(disk),
             [this](const Error& error, int /*attempts*/) {
               failed_read = error;
               return false;
             }),
      history(shape, reader) {}

SurvivingHistory::Source& SurvivingHistory::source_of(const SurvivingDisk& disk) {
  return sources_.try_emplace({disk.files, disk.store}, tree_.shape(), disk).first->second;
}

void SurvivingHistory::note(const SurvivingDisk& disk, const Flaw& flaw) {
  const std::optional<Error> failed = std::exchange(source_of(disk).failed_read, std::nullopt);
  if (!failed) return;
  failed_reads_[disk.seat] =
      fmt::format("{}: {}{}", disk.name, flaw.cause,
                  flaw.kind == Flaw::Kind::unreadable ? "" : ", and " + failed->message);
  ++failures_[disk.seat];
}

u64 SurvivingHistory::failures(std::optional<Seat> seat) const {
  u64 count = 0;
  for (const auto& [whose, its] : failures_) count += whose == seat.value_or(whose) ? its : 0;
  return count;
}

Expected<> SurvivingHistory::check_all_was_read(std::optional<Seat> seat) const {
  const auto failed = seat ? failed_reads_.find(*seat) : failed_reads_.begin();
  if (failed == failed_reads_.end()) return {};
  return failure(
      "seat {}'s history could not be read, and may be intact ({}): try again, or use another survivor",
      failed->first, failed->second);
}

std::vector<SurvivingDisk> SurvivingHistory::holders_of(SegmentNumber number) const {
  std::vector<SurvivingDisk> disks;
  for (const auto& [range, disk] : remains_.segments) {
    if (range.contains(number)) disks.push_back(disk);
  }
  return disks;
}

std::vector<StoreAtHand> SurvivingHistory::at_hand(std::span<const SurvivingDisk> disks) {
  std::vector<StoreAtHand> stores;
  for (const SurvivingDisk& disk : disks) {
    source_of(disk).failed_read.reset();
    stores.push_back(
        {disk.seat, &source_of(disk).history, [this, disk](const Flaw& flaw) { note(disk, flaw); }});
  }
  return stores;
}

std::vector<Digest> SurvivingHistory::roots_named_on(const SurvivingDisk& disk, SegmentNumber number) {
  Source& source = source_of(disk);
  if (!source.named) {
    source.named.emplace();
    const auto listed = source.reader.list(ObjectKind::segment, 0, [&](const ObjectId& id) {
      source.named->emplace(id.node.number, id.root);
      return true;
    });
    if (!listed) {
      note(disk, {Flaw::Kind::unreadable, {}, listed.error().message});
      source.named.reset();
      return {};
    }
  }
  std::vector<Digest> roots;
  for (auto next = source.named->lower_bound({number, {}});
       next != source.named->end() && next->first == number && roots.size() < max_versions; ++next) {
    roots.push_back(next->second);
  }
  return roots;
}

std::vector<Digest> SurvivingHistory::guess_children(NodeId page) {
  const auto guess = [&](NodeId node) {
    if (node.level > 0) return root_over(guess_children(node));
    if (const auto fresh = trail_.sealed.find(node.number); fresh != trail_.sealed.end())
      return fresh->second.root;
    std::map<Digest, std::set<Seat>> seats{{Digest{}, {}}};
    for (const SurvivingDisk& disk : holders_of(node.number)) {
      for (const Digest& root : roots_named_on(disk, node.number)) seats[root].insert(disk.seat);
    }
    return std::ranges::max_element(seats, {}, [](const auto& one) { return one.second.size(); })->first;
  };
  std::vector<Digest> children;
  while (children.size() < tree_.shape().fan_out())
    children.push_back(guess(tree_.shape().child(page, children.size())));
  return children;
}

std::optional<Digest> SurvivingHistory::root_of(SegmentNumber number) {
  const TreeShape& shape = tree_.shape();
  if (const auto known = tree_.root_of({0, number}); known || number >= followed()) return known;
  tree_.forget_pages_if([&](NodeId page) { return !shape.contains(page, {0, number}); });
  NodeId page = shape.over(number, 1);
  while (!tree_.root_of(page)) page = shape.parent(page);
  for (; page.level > 0; page = shape.over(number, page.level - 1U)) {
    const TreeNode node{page, *tree_.root_of(page)};
    const auto closer = trail_.sealed.find(shape.end_segment(page) - 1);
    auto children = closer != trail_.sealed.end() ? closer->second.closed.at(page.level - 1U).children
                                                  : gather_roots(node, at_hand(remains_.object_holders));
    if (!children) children = guess_children(page);
    if (root_over(*children) != node.root) return std::nullopt;
    tree_.learn(page, *children);
  }
  return tree_.root_of({0, number});
}

std::vector<ClosedPage> SurvivingHistory::pages_closed_by(SegmentNumber number) const {
  const TreeShape& shape = tree_.shape();
  std::vector<ClosedPage> closed;
  for (NodeId id = shape.over(number, 1); shape.end_segment(id) == number + 1; id = shape.parent(id)) {
    if (const MerkleTree* page = tree_.page(id)) closed.push_back({{id, page->root()}, page->level(0)});
  }
  return closed;
}

std::optional<Bytes> SurvivingHistory::entries_with(const TreeNode& segment) {
  const auto fresh = trail_.sealed.find(segment.id.number);
  if (fresh != trail_.sealed.end()) return *fresh->second.entries;
  return gather_entries(segment, at_hand(holders_of(segment.id.number)));
}

std::optional<Digest> SurvivingHistory::root_at(u64 size) {
  const TreeShape& shape = tree_.shape();
  const SegmentNumber sealed = size / shape.segment_entries();
  const u64 rest = size % shape.segment_entries();
  // This learns the pages that were open then.
  const auto root = root_of(sealed);
  const auto roots = tree_.open_roots_at(sealed);
  const auto pages = roots ? OpenPages::restore(shape, sealed, *roots) : std::nullopt;
  if (!pages) return std::nullopt;
  if (rest == 0) return pages->root({});
  if (sealed == followed()) return pages->root(trail_.state->ledger().journal().tail_tree().root(rest));
  const auto entries = root ? entries_with({{0, sealed}, *root}) : std::nullopt;
  return entries ? std::optional(pages->root(tree_of(*entries).root(rest))) : std::nullopt;
}

std::map<Digest, std::optional<Bytes>> SurvivingHistory::versions_on(const SurvivingDisk& disk,
                                                                     SegmentNumber number) {
  std::vector<SurvivingDisk> disks{disk};
  for (const SurvivingDisk& holder : holders_of(number)) {
    if (&source_of(holder) != &source_of(disk)) disks.push_back(holder);
  }
  std::map<Digest, std::optional<Bytes>> versions;
  for (const Digest& root : roots_named_on(disk, number))
    versions[root] = gather_entries({{0, number}, root}, at_hand(disks));
  return versions;
}

}  // namespace keelhold
