#include "sync/state_transfer.hpp"

#include "sync/thinning.hpp"

namespace keelhold {
namespace {

// More are out to a source while it answers promptly, enough for 100 MB a second at a round trip of 30 ms. A
// slow one would only keep them waiting, until they were taken for lost.
constexpr std::size_t min_requests_per_source = 4;
constexpr std::size_t max_extra_requests = 12;
static_assert(2 * (min_requests_per_source + max_extra_requests) * piece_bytes <= limits::peer_queue_bytes);
// Nothing is asked for while so many replies wait for a processor.
constexpr std::size_t max_checks_running = 128;
constexpr Duration least_patience = 50ms;
// An honest source with a damaged disk also sends bad pieces, and may be the only one with the others.
constexpr Duration rest_after_bad_piece = 500ms;
// On a busy host replies are late because each step waits for a processor, and fewer requests would not help.
constexpr int patiences_until_slow = 4;
constexpr int patiences_until_lost = 10;
// Turning to a newer checkpoint throws away nearly all that has come. This is less than fetching it took.
constexpr Duration wait_per_fetched_piece = 1ms;
// Pieces are written in order. So one that has not come is asked for again after this many others, and not last.
// That is more than are out to all sources at once.
constexpr u64 requests_until_repeated = 256;

Expected<Snapshot> pages_in(const Piece& piece, const Digest& digest) {
  if (!piece.is_thinned.value) return open_piece(piece.bytes, digest);
  const std::optional<Bytes> plain = unthin(piece.bytes, largest_piece_bytes);
  if (!plain) return failure("a thinned piece is malformed");
  return open_piece(*plain, digest);
}

}  // namespace

Duration StateTransfer::patience() const {
  return least_patience + 2 * process_.gauge.delay();
}

void StateTransfer::aim_at(const CheckpointName& target) {
  target_ = target;
  has_manifest_ = false;
  met_damage_ = false;
  manifest_asked_at_ = {};
  sources_.clear();
  checks_running_ = std::make_shared<std::size_t>();
  progress_at_ = process_.now();
}

void StateTransfer::on_manifest(const Manifest& manifest) {
  if (has_manifest_ || manifest.pieces.size() > most_pieces || digest_of(manifest) != target_.manifest)
    return;
  has_manifest_ = true;
  progress_at_ = process_.now();
  pieces_.resize(manifest.pieces.size());
  fetched_ = 0;
  for (std::size_t index = 0; index < pieces_.size(); ++index) {
    Wanted& piece = pieces_[index];
    if (piece.digest != manifest.pieces[index]) piece = Wanted{manifest.pieces[index]};
    if (piece.pages) ++fetched_;
    piece.turn = requests_ + index - fetched_;
  }
}

void StateTransfer::on_piece(PeerId from, Piece piece) {
  const auto found = sources_.find(from);
  if (piece.checkpoint != target_ || found == sources_.end()) return;
  Source& source = found->second;
  const u32 index = piece.index;
  const auto asked = source.asked.find(index);
  if (asked == source.asked.end() || asked->second == never) return;
  if (process_.now() <= std::exchange(asked->second, never) + patiences_until_slow * patience()) {
    source.extra_requests = std::min(source.extra_requests + 1, max_extra_requests);
  } else {
    source.extra_requests /= 2;
  }
  if (pieces_[index].pages) return static_cast<void>(source.asked.erase(asked));
  ++*checks_running_;
  process_.runtime.run(
      Queue::compute, [piece = std::move(piece), digest = pieces_[index].digest] { return pages_in(piece, digest); },
      [this, from, index, checks = std::weak_ptr(checks_running_)](Expected<Snapshot> pages) {
        if (!checks.expired()) on_checked(from, index, std::move(pages));
      });
}

void StateTransfer::on_checked(PeerId from, u32 index, Expected<Snapshot> pages) {
  --*checks_running_;
  Source& source = sources_[from];  // poll() drops it again if its link has gone
  source.asked.erase(index);
  Wanted& wanted = pieces_[index];
  if (wanted.pages) return;
  if (!pages) {
    process_.runtime.warn("a source sent a false piece of checkpoint {}", target_.height);
    source.rests_until = process_.now() + rest_after_bad_piece;
    source.extra_requests = 0;
    wanted.turn = 0;
    wanted.overdue_at = {};
    met_damage_ = true;
    return;
  }
  wanted.pages = std::move(*pages);
  ++fetched_;
  progress_at_ = process_.now();
  on_fetched_();
}

void StateTransfer::on_own_pieces(const Manifest& manifest, std::vector<std::optional<Snapshot>> pieces) {
  if (digest_of(manifest) != target_.manifest) return;
  on_manifest(manifest);
  for (std::size_t index = 0; has_manifest_ && index < pieces_.size(); ++index) {
    if (pieces_[index].pages || !pieces[index]) continue;
    pieces_[index].pages = std::move(pieces[index]);
    ++fetched_;
  }
}

bool StateTransfer::is_stalled() const {
  const Duration limit = 2 * patiences_until_lost * patience() + pieces_fetched() * wait_per_fetched_piece;
  return !is_complete() && process_.now() > progress_at_ + limit;
}

const Snapshot* StateTransfer::pages_of(std::size_t piece) const {
  return has_manifest_ && piece < pieces_.size() && pieces_[piece].pages ? &*pieces_[piece].pages : nullptr;
}

Snapshot StateTransfer::take_pages() {
  KEELHOLD_ASSERT(is_complete());
  Snapshot pages;
  for (Wanted& piece : pieces_) std::ranges::move(*piece.pages, std::back_inserter(pages));
  return pages;
}

Time StateTransfer::poll() {
  std::erase_if(sources_, [&](const auto& source) { return !peers_.all().contains(source.first); });
  // A source stays one when it has moved on: it keeps a checkpoint for as long as it is being fetched.
  for (const auto& [id, peer] : peers_.all()) {
    if (std::ranges::find(peer.checkpoints, target_) != peer.checkpoints.end()) sources_.try_emplace(id);
  }
  const Time now = process_.now();
  if (has_manifest_) {
    for (auto& [id, source] : sources_) ask(id, source);
  } else if (manifest_asked_at_ + patience() <= now) {
    manifest_asked_at_ = now;
    for (const auto& [id, source] : sources_) peers_.send(id, FetchManifest{target_});
  }
  return now + least_patience / 2;
}

void StateTransfer::ask(PeerId id, Source& source) {
  const Time now = process_.now();
  std::erase_if(source.asked,
                [&](const auto& ask) { return ask.second < now - patiences_until_lost * patience(); });
  if (now < source.rests_until || *checks_running_ >= max_checks_running) return;
  while (source.asked.size() < min_requests_per_source + source.extra_requests) {
    std::optional<u32> best;
    for (u32 index = 0; index < pieces_.size(); ++index) {
      const Wanted& piece = pieces_[index];
      const bool is_awaited = piece.overdue_at != never && now < piece.overdue_at && requests_ < piece.turn;
      if (piece.pages || is_awaited || (best && piece.turn >= pieces_[*best].turn)) continue;
      if (!source.asked.contains(index)) best = index;
    }
    if (!best) return;
    Wanted& piece = pieces_[*best];
    piece.turn = ++requests_ + requests_until_repeated;
    source.asked[*best] = now;
    piece.overdue_at = std::min(piece.overdue_at, now + patience());
    peers_.send(id, FetchPiece{.checkpoint = target_, .index = *best, .takes_thinned = {true}});
  }
}

}  // namespace keelhold
