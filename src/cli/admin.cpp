#include "cli/admin_propose.hpp"
#include "cli/admin_submit.hpp"
#include "cli/options.hpp"
#include "cluster/plain_words.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

Expected<> say_public_key(const Expected<PublicKey>& key, Output& output) {
  KEELHOLD_TRY(key);
  output.json["public_key"] = to_hex(*key);
  output.say("{}", to_hex(*key));
  return {};
}

Action make_key_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "Where the secret half goes; a warden's is wardens/seatN/key.new")
      ->required();
  return [file](Output& output) { return say_public_key(make_key(*file), output); };
}

// A motion brings its own genesis file, so only one that the reader already has can say whose it is.
Expected<std::optional<Cluster>> check_against(const fs::path& directory, const Motion& motion) {
  if (directory.empty()) return std::nullopt;
  auto known = load_cluster(directory / "genesis");
  KEELHOLD_TRY(known);
  KEELHOLD_TRY(check_concerns(motion, *known, directory));
  return std::move(*known);
}

void show_checked(const Motion& motion, const std::optional<Cluster>& known, Output& output) {
  show(motion, known ? &*known : nullptr, output);
  if (!known) return;
  if (digest_of(motion.genesis) == known->id()) {
    output.say("It is for the cluster in --dir.");
  } else if (motion.is_founding()) {
    output.say("It carries on the ledger of the cluster in --dir, under the same operators.");
  }
}

Expected<> show_file(const fs::path& file, const fs::path& directory, Output& output) {
  if (looks_like_motion(file)) {
    const auto motion = load_motion(file);
    KEELHOLD_TRY(motion);
    return check_against(directory, *motion).map([&](const auto& known) {
      show_checked(*motion, known, output);
    });
  }
  if (!directory.empty()) return failure("{} is not a motion, so leave --dir out", file.string());
  if (const auto key = load_single_key(file)) return say_public_key(key->public_key(), output);
  const auto cluster = load_cluster(file);
  if (!cluster) {
    return failure(
        "{}: name a genesis file, a key, or a motion that is saved as UTF-8 with no other text around it",
        cluster.error().message);
  }
  output.json = {{"cluster", to_hex(cluster->id())}, {"text", describe(*cluster)}};
  for (const std::string& line : describe(*cluster)) output.say("{}", line);
  return {};
}

Action show_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command
      .add_option("file", *file, "A motion, a genesis file, or a key, of which only the public half is shown")
      ->required();
  auto directory = std::make_shared<fs::path>();
  command.add_option("--dir", *directory,
                     "Fail unless the motion is for this directory's cluster, or recovers it");
  return [file, directory](Output& output) { return show_file(*file, *directory, output); };
}

Action sign_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "The motion, which gains the signature")->required();
  auto key_files = std::make_shared<std::vector<fs::path>>();
  command.add_option("--key", *key_files, "An operator's key file")->required()->allow_extra_args(false);
  auto directory = std::make_shared<fs::path>();
  command.add_option("--dir", *directory,
                     "Sign only if the motion is for this directory's cluster, or recovers it");
  return [file, key_files, directory](Output& output) -> Expected<> {
    auto motion = load_motion(*file);
    KEELHOLD_TRY(motion);
    const auto known = check_against(*directory, *motion);
    KEELHOLD_TRY(known);
    const auto keys = load_operator_keys(motion->cluster(), *key_files);
    KEELHOLD_TRY(keys);
    motion->sign(*keys);
    KEELHOLD_TRY(store_motion(*motion, *file));
    show_checked(*motion, *known, output);
    return {};
  };
}

Action submit_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "A motion that enough operators have signed")->required();
  auto options = std::make_shared<AdminOptions>();
  add_directory(command, options->directory);
  add_new_member_flag(command, *options);
  command.add_option("--key", options->key_files, "The clerk's key file, instead of the directory's")
      ->allow_extra_args(false);
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for an answer")->capture_default_str();
  return [file, options](Output& output) {
    return load_motion(*file).and_then(
        [&](const Motion& motion) { return submit(motion, *options, "submitting the same file", output); });
  };
}

}  // namespace

Action admin_command(CLI::App& command) {
  command.require_subcommand(1);
  auto chosen = std::make_shared<Action>();
  const auto add = [&](const char* name, const char* summary, Action (*describe)(CLI::App&)) {
    CLI::App& nested = *command.add_subcommand(name, summary);
    nested.callback([chosen, action = describe(nested)] { *chosen = action; });
  };
  add("make-key", "Make a key, and print its public half", make_key_command);
  add("open-accounts", "Open empty accounts under the next free numbers", open_accounts_command);
  add("fund", "Create money in an account", fund_command);
  add("admit-gateway", "Admit a gateway, or give one a new key", admit_gateway_command);
  add("revoke-gateway", "Shut a gateway's key out", revoke_gateway_command);
  add("set-time", "Set the ledger's time right, after wrong clocks have dated it in the future",
      set_time_command);
  add("approve-images", "Approve new images, which upgrades the cluster within one period",
      approve_images_command);
  add("replace-warden", "Give a seat a new warden, and shut the old one's key out", replace_warden_command);
  add("withdraw", "Make a motion that was signed, and then abandoned, worthless", withdraw_command);
  add("show", "Say in plain words what a motion or a genesis file means", show_command);
  add("sign", "Add an operator's signature to a motion; needs no network", sign_command);
  add("submit", "Carry out a motion that enough operators have signed", submit_command);
  return [chosen](Output& output) { return (*chosen)(output); };
}

}  // namespace keelhold::cli
