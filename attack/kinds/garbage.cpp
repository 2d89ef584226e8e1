// Sends mutants of its real messages beside them, signed where that gets them further. What does not even
// decode goes over connections of its own, along with truncated and oversized frames and plain noise.

#include "attack/kinds.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

constexpr u64 one_message_in = 4;
constexpr Duration call_period = 100ms;
constexpr std::array<u64, 6> edge_values{0, 1, 0xff, 0xffff'ffff, u64{1} << 63, ~u64{0}};

// It still names a request that its gateway awaits, so the gateway must examine it, and find it false.
bool garbles_result(const FromDoor& message, const FromDoor& mutant) {
  const auto* truth = std::get_if<Answer>(&message);
  const auto* garbled = std::get_if<Answer>(&mutant);
  return truth != nullptr && garbled != nullptr && garbled->result.request == truth->result.request &&
         !is_included(*garbled);
}

class Garbage final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(call_period, [this] { call_somebody(); });
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (foothold_.one_in(one_message_in)) {
      Bytes bytes = mutated(encode(message));
      if (const auto mutant = decode<PeerMessage>(bytes)) {
        foothold_.send_within_role(to, signed_again(*mutant));
        foothold_.count("sent a peer a mutant");
      }
      specimen_ = mutated(mesh_frame(message));
    }
    Attack::to_peers(to, message);
  }

  void to_caller(CallerId to, FromDoor message) override {
    // Gateways soon leave this door for good, so the first result is not left to chance.
    while (!has_garbled_ && std::holds_alternative<Answer>(message)) {
      auto mutant = decode<FromDoor>(mutated(encode(message)));
      if (mutant && garbles_result(message, *mutant)) send_mutant(to, message, std::move(*mutant));
    }
    if (foothold_.one_in(one_message_in)) {
      if (auto mutant = decode<FromDoor>(mutated(encode(message))))
        send_mutant(to, message, std::move(*mutant));
    }
    Attack::to_caller(to, std::move(message));
  }

 private:
  void send_mutant(CallerId to, const FromDoor& message, FromDoor mutant) {
    if (garbles_result(message, mutant)) {
      has_garbled_ = true;
      foothold_.count("garbled a result");
    }
    foothold_.answer(to, std::move(mutant));
    foothold_.count("sent a caller a mutant");
  }

  // Counts and counters come first in most messages, so the front is hit more often.
  Bytes mutated(Bytes bytes) {
    do {
      const u64 at = foothold_.below(1 + foothold_.below(bytes.size()));
      const u64 value =
          foothold_.one_in(2) ? edge_values[foothold_.below(edge_values.size())] : foothold_.runtime.random();
      const std::size_t width = std::min<std::size_t>(1U << foothold_.below(4), bytes.size() - at);
      std::memcpy(&bytes[at], &value, width);
    } while (foothold_.one_in(2));
    return bytes;
  }

  PeerMessage signed_again(const PeerMessage& message) {
    if (const auto* summary = as<SharedSummary>(message))
      return foothold_.signed_summary((*summary)->summary);
    if (const auto* real = as<Attestation>(message))
      return Attestation{real->header, real->block, foothold_.sign(real->header)};
    if (const auto* real = as<BlockResults>(message))
      return BlockResults{real->header, foothold_.sign(real->header), real->range};
    if (const auto* real = as<SignedViewChange>(message)) {
      return SignedViewChange{real->change, {foothold_.identity.lease, foothold_.sign(real->change)}};
    }
    return message;
  }

  Bytes bad_frame(std::size_t limit) {
    if (foothold_.one_in(8)) return Bytes(limit + 2, 0);
    Bytes frame = specimen_;
    frame.resize(foothold_.one_in(2) ? foothold_.below(frame.size()) : frame.size() + 1);
    return frame;
  }

  void call_somebody() {
    const auto& peers = foothold_.peers();
    if (peers.empty() || specimen_.empty()) return;
    const LeaseTerms& terms =
        std::next(peers.begin(), static_cast<long>(foothold_.below(peers.size())))->second.terms;
    if (foothold_.is_hostile(terms.seat)) return;
    Wires& wires = foothold_.wires;
    const HostAddresses& at = terms.addresses;
    u64 calls =
        wires.call_as_peer(terms, foothold_.identity, {bad_frame(limits::peer_message_bytes)}, call_period);
    calls += wires.call_bare(at.peers, specimen_, call_period);
    if (terms.role != Role::vault) {
      calls += wires.call_as_stranger(at.door, {bad_frame(limits::to_door_bytes)}, call_period);
      calls += wires.call_bare(at.door, specimen_, call_period);
    }
    foothold_.count("sent malformed bytes", calls);
  }

  Bytes specimen_;
  bool has_garbled_ = false;
};

}  // namespace

std::unique_ptr<Attack> garbage(Foothold& foothold) {
  return std::make_unique<Garbage>(foothold);
}

}  // namespace keelhold::attack
