#include "replica/shell/witness_dialler.hpp"

namespace keelhold {
namespace {

// One piece is under way at a time.
constexpr FrameLimits witness_limits{.frame_bytes = WitnessLimits::message_bytes,
                                     .send_queue_bytes = 4 * kib};

}  // namespace

void WitnessDialler::dial(std::size_t index, const WitnessContact& contact, const WitnessHello& hello) {
  if (std::exchange(contacts_.at(index), contact) != contact) links_.at(index).reset();
  // Whoever could answer in a witness's place could keep nothing, or show an old copy.
  const auto is_witness = [key = contact.key](const PublicKey& peer_key, ByteView /*hello*/) {
    return peer_key == key;
  };
  const Credentials credentials{
      .key = key_, .hello = encode(hello), .accepts = is_witness, .callee = WitnessWith{contact.key}};
  WitnessLink::Handlers handlers{
      .on_up = [this, index](const PublicKey& /*key*/) { links_.at(index) = std::move(dials_.at(index)); },
      .on_message =
          [this, index](const FromWitness& message) {
            dials_.at(index).reset();
            logic_->on_message(index, message);
          },
      .on_down = [this, index](const Error& /*reason*/) { logic_->on_down(index); }};
  dials_.at(index) = std::make_unique<WitnessLink>(loop_, handshaker_, contact.address, credentials,
                                                   witness_limits, std::move(handlers));
}

void WitnessDialler::send(std::size_t index, const StorePiece& message) {
  links_.at(index)->send(message);
}

}  // namespace keelhold
