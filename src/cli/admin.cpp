#include "cli/admin_addresses.hpp"
#include "cli/admin_draft.hpp"
#include "cli/admin_members.hpp"
#include "cli/admin_officers.hpp"
#include "cli/admin_open_ledger.hpp"
#include "cli/admin_orders.hpp"
#include "cli/admin_propose.hpp"
#include "cli/admin_seat.hpp"
#include "cli/admin_submit.hpp"
#include "cli/admin_windows.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/signer.hpp"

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
    output.say("It carries on the ledger of the cluster in --dir, under {} operators.",
               motion.genesis.operators == known->genesis().operators ? "the same" : "OTHER");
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

// The operator reads the motion before the program asks for a PIN.
Expected<> sign_in_hsm(Motion& motion, const std::optional<Cluster>& known, const std::string& program,
                       const fs::path& file, Output& output) {
  show_checked(motion, known, output);
  KEELHOLD_TRY(Output::check_written());
  const auto signer = sign_with_program(motion, program);
  KEELHOLD_TRY(signer);
  KEELHOLD_TRY(store_motion(motion, file));
  if (output.as_json) show_checked(motion, known, output);
  output.json["operator"] = *signer;
  output.say("Operator {} has now signed. Signatures still missing: {}.", *signer,
             motion.missing(known ? &*known : nullptr));
  return {};
}

Action sign_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "The motion, which gains the signature")->required();
  auto key_files = std::make_shared<std::vector<fs::path>>();
  command.add_option("--key", *key_files, "An operator's key file")->allow_extra_args(false);
  auto signer = std::make_shared<std::optional<std::string>>();
  command
      .add_option("--signer", *signer,
                  "For a key in an HSM: reads 64 bytes, and writes their Ed25519 signature")
      ->type_name("PROGRAM")
      ->excludes("--key");
  auto directory = std::make_shared<fs::path>();
  command.add_option("--dir", *directory,
                     "Sign only if the motion is for this directory's cluster, or recovers it");
  return [file, key_files, signer, directory](Output& output) -> Expected<> {
    if (key_files->empty() && !*signer) return failure("--key or --signer is required");
    auto motion = load_motion(*file);
    KEELHOLD_TRY(motion);
    const auto known = check_against(*directory, *motion);
    KEELHOLD_TRY(known);
    if (*signer) return sign_in_hsm(*motion, *known, **signer, *file, output);
    const auto keys = load_operator_keys(motion->signers(), *key_files);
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
  add_clerk_options(command, *options);
  add_ignored_seats(command, options->ignored_seats);
  return [file, options](Output& output) {
    const auto submit_it = [&](const Motion& motion) {
      return submit(motion, *options, "submitting the same file", output);
    };
    return with_outcome(load_motion(*file).and_then(submit_it), output);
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
  add("add-member", "Bring an institution in, with no accounts or gateways yet", add_member_command);
  add("set-member", "List a member's routing number, inbox and envelope key, so that others can pay its customers", set_member_command);
  add("show-members", "Print each member's status, debt, cap, quotas and listing", show_members_command);
  add("open-accounts", "Open empty accounts under the next free numbers", open_accounts_command);
  add("fund", "Create money in an account", fund_command);
  add("defund", "Take money out of an account, and out of the ledger", defund_command);
  add("set-limits", "Change a member's net debit cap or its quotas", set_limits_command);
  add("admit-gateway", "Admit a gateway, or give one a new key or other rights", admit_gateway_command);
  add("revoke-gateway", "Shut a gateway's key out. A stop order, which can be signed in advance",
      revoke_gateway_command);
  add("suspend-member", "Stop all payments from and to a member. A stop order too", suspend_member_command);
  add("resume-member", "Lift a member's suspension", resume_member_command);
  add("close-window", "End the open settlement window, with the clerk's key alone", close_window_command);
  add("show-window", "Print each member's totals and net for a window", show_window_command);
  add("settle-window", "Record that a closed window's nets have been paid", settle_window_command);
  add("raise-version", "Move the ledger to the next version of its rules, once every seat can run it",
      raise_version_command);
  add("set-time", "Set the ledger's time right, after wrong clocks have dated it in the future",
      set_time_command);
  add("open-ledger", "Let a recovered ledger pay, once every lost dismissal, stop and limit has been repeated",
      open_ledger_command);
  add("delegate", "Appoint or dismiss officers, who sign the orders above, or change the clerk",
      delegate_command);
  add("show-officers", "Print who signs orders at present, and the clerk", show_officers_command);
  add("set-addresses", "Tell every warden, host and gateway where the seats' machines are now",
      set_addresses_command);
  add("approve-images", "Approve new images, which upgrades the cluster within one period",
      approve_images_command);
  add("replace-warden", "Give a seat a new warden, and shut the old one's key out", replace_warden_command);
  add("replace-seat", "Give a seat whose machines are lost new hosts and a new warden", replace_seat_command);
  add("withdraw", "Make a motion that was signed, and then abandoned, worthless", withdraw_command);
  add("show", "Say in plain words what a motion or a genesis file means", show_command);
  add("sign", "Add an operator's signature to a motion; needs no network", sign_command);
  add("submit", "Carry out a motion that enough operators have signed", submit_command);
  return [chosen](Output& output) { return (*chosen)(output); };
}

}  // namespace keelhold::cli
