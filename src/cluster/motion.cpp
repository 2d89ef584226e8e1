#include "cluster/motion.hpp"

#include "io/cluster_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// One line of text, so that it survives mail.
constexpr std::string_view prefix = "keelhold-motion-1:";
constexpr std::size_t max_motion_bytes = 4 * mib;

Digest subject_of(const Matter& matter) {
  return std::visit([](const auto& kind) { return digest_of(kind); }, matter);
}

std::string_view text_of(const Bytes& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Expected<Motion> parse(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1).substr(prefix.size());
  Bytes bytes(text.size() / 2);
  if (!from_hex(text, bytes)) return failure("not hexadecimal");
  return decode<Motion>(bytes);
}

}  // namespace

void Motion::sign(const OperatorKeys& keys) {
  const Cluster signed_for = cluster();
  for (const auto& [index, key] : keys) {
    const auto place = std::ranges::lower_bound(signatures, index, {}, &OperatorSignature::index);
    if (place != signatures.end() && place->index == index) continue;
    signatures.insert(place, {index, signed_for.sign(key, subject_of(matter))});
  }
}

bool Motion::is_founding() const {
  const auto* images = std::get_if<ImageList>(&matter);
  return images != nullptr && images->version == 1;
}

bool looks_like_motion(const fs::path& file) {
  const auto bytes = load_file(file, max_motion_bytes);
  return bytes && text_of(*bytes).starts_with(prefix);
}

Expected<Motion> load_motion(const fs::path& file) {
  const auto bytes = load_file(file, max_motion_bytes);
  KEELHOLD_TRY(bytes);
  if (!text_of(*bytes).starts_with(prefix))
    return failure("{} is not a motion: name a file that --propose wrote", file.string());
  auto motion = parse(text_of(*bytes));
  const auto cluster = motion.and_then([](const Motion& read) { return Cluster::from(read.genesis); });
  if (!cluster) return failure("{} is cut short or damaged: ask for it again", file.string());
  const std::vector<PublicKey>& operators = motion->genesis.operators;
  std::size_t lowest_unused = 0;
  for (const auto& [index, signature] : motion->signatures) {
    if (index < lowest_unused || index >= operators.size() ||
        !cluster->verify(operators[index], subject_of(motion->matter), signature)) {
      return failure("{} has been changed since operator {} signed it: start again from a new motion",
                     file.string(), index);
    }
    lowest_unused = index + 1U;
  }
  return motion;
}

Expected<> store_motion(const Motion& motion, const fs::path& file) {
  return store_file(file, bytes_of(fmt::format("{}{}\n", prefix, to_hex(encode(motion)))), Readers::everyone);
}

Expected<> approve_alone(Motion motion, const ClusterDirectory& directory) {
  const Cluster cluster = motion.cluster();
  const auto keys = load_quorum_of_keys(cluster, directory, {});
  KEELHOLD_TRY(keys);
  motion.sign(*keys);
  const auto& list = std::get<ImageList>(motion.matter);
  if (motion.is_founding()) KEELHOLD_TRY(store_motion(motion, directory.founding_motion()));
  return install_approval(cluster, {list, motion.signatures}, directory.images());
}

}  // namespace keelhold
