#include "vault/checkpoint_copier.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

constexpr Duration asking_gap = 3s;
constexpr Duration reply_timeout = 2s;
constexpr int max_requests = 5;
// A piece has 512 KiB, so these are 5 and 50 MB a second.
constexpr Duration max_piece_gap = 100ms;
constexpr Duration min_piece_gap = 10ms;
// A copy ends with its vault or its replica, and the checker allows few attempts. So one takes at most this
// share of a vault's life, and as long passes before the next.
constexpr int copies_per_lifetime = 4;

}  // namespace

Time CheckpointCopier::poll() {
  if (runtime_.now() < next_step_) return next_step_;
  if (auto* copying = std::get_if<Copying>(&state_)) {
    request(*copying);
    return next_step_;
  }
  offer(IsCheckpointWanted{}, [this](const OfferResult& result) {
    if (has_checkpoint_ && !result.cause.empty()) runtime_.warn("{}", result.cause);
    has_checkpoint_ = result.status == Status::stored;
    if (result.status == Status::refused) return give_up(result.cause);
    result.status == Status::wanted ? collect(result.wanted_since) : pause(asking_gap);
  });
  return next_step_;
}

void CheckpointCopier::on_message(PeerId peer, const CheckpointMessage& message) {
  if (auto* collecting = std::get_if<Collecting>(&state_)) {
    const auto* vouchers = std::get_if<Vouchers>(&message);
    if (vouchers != nullptr && collecting->asked.erase(peer) > 0) on_vouchers(*collecting, peer, *vouchers);
    return;
  }
  const auto* copying = std::get_if<Copying>(&state_);
  if (copying == nullptr || peer != copying->source || copying->requests == 0) return;
  if (const auto* manifest = std::get_if<Manifest>(&message); manifest != nullptr && !copying->pieces)
    return on_manifest(*copying, *manifest);
  const auto* piece = std::get_if<Piece>(&message);
  if (piece == nullptr || !copying->pieces || piece->checkpoint != copying->name ||
      piece->index != copying->next_piece)
    return;
  Copying then = *copying;
  ++then.next_piece;
  store(PieceOffer{piece->bytes}, std::move(then));
}

void CheckpointCopier::offer(CheckpointOffer offer, std::function<void(const OfferResult&)> done) {
  state_ = Offering{};
  next_step_ = never;
  runtime_.run(
      Queue::store, [&intake = intake_, part = std::move(offer)] { return intake.offer_checkpoint(part); },
      std::move(done));
}

void CheckpointCopier::collect(Time period_start) {
  Collecting collecting;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (neighbour.role != Role::replica) continue;
    collecting.asked.insert(peer);
    peers_.send_to(peer, HistoryMessage{AboutCheckpoint{FetchVouchers{period_start}}});
  }
  state_ = std::move(collecting);
  next_step_ = runtime_.now() + asking_gap;
}

void CheckpointCopier::on_vouchers(Collecting& collecting, PeerId peer, const Vouchers& vouchers) {
  const Neighbour* sender = neighbours_.find(peer);
  if (sender == nullptr || vouchers.newest_first.size() > Vouchers::max_count) return;
  for (const auto& [name, endorsement] : vouchers.newest_first) {
    if (endorsement.seat() != sender->seat ||
        !verifier_.attests(std::vector{endorsement}, name.manifest, 1, runtime_.now()))
      return;
    collecting.vouchers[name].insert_or_assign(sender->seat, endorsement);
    if (sender->seat == seat_) collecting.sources[name] = peer;
  }
  for (const auto& [name, by_seat] : collecting.vouchers) {
    if (by_seat.size() < verifier_.cluster().weak_quorum() || !collecting.sources.contains(name)) continue;
    Copying copying{collecting.sources[name], name};
    for (const auto& [seat, endorsement] : by_seat) copying.endorsements.push_back(endorsement);
    return request(state_.emplace<Copying>(std::move(copying)));
  }
}

void CheckpointCopier::request(Copying& copying) {
  if (copying.requests++ == max_requests || neighbours_.find(copying.source) == nullptr) {
    // A rebuild ends a copy too, so the first that fails is tried again soon.
    const bool fails_again = copying.pieces && std::exchange(was_cut_short_, true);
    return fails_again ? give_up("the replica has stopped sending it") : pause(asking_gap);
  }
  next_step_ = runtime_.now() + reply_timeout;
  const CheckpointMessage fetch = copying.pieces
                                      ? CheckpointMessage{FetchPiece{copying.name, copying.next_piece}}
                                      : FetchManifest{copying.name};
  peers_.send_to(copying.source, HistoryMessage{AboutCheckpoint{fetch}});
}

void CheckpointCopier::on_manifest(Copying copying, const Manifest& manifest) {
  if (manifest.pieces.empty() || digest_of(manifest) != copying.name.manifest) return;
  copying.pieces = manifest.pieces.size();
  copying.piece_gap = std::min(max_piece_gap, lifetime_ / copies_per_lifetime / std::ssize(manifest.pieces));
  if (copying.piece_gap < min_piece_gap) return give_up("the rebuild period is too short for its size");
  ManifestOffer part{manifest, std::exchange(copying.endorsements, {})};
  store(std::move(part), std::move(copying));
}

void CheckpointCopier::store(CheckpointOffer part, Copying then) {
  then.requests = 0;
  const Time next_request = runtime_.now() + then.piece_gap;
  offer(std::move(part), [this, copying = std::move(then), next_request](const OfferResult& result) {
    if (result.status != Status::stored) return give_up(result.cause);
    state_ = copying;
    next_step_ = next_request;
    if (copying.next_piece != copying.pieces) return;
    runtime_.info("the checkpoint of height {} is stored", copying.name.height);
    has_checkpoint_ = true;
    was_cut_short_ = false;
    pause(asking_gap);
  });
}

void CheckpointCopier::give_up(std::string_view reason) {
  runtime_.warn("no checkpoint is stored for now: {}", reason);
  pause(std::max(asking_gap, lifetime_ / copies_per_lifetime));
}

void CheckpointCopier::pause(Duration time) {
  state_ = Idle{};
  next_step_ = runtime_.now() + time;
}

}  // namespace keelhold
