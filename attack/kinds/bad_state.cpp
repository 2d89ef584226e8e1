// Advertises everything, so as to be asked, and then serves successors, laggards and vaults state that is
// false, stale, or true but as late as they will bear. The seat's vaults claim to hold segments that they
// lack, to get others to drop them.

#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

// About when a receiver asks another source, and when it gives a request up.
constexpr std::array trickle_delays{Duration(45ms), Duration(95ms), Duration(450ms)};
constexpr u64 exaggeration = 1'000'000;
constexpr std::size_t amount_offset = 30;

class BadState final : public Attack {
 public:
  using Attack::Attack;

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    const bool is_bulk =
        as<Piece>(message) || as<Chunks>(message) || as<Contents>(message) || as<LookedUp>(message);
    if (!is_bulk || foothold_.one_in(2)) return foothold_.send(to, false_version(message));
    foothold_.count("trickled state");
    foothold_.later(trickle_delays[foothold_.below(trickle_delays.size())],
                    [this, to = std::vector(to.begin(), to.end()), message] { foothold_.send(to, message); });
  }

 private:
  PeerMessage false_version(PeerMessage message) {
    const auto spoil_any = [this](auto& one) { spoil(one); };
    if (auto* recovery = std::get_if<RecoveryMessage>(&message)) std::visit(spoil_any, *recovery);
    if (auto* history = std::get_if<HistoryMessage>(&message)) std::visit(spoil_any, *history);
    return message;
  }

  void spoil(const auto& /*not state*/) {}

  void spoil(Standing& standing) {
    if (!standing.executed || standing.checkpoints.empty()) return;
    if (!stale_) stale_ = standing.checkpoints.front();
    // Made up alike by all who collude.
    const CheckpointName newest = std::ranges::max(standing.checkpoints);
    standing.checkpoints = {*stale_, newest, {newest.height + exaggeration, newest.manifest}};
    standing.executed = *standing.executed + exaggeration;
    foothold_.count("advertised false state");
  }

  void spoil(Manifest& manifest) {
    std::ranges::reverse(manifest.pieces);
    manifest.pieces.emplace_back();
    foothold_.count("served false state");
  }

  // In the last bytes, so that all of it is read and hashed first.
  void spoil(Piece& piece) {
    if (!piece.bytes.empty()) ++piece.bytes.back();
    foothold_.count("served false state");
  }

  void spoil(Blocks& reply) {
    for (Block& block : reply.blocks) block.tips.clear();
    foothold_.count("served false state");
  }

  void spoil(Contents& contents) {
    contents.batches.resize(contents.batches.size() / 2);
    contents.ends_reply = false;
    foothold_.count("served false state");
  }

  void spoil(VaultHoldings& holdings) {
    holdings.offered = holdings.confirmed = {0, holdings.offered.end + exaggeration};
    foothold_.count("advertised false history");
  }

  void spoil(ArchiveHoldings& holdings) {
    holdings.sealed += exaggeration;
    holdings.offered = {0, holdings.sealed};
    holdings.safe_below = holdings.sealed;
    foothold_.count("advertised false history");
  }

  void spoil(JournalTop& top) {
    for (Digest& root : top.open_roots) ++root[0];
    foothold_.count("served false history");
  }

  void spoil(Roots& reply) {
    for (Digest& root : reply.roots) ++root[0];
    foothold_.count("served false history");
  }

  void spoil(Chunks& reply) {
    if (!reply.chunks.empty() && !reply.chunks.back().empty()) ++reply.chunks.back().back();
    foothold_.count("served false history");
  }

  void spoil(LookedUp& reply) {
    for (FoundEntry& found : reply.entries) ++found.entry[amount_offset];
    foothold_.count("served false history");
  }

  std::optional<CheckpointName> stale_;
};

}  // namespace

std::unique_ptr<Attack> bad_state(Foothold& foothold) {
  return std::make_unique<BadState>(foothold);
}

}  // namespace keelhold::attack
