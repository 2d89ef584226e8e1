#include "history/checkpoint_checker.hpp"

namespace keelhold {

using Status = OfferResult::Status;

OfferResult CheckpointChecker::admit(const CheckpointOffer& offer, Time now) {
  const std::scoped_lock lock(mutex_);
  if (const auto* piece = std::get_if<PieceOffer>(&offer)) return admit_piece(piece->bytes);
  const auto current = static_cast<u64>((now.time_since_epoch() - now.time_since_epoch() % period_) / 1s);
  if (slot_ >= current || state_of(slot_).status != Status::wanted) slot_ = current;
  OfferResult state = state_of(slot_);
  const auto* manifest = std::get_if<ManifestOffer>(&offer);
  if (manifest == nullptr) return state;
  if (state.status == Status::stored) return {Status::refused, "this period has its checkpoint"};
  return state.status == Status::wanted ? admit_manifest(*manifest, slot_, now) : state;
}

// From the store, since a hostile warden can start any number of checkers.
OfferResult CheckpointChecker::state_of(u64 slot) {
  if (finished_slot_ == slot) return {};
  const auto begun = checkpoints_of_slot(verifier_.cluster().id(), slot, reader_);
  if (!begun) return {Status::unreadable, begun.error().message};
  for (const StoredCheckpoint& one : *begun) {
    if (one.manifest.pieces.empty()) continue;
    const auto last = reader_.copies(one.piece(one.manifest.pieces.size() - 1));
    if (!last) return {Status::unreadable, last.error().message};
    if (last->empty()) continue;
    // Clocks that were ahead have left one here long ago, if the period before has a higher one.
    const auto reached = height_before(slot);
    if (!reached) return {Status::unreadable, reached.error().message};
    if (one.manifest.height < *reached) break;
    finished_slot_ = slot;
    return {};
  }
  if (begun->size() >= max_attempts) return {Status::refused, "too many were begun in this period"};
  return {.status = Status::wanted, .wanted_since = Time{std::chrono::seconds(slot)}};
}

// Of the highest checkpoint in the last earlier slot that has any.
Expected<Height> CheckpointChecker::height_before(u64 slot) {
  const auto slots = checkpoint_slots(reader_);
  KEELHOLD_TRY(slots);
  const auto earlier = std::ranges::upper_bound(*slots, slot, std::greater{});
  if (earlier == slots->end()) return Height{};
  return checkpoints_of_slot(verifier_.cluster().id(), *earlier, reader_).map([](const auto& begun) {
    return begun.empty() ? Height{} : begun.front().manifest.height;
  });
}

OfferResult CheckpointChecker::admit_manifest(const ManifestOffer& offer, u64 slot, Time now) {
  const Cluster& cluster = verifier_.cluster();
  if (!verifier_.attests(offer.endorsements, digest_of(offer.manifest), cluster.weak_quorum(), now))
    return {Status::unattested, "too few seats vouch for it"};
  StoredCheckpoint checkpoint{slot, offer.manifest};
  const auto [id, bytes] = manifest_object(cluster, checkpoint);
  const WriteResult written = store_and_read_back(id, bytes, writer_, reader_);
  admitted_ = written.is_stored() ? std::move(checkpoint) : StoredCheckpoint{};
  next_piece_ = 0;
  return result_of(written);
}

OfferResult CheckpointChecker::admit_piece(ByteView bytes) {
  const std::vector<Digest>& pieces = admitted_.manifest.pieces;
  if (next_piece_ == pieces.size() || sha256({bytes}) != pieces[next_piece_])
    return {Status::refused, "that is not the next piece"};
  const WriteResult written = store_and_read_back(admitted_.piece(next_piece_), bytes, writer_, reader_);
  if (written.is_stored() && ++next_piece_ == pieces.size()) finished_slot_ = admitted_.slot;
  return result_of(written);
}

}  // namespace keelhold
