#include "history/segment_repairer.hpp"

namespace keelhold {

SegmentRepairer::SegmentRepairer(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                                 const Neighbours& neighbours, SegmentStore& store)
    : f_(cluster.f()),
      own_seat_(own_seat),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      store_(store) {}

void SegmentRepairer::poll(Time now) {
  if (attempt_) {
    const bool waits =
        std::ranges::any_of(attempt_->sources, [&](const Source& one) { return is_pending(one); });
    if (!waits || now >= attempt_->deadline) finish(waits);
    return;
  }
  while (now >= not_before_ && requested_.size() > 0) {
    const SegmentNumber number = requested_.next_present(next_).value_or(requested_.bounds().first);
    requested_.erase(number);
    next_ = number + 1;
    if (!store_.stored().contains(number)) return start(number, now);
  }
}

void SegmentRepairer::start(SegmentNumber number, Time now) {
  attempt_ = Attempt{number, runtime_.random(), now + timeout_, {{.copy = {own_seat_}}}};
  std::map<Seat, std::size_t> by_seat;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (neighbour.offered.contains(number) && ++by_seat[neighbour.seat] <= sources_per_seat_max)
      attempt_->sources.push_back({peer, {neighbour.seat}});
  }
  for (const Source& source : attempt_->sources) ask(source);
}

void SegmentRepairer::ask(const Source& source) {
  const FetchSlice request{attempt_->query, attempt_->number, source.next_slice, true};
  if (source.peer) return peers_.send_to(*source.peer, HistoryMessage{request});
  store_.read_slice_as_is(request.segment, request.index, [this, request](const Slice& slice) {
    receive(std::nullopt, request.query, slice);
  });
}

void SegmentRepairer::on_slice(PeerId peer, const Slice& slice) {
  receive(peer, slice.query, slice);
}

void SegmentRepairer::receive(std::optional<PeerId> peer, u64 query, const Slice& slice) {
  if (!attempt_ || attempt_->query != query) return;
  const auto source = std::ranges::find(attempt_->sources, peer, &Source::peer);
  if (source == attempt_->sources.end() || !is_pending(*source) || slice.index != source->next_slice) return;
  const SegmentLayout& layout = store_.layout();
  if (slice.entries->size() != layout.slice_bytes() ||
      slice.checksums.size() != layout.slice_entries * entry_checksum_bytes) {
    source->next_slice = static_cast<u32>(layout.slices());
    return;
  }
  source->copy.append(slice);
  ++source->next_slice;
  if (is_pending(*source)) ask(*source);
}

void SegmentRepairer::finish(bool timed_out) {
  Attempt attempt = *std::exchange(attempt_, std::nullopt);
  if (store_.stored().contains(attempt.number)) return;
  std::vector<DamagedCopy> copies;
  for (Source& source : attempt.sources) {
    if (source.copy.entries.empty()) continue;
    source.copy.entries.resize(store_.layout().entry_bytes());
    source.copy.checksums.resize(store_.layout().entries * entry_checksum_bytes);
    copies.push_back(std::move(source.copy));
  }
  not_before_ = never;
  store_.repair(
      attempt.number, std::move(copies), f_, [this, number = attempt.number, timed_out](bool whole) {
        not_before_ = runtime_.now() + (whole ? 0s : pause_after_failure);
        timeout_ = std::clamp(timed_out && !whole ? 2 * timeout_ : timeout_ / 2, timeout_min, timeout_max);
        if (whole) runtime_.info("segment {} is pieced together, since no source had it whole", number);
      });
}

}  // namespace keelhold
