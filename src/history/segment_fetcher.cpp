#include "history/segment_fetcher.hpp"

namespace keelhold {

SegmentFetcher::SegmentFetcher(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                               const Neighbours& neighbours, SegmentStore& store, std::size_t parallel)
    : runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      store_(store),
      parallel_(parallel),
      reputations_(cluster, own_seat, untried_source),
      repairer_(cluster, own_seat, runtime, peers, neighbours, store) {}

void SegmentFetcher::fetch(SegmentRange wanted, Pace& pace) {
  const Time now = runtime_.now();
  SegmentNumber number = wanted.first;
  for (std::size_t gap = 0; gap < gaps_per_scan; ++gap) {
    number = store_.stored().next_absent(number);
    if (number >= wanted.end || downloads_.size() >= parallel_ || !pace.allows(now)) return;
    if (const SegmentNumber offered = next_offered(number, wanted.end); offered != number) {
      number = offered;
      continue;
    }
    if (const auto peer = downloads_.contains(number) ? std::nullopt : choose_source(number, now)) {
      pace.spend(now, store_.layout().entry_bytes());
      Download& download = downloads_[number];
      download = {*peer, *neighbours_.find(*peer), runtime_.random(), now, patience_};
      download.slices.resize(store_.layout().slices());
      ask(number, download);
    }
    ++number;
  }
}

SegmentNumber SegmentFetcher::next_offered(SegmentNumber from, SegmentNumber end) const {
  end = std::min(end, store_.present().next_present(from).value_or(end));
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    const SegmentNumber first = std::max(from, neighbour.offered.first);
    if (first < neighbour.offered.end) end = std::min(end, first);
  }
  return end;
}

// A link that has gone since it was tried may be back as any of its seat's, so none of those is new.
bool SegmentFetcher::has_had_its_turn(const Setback& setback, PeerId peer, const Neighbour& source) const {
  return std::ranges::any_of(setback.tried, [&](const auto& one) {
    const auto& [link, tried] = one;
    return link == peer ||
           (tried.seat == source.seat && tried.role == source.role && neighbours_.find(link) == nullptr);
  });
}

// Every source gets a turn before any gets a second, whatever its reputation.
std::optional<PeerId> SegmentFetcher::choose_source(SegmentNumber number, Time now) {
  const auto found = setbacks_.find(number);
  Setback* setback = found == setbacks_.end() ? nullptr : &found->second;
  if (setback && now < setback->not_before) return std::nullopt;

  std::optional<PeerId> best;
  Duration best_cost = Duration::max();
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (!neighbour.offered.contains(number) || (setback && has_had_its_turn(*setback, peer, neighbour)))
      continue;
    const Seat seat = neighbour.seat;
    const auto busy = std::ranges::count_if(
        downloads_, [&](const auto& one) { return !one.second.storing && one.second.source.seat == seat; });
    const Duration cost = reputations_.cost(neighbour, now) * (1 + busy);
    if (cost >= best_cost) continue;
    best = peer;
    best_cost = cost;
  }
  if (best) return best;
  if (setback && setback->all_failed_before) repairer_.request(number);
  setbacks_[number] = {.not_before = now + retry_gap, .all_failed_before = true};
  return std::nullopt;
}

void SegmentFetcher::ask(SegmentNumber number, Download& download) {
  while (download.asked < download.slices.size() && download.asked < download.received + slices_in_flight) {
    peers_.send_to(download.peer, HistoryMessage{FetchSlice{download.query, number, download.asked++}});
  }
}

void SegmentFetcher::on_slice(PeerId peer, const Slice& slice) {
  repairer_.on_slice(peer, slice);
  const auto found = std::ranges::find_if(downloads_, [&](const auto& one) {
    return one.second.peer == peer && one.second.query == slice.query && !one.second.storing;
  });
  if (found == downloads_.end()) return;
  Download& download = found->second;
  if (slice.index >= download.asked || download.slices[slice.index]) return;
  if (slice.entries->size() != store_.layout().slice_bytes()) {
    give_up(found, untried_source);
    return;
  }
  download.slices[slice.index] = slice.entries;
  if (++download.received < download.slices.size()) return ask(found->first, download);
  store(found->first, download);
}

void SegmentFetcher::store(SegmentNumber number, Download& download) {
  const Duration took = runtime_.now() - download.started;
  download.storing = true;
  store_.adopt(number, std::move(download.slices), [this, number, took](bool genuine) {
    const auto found = downloads_.find(number);
    const Neighbour& source = found->second.source;
    if (!genuine) {
      runtime_.warn("seat {} served a false segment {}", source.seat, number);
      reputations_.on_lied(source, runtime_.now());
      give_up(found, {});
      return;
    }
    reputations_.on_answered(source, took, runtime_.now());
    patience_ = std::clamp((7 * patience_ + 4 * took) / 8, least_patience, most_patience);
    setbacks_.erase(number);
    downloads_.erase(found);
  });
}

SegmentFetcher::Downloads::iterator SegmentFetcher::give_up(Downloads::iterator download, Duration blame) {
  const Time now = runtime_.now();
  reputations_.on_failed(download->second.source, now - download->second.started + blame, now);
  if (setbacks_.size() >= setbacks_kept) setbacks_.clear();
  setbacks_[download->first].tried.emplace(download->second.peer, download->second.source);
  return downloads_.erase(download);
}

void SegmentFetcher::on_peer_down(PeerId peer) {
  for (auto one = downloads_.begin(); one != downloads_.end();) {
    one = one->second.peer == peer && !one->second.storing ? give_up(one, untried_source) : std::next(one);
  }
}

void SegmentFetcher::poll(Time now) {
  repairer_.poll(now);
  for (auto one = downloads_.begin(); one != downloads_.end();) {
    const Download& download = one->second;
    if (download.storing || now < download.started + download.patience) {
      ++one;
      continue;
    }
    patience_ = std::clamp(2 * download.patience, patience_, most_patience);
    one = give_up(one, download.patience);
  }
}

}  // namespace keelhold
