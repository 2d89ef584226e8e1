#include "history/segment_fetcher.hpp"

#include <ranges>

#include "history/entries.hpp"

namespace keelhold {
namespace {

constexpr Duration untried_source = 100ms;
constexpr Duration min_timeout = 1s;
constexpr Duration max_timeout = 60s;
// The first failure is often only a source that is a moment behind.
constexpr Duration first_pause = 100ms;
// For each so many nodes that keep failing, so that those leave time for the rest.
constexpr Duration max_pause = 2s;
constexpr std::size_t setbacks_per_pause = 8;
constexpr std::size_t max_setbacks = 65'536;
// The third try asks each source for the whole segment, before a vault would call it lost. So does one in so
// many after it.
constexpr u64 tries_per_whole_reading = 8;
// Of one seat, for one download. A packed segment of the usual size has half as many.
constexpr u64 max_remnant_bytes = 8 * mib;

}  // namespace

SegmentFetcher::SegmentFetcher(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                               const Neighbours& neighbours, LocalHistory& local)
    : shape_(cluster),
      own_seat_(own_seat),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      local_(local),
      reputations_(cluster, own_seat, untried_source),
      timeout_(min_timeout) {}

bool SegmentFetcher::may_fetch(NodeId node) const {
  const auto setback = setbacks_.find(node);
  return !downloads_.contains(node) &&
         (setback == setbacks_.end() || runtime_.now() >= setback->second.not_before);
}

void SegmentFetcher::fetch(const TreeNode& node, std::function<void(Outcome)> done) {
  KEELHOLD_ASSERT(!downloads_.contains(node.id));
  Download begun{node, std::move(done), SourceRound(neighbours_), setbacks_.contains(node.id)};
  Download& download = downloads_.emplace(node.id, std::move(begun)).first->second;
  download.asks_for_all =
      download.asks_everybody && setbacks_.at(node.id).failures % tries_per_whole_reading == 2;
  if (node.id.level == 0) download.chunks.resize(shape_.chunks());
  begin_turn(download);
}

bool SegmentFetcher::is_whole(const Download& download) {
  return !download.roots.empty() && std::ranges::none_of(download.chunks, &Bytes::empty);
}

std::optional<PeerId> SegmentFetcher::choose_source(const Download& download) const {
  const SegmentNumber last = shape_.end_segment(download.node.id) - 1;
  return download.sources.next([&](PeerId /*peer*/, const Neighbour& neighbour) -> std::optional<Duration> {
    // A replica may have sealed more since it last spoke.
    const bool offers = neighbour.sealed ? last >= neighbour.offered.first : neighbour.offered.contains(last);
    if (!offers && !download.asks_everybody) return std::nullopt;
    const auto busy = std::ranges::count_if(downloads_, [seat = neighbour.seat](const auto& one) {
      return one.second.turn && one.second.turn->neighbour.seat == seat;
    });
    return reputations_.cost(neighbour, runtime_.now()) * (1 + busy);
  });
}

bool SegmentFetcher::begin_turn(Download& download) {
  const bool is_own = download.asks_everybody && !download.has_read_own_copy;
  const Source source = is_own ? std::nullopt : choose_source(download);
  if (!is_own && !source) return false;
  const Time now = runtime_.now();
  download.turn = Turn{source, is_own ? Neighbour{own_seat_} : *neighbours_.find(*source), runtime_.random(),
                       now, now + timeout_};
  ask(download);
  return true;
}

void SegmentFetcher::ask(Download& download) {
  Turn& turn = *download.turn;
  const auto send = [&](const auto& request) {
    if (turn.source) return peers_.send_to(*turn.source, HistoryMessage{request});
    local_.read(request, [this](const auto& reply) { this->receive(std::nullopt, reply); });
  };
  if (download.roots.empty()) return send(FetchRoots{turn.query, download.node.id, download.node.root});
  const std::vector<Bytes>& chunks = download.chunks;
  const bool wants_all = download.asks_for_all && !is_whole(download);
  const auto is_wanted = [&](u64 chunk) { return wants_all || chunks[chunk].empty(); };
  while (turn.next_chunk < chunks.size() && !is_wanted(turn.next_chunk)) ++turn.next_chunk;
  u32 count = 0;
  while (turn.next_chunk + count < chunks.size() && is_wanted(turn.next_chunk + count)) ++count;
  turn.awaits_reply = count > 0 && !turn.has_lied;
  if (!turn.awaits_reply) return;
  send(FetchChunks{turn.query, download.node.id.number, download.node.root, static_cast<u32>(turn.next_chunk),
                   count});
}

SegmentFetcher::Download* SegmentFetcher::awaiting(Source source, u64 query) {
  for (auto& [node, download] : downloads_) {
    const std::optional<Turn>& turn = download.turn;
    if (turn && turn->awaits_reply && turn->source == source && turn->query == query) return &download;
  }
  return nullptr;
}

void SegmentFetcher::receive(Source source, const Roots& reply) {
  Download* download = awaiting(source, reply.query);
  if (download == nullptr || !download->roots.empty()) return;
  Turn& turn = *download->turn;
  if (reply.roots.size() != shape_.children(download->node.id.level) ||
      root_over(reply.roots) != download->node.root) {
    turn.awaits_reply = false;
    turn.has_lied = !reply.roots.empty();
    turn.is_unsure = reply.shortfall != Shortfall::lacking;
    for (const Bytes& list : reply.remnants) {
      if (list.size() == shape_.children(download->node.id.level) * sizeof(Digest)) keep_remnant(*download, 0, list);
    }
    return;
  }
  take_roots(*download, reply.roots);
  ask(*download);
}

void SegmentFetcher::take_roots(Download& download, std::vector<Digest> roots) {
  download.roots = std::move(roots);
  // Those who could not give the roots may still have chunks.
  const auto with_remnants = std::views::keys(download.remnant_bytes);
  download.sources.ask_again({with_remnants.begin(), with_remnants.end()});
  download.has_read_own_copy = false;
  download.remnants.clear();
}

void SegmentFetcher::keep_remnant(Download& download, u64 chunk, const Bytes& bytes) const {
  const Seat seat = download.turn->neighbour.seat;
  u64& kept = download.remnant_bytes[seat];
  if (bytes.size() > max_packed_chunk_bytes(shape_) || kept + bytes.size() > max_remnant_bytes) return;
  std::vector<Remnant>& remnants = download.remnants[chunk];
  if (std::cmp_greater_equal(std::ranges::count(remnants, seat, &Remnant::seat), Roots::max_remnants)) return;
  remnants.push_back({seat, bytes});
  kept += bytes.size();
}

// A download does not end while it is mended.
bool SegmentFetcher::begin_mending(Download& download) {
  auto remnants = std::exchange(download.remnants, {});
  const auto is_missing = [&](u64 chunk) { return download.roots.empty() || download.chunks[chunk].empty(); };
  std::erase_if(remnants, [&](const auto& one) { return !is_missing(one.first); });
  const auto missing = download.roots.empty() ? 1 : std::ranges::count_if(download.chunks, &Bytes::empty);
  download.is_mending = std::ssize(remnants) == missing;
  if (!download.is_mending) return false;
  if (download.roots.empty()) {
    runtime_.run(
        Queue::bulk_read,
        [shape = shape_, node = download.node, lists = std::move(remnants[0])] {
          return mend_roots(shape, node, lists);
        },
        [&download](std::optional<std::vector<Digest>> roots) {
          download.is_mending = false;
          if (roots) take_roots(download, std::move(*roots));
        });
    return true;
  }
  runtime_.run(
      Queue::bulk_read,
      [shape = shape_, roots = download.roots, by_chunk = std::move(remnants)] {
        std::map<u64, Bytes> mended;
        for (const auto& [chunk, packed] : by_chunk) {
          auto entries = mend_chunk(shape, roots[chunk], packed);
          if (!entries) break;
          mended[chunk] = std::move(*entries);
        }
        return mended;
      },
      [&download](std::map<u64, Bytes> mended) {
        download.is_mending = false;
        for (auto& [chunk, entries] : mended) download.chunks[chunk] = std::move(entries);
      });
  return true;
}

void SegmentFetcher::receive(Source source, const Chunks& reply) {
  Download* download = awaiting(source, reply.query);
  if (download == nullptr || download->roots.empty() || reply.first != download->turn->next_chunk) return;
  Turn& turn = *download->turn;
  const bool is_short = reply.chunks.empty() || std::ranges::any_of(reply.chunks, &Bytes::empty);
  turn.is_unsure = turn.is_unsure || (is_short && reply.shortfall != Shortfall::lacking);
  if (reply.chunks.empty() || reply.chunks.size() > download->chunks.size() - turn.next_chunk) {
    turn.awaits_reply = false;
    return;
  }
  turn.next_chunk += reply.chunks.size();
  for (const auto& [chunk, packed] : reply.remnants) {
    if (chunk >= reply.first && chunk < turn.next_chunk) keep_remnant(*download, chunk, packed);
  }
  check_chunks(*download, reply);
  ask(*download);
}

// A turn ends only after its checks, so the download is still there.
void SegmentFetcher::check_chunks(Download& download, const Chunks& reply) {
  const Neighbour& source = download.turn->neighbour;
  if (trusts_own_replica_ && !download.asks_everybody && source.seat == own_seat_ &&
      source.role == Role::replica && std::ranges::all_of(reply.chunks, [&](const Bytes& chunk) {
        return chunk.size() <= shape_.fan_out() * max_entry_bytes;
      })) {
    std::ranges::copy(reply.chunks, download.chunks.begin() + reply.first);
    return;
  }
  ++download.turn->checking;
  using Hashed = std::vector<std::pair<std::optional<Digest>, Bytes>>;
  runtime_.run(
      Queue::bulk_read,
      [shape = shape_, chunks = reply.chunks]() mutable {
        Hashed hashed;
        for (Bytes& chunk : chunks) {
          if (chunk.empty()) continue;
          const auto root = root_of_chunk(shape, chunk);
          hashed.emplace_back(root, std::move(chunk));
        }
        return hashed;
      },
      [&download](const Hashed& hashed) {
        for (const auto& [root, chunk] : hashed) {
          if (!place_chunk(download.roots, root, chunk, download.chunks)) download.turn->has_lied = true;
        }
        --download.turn->checking;
      });
}

void SegmentFetcher::end_turn(Download& download) {
  const Turn turn = *download.turn;
  download.turn.reset();
  download.has_read_own_copy = download.has_read_own_copy || !turn.source;
  if (!turn.source) return;
  download.sources.on_asked(*turn.source, turn.neighbour);
  const Time now = runtime_.now();
  const Duration took = now - turn.started;
  if (turn.has_lied) {
    runtime_.warn("seat {} served a false {}", turn.neighbour.seat, to_string(download.node.id));
    reputations_.on_lied(turn.neighbour, now);
  } else if (is_whole(download)) {
    reputations_.on_answered(turn.neighbour, took, now);
    timeout_ = std::clamp((7 * timeout_ + 4 * took) / 8, min_timeout, max_timeout);
  } else {
    reputations_.on_failed(turn.neighbour, took + (now < turn.deadline ? untried_source : took), now);
    if (now >= turn.deadline)
      timeout_ = std::clamp(2 * (turn.deadline - turn.started), timeout_, max_timeout);
    if (!turn.awaits_reply && !turn.is_unsure) download.sources.on_denied(*turn.source);
  }
}

void SegmentFetcher::finish(Download download) {
  Outcome outcome{is_whole(download)};
  if (outcome.is_whole) {
    setbacks_.erase(download.node.id);
    outcome.roots = std::move(download.roots);
    std::size_t size = 0;
    for (const Bytes& chunk : download.chunks) size += chunk.size();
    outcome.entries.reserve(size);
    for (const Bytes& chunk : download.chunks)
      outcome.entries.insert(outcome.entries.end(), chunk.begin(), chunk.end());
  } else {
    if (setbacks_.size() >= max_setbacks) setbacks_.clear();
    Setback& setback = setbacks_[download.node.id];
    ++setback.failures;
    const Duration longest =
        max_pause * static_cast<Duration::rep>(1 + setbacks_.size() / setbacks_per_pause);
    setback.pause = std::clamp<Duration>(2 * setback.pause, first_pause, longest);
    setback.not_before = runtime_.now() + setback.pause;
    std::set<Seat> vaults = download.sources.denying_seats(Role::vault);
    vaults.erase(own_seat_);
    if (download.asks_everybody && !download.sources.may_have_it(own_seat_, Role::vault))
      outcome.denying_vaults = vaults.size();
    outcome.denying_replicas = download.sources.denying_seats(Role::replica).size();
  }
  download.done(std::move(outcome));
}

Time SegmentFetcher::poll() {
  const Time now = runtime_.now();
  Time wake = never;
  std::vector<Download> ended;
  for (auto next = downloads_.begin(); next != downloads_.end();) {
    Download& download = next->second;
    if (const std::optional<Turn>& turn = download.turn; turn && turn->checking == 0) {
      const bool is_gone = turn->source && neighbours_.find(*turn->source) == nullptr;
      if (!turn->awaits_reply || turn->has_lied || is_gone || now >= turn->deadline) end_turn(download);
    }
    const bool is_idle = !download.turn && !download.is_mending;
    if (is_idle && (is_whole(download) || (!begin_turn(download) && !begin_mending(download)))) {
      ended.push_back(std::move(downloads_.extract(next++).mapped()));
      continue;
    }
    if (download.turn && download.turn->checking == 0) wake = std::min(wake, download.turn->deadline);
    ++next;
  }
  for (Download& download : ended) finish(std::move(download));
  return wake;
}

}  // namespace keelhold
