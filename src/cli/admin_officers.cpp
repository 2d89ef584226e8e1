#include "cli/admin_officers.hpp"

#include "cli/options.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/withdrawn_numbers.hpp"

namespace keelhold::cli {
namespace {

constexpr std::string_view needs_version_3 =
    "a delegation takes version 3 of the ledger: see `keelhold admin raise-version`";

// What is not named stays as it is.
struct Changes {
  std::vector<PublicKey> officers;
  std::vector<PublicKey> appointed;
  std::vector<PublicKey> dismissed;
  std::optional<u16> threshold;
  std::optional<PublicKey> clerk;
  std::optional<u64> number;
};

Expected<Delegation> read_staff(const Cluster& cluster, OperatorDesk& desk) {
  KEELHOLD_TRY(desk.next_serial());
  return staff_under(cluster.genesis(), desk.delegation().value_or(Delegation{}));
}

Expected<Delegation> changed(Delegation staff, const Changes& changes) {
  if (changes.number && *changes.number <= staff.number)
    return failure("--number must be above {}, which is in force", staff.number);
  staff.number = changes.number.value_or(staff.number + 1);
  if (!changes.officers.empty()) staff.officers = changes.officers;
  for (const PublicKey& key : changes.dismissed) {
    if (std::erase(staff.officers, key) > 0) continue;
    return failure("--dismiss: {} is no officer: see `keelhold admin show-officers`. A clerk goes by --clerk",
                   to_hex(key));
  }
  staff.officers.insert(staff.officers.end(), changes.appointed.begin(), changes.appointed.end());
  staff.threshold = changes.threshold.value_or(staff.threshold);
  staff.clerk = changes.clerk.value_or(staff.clerk);
  if (staff.number == 0) return failure("no number is left: found a new cluster");
  if (staff.officers.size() > Delegation::max_officers)
    return failure("a delegation has at most {} officers: name them with --officer",
                   Delegation::max_officers);
  if (staff.threshold == 0 || staff.threshold > staff.officers.size())
    return failure("{} officers cannot have a threshold of {}: give another --threshold, or --appoint more",
                   staff.officers.size(), staff.threshold);
  if (!staff.is_well_formed())
    return failure("a key would be named twice: each officer and the clerk needs its own");
  return staff;
}

// Whoever holds a gateway's or a machine's key would read the whole journal.
Expected<> check_keys_are_own(const Cluster& cluster, const Delegation& next, OperatorDesk& desk) {
  std::vector<PublicKey> keys = next.officers;
  keys.push_back(next.clerk);
  for (const PublicKey& key : keys) {
    const auto holder = desk.find_key({key, ~MemberId{0}, ~GatewayId{0}});
    KEELHOLD_TRY(holder);
    const auto is_machines = [&](const SeatCharter& seat) {
      return key == seat.warden || std::ranges::count(seat.agents, key) > 0;
    };
    if (*holder || std::ranges::any_of(cluster.genesis().seats, is_machines))
      return failure("key {} is a gateway's or a machine's: make a new one with `keelhold admin make-key`",
                     to_hex(key));
  }
  return {};
}

Expected<Matter> draft_delegation(const Cluster& cluster, const DraftOptions& options,
                                  const Changes& changes) {
  // Every key that could ask may be lost.
  if (changes.number) {
    // The directory may not know of a dismissal, so nobody stays on its word.
    if (changes.officers.empty() || !changes.threshold || !changes.clerk)
      return failure("--number does not ask the cluster, so it needs --officer, --threshold and --clerk");
    const auto noted = load_delegation(ClusterDirectory(options.directory));
    KEELHOLD_TRY(noted);
    return changed(staff_under(cluster.genesis(), noted->delegation), changes);
  }
  const auto withdrawn = load_withdrawn_numbers(cluster, ClusterDirectory(options.directory));
  KEELHOLD_TRY(withdrawn);
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
    const auto next = read_staff(cluster, desk).and_then([&](Delegation staff) {
      staff.number = std::max(staff.number, withdrawn->delegation);
      return changed(staff, changes);
    });
    KEELHOLD_TRY(next);
    const auto members = desk.members();
    KEELHOLD_TRY(members);
    if (!*members) return failure("{}", needs_version_3);
    return check_keys_are_own(cluster, *next, desk).map([&]() -> Matter { return *next; });
  });
}

void show_staff(const Delegation& staff, Output& output) {
  output.json["delegation"] = staff.number;
  output.json["officers"] = nlohmann::ordered_json::array();
  for (const PublicKey& key : staff.officers) output.json["officers"].push_back(to_hex(key));
  output.json["threshold"] = staff.threshold;
  output.json["clerk"] = to_hex(staff.clerk);
  for (const std::string& line : describe_staff(staff)) output.say("{}", line);
}

void add_keys(CLI::App& command, const std::string& name, std::vector<PublicKey>& keys,
              const char* description) {
  const auto parse = [name, &keys](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) keys.push_back(parse_public_key(name, text));
  };
  command.add_option_function<std::vector<std::string>>(name, parse, description)
      ->type_name("HEX")
      ->allow_extra_args(false);
}

}  // namespace

Action delegate_command(CLI::App& command) {
  auto changes = std::make_shared<Changes>();
  add_keys(command, "--officer", changes->officers,
           "An officer's public key; repeat it. All others are dismissed");
  add_keys(command, "--appoint", changes->appointed, "One more officer's public key; repeat it");
  add_keys(command, "--dismiss", changes->dismissed, "A present officer's public key; repeat it");
  add_number(command, "--threshold", changes->threshold,
             "How many officers must sign (default: as at present)");
  command
      .add_option_function<std::string>(
          "--clerk",
          [changes](const std::string& text) { changes->clerk = parse_public_key("--clerk", text); },
          "The clerk's public key (default: as at present)")
      ->type_name("HEX");
  add_number(command, "--number", changes->number,
             "The delegation's number. The cluster is then not asked, so name all officers and the clerk");
  return motion_action(command,
                       [changes](const Cluster& cluster, const DraftOptions& options, Output& /*output*/) {
                         return draft_delegation(cluster, options, *changes);
                       });
}

Action show_officers_command(CLI::App& command) {
  auto options = std::make_shared<AdminOptions>();
  add_clerk_options(command, *options);
  return [options](Output& output) -> Expected<> {
    const auto cluster = ClusterDirectory(options->directory).load_cluster_with_hosts();
    KEELHOLD_TRY(cluster);
    return with_desk(*cluster, *options, [&](OperatorDesk& desk) {
      return read_staff(*cluster, desk).map([&](const Delegation& staff) { show_staff(staff, output); });
    });
  };
}

Expected<> submit_delegation(const Cluster& cluster, const SignedDelegation& next,
                             const AdminOptions& options, std::string_view to_ask_again, Output& output) {
  const Delegation& delegation = next.delegation;
  output.say("Submitting delegation {}. If this is interrupted, ask again by {}.", delegation.number,
             to_ask_again);
  KEELHOLD_TRY(Output::check_written());
  SocketShell shell;
  // With a key that is in force, no flood from strangers can hold it up.
  OperatorDesk desk(cluster, shell, key_to_ask_for_roster(cluster, options),
                    std::chrono::seconds(options.timeout_s));
  const auto result = desk.delegate({delegation, next.signatures});
  if (!result) {
    output.json["outcome"] = "unknown";
    return failure(
        "the outcome is unknown ({}). Doors refuse it if a later one is in force, and {}. Otherwise ask "
        "again "
        "by {}",
        result.error().message, needs_version_3, to_ask_again);
  }
  note_outcome(result->disposition, result->position, output);
  if (result->disposition != Disposition::executed && result->disposition != Disposition::already) {
    return failure(
        "this delegation is NOT in force, and never will be: another with number {} is. See `keelhold admin "
        "show-officers`, and propose again whatever is still to change",
        desk.delegation().value_or(Delegation{}).number);
  }
  const ClusterDirectory directory(options.directory);
  if (const auto noted = note_delegation(directory, next); !noted) {
    output.json["outcome"] = "unknown";
    return failure("it is in force, but `recover` would not know ({}): ask again by {}",
                   noted.error().message, to_ask_again);
  }
  output.say("Delegation {} is in force {} journal position {}.", delegation.number,
             result->disposition == Disposition::executed ? "from" : "already, since before",
             result->position);
  show_staff(delegation, output);
  output.say(
      "Wrote {}: keep it with the genesis file. Stop orders that were signed in advance are void, so sign "
      "them again.",
      directory.delegation().string());
  if (const auto withdrawn = load_withdrawn_numbers(cluster, directory);
      withdrawn && withdrawn->delegation > delegation.number) {
    const std::string warning = fmt::format(
        "a withdrawal with number {} was proposed here, and would undo this. Run `keelhold admin delegate` "
        "with no changes, which makes it void",
        withdrawn->delegation);
    output.json["warning"] = warning;
    output.say("WARNING: {}.", warning);
  }
  if (const auto clerk = load_single_key(directory.clerk_key());
      clerk && !delegation.names(clerk->public_key()))
    output.say("{} is dismissed: put the new clerk's key in its place.", directory.clerk_key().string());
  return {};
}

Expected<Matter> outbid_delegation(const Cluster& cluster, const DraftOptions& options,
                                   const Delegation& abandoned) {
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
    const auto staff = read_staff(cluster, desk);
    KEELHOLD_TRY(staff);
    if (*staff == abandoned) return failure("that delegation is in force: use `keelhold admin delegate`");
    if (staff->number >= abandoned.number)
      return failure("that delegation is outdated already, and can do nothing");
    if (abandoned.number > staff->number + 1) {
      KEELHOLD_TRY(note_withdrawn_numbers(cluster, ClusterDirectory(options.directory),
                                          {.delegation = abandoned.number}));
    }
    // Under a higher number it would also undo a dismissal that takes this one meanwhile.
    return changed(*staff, {.number = abandoned.number});
  });
}

}  // namespace keelhold::cli
