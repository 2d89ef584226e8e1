#include "vault/store_census.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

// The first 256 folders, or 370 GB of journal, are listed at once. 10^12 entries take 50 minutes.
constexpr Duration folder_gap = 50ms;
constexpr Duration burst = 256 * folder_gap;
constexpr Duration retry_gap = 1s;
// 180 GB of journal are listed again in about a minute. A bucket may bill each listing.
constexpr Duration recounted_folder_gap = 500ms;
constexpr Duration recount_gap = 3s;

SegmentNumber end_of_folder(SegmentNumber segment) {
  return segment - segment % numbers_per_folder + numbers_per_folder;
}

tl::unexpected<Flaw> cannot_list(NodeId node, const Error& error) {
  return tl::unexpected(Flaw{Flaw::Kind::unreadable, node, error.message});
}

}  // namespace

// Its calls block.
class StoreCensus::Walk {
 public:
  Walk(StoreReader& store, StoredHistory& stored) : store_(store), stored_(stored) {}

  // Looks for the node's own objects, and for those below it that overlap the range.
  Stored<> count(const TreeNode& node, SegmentRange range) {
    const TreeShape& shape = stored_.shape();
    if (shape.end_segment(node.id) <= range.first || shape.first_segment(node.id) >= range.end) return {};
    Stored<> found = find(object_with_rows(node));
    if (!found || node.id.level == 0) return found;
    const auto roots = find({ObjectKind::page, node.id, node.root}).and_then([&] { return children(node); });
    if (!roots) return tl::unexpected(roots.error());
    for (u64 index = 0; found && index < roots->size(); ++index)
      found = count({shape.child(node.id, index), (*roots)[index]}, range);
    return found;
  }

  void forget_listings() { latest_.clear(); }

 private:
  struct Folder {
    std::optional<u64> number;
    std::map<u64, Digest> roots;  // of any one object with that number
  };

  Stored<const Folder*> folder_of(ObjectKind kind, NodeId node) {
    Folder& folder = latest_[{kind, node.level}];
    const u64 number = node.number / numbers_per_folder;
    if (folder.number == number) return &folder;
    const auto listed = store_.list_folder(kind, node.level, number);
    if (!listed) return cannot_list(node, listed.error());
    folder = {number};
    for (const ObjectId& id : *listed) folder.roots[id.node.number] = id.root;
    return &folder;
  }

  Stored<> find(const ObjectId& id) {
    const auto folder = folder_of(id.kind, id.node);
    if (!folder) return tl::unexpected(folder.error());
    const auto listed = (*folder)->roots.find(id.node.number);
    if (listed != (*folder)->roots.end() && listed->second == id.root) return {};
    // It may be newer than the listing, or share its number with an object of a journal that was given up.
    const auto copies = store_.copies(id);
    if (!copies) return cannot_list(id.node, copies.error());
    if (copies->empty()) return absent(id);
    return {};
  }

  // From their names if those add up to the page's root, and else from the page.
  Stored<std::vector<Digest>> children(const TreeNode& page) {
    const TreeShape& shape = stored_.shape();
    const NodeId first = shape.child(page.id, 0);
    const auto folder = folder_of(object_with_rows({first}).kind, first);
    if (!folder) return tl::unexpected(folder.error());
    std::vector<Digest> roots;
    const auto end = (*folder)->roots.lower_bound(first.number + shape.fan_out());
    for (auto one = (*folder)->roots.lower_bound(first.number); one != end; ++one)
      roots.push_back(one->second);
    if (roots.size() == shape.fan_out() && root_over(roots) == page.root) return roots;
    return stored_.roots(page);
  }

  StoreReader& store_;
  StoredHistory& stored_;
  std::map<std::pair<ObjectKind, u8>, Folder> latest_;
};

StoreCensus::StoreCensus(const StoreFiller::Parts& parts, StoreReader& store, StoreProver& prover,
                         SegmentNumber first)
    : parts_(parts),
      prover_(prover),
      walk_(std::make_shared<Walk>(store, parts.stored)),
      pace_(burst),
      next_(first) {}

Time StoreCensus::poll() {
  if (!end_) end_ = parts_.tree.sealed();
  const Time now = parts_.runtime.now();
  if (next_ >= *end_ && std::exchange(state_, Census::complete) != Census::complete)
    resumes_ = now + recount_gap;
  if (now < resumes_) return resumes_;
  if (state_ == Census::complete) return recount(now);
  if (!pace_.allows(now)) return pace_.free_at();

  const auto done = [this, end = *end_](const Stored<>& found, SegmentNumber reached) {
    resumes_ = found ? Time{} : parts_.runtime.now() + retry_gap;
    state_ = found && parts_.cover.totals(end).segments == end ? Census::under_way : Census::stalled;
    if (!found) return prover_.on_flaw(found.error());
    next_ = reached;
  };
  if (count_from(next_, *end_, done)) {
    pace_.spend(now, folder_gap);
  } else {
    state_ = Census::stalled;
  }
  return never;
}

Time StoreCensus::recount(Time now) {
  const SegmentNumber end = parts_.cover.end();
  if (next_recounted_ >= end) {
    next_recounted_ = 0;
    return resumes_ = now + recount_gap;
  }
  if (next_recounted_ == 0) walk_->forget_listings();
  // The filler knows what is not covered.
  const SegmentNumber folder_end = std::min(end, end_of_folder(next_recounted_));
  while (next_recounted_ < folder_end && !parts_.cover.over({0, next_recounted_})) ++next_recounted_;
  const auto done = [this](const Stored<>& found, SegmentNumber reached) {
    resumes_ = parts_.runtime.now() + recounted_folder_gap;
    next_recounted_ = reached;
    if (!found && found.error().kind != Flaw::Kind::unreadable) prover_.on_flaw(found.error());
  };
  if (!count_from(next_recounted_, end, done)) resumes_ = now + recounted_folder_gap;
  return resumes_;
}

bool StoreCensus::count_from(SegmentNumber first, SegmentNumber end,
                             std::function<void(const Stored<>&, SegmentNumber)> done) {
  const SegmentNumber folder_end = std::min(end, end_of_folder(first));
  SegmentRange range{first, first};
  std::vector<TreeNode> tops;
  while (range.end < folder_end) {
    const auto top = parts_.cover.over({0, range.end});
    if (!top) break;
    tops.push_back(*top);
    range.end = std::min(folder_end, parts_.tree.shape().end_segment(top->id));
  }
  if (tops.empty()) return false;
  resumes_ = never;
  parts_.runtime.run(
      Queue::store,
      [walk = walk_, tops = std::move(tops), range] {
        Stored<> found;
        for (auto top = tops.begin(); found && top != tops.end(); ++top) found = walk->count(*top, range);
        return found;
      },
      [range, done = std::move(done)](const Stored<>& found) { done(found, range.end); });
  return true;
}

}  // namespace keelhold
