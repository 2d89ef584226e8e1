#include "cli/operator_keys.hpp"

#include "io/cluster_files.hpp"

namespace keelhold::cli {

Expected<OperatorKeys> load_operator_keys(const Cluster& cluster, const std::filesystem::path& directory,
                                          std::vector<std::filesystem::path> files, std::size_t needed) {
  const std::vector<PublicKey>& operators = cluster.genesis().operators;
  if (files.empty()) {
    for (std::size_t index = 0; index < operators.size(); ++index) {
      const std::filesystem::path file = directory / "keys" / fmt::format("operator-{}", index);
      if (std::filesystem::exists(file)) files.push_back(file);
    }
  }
  OperatorKeys keys;
  for (const std::filesystem::path& file : files) {
    const auto key = load_key(file);
    KEELHOLD_TRY(key);
    const auto found = std::ranges::find(operators, key->public_key());
    if (found == operators.end())
      return failure("{} is not an operator's key of this cluster", file.string());
    keys.emplace(static_cast<u16>(found - operators.begin()), *key);
  }
  if (keys.size() < needed) {
    return failure("this needs the keys of {} of the {} operators, and has {}: name each file with --key",
                   needed, operators.size(), keys.size());
  }
  return keys;
}

}  // namespace keelhold::cli
