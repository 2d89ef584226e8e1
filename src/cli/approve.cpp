#include "cli/command.hpp"
#include "cluster/deploy.hpp"

namespace keelhold::cli {

Action approve_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  command.add_option("--dir", *directory, "The cluster's directory")->required();
  auto images = std::make_shared<std::filesystem::path>();
  auto keys = std::make_shared<std::vector<std::filesystem::path>>();
  command.add_option("--images", *images, "A directory with one folder for each variant")->required();
  command.add_option("--key", *keys, "An operator's key file; repeat it (those in the cluster's directory)");
  return [directory, images, keys](Output& output) -> Expected<> {
    const auto list = approve(*images, *keys, ClusterDirectory(*directory));
    KEELHOLD_TRY(list);
    output.json["version"] = list->version;
    for (const Variant& variant : list->variants) {
      output.json["variants"].push_back(
          {{"name", variant.name}, {"replica", to_hex(variant.replica)}, {"vault", to_hex(variant.vault)}});
    }
    output.say("List {} approves {} variants. Each replica and shard takes one up at its next rebuild.",
               list->version, list->variants.size());
    return {};
  };
}

}  // namespace keelhold::cli
