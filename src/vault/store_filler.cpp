#include "vault/store_filler.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_probes = 16;
// Each holds a segment in memory. A refill leaves some for new segments.
constexpr std::size_t max_new_transfers = 10;
constexpr std::size_t max_old_transfers = 8;
// A walk looks at up to 256 nodes of each level.
constexpr Duration min_walk_gap = 1ms;
constexpr Duration max_walk_gap = 100ms;
constexpr Duration retry_gap = 1s;
// 2 s for a segment of the usual size. See journal/taking-turns-at-a-segment.md.
constexpr Duration max_stagger_per_entry = 30us;
constexpr Duration survey_gap = 30s;
constexpr std::size_t max_noted_gaps = 256;
// One no could be from sources that were each a moment behind.
constexpr u8 denials_for_a_loss = 2;

}  // namespace

Time StoreFiller::poll(SegmentNumber unsafe_from) {
  if (!parts_.top.top()) return never;
  parts_.health.poll();
  const Time now = parts_.runtime.now();
  const SegmentNumber sealed = parts_.tree.sealed();
  has_news_ = has_news_ || sealed != walked_sealed_;
  if (const Time due = last_walk_ + (has_news_ ? min_walk_gap : max_walk_gap); now < due) return due;
  last_walk_ = now;
  if (std::exchange(walked_sealed_, sealed) != sealed) on_sealed(now);
  has_news_ = false;
  unsafe_from_ = std::min(unsafe_from, sealed);

  const std::vector<TreeNode> nodes = parts_.tree.open().nodes();
  if (!trusts_indexes_)
    trusts_indexes_ = std::ranges::all_of(
        nodes, [&](const TreeNode& node) { return parts_.cover.over(node.id).has_value(); });
  if (trusts_indexes_ && now >= next_survey_ && std::exchange(owes_survey_, false)) survey_below_indexes();
  has_surveyed_ = survey() || has_surveyed_;
  const std::size_t downloads = parts_.fetcher.under_way();
  // A store that takes nothing gets one try at a time.
  const bool is_sound = parts_.health.can_write();
  if (visit_all(nodes, {{unsafe_from_, sealed}, false, is_sound ? max_new_transfers : 1}))
    visit_all(nodes, {{0, unsafe_from_}, true, is_sound ? max_old_transfers : 1});
  // A fetch that found no source ends at the fetcher's next poll.
  return now + (parts_.fetcher.under_way() > downloads ? min_walk_gap : max_walk_gap);
}

// All seats hear of a segment at once. If all stored it at once, every quorum would be busy in that moment.
// So they take turns, over the time that the segment took to fill.
void StoreFiller::on_sealed(Time now) {
  const Duration stagger =
      std::min(now - std::exchange(last_sealed_, now),
               max_stagger_per_entry * static_cast<Duration::rep>(shape_.segment_entries()));
  newest_due_ = now + stagger * parts_.seat / parts_.cluster.seats();
}

// Look-ups need these, so they do not wait behind a refill.
bool StoreFiller::survey() {
  bool is_done = true;
  for (const TreeNode& node : parts_.tree.open().nodes()) {
    if (parts_.cover.over(node.id)) continue;
    const Task& task = tasks_[node.id];
    if (task.was_probed) continue;
    // One that could not be read counts, or a store that is down would keep vaults from being replaced.
    is_done = is_done && task.not_before != Time{};
    if (is_idle(node.id) && probes_ < max_probes) probe(node);
  }
  return is_done;
}

bool StoreFiller::visit_all(std::vector<TreeNode> nodes, const Pass& pass) {
  if (pass.is_newest_first) std::ranges::reverse(nodes);
  return std::ranges::all_of(nodes, [&](const TreeNode& node) {
    const bool is_wanted =
        shape_.first_segment(node.id) < pass.range.end && shape_.end_segment(node.id) > pass.range.first;
    return !is_wanted || parts_.cover.over(node.id) || visit(node, pass);
  });
}

bool StoreFiller::visit(const TreeNode& node, const Pass& pass) {
  const Task& task = tasks_[node.id];
  const auto may_transfer = [&] {
    return transfers_ < pass.max_transfers && parts_.runtime.now() >= writes_resume_ && parts_.top.is_live();
  };
  // A store that takes nothing is still walked, so that all that it has is served.
  const bool must_wait = transfers_ >= pass.max_transfers && parts_.health.can_write();
  if (!task.was_probed) {
    if (is_idle(node.id) && probes_ < max_probes) probe(node);
    return probes_ < max_probes;
  }
  const MerkleTree* page = parts_.tree.page(node.id);
  if (page == nullptr) {
    if (!is_idle(node.id) || !parts_.fetcher.may_fetch(node.id)) return true;
    if (node.id == NodeId{0, walked_sealed_ - 1} && parts_.runtime.now() < newest_due_) return true;
    if (may_transfer()) fetch(node);
    return !must_wait;
  }
  std::vector<TreeNode> children;
  for (const Digest& root : page->level(0))
    children.push_back({shape_.child(node.id, children.size()), root});
  const auto is_covered = [&](const TreeNode& child) { return parts_.cover.over(child.id).has_value(); };
  const bool is_due = is_idle(node.id) && (!task.has_page || std::ranges::all_of(children, is_covered));
  if (is_due && must_wait) return false;
  if (is_due && may_transfer()) {
    Offer offer = offer_for(task.has_page ? ObjectKind::index : ObjectKind::page, node.id);
    offer.children = page->level(0);
    store(node, std::move(offer));
  }
  return visit_all(std::move(children), pass);
}

bool StoreFiller::is_idle(NodeId node) const {
  const Task& task = tasks_.at(node);
  return !task.is_busy && parts_.runtime.now() >= task.not_before;
}

bool StoreFiller::has_page(NodeId page) const {
  const auto task = tasks_.find(page);
  return task != tasks_.end() && task->second.has_page;
}

bool StoreFiller::is_lacking(SegmentNumber segment) const {
  for (NodeId node{0, segment}; shape_.end_segment(node) <= parts_.tree.sealed();
       node = shape_.parent(node)) {
    const auto task = tasks_.find(node);
    if (task != tasks_.end() && task->second.was_probed && parts_.tree.page(node) == nullptr) return true;
  }
  return damaged_.contains({0, segment});
}

std::optional<NodeId> StoreFiller::lost_over(NodeId node) const {
  for (; shape_.end_segment(node) <= parts_.tree.sealed(); node = shape_.parent(node)) {
    if (lost_.contains(node)) return node;
  }
  return std::nullopt;
}

bool StoreFiller::has_damage_within(NodeId node) const {
  return std::ranges::any_of(damaged_, [&](NodeId one) { return shape_.contains(node, one); });
}

void StoreFiller::on_damage(const Flaw& flaw) {
  const NodeId node = flaw.node;
  const Time now = parts_.runtime.now();
  if (damaged_.insert(node).second) parts_.runtime.warn("{}", flaw.cause);
  has_news_ = true;
  if (const auto task = tasks_.find(node); task != tasks_.end())
    task->second.was_probed = task->second.has_page = false;
  if (const auto above = parts_.cover.over(node))
    parts_.cover.remove({shape_.first_segment(above->id), shape_.end_segment(above->id)});
  // Objects do not go missing one at a time.
  if (flaw.kind == Flaw::Kind::absent && now >= next_survey_) {
    next_survey_ = now + survey_gap;
    survey_below_indexes();
  }
  // Whatever removes them may still be at work, behind that survey.
  if (flaw.kind == Flaw::Kind::absent) owes_survey_ = true;
}

void StoreFiller::survey_below_indexes() {
  trusts_indexes_ = false;
  parts_.cover.remove({0, parts_.tree.sealed()});
  for (auto& [id, task] : tasks_) task.was_probed = task.has_page = false;
}

void StoreFiller::probe(const TreeNode& node) {
  tasks_[node.id].is_busy = true;
  ++probes_;
  parts_.runtime.run(
      Queue::store,
      [&stored = parts_.stored, &cover = parts_.cover, node,
       is_damaged = has_damage_within(node.id) || (node.id.level > 0 && !trusts_indexes_)] {
        Sighting found;
        const auto note = [&](const auto& result) {
          if (!result && result.error().kind != Flaw::Kind::absent) found.flaw = result.error();
          return result.has_value();
        };
        if (!is_damaged) {
          if (Stored<RowSummary> summary = stored.summary(node); note(summary))
            return Sighting{std::move(*summary)};
        }
        if (node.id.level == 0) {
          if ((is_damaged || (found.flaw && found.flaw->kind == Flaw::Kind::damaged)) &&
              !cover.has_damaged(node.id.number))
            found.intact_part = stored.intact_part_of(node);
          return found;
        }
        found.has_index = is_damaged && stored.summary(node);
        found.has_page = note(stored.check({ObjectKind::page, node.id, node.root}));
        found.children = stored.roots(node).value_or(std::vector<Digest>());
        return found;
      },
      [this, node](Sighting found) {
        --probes_;
        on_probed(node, std::move(found));
      });
}

void StoreFiller::on_probed(const TreeNode& node, Sighting found) {
  has_news_ = true;
  Task& task = tasks_[node.id];
  task.is_busy = false;
  if (found.summary) {
    parts_.health.on_read();
    // A check may have found damage while the summary was read.
    if (!has_damage_within(node.id)) on_complete({node, std::move(*found.summary)});
    return;
  }
  if (found.flaw && found.flaw->kind == Flaw::Kind::unreadable && !parts_.health.on_unreadable(*found.flaw)) {
    task.not_before = parts_.runtime.now() + retry_gap;
    return;
  }
  if (!found.flaw && !has_damage_within(node.id)) parts_.health.on_read();
  if (found.flaw && damaged_.insert(node.id).second) parts_.runtime.warn("{}", found.flaw->cause);
  if (found.intact_part && !found.intact_part->summary.rows.empty())
    parts_.cover.add_damaged(std::move(*found.intact_part));
  if (!found.children.empty()) parts_.tree.learn(node.id, found.children);
  task.was_probed = true;
  task.has_page = found.has_page;
  task.has_index = found.has_index;
  // A successor would believe the index above it, unless it is told.
  const auto parent = tasks_.find(shape_.parent(node.id));
  if (!found.has_index && parent != tasks_.end() && parent->second.has_index &&
      damaged_.size() < max_noted_gaps)
    damaged_.insert(node.id);
}

Offer StoreFiller::offer_for(ObjectKind kind, NodeId node) const {
  const JournalTop& top = *parts_.top.top();
  return {kind, node, {}, {}, parts_.tree.path(node, top.tail_root), top.attested};
}

void StoreFiller::fetch(const TreeNode& node) {
  tasks_[node.id].is_busy = true;
  ++transfers_;
  tasks_[node.id].was_unchecked = node.id.level == 0 && parts_.fetcher.trusts_own_replica();
  // The path is taken now, since pages may close above the node meanwhile.
  Offer begun = offer_for(node.id.level == 0 ? ObjectKind::segment : ObjectKind::page, node.id);
  parts_.fetcher.fetch(node, [this, node, offer = std::move(begun)](SegmentFetcher::Outcome outcome) mutable {
    --transfers_;
    has_news_ = true;
    Task& task = tasks_[node.id];
    task.is_busy = false;
    if (!outcome.is_whole) return on_not_fetched(node.id, outcome);
    task.denials = 0;
    lost_.erase(node.id);
    if (node.id.level > 0) {
      parts_.tree.learn(node.id, outcome.roots);
      offer.children = std::move(outcome.roots);
    }
    offer.entries = std::move(outcome.entries);
    store(node, std::move(offer));
  });
}

// With this seat, those are 2f + 1, of which one at least should have whatever is safe.
void StoreFiller::on_not_fetched(NodeId node, const SegmentFetcher::Outcome& outcome) {
  const std::size_t quorum = parts_.cluster.quorum();
  const bool was_safe = shape_.end_segment(node) <= unsafe_from_;
  Task& task = tasks_[node];
  if (outcome.denying_vaults + 1 < quorum || (!was_safe && outcome.denying_replicas < quorum)) {
    task.denials = 0;
  } else if (task.denials < denials_for_a_loss) {
    ++task.denials;
  }
  if (task.denials == denials_for_a_loss && lost_.insert(node).second)
    parts_.runtime.warn("{} IS LOST: no seat that answers can make it whole", to_string(node));
  // Another vault on this store, or an operator, may put it there.
  task.was_probed = false;
}

void StoreFiller::store(const TreeNode& node, Offer offer) {
  tasks_[node.id].is_busy = true;
  ++transfers_;
  parts_.health.on_offer_begun();
  const bool is_page = offer.kind == ObjectKind::page;
  parts_.runtime.run(
      Queue::store,
      [&intake = parts_.intake, &stored = parts_.stored, node, is_page, offer = std::move(offer)] {
        std::pair<OfferResult, Stored<RowSummary>> outcome(intake.offer(offer), RowSummary{});
        if (outcome.first.status == OfferResult::Status::stored && !is_page)
          outcome.second = stored.summary(node);
        return outcome;
      },
      [this, node, is_page](std::pair<OfferResult, Stored<RowSummary>> outcome) {
        --transfers_;
        has_news_ = true;
        tasks_[node.id].is_busy = false;
        parts_.health.on_offer_ended();
        if (outcome.first.status != OfferResult::Status::stored) return on_refused(node.id, outcome.first);
        parts_.health.on_written(node.id);
        if (!is_page) return on_stored(node, std::move(outcome.second));
        tasks_[node.id].has_page = true;
      });
}

void StoreFiller::on_stored(const TreeNode& node, Stored<RowSummary> summary) {
  if (summary) {
    if (damaged_.erase(node.id) > 0) {
      ++repaired_;
      parts_.runtime.info("{} is repaired", to_string(node.id));
    }
    if (!has_damage_within(node.id)) on_complete({node, std::move(*summary)});
  } else if (summary.error().kind == Flaw::Kind::absent) {
    // A successor is given the directory that has the store's name by then.
    parts_.runtime.halt({"the store does not show what was written to it: it may have been replaced"});
  } else {
    tasks_[node.id] = {.not_before = parts_.runtime.now() + retry_gap};
  }
}

void StoreFiller::on_refused(NodeId node, const OfferResult& result) {
  using Status = OfferResult::Status;
  const Time again = parts_.runtime.now() + retry_gap;
  Task& task = tasks_[node];
  if (result.status == Status::unattested) {
    parts_.top.distrust();
    writes_resume_ = parts_.runtime.now() + max_walk_gap;
  } else if (result.status == Status::refused) {
    parts_.runtime.warn("the checker refuses {}: {}", to_string(node), result.cause);
    task.not_before = node.level == 0 ? parts_.runtime.now() + survey_gap : again;
    if (task.was_unchecked) {
      parts_.fetcher.trust_own_replica(false);
      task.not_before = {};
    }
    // The checker may miss a child that the cover has.
    if (node.level > 0) parts_.cover.remove({shape_.first_segment(node), shape_.end_segment(node)});
  } else {
    parts_.health.on_write_failed(
        result.status == Status::full ? StoreTrouble::full : StoreTrouble::unwritable, result.cause);
    if (result.status != Status::full) parts_.health.on_unwritable(node);
    // The next try is for another node, in case only this one fails.
    writes_resume_ = again;
    task.not_before = again + retry_gap / 2;
  }
}

void StoreFiller::on_complete(Subtree subtree) {
  const NodeId node = subtree.node.id;
  const auto is_within = [&](NodeId one) { return shape_.contains(node, one); };
  parts_.cover.add(std::move(subtree));
  parts_.health.on_complete(is_within);
  if (node.level == 0) {
    tasks_.erase(node);
    lost_.erase(node);
    return;
  }
  // Another vault on this store may have done what was under way here.
  std::erase_if(tasks_, [&](const auto& one) { return is_within(one.first) && !one.second.is_busy; });
  std::erase_if(lost_, is_within);
  parts_.tree.forget_pages_if(is_within);
}

}  // namespace keelhold
