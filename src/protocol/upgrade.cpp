#include "protocol/upgrade.hpp"

namespace keelhold {

Digest founding_subject(const Digest& settings, ByteView encoded_images) {
  constexpr std::string_view domain = "keelhold/founding";
  Bytes encoding(settings.begin(), settings.end());
  encoding.insert(encoding.end(), encoded_images.begin(), encoded_images.end());
  return digest_of_encoding(domain, encoding);
}

bool is_authentic(const Cluster& cluster, const UpgradeProof& proof) {
  const Digest subject = founding_subject(digest_of(proof.terms), proof.encoded_images);
  return proof.terms.last.roster.size() == cluster.seats() &&
         is_signed_by_operators(cluster, subject, proof.signatures);
}

}  // namespace keelhold
