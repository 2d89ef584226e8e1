#include "net/handshake.hpp"

namespace keelhold {

Bytes proof_subject(Side signer, const Digest& binding, const Callee& callee) {
  const ByteView label = bytes_of(signer == Side::dialler ? "keelhold/dialler" : "keelhold/listener");
  Bytes subject(label.begin(), label.end());
  append_encoded(subject, binding);
  append_encoded(subject, callee);
  return subject;
}

Handshake::Handshake(std::shared_ptr<const TlsContext> context, Side side,
                     std::shared_ptr<const Credentials> credentials)
    : side_(side), credentials_(std::move(credentials)) {
  KEELHOLD_ASSERT(credentials_->callee);
  session_.tls = std::make_unique<Tls>(std::move(context), side);
}

Expected<bool> Handshake::advance(ByteView input) {
  if (input_bytes_ > max_input_bytes) return failure("the handshake is too long");
  input_bytes_ += input.size();
  session_.tls->feed(input);
  if (!binding_) {
    auto complete = session_.tls->handshake();
    if (!complete || !*complete) return complete;
    binding_ = session_.tls->binding();
    if (side_ == Side::dialler) KEELHOLD_TRY(send_proof());
  }
  auto proved = receive_proof();
  if (!proved || !*proved) return proved;
  // First, so that a dialler of another release learns why it is refused.
  if (side_ == Side::listener) KEELHOLD_TRY(send_proof());
  const auto version = common_version(credentials_->versions, peer_versions_.value_or(VersionRange{}));
  KEELHOLD_TRY(version);
  session_.version = *version;
  return true;
}

Bytes Handshake::subject_of(Side signer) const {
  return proof_subject(signer, *binding_, *credentials_->callee);
}

// This fails if the other end has left a TLS message unfinished.
Expected<> Handshake::send_proof() {
  const SigningKey& key = credentials_->key;
  KeyProof proof{key.public_key(), key.sign(subject_of(side_)), credentials_->hello};
  if (side_ == Side::dialler || peer_versions_) proof.versions = {credentials_->versions};
  Bytes frame;
  append_frame(frame, encode(proof));
  return session_.tls->encrypt(frame);
}

Expected<bool> Handshake::receive_proof() {
  Bytes plaintext;
  for (Bytes scratch;;) {
    const auto chunk = session_.tls->decrypt(scratch);
    KEELHOLD_TRY(chunk);
    if (chunk->empty()) break;
    plaintext.insert(plaintext.end(), chunk->begin(), chunk->end());
  }
  ByteView rest = plaintext;
  const auto frame = reader_.next(rest);
  KEELHOLD_TRY(frame);
  if (!*frame) return false;
  KEELHOLD_TRY(check_proof(**frame));
  session_.early_input.assign(rest.begin(), rest.end());
  return true;
}

Expected<> Handshake::check_proof(ByteView frame) {
  auto proof = decode<KeyProof>(frame);
  const Side other = side_ == Side::dialler ? Side::listener : Side::dialler;
  if (!proof || !verify_signature(proof->key, subject_of(other), proof->signature)) {
    return failure("the other end did not prove its key, or means another listener");
  }
  if (credentials_->accepts && !credentials_->accepts(proof->key, proof->hello)) {
    return failure("the other end's key is not accepted");
  }
  session_.peer_key = proof->key;
  peer_versions_ = proof->versions.value;
  session_.peer_hello = std::move(proof->hello);
  return {};
}

}  // namespace keelhold
