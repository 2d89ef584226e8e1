#include "cluster/signer.hpp"

#include "cluster/operators_program.hpp"

namespace keelhold {

Expected<u16> sign_with_program(Motion& motion, const std::string& program) {
  const Cluster cluster = motion.cluster();
  const Digest subject = motion.subject();
  // As Cluster::sign() joins them.
  Bytes message = encode(cluster.id());
  append_encoded(message, subject);
  const auto said = run_operators_program({.arguments = {program}, .input = std::move(message)});
  KEELHOLD_TRY(said);
  Signature signature{};
  if (said->size() == signature.size()) {
    std::ranges::copy(*said, signature.begin());
  } else if (!parse_last_word(*said, signature)) {
    return failure(
        "{} wrote {} bytes. It must write the signature alone: 64 bytes, or 128 hexadecimal digits", program,
        said->size());
  }
  const std::vector<PublicKey> operators = motion.signers().officers;
  const auto signer = std::ranges::find_if(
      operators, [&](const PublicKey& key) { return cluster.verify(key, subject, signature); });
  if (signer == operators.end()) {
    return failure(
        "the signature of {} is no operator's: it must use an operator's key, and plain Ed25519 on its input "
        "as "
        "it is",
        program);
  }
  const auto index = static_cast<u16>(signer - operators.begin());
  motion.add({index, signature});
  return index;
}

}  // namespace keelhold
