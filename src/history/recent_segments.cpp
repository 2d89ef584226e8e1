#include "history/recent_segments.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

// Hashing a segment takes long, so it may fill only some of the threads that also serve look-ups.
constexpr std::size_t max_checks = 2;
constexpr u64 check_bytes_per_second = 200 * mib;
constexpr u64 scrub_bytes_per_second = 1 * mib;
constexpr Duration shortest_scrub_pass = 5s;
// The newest segment is not scrubbed while it waits for the vaults, which take it in turn.
constexpr Duration time_to_become_safe = 3s;
constexpr Duration reread_interval = 1s;
constexpr Duration search_interval = 50ms;

ObjectId file_of(const TreeNode& node) {
  return {node.id.level == 0 ? ObjectKind::segment : ObjectKind::page, node.id, node.root};
}

}  // namespace

RecentSegments::RecentSegments(Runtime& runtime, Files& files, JournalTree& tree)
    : runtime_(runtime),
      tree_(tree),
      files_(tree.shape(), files),
      stored_(tree.shape(), files_, StoredHistory::ChunkCheck::checksum),
      local_(runtime, Queue::bulk_read, stored_, tree,
             {[this] { return files_.cover(); }, [this](const Flaw& flaw) { on_flaw(flaw); },
              [this](SegmentNumber segment) { return !present_.contains(segment); }}),
      check_pace_(check_bytes_per_second),
      scrub_pace_(scrub_bytes_per_second),
      next_scrub_pass_(runtime.now() + shortest_scrub_pass) {
  const auto names = files.list();
  if (!names) runtime_.halt(names.error());
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (name.ends_with(partial_suffix) && object_in_file(name.substr(0, name.size() - partial_suffix.size())))
      std::ignore = files.remove(name);
    dropped_below_ = std::max(dropped_below_, dropped_below_in(name).value_or(0));
    const auto object = object_in_file(name);
    if (!object || !tree.shape().is_valid(object->id.node)) continue;
    if (*object != ObjectName{file_of({object->id.node, object->id.root})}) continue;
    on_disk_.insert(object->id);
    if (object->id.node.level == 0) present_.insert(object->id.node.number);
  }
}

void RecentSegments::recheck_all() {
  levels_ = {};
  for (const ObjectId& id : on_disk_) {
    levels_.at(id.node.level).expected.insert(id.node.number);
    unchecked_.insert(id.node);
  }
}

void RecentSegments::keep(SealedSegment segment) {
  const ObjectId id = file_of({{0, segment.number}, segment.root});
  present_.insert(segment.number);
  last_kept_ = runtime_.now();
  files_.stage(std::move(segment));
  write(id);
}

void RecentSegments::keep(ClosedPage page) {
  const ObjectId id = file_of(page.node);
  tree_.learn(id.node, page.children);
  files_.stage(std::move(page));
  write(id);
}

void RecentSegments::write(const ObjectId& id) {
  const NodeId node = id.node;
  on_disk_.insert(id);
  levels_.at(node.level).expected.insert(node.number);
  unchecked_.erase(node);
  unreadable_.erase(node);
  ++unwritten_;
  runtime_.run(
      Queue::bulk_write, [&files = files_, node] { return files.write_staged(node); },
      [this, id, node](const Expected<>& written) {
        --unwritten_;
        if (!written) return runtime_.halt(written.error());
        if (!on_disk_.contains(id)) return;  // dropped meanwhile
        levels_.at(node.level).held.insert(node.number);
        levels_.at(node.level).expected.insert(node.number);
      });
}

void RecentSegments::drop_below(SegmentNumber end, SegmentNumber pages_end) {
  const bool has_older = !present_.take_below(end).empty();
  if (!has_older && pages_end == pages_dropped_below_) return;
  pages_dropped_below_ = pages_end;
  const TreeShape& shape = tree_.shape();
  const auto is_dropped = [&](NodeId node) {
    return shape.end_segment(node) <= (node.level == 0 ? end : pages_end);
  };
  std::vector<ObjectId> dropped;
  std::ranges::copy_if(on_disk_, std::back_inserter(dropped), is_dropped, &ObjectId::node);
  for (const ObjectId& id : dropped) {
    on_disk_.erase(id);
    unchecked_.erase(id.node);
    unreadable_.erase(id.node);
    levels_.at(id.node.level).held.erase(id.node.number);
    levels_.at(id.node.level).expected.erase(id.node.number);
  }
  tree_.forget_pages_if(is_dropped);
  runtime_.submit(Queue::bulk_write, [&files = files_, dropped, end] { files.remove(dropped, end); }, [] {});
}

void RecentSegments::record_safe(SegmentNumber below) {
  if (below <= dropped_below_) return;
  const SegmentNumber recorded = std::exchange(dropped_below_, below);
  runtime_.submit(
      Queue::bulk_write, [&files = files_, below, recorded] { files.record_safe(below, recorded); }, [] {});
}

void RecentSegments::on_flaw(const Flaw& flaw) {
  NumberSet& held = levels_.at(flaw.node.level).held;
  if (!held.contains(flaw.node.number)) return;
  held.erase(flaw.node.number);
  unchecked_.insert(flaw.node);
  next_search_ = {};
}

void RecentSegments::check(const TreeNode& node) {
  ++checks_;
  runtime_.run(
      Queue::bulk_read,
      [&files = files_, &stored = stored_, node]() -> Stored<std::vector<Digest>> {
        const auto name = stored.check(file_of(node));
        if (!name) return tl::unexpected(name.error());
        // The last process may have died before it synced the file, or its name.
        if (const WriteResult synced = files.sync(*name); !synced.is_stored())
          return tl::unexpected(Flaw{Flaw::Kind::damaged, node.id, synced.cause});
        if (node.id.level > 0) return stored.roots(node);
        return stored.summary(node).map([&](RowSummary summary) {
          files.add_to_cover({node, std::move(summary)});
          return std::vector<Digest>();
        });
      },
      [this, node](const Stored<std::vector<Digest>>& children) {
        --checks_;
        next_search_ = {};
        if (tree_.root_of(node.id) == node.root) return on_checked(node.id, children);
        // The pages above it have been dropped, or replaced, meanwhile.
        if (levels_.at(node.id.level).expected.contains(node.id.number)) unchecked_.insert(node.id);
      });
}

void RecentSegments::on_checked(NodeId node, const Stored<std::vector<Digest>>& children) {
  Level& level = levels_.at(node.level);
  const bool was_unreadable = unreadable_.erase(node) > 0;
  if (!was_unreadable && !level.expected.contains(node.number)) return;  // dropped meanwhile
  if (children) {
    if (node.level > 0) tree_.learn(node, *children);
    level.held.insert(node.number);
    return level.expected.insert(node.number);
  }
  if (!was_unreadable) runtime_.warn("{}", children.error().cause);
  level.held.erase(node.number);
  // What cannot be read is fetched as well, in case a sector is bad.
  level.expected.erase(node.number);
  if (children.error().kind == Flaw::Kind::unreadable) unreadable_.insert(node);
}

Time RecentSegments::poll(SegmentNumber scrub_from) {
  const Time now = runtime_.now();
  if (now >= next_reread_ && checks_ == 0) {
    next_reread_ = now + reread_interval;
    unchecked_.insert(unreadable_.begin(), unreadable_.end());
  }
  while (checks_ < max_checks && check_pace_.allows(now) && now >= next_search_) {
    const auto next =
        std::ranges::find_if(unchecked_, [&](NodeId node) { return tree_.root_of(node).has_value(); });
    if (next == unchecked_.end()) {
      next_search_ = now + search_interval;
      break;
    }
    const NodeId node = unchecked_.extract(next).value();
    if (node.level == 0) check_pace_.spend(now, nominal_segment_bytes(tree_.shape()));
    check({node, *tree_.root_of(node)});
  }
  if (checks_ == 0 && now >= next_scrub_pass_ && scrub_pace_.allows(now)) scrub(scrub_from);
  return check_pace_.allows(now) ? never : check_pace_.free_at();
}

void RecentSegments::scrub(SegmentNumber from) {
  auto number = levels_[0].held.next_present(std::max(scrub_next_, from));
  if (number && *number + 1 == tree_.sealed() && runtime_.now() < last_kept_ + time_to_become_safe)
    number.reset();
  scrub_next_ = number ? *number + 1 : 0;
  if (!number) next_scrub_pass_ = runtime_.now() + shortest_scrub_pass;
  const auto root = number ? tree_.root_of({0, *number}) : std::nullopt;
  if (!root) return;
  scrub_pace_.spend(runtime_.now(), nominal_segment_bytes(tree_.shape()));
  check({{0, *number}, *root});
}

}  // namespace keelhold
