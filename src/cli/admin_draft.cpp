#include "cli/admin_draft.hpp"

#include <iostream>

#include "cli/admin_advice.hpp"
#include "cli/options.hpp"
#include "client/text_forms.hpp"
#include "cluster/plain_words.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

// No flags make a delegation again, since its number and its changes go by the one in force. So it is kept.
Expected<std::string> advice_for(const Motion& motion, const CLI::App& command,
                                 const ClusterDirectory& directory) {
  if (const NumberedMotion* order = motion.numbered()) return to_ask_again(*order, command);
  const auto* delegation = std::get_if<Delegation>(&motion.matter);
  if (delegation == nullptr) return "";
  const fs::path file = directory.root() / fmt::format("delegation-{}-{:.8}.motion", delegation->number,
                                                       to_hex(motion.subject()));
  KEELHOLD_TRY(store_motion(motion, file));
  return fmt::format("giving {} to `keelhold admin submit`", file.string());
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

Expected<> run(const CLI::App& command, const Draft<Motion>& draft, DraftOptions options, Output& output) {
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
  const auto advice = advice_for(*motion, command, directory);
  KEELHOLD_TRY(advice);
  // No file has this order, and the JSON comes too late for a command that is killed.
  if (output.as_json && !advice->empty())
    std::cerr << fmt::format("If this is interrupted, ask again by {}.\n", *advice);
  return submit(*motion, options, *advice, output);
}

}  // namespace

Action drafting_action(CLI::App& command, Draft<Motion> draft, std::shared_ptr<DraftOptions> options) {
  add_directory(command, options->directory);
  command.add_option("--propose", options->motion_file,
                     "Only write the motion to this file, for the operators to sign");
  command.add_option("--key", options->key_files,
                     "An operator's key file, to sign and submit at once (those in the directory); with "
                     "--propose, the clerk's");
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for an answer")->capture_default_str();
  return [&command, options, draft = std::move(draft)](Output& output) {
    const Expected<> done = run(command, draft, *options, output);
    return options->motion_file.empty() ? with_outcome(done, output) : done;
  };
}

Action motion_action(CLI::App& command, Draft<Matter> draft, std::shared_ptr<DraftOptions> options) {
  const auto in_motion = [draft = std::move(draft)](const Cluster& cluster, const DraftOptions& given,
                                                    Output& output) {
    return motion_for(cluster, draft(cluster, given, output));
  };
  return drafting_action(command, in_motion, std::move(options));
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

void add_rights(CLI::App& command, Narrowing& narrowing) {
  const auto parse = [&narrowing](const std::string& text) {
    const auto named = parse_rights(text);
    if (!named)
      throw CLI::ValidationError("--rights", "needs some of read, pay, answer and accounts, as in read,pay");
    if (!named->read)
      throw CLI::ValidationError("--rights", "needs `read`, which every key has. Only a token can lack it");
    narrowing.rights = named->writes;
  };
  CLI::Option* option = command.add_option_function<std::string>(
      "--rights", parse,
      "What the key may do, of read,pay,answer,accounts (default: what it could before, or all)");
  add_number(command, "--max-paid", narrowing.max_paid,
             "The most that the key may pay or reserve in one window (default: no limit)")
      ->needs(option->type_name("LIST"));
}

void show(const Motion& motion, const Cluster* known, Output& output) {
  output.json["cluster"] = to_hex(digest_of(motion.genesis));
  output.json["signatures_missing"] = motion.missing(known);
  output.json["text"] = describe(motion, known);
  for (const std::string& line : describe(motion, known)) output.say("{}", line);
}

}  // namespace keelhold::cli
