#include "history/checkpoint_checker.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

// A vault asks every 3 s, so this reads 3 GB in under three hours. The clock's place moves a little slower,
// and so skips nothing.
constexpr std::size_t pieces_per_question = 2;
constexpr Duration time_per_scrubbed_piece = 2s;
constexpr std::size_t max_marked = 1024;

// Only its name matters.
ObjectId misdated_mark(const ObjectId& manifest) {
  return {ObjectKind::checkpoint, {1, manifest.node.number}, manifest.root};
}

}  // namespace

OfferResult CheckpointChecker::admit(const CheckpointOffer& offer, Time now) {
  const std::scoped_lock lock(mutex_);
  if (const auto* piece = std::get_if<PieceOffer>(&offer)) return admit_piece(piece->bytes);
  const auto current = static_cast<u64>((now.time_since_epoch() - now.time_since_epoch() % period_) / 1s);
  if (marked_at_ != current && mark_misdated(now)) marked_at_ = current;
  if (finished_ && finished_->slot > current) finished_.reset();
  if (finished_ && std::holds_alternative<IsCheckpointWanted>(offer)) scrub(now);
  if (slot_ >= current || state_of(slot_).status != Status::wanted) slot_ = current;
  OfferResult state = state_of(slot_);
  const auto* manifest = std::get_if<ManifestOffer>(&offer);
  if (manifest == nullptr) return state;
  if (state.status == Status::stored) return {Status::refused, "this period has its checkpoint"};
  return state.status == Status::wanted ? admit_manifest(*manifest, slot_, now) : state;
}

// From the store, since a hostile warden can start any number of checkers.
OfferResult CheckpointChecker::state_of(u64 slot) {
  if (finished_ && finished_->slot == slot) return {};
  const auto begun = checkpoints_of_slot(verifier_.cluster().id(), slot, reader_);
  if (!begun) return {Status::unreadable, begun.error().message};
  for (const StoredCheckpoint& one : *begun) {
    if (one.manifest.pieces.empty()) continue;
    const auto last = reader_.copies(one.piece(one.manifest.pieces.size() - 1));
    if (!last) return {Status::unreadable, last.error().message};
    if (last->empty()) continue;
    const ObjectId manifest = manifest_object(verifier_.cluster(), one).first;
    if (manifest == damaged_) break;
    const auto marks = reader_.copies(misdated_mark(manifest));
    if (!marks) return {Status::unreadable, marks.error().message};
    if (!marks->empty()) continue;
    finished_ = one;
    return {};
  }
  if (begun->size() >= max_attempts) return {Status::refused, "too many were begun in this period"};
  const bool is_damaged = damaged_ && damaged_->node.number == slot;
  return {Status::wanted, is_damaged ? "the stored checkpoint is damaged" : "",
          Time{std::chrono::seconds(slot)}};
}

// A checkpoint whose period has yet to come was stored by clocks that were ahead. By then nothing else shows
// that.
Expected<> CheckpointChecker::mark_misdated(Time now) {
  std::set<ObjectId> later;
  KEELHOLD_TRY(reader_.list(ObjectKind::checkpoint, 0, [&](const ObjectId& id) {
    if (std::cmp_greater(id.node.number, now.time_since_epoch() / 1s)) later.insert(id);
    return later.size() < max_marked;
  }));
  for (const ObjectId& id : later) {
    const WriteResult written = writer_.create({misdated_mark(id)}, bytes_of("misdated\n"));
    if (!written.is_stored()) return failure("{}", written.cause);
  }
  return {};
}

// The clock says where to begin, so that checkers which follow each other do not all read the same pieces.
void CheckpointChecker::scrub(Time now) {
  const ObjectId manifest = manifest_object(verifier_.cluster(), *finished_).first;
  const std::size_t pieces = finished_->manifest.pieces.size();
  if (!next_scrubbed_) next_scrubbed_ = static_cast<u64>(now.time_since_epoch() / time_per_scrubbed_piece);
  for (std::size_t count = 0; count < pieces_per_question; ++count) {
    const std::size_t index = (*next_scrubbed_)++ % (pieces + 1);
    const auto read = read_piece(index < pieces ? finished_->piece(index) : manifest, reader_);
    if (read || is_unreadable(read)) continue;
    damaged_ = manifest;
    return finished_.reset();
  }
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
  if (written.is_stored() && ++next_piece_ == pieces.size()) finished_ = admitted_;
  return result_of(written);
}

}  // namespace keelhold
