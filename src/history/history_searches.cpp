#include "history/history_searches.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Whether `next` is what was sought, after the entries so far.
bool continues(const Sought& sought, const std::vector<ProvenEntry>& so_far, const ProvenEntry& next) {
  if (const auto* wanted = std::get_if<VerdictOn>(&sought)) {
    return so_far.empty() && next.entry.decides(wanted->gateway, wanted->id);
  }
  const auto& chain = std::get<ChainFrom>(sought);
  return so_far.size() < chain.count &&
         next.position == (so_far.empty() ? chain.start : so_far.back().entry.previous_of(chain.account));
}

}  // namespace

HistorySearches::HistorySearches(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                                 const Neighbours& neighbours, SegmentStore& store)
    : cluster_(cluster),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      store_(store),
      reputations_(cluster, own_seat, untried_source) {}

HistorySearches::Id HistorySearches::start(const Target& target, InstitutionId payer, u64 place,
                                           std::function<void(Found)> done) {
  Search& search = searches_[++last_id_] = {target, payer, place, std::move(done)};
  payers_[payer].waiting.emplace(place, last_id_);
  wake_at(last_id_, search, runtime_.now() + longest_wait_to_start);
  return last_id_;
}

void HistorySearches::cancel(Id id) {
  const auto search = searches_.find(id);
  if (search == searches_.end()) return;
  wakes_.erase({search->second.wake, id});
  Payer& payer = payers_.at(search->second.payer);
  if (payer.waiting.erase({search->second.place, id}) == 0) {
    --payer.running;
    --running_;
  }
  if (payer.waiting.empty() && payer.running == 0) payers_.erase(search->second.payer);
  searches_.erase(search);
}

void HistorySearches::finish(Id id, Found found) {
  const auto done = std::move(searches_.at(id).done);
  cancel(id);
  done(std::move(found));
}

HistorySearches::Payer* HistorySearches::next_payer() {
  Payer* next = nullptr;
  for (auto& [institution, payer] : payers_) {
    if (payer.waiting.empty() || (running_ >= most_running && payer.running > 0)) continue;
    if (next == nullptr ||
        std::pair(payer.running, *payer.waiting.begin()) < std::pair(next->running, *next->waiting.begin()))
      next = &payer;
  }
  return next;
}

Time HistorySearches::poll(std::size_t most_steps) {
  const Time now = runtime_.now();
  for (std::size_t step = 0; step < most_steps; ++step) {
    if (!wakes_.empty() && wakes_.begin()->first <= now) {
      on_due(wakes_.begin()->second);
    } else if (Payer* payer = next_payer()) {
      const Id id = payer->waiting.extract(payer->waiting.begin()).value().second;
      ++payer->running;
      ++running_;
      wake_at(id, searches_.at(id), never);
      search_here(id, searches_.at(id));
    } else {
      break;
    }
  }
  if (next_payer() != nullptr) return now;
  return wakes_.empty() ? never : wakes_.begin()->first;
}

void HistorySearches::on_due(Id id) {
  const Search& search = searches_.at(id);
  if (payers_.at(search.payer).waiting.contains({search.place, id})) return finish(id, {});
  for (const auto& [peer, asked] : search.asked) {
    if (!asked.answered) reputations_.on_failed(asked.source, next_source_after, runtime_.now());
  }
  move_on(id);
}

std::optional<SegmentNumber> HistorySearches::segment_of(const Target& target) const {
  if (const auto* slice = std::get_if<SliceOf>(&target)) return slice->segment;
  const auto* chain = std::get_if<ChainFrom>(&std::get<Sought>(target));
  return chain ? std::optional(chain->start / cluster_.segment_entries()) : std::nullopt;
}

void HistorySearches::search_here(Id id, Search& search) {
  const auto segment = segment_of(search.target);
  if (segment && !store_.stored().contains(*segment)) return move_on(id);
  if (const auto* wanted = std::get_if<SliceOf>(&search.target)) {
    store_.read_slice(wanted->segment, wanted->index,
                      [this, id](const Slice& slice) { judge(id, std::nullopt, slice); });
  } else {
    look_up_here(id, {});
  }
}

void HistorySearches::look_up_here(Id id, std::vector<SegmentNumber> unsearched) {
  const auto done = [this, id](Shelf::Findings findings) {
    if (findings.unsearched.empty()) return judge(id, std::nullopt, std::move(findings.found));
    if (searches_.contains(id)) look_up_here(id, std::move(findings.unsearched));
  };
  store_.look_up(std::get<Sought>(searches_.at(id).target), std::move(unsearched), done);
}

// One source, if it is known which segment is wanted. For an id, every shard of one seat.
std::vector<PeerId> HistorySearches::next_sources(const Search& search) const {
  const Time now = runtime_.now();
  const auto segment = segment_of(search.target);
  const auto may_have = [&](PeerId peer, const Neighbour& neighbour) {
    if (search.tried.contains(peer)) return false;
    return segment ? neighbour.offered.contains(*segment) : neighbour.offered.first < neighbour.offered.end;
  };
  // A seat's second source comes after every other seat's first, however many links a faulty one opens.
  std::optional<std::tuple<bool, Duration, PeerId>> best;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (!may_have(peer, neighbour)) continue;
    const std::tuple rank(search.seats_tried.contains(neighbour.seat), reputations_.cost(neighbour, now),
                          peer);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return {};
  if (segment) return {std::get<PeerId>(*best)};

  const Neighbour& chosen = *neighbours_.find(std::get<PeerId>(*best));
  std::vector<PeerId> shards;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    const bool alike = neighbour.seat == chosen.seat && neighbour.role == chosen.role;
    if (alike && may_have(peer, neighbour)) shards.push_back(peer);
  }
  return shards;
}

void HistorySearches::move_on(Id id) {
  Search& search = searches_.at(id);
  const Time now = runtime_.now();
  const std::vector<PeerId> sources = next_sources(search);
  if (sources.empty()) {
    // Of any 2f + 1 seats, an honest one has each safe segment, so after their denials silence means little.
    std::set<Seat> denied = search.seats_tried;
    for (const auto& [peer, asked] : search.asked) denied.erase(asked.source.seat);
    if (search.asked.empty() || (search.last_wait && now >= search.wake)) return finish(id, {});
    if (std::exchange(search.last_wait, true)) return;
    const bool hopeless = denied.size() >= cluster_.quorum();
    return wake_at(id, search, now + (hopeless ? next_source_after : last_source_patience));
  }
  for (const PeerId peer : sources) {
    const Neighbour& source = *neighbours_.find(peer);
    search.tried.insert(peer);
    search.seats_tried.insert(source.seat);
    search.asked[peer] = {source, now};
  }
  const auto* slice = std::get_if<SliceOf>(&search.target);
  peers_.send(sources, slice ? HistoryMessage{FetchSlice{id, slice->segment, slice->index}}
                             : HistoryMessage{LookUp{id, std::get<Sought>(search.target), search.payer}});
  search.last_wait = false;
  wake_at(id, search, now + patience());
}

// Under a fixed limit, vaults that are all slow would each be asked everything, and so get slower still.
Duration HistorySearches::patience() const {
  return std::clamp(2 * reputations_.usual(runtime_.now()), next_source_after, last_source_patience);
}

void HistorySearches::wake_at(Id id, Search& search, Time when) {
  wakes_.erase({search.wake, id});
  search.wake = when;
  wakes_.emplace(when, id);
}

HistorySearches::Search* HistorySearches::take_answer(Id id, PeerId peer) {
  const auto search = searches_.find(id);
  if (search == searches_.end()) return nullptr;
  const auto asked = search->second.asked.find(peer);
  if (asked == search->second.asked.end() || std::exchange(asked->second.answered, true)) return nullptr;
  return &search->second;
}

void HistorySearches::on_reply(PeerId peer, const LookedUp& reply) {
  const Id id = reply.query;
  const Search* search = take_answer(id, peer);
  if (!search) return;
  if (reply.entries.empty()) return conclude(id, peer, {}, false);
  const auto well_formed = [&](const ProvenEntry& proven) {
    return proven.path.size() == cluster_.genesis().segment_bits;
  };
  if (!std::holds_alternative<Sought>(search->target) || reply.entries.size() > limits::entries_per_query ||
      !std::ranges::all_of(reply.entries, well_formed)) {
    return conclude(id, peer, {}, true);
  }
  runtime_.run(
      Queue::compute,
      [layout = store_.layout(), entries = reply.entries]() mutable {
        std::vector<Finding> findings;
        findings.reserve(entries.size());
        for (ProvenEntry& proven : entries) findings.push_back(finding_of(layout, std::move(proven)));
        return findings;
      },
      [this, id, peer](std::vector<Finding> findings) { judge(id, peer, std::move(findings)); });
}

void HistorySearches::on_reply(PeerId peer, const Slice& reply) {
  const Search* search = take_answer(reply.query, peer);
  if (!search) return;
  if (!std::holds_alternative<SliceOf>(search->target)) return conclude(reply.query, peer, {}, true);
  judge(reply.query, peer, reply);
}

void HistorySearches::judge(Id id, std::optional<PeerId> peer, std::vector<Finding> findings) {
  const auto search = searches_.find(id);
  if (search == searches_.end()) return;
  Found found;
  for (Finding& finding : findings) {
    const auto root = store_.root_of(finding.proven.position / cluster_.segment_entries());
    if (!root) break;  // the source may just be ahead
    if (root != finding.root ||
        !continues(std::get<Sought>(search->second.target), found.entries, finding.proven)) {
      return conclude(id, peer, {}, true);
    }
    found.entries.push_back(std::move(finding.proven));
  }
  conclude(id, peer, std::move(found), false);
}

void HistorySearches::judge(Id id, std::optional<PeerId> peer, const Slice& slice) {
  if (!searches_.contains(id)) return;
  const SegmentLayout& layout = store_.layout();
  if (slice.entries->size() != layout.slice_bytes() || slice.path.size() > cluster_.genesis().segment_bits) {
    return conclude(id, peer, {}, !slice.entries->empty());
  }
  const SliceOf wanted = std::get<SliceOf>(searches_.at(id).target);
  runtime_.run(
      Queue::bulk_read,
      [slice, wanted, slices = layout.slices(), root = store_.root_of(wanted.segment).value()] {
        return merkle_root_from(root_of_entries(*slice.entries), wanted.index, slices, slice.path) == root;
      },
      [this, id, peer, wanted, entries = slice.entries](bool genuine) {
        if (!genuine && !peer) store_.suspect(wanted.segment);
        conclude(id, peer, genuine ? Found{.slice = entries} : Found{}, !genuine);
      });
}

void HistorySearches::conclude(Id id, std::optional<PeerId> peer, Found found, bool lied) {
  if (!searches_.contains(id)) return;
  Search& search = searches_.at(id);
  const Time now = runtime_.now();
  const bool success = found.slice || !found.entries.empty();
  if (peer) {
    const Asked asked = search.asked.extract(*peer).mapped();
    if (lied) {
      reputations_.on_lied(asked.source, now);
    } else if (success) {
      reputations_.on_answered(asked.source, now - asked.at, now);
    } else if (now - asked.at > untried_source) {
      reputations_.on_failed(asked.source, now - asked.at, now);  // saying no is fine; saying it late is not
    }
  }
  if (success) return finish(id, std::move(found));
  const auto still_due = [&](const auto& one) { return now < one.second.at + patience(); };
  if (std::ranges::none_of(search.asked, still_due)) move_on(id);
}

}  // namespace keelhold
