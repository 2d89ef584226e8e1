#include "sync/state_transfer.hpp"

namespace keelhold {
namespace {

constexpr std::size_t requests_per_source = 4;
static_assert(4 * requests_per_source * piece_bytes <= limits::peer_queue_bytes);
constexpr Duration least_patience = 50ms;
// An honest source with a damaged disk also sends bad pieces, and may be the only one with the others.
constexpr Duration rest_after_bad_piece = 500ms;
constexpr int patiences_until_lost = 10;
// Turning to a newer checkpoint throws away nearly all that has come. This is less than fetching it took.
constexpr Duration wait_per_fetched_piece = 1ms;
// Pieces are written in order. So an overdue one is asked for again after this many others, and not last.
constexpr u64 requests_until_repeated = 128;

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

void StateTransfer::on_piece(PeerId from, const Piece& piece) {
  const auto source = sources_.find(from);
  if (piece.checkpoint != target_ || source == sources_.end()) return;
  if (source->second.asked.erase(piece.index) == 0) return;
  Wanted& wanted = pieces_[piece.index];
  if (wanted.pages) return;
  auto pages = open_piece(piece.bytes, wanted.digest);
  if (!pages) {
    process_.runtime.warn("a source sent a false piece of checkpoint {}", target_.height);
    source->second.rests_until = process_.now() + rest_after_bad_piece;
    wanted.turn = 0;
    wanted.overdue_at = {};
    met_damage_ = true;
    return;
  }
  wanted.pages = std::move(*pages);
  ++fetched_;
  progress_at_ = process_.now();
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
                [&](const auto& ask) { return ask.second + patiences_until_lost * patience() < now; });
  while (source.asked.size() < requests_per_source && source.rests_until <= now) {
    std::optional<u32> best;
    for (u32 index = 0; index < pieces_.size(); ++index) {
      const Wanted& piece = pieces_[index];
      const bool is_awaited = piece.overdue_at != never && now < piece.overdue_at;
      if (piece.pages || is_awaited || source.asked.contains(index)) continue;
      if (!best || piece.turn < pieces_[*best].turn) best = index;
    }
    if (!best) return;
    Wanted& piece = pieces_[*best];
    piece.turn = ++requests_ + requests_until_repeated;
    source.asked[*best] = now;
    piece.overdue_at = std::min(piece.overdue_at, now + patience());
    peers_.send(id, FetchPiece{target_, *best});
  }
}

}  // namespace keelhold
