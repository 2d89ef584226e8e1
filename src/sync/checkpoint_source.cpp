#include "sync/checkpoint_source.hpp"

namespace keelhold {
namespace {

// Replies are signed or encoded on the thread that votes. Pieces go at 100 MB a second at most.
constexpr Duration cost_of_a_piece = 5ms;
constexpr Duration cost_of_other_replies = 500ms;
constexpr Duration burst = 2s;

Height min_height_with_entries_before(Time time, const Chain& chain) {
  const bool lacks_one = chain.last_entry_height > chain.last_checkpoint && chain.first_entry_time < time;
  return lacks_one ? chain.last_entry_height : std::min(chain.last_entry_height, chain.last_checkpoint);
}

}  // namespace

CheckpointSource::CheckpointSource(const Process& process, PeerLinks& peers, const Checkpoints& checkpoints)
    : process_(process),
      peers_(peers),
      checkpoints_(checkpoints),
      allowances_(process.cluster.seats(), Allowance(burst)) {}

void CheckpointSource::on_peer_up(PeerId peer, const Lease& lease) {
  if (lease.terms.role == Role::vault) vaults_[peer] = lease.terms.seat;
}

void CheckpointSource::on_peer_down(PeerId peer) {
  vaults_.erase(peer);
  release(peer);
}

void CheckpointSource::on_message(PeerId peer, const CheckpointMessage& message, const Chain& chain) {
  const auto vault = vaults_.find(peer);
  if (vault == vaults_.end() || !allowances_[vault->second].allows(process_.now())) return;
  const auto* piece = std::get_if<FetchPiece>(&message);
  allowances_[vault->second].spend(process_.now(),
                                   piece != nullptr ? cost_of_a_piece : cost_of_other_replies);
  const bool is_own = vault->second == process_.identity.seat();
  if (const auto* fetch = std::get_if<FetchVouchers>(&message))
    return vouch(peer, is_own ? min_height_with_entries_before(fetch->period_start, chain) : Height{});
  if (!is_own) return;
  if (piece != nullptr) return send_piece(peer, *piece);
  const auto* manifest = std::get_if<FetchManifest>(&message);
  if (manifest == nullptr) return;
  release(peer);
  const auto file = checkpoints_.find(manifest->checkpoint);
  if (!file) return;
  sending_[peer] = file;
  peers_.send_to(peer, HistoryMessage{AboutCheckpoint{file->manifest()}});
}

void CheckpointSource::vouch(PeerId peer, Height min_height) {
  Vouchers reply;
  for (const CheckpointName& name : checkpoints_.names()) {
    if (name.height >= min_height && reply.newest_first.size() < Vouchers::max_count)
      reply.newest_first.push_back({name, process_.identity.endorse(process_.cluster, name.manifest)});
  }
  peers_.send_to(peer, HistoryMessage{AboutCheckpoint{std::move(reply)}});
}

void CheckpointSource::send_piece(PeerId peer, const FetchPiece& fetch) {
  const auto sent = sending_.find(peer);
  if (sent == sending_.end() || sent->second->name() != fetch.checkpoint) return;
  if (!reading_for_.insert(peer).second) return;
  process_.runtime.run(
      Queue::bulk_read,
      [file = sent->second, fetch]() -> std::shared_ptr<const PeerMessage> {
        auto bytes = file->read_piece(fetch.index);
        if (!bytes) return nullptr;
        return std::make_shared<const PeerMessage>(
            HistoryMessage{AboutCheckpoint{Piece{fetch.checkpoint, fetch.index, std::move(*bytes)}}});
      },
      [this, peer](const std::shared_ptr<const PeerMessage>& reply) {
        reading_for_.erase(peer);
        if (reply && vaults_.contains(peer)) peers_.send_to(peer, *reply);
      });
}

// Closing a large file that has been removed takes long.
void CheckpointSource::release(PeerId peer) {
  auto sent = sending_.extract(peer);
  if (!sent) return;
  process_.runtime.submit(
      Queue::bulk_read, [file = std::move(sent.mapped())]() mutable { file.reset(); }, [] {});
}

}  // namespace keelhold
