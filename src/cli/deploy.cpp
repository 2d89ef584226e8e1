#include "cluster/deploy.hpp"
#include "cli/options.hpp"
#include "cluster/sites.hpp"
#include "protocol/limits.hpp"
#include "protocol/wardens.hpp"

namespace keelhold::cli {
namespace {

// The wardens of f seats may be stolen together, and each lease must carry the signed list of their heirs.
// Only a new cluster is asked: one that is founded must still be joined, upgraded and recovered.
Expected<> check_wardens_are_replaceable(const ClusterPlan& plan, const Thresholds& thresholds) {
  SignedWardenList wardens;
  wardens.list.appointments.resize(thresholds.f());
  const std::size_t max_threshold =
      (limits::warden_list_bytes - encoded_size(wardens)) / encoded_size(OperatorSignature{});
  if (plan.operator_threshold <= max_threshold) return {};
  return failure("operator_threshold must be at most {} for {} seats, or lost wardens could not be replaced",
                 max_threshold, plan.seats.size());
}

}  // namespace

Action deploy_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  auto plan_file = std::make_shared<std::filesystem::path>();
  auto images = std::make_shared<std::optional<std::filesystem::path>>();
  command.add_option("--plan", *plan_file, "A TOML file that names the machines: see deploy/cluster.toml")
      ->required();
  command.add_option("--images", *images, "Approve the variants in this directory (the build's)");
  return [directory, plan_file, images](Output& output) -> Expected<> {
    const ClusterDirectory cluster(*directory);
    const auto plan = load_plan(*plan_file);
    KEELHOLD_TRY(plan);
    const auto thresholds = plan->thresholds();
    KEELHOLD_TRY(thresholds);
    KEELHOLD_TRY(check_wardens_are_replaceable(*plan, *thresholds));
    KEELHOLD_TRY(cluster.check_vacant());
    if (*images) KEELHOLD_TRY(check_runnable(**images, plan->drill));
    const auto founding = deploy(*plan, images->value_or(built_images(plan->drill)), cluster);
    KEELHOLD_TRY(founding);
    if (!plan->keys) KEELHOLD_TRY(approve_alone(*founding, cluster));
    const auto configs =
        configure_seats(founding->cluster(), *plan, std::get<Founding>(founding->matter).settings.console);
    KEELHOLD_TRY(configs);
    const auto list = [&](const std::filesystem::path& home, const Address& address) {
      const std::string part = home.lexically_relative(cluster.root());
      output.json["machines"][part] = to_string(address);
      output.say("{:<24} is at {}", part, to_string(address));
    };
    for (const WardenConfig& config : *configs) {
      list(cluster.warden_home(config.settings.seat), config.listen);
      for (std::size_t host = 0; host < config.agents.size(); ++host) {
        list(cluster.host_home(config.settings.hosts[host].name), config.agents[host].address);
      }
    }
    output.json["faults"] = thresholds->f();
    output.json["sites"] = to_json(site_losses(*thresholds, plan->seats));
    for (const std::string& line : describe_layout(*thresholds, plan->seats)) output.say("{}", line);
    output.json["cluster"] = to_hex(digest_of(founding->genesis));
    output.json["founded"] = !plan->keys;
    if (plan->keys) {
      output.say("No machine can join until {} operators have signed {}.", founding->missing(),
                 cluster.founding_motion().string());
    } else {
      output.say("The plan names no keys, so ALL were made here. That is for trials only.");
    }
    return {};
  };
}

}  // namespace keelhold::cli
