#include "cli/admin_draft.hpp"

#include <iostream>

#include "cli/options.hpp"
#include "client/text_forms.hpp"
#include "cluster/plain_words.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

std::string to_ask_again(const Motion& motion, const DraftOptions& options) {
  const NumberedMotion* order = motion.numbered();
  if (order == nullptr) return "";
  if (options.is_withdrawal) return "running this again";
  const auto reference = [](const auto& action) -> std::string {
    if constexpr (requires { action.reference; }) return " --reference " + to_hex(action.reference);
    if constexpr (requires { action.not_before; }) return " --not-before " + format_time(action.not_before);
    if constexpr (requires { action.suspension; }) return fmt::format(" --suspension {}", action.suspension);
    if constexpr (requires { action.stop; })
      return action.stop == no_position ? " --stop none" : fmt::format(" --stop {}", action.stop);
    if constexpr (requires { action.key; }) return " --stop none";
    return "";
  };
  return fmt::format("adding --serial {}{}", order->serial, std::visit(reference, order->action));
}

// Under the delegation that the cluster has shown meanwhile. A draft that asks it nothing goes by the
// directory's.
Expected<Motion> draft_for_signers(const Cluster& cluster, const Draft<Motion>& draft,
                                   const DraftOptions& options, const Delegation& noted, Output& output) {
  auto motion = draft(cluster, options, output);
  if (motion) motion->matter = matter_under(options.shown->value_or(noted), std::move(motion->matter));
  return motion;
}

Expected<> propose(const Cluster& cluster, const Draft<Motion>& draft, const DraftOptions& options,
                   const Delegation& noted, Output& output) {
  if (fs::exists(options.motion_file))
    return failure("{} exists: give --propose another name", options.motion_file.string());
  const auto motion = draft_for_signers(cluster, draft, options, noted, output);
  KEELHOLD_TRY(motion);
  KEELHOLD_TRY(store_motion(*motion, options.motion_file, IfExists::fail));
  show(*motion, &cluster, output);
  return {};
}

Expected<> run(const Draft<Motion>& draft, DraftOptions options, Output& output) {
  const ClusterDirectory directory(options.directory);
  const auto cluster = directory.load_cluster_with_hosts();
  KEELHOLD_TRY(cluster);
  const auto noted = load_delegation(directory).map(&SignedDelegation::delegation);
  KEELHOLD_TRY(noted);
  if (!options.motion_file.empty()) return propose(*cluster, draft, options, *noted, output);
  const std::vector<fs::path> signing = options.key_files;
  if (noted->number == 0) {
    // Before a draft waits for the cluster, or writes anything.
    KEELHOLD_TRY(load_quorum_of_keys(*cluster, directory, signing));
  } else if (!load_clerk_key(*cluster, directory, signing)) {
    options.key_files.clear();  // the root's sign, and the directory's clerk carries
  }
  auto motion = draft_for_signers(*cluster, draft, options, *noted, output);
  KEELHOLD_TRY(motion);
  const auto keys = load_quorum_of_keys(*cluster, directory, signing, motion->under());
  KEELHOLD_TRY(keys);
  motion->sign(*keys);
  const std::string advice = to_ask_again(*motion, options);
  // No file has this order, and the JSON comes too late for a command that is killed.
  if (output.as_json && !advice.empty())
    std::cerr << fmt::format("If this is interrupted, ask again by {}.\n", advice);
  return submit(*motion, options, advice, output);
}

}  // namespace

Action drafting_action(CLI::App& command, Draft<Motion> draft) {
  auto options = std::make_shared<DraftOptions>();
  options->is_withdrawal = command.get_name() == "withdraw";
  add_directory(command, options->directory);
  command.add_option("--propose", options->motion_file,
                     "Only write the motion to this file, for the operators to sign");
  command.add_option("--key", options->key_files,
                     "An operator's key file, to sign and submit at once (those in the directory); with "
                     "--propose, the clerk's");
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for an answer")->capture_default_str();
  return [options, draft = std::move(draft)](Output& output) { return run(draft, *options, output); };
}

Action motion_action(CLI::App& command, Draft<Matter> draft) {
  return drafting_action(command, [draft = std::move(draft)](const Cluster& cluster,
                                                             const DraftOptions& options, Output& output) {
    return motion_for(cluster, draft(cluster, options, output));
  });
}

Expected<Motion> motion_for(const Cluster& cluster, const Expected<Matter>& matter) {
  return matter.map([&](const Matter& drafted) { return Motion{cluster.genesis(), drafted}; });
}

PublicKey parse_public_key(const std::string& option, const std::string& text) {
  PublicKey key{};
  if (!from_hex(text, key))
    throw CLI::ValidationError(option, fmt::format("needs {} hexadecimal digits", 2 * key.size()));
  // It would count as not given.
  if (key == PublicKey{}) throw CLI::ValidationError(option, "is all zeros, which is no key");
  return key;
}

CLI::Option* add_public_key(CLI::App& command, PublicKey& key, const std::string& description) {
  const auto parse = [&key](const std::string& text) { key = parse_public_key("--public-key", text); };
  return command.add_option_function<std::string>("--public-key", parse, description)->type_name("HEX");
}

void show(const Motion& motion, const Cluster* known, Output& output) {
  output.json["cluster"] = to_hex(digest_of(motion.genesis));
  output.json["signatures_missing"] = motion.missing(known);
  output.json["text"] = describe(motion, known);
  for (const std::string& line : describe(motion, known)) output.say("{}", line);
}

}  // namespace keelhold::cli
