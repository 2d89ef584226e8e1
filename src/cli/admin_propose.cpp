#include "cli/admin_propose.hpp"

#include "admin/operator_desk.hpp"
#include "base/overloaded.hpp"
#include "cli/admin_submit.hpp"
#include "cli/options.hpp"
#include "client/socket_shell.hpp"
#include "client/text_forms.hpp"
#include "cluster/lists_in_force.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/supervisor.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "protocol/limits.hpp"
#include "warden/shell/office.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

struct Options : AdminOptions {
  fs::path motion_file;
};

// Works out what is to be signed.
using Draft = std::function<Expected<Motion>(const Cluster&, const Options&)>;

Expected<Motion> motion_for(const Cluster& cluster, const Expected<Matter>& matter) {
  return matter.map([&](const Matter& drafted) { return Motion{cluster.genesis(), drafted}; });
}

std::string to_ask_again(const Matter& matter) {
  const auto* order = std::get_if<OperatorOrder>(&matter);
  if (order == nullptr) return "";
  if (only_spends_serial(*order)) return "running this again";
  const auto reference = [](const auto& action) -> std::string {
    if constexpr (requires { action.reference; }) return " --reference " + to_hex(action.reference);
    if constexpr (requires { action.not_before; }) return " --not-before " + format_time(action.not_before);
    return "";
  };
  return fmt::format("adding --serial {}{}", order->serial, std::visit(reference, order->action));
}

Expected<> propose(const Cluster& cluster, const Draft& draft, const Options& options, Output& output) {
  if (fs::exists(options.motion_file))
    return failure("{} exists: give --propose another name", options.motion_file.string());
  const auto motion = draft(cluster, options);
  KEELHOLD_TRY(motion);
  KEELHOLD_TRY(store_motion(*motion, options.motion_file, IfExists::fail));
  show(*motion, &cluster, output);
  return {};
}

Expected<> run(const Draft& draft, const Options& options, Output& output) {
  const ClusterDirectory directory(options.directory);
  const auto cluster = directory.load_cluster_with_hosts();
  KEELHOLD_TRY(cluster);
  if (!options.motion_file.empty()) return propose(*cluster, draft, options, output);
  const auto keys = load_quorum_of_keys(*cluster, directory, options.key_files);
  KEELHOLD_TRY(keys);
  auto motion = draft(*cluster, options);
  KEELHOLD_TRY(motion);
  motion->sign(*keys);
  return submit(*motion, options, to_ask_again(motion->matter), output);
}

Action drafting_action(CLI::App& command, Draft draft) {
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  if (command.get_option_no_throw("--institution") != nullptr) add_new_member_flag(command, *options);
  command.add_option("--propose", options->motion_file,
                     "Only write the motion to this file, for the operators to sign");
  command.add_option("--key", options->key_files,
                     "An operator's key file, to sign and submit at once (those in the directory); with "
                     "--propose, the clerk's");
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for an answer")->capture_default_str();
  return [options, draft = std::move(draft)](Output& output) { return run(draft, *options, output); };
}

// For a motion under the directory's own genesis file.
Action motion_action(CLI::App& command,
                     std::function<Expected<Matter>(const Cluster&, const Options&)> draft) {
  return drafting_action(command, [draft = std::move(draft)](const Cluster& cluster, const Options& options) {
    return motion_for(cluster, draft(cluster, options));
  });
}

template <std::size_t size>
CLI::Option* add_hex_option(CLI::App& command, const std::string& name, std::array<u8, size>& bytes,
                            const std::string& description) {
  const auto parse = [name, &bytes](const std::string& text) {
    if (!from_hex(text, bytes))
      throw CLI::ValidationError(name, fmt::format("needs {} hexadecimal digits", 2 * size));
    // It would count as not given.
    if (std::is_same_v<std::array<u8, size>, PublicKey> && bytes == std::array<u8, size>{})
      throw CLI::ValidationError(name, "is all zeros, which is no key");
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("HEX");
}

// So that nobody signs an order that `submit` would refuse.
Expected<> check_proposal(const Cluster& cluster, const OperatorOrder& order, const Options& options,
                          OperatorDesk& desk) {
  const auto check = check_for(cluster, order.action, options);
  KEELHOLD_TRY(check);
  return *check ? desk.orders_before(order.serial).and_then(*check) : Expected<>();
}

// `describe` ties the command's own options to the fields of an OperatorAction.
template <class Kind>
Action order_action(CLI::App& command, void (*describe)(CLI::App&, Kind&)) {
  auto serial = std::make_shared<u64>();
  add_number(command, "--serial", *serial,
             "The order's number, if not the next: to ask again, or to propose several at once")
      ->check(CLI::Range(u64{1}, ~u64{0}).description(""));
  auto action = std::make_shared<Kind>();
  describe(command, *action);
  return motion_action(
      command,
      [serial, action, &command](const Cluster& cluster, const Options& options) -> Expected<Matter> {
        // Whoever asks again without these asks about another order, and would be told that it did nothing.
        for (const char* drawn : {"--reference", "--not-before"}) {
          const CLI::Option* option = command.get_option_no_throw(drawn);
          if (*serial != 0 && options.motion_file.empty() && option != nullptr && option->empty())
            return failure("--serial requires {}, unless the order is only proposed", drawn);
        }
        if (*serial != 0) return OperatorOrder{*serial, *action};
        const auto key = load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files);
        KEELHOLD_TRY(key);
        SocketShell shell;
        OperatorDesk desk(cluster, shell, *key, std::chrono::seconds(options.timeout_s));
        const auto next = desk.next_serial();
        if (!next) return failure("the order was not sent: {}", next.error().message);
        const OperatorOrder order{*next, *action};
        if (!options.motion_file.empty()) KEELHOLD_TRY(check_proposal(cluster, order, options, desk));
        return order;
      });
}

// It tells this order from an equal one that somebody else proposes under the same serial.
void add_reference(CLI::App& command, Reference& reference) {
  reference = random_bytes<Reference>();
  add_hex_option(command, "--reference", reference, "16 bytes for the journal; random by default");
}

void describe_opening(CLI::App& command, OpenAccounts& open) {
  add_number(command, "--institution", open.institution, "Whose accounts they are")->required();
  add_number(command, "--count", open.count, "How many")
      ->required()
      ->check(CLI::Range(u64{1}, limits::accounts_per_order));
  add_reference(command, open.reference);
}

void describe_funding(CLI::App& command, FundAccount& fund) {
  add_number(command, "--account", fund.account, "The account to credit")->required();
  add_number(command, "--amount", fund.amount, "In minor units")
      ->required()
      ->check(CLI::Range(u64{1}, limits::money));
  add_reference(command, fund.reference);
}

void describe_admission(CLI::App& command, AdmitGateway& admit) {
  add_number(command, "--gateway", admit.gateway, "The next free number, or an old gateway's")->required();
  add_number(command, "--institution", admit.institution, "Whose gateway it is")->required();
  add_hex_option(command, "--public-key", admit.key, "The gateway's Ed25519 public key")->required();
}

void describe_revocation(CLI::App& command, RevokeGateway& revoke) {
  add_number(command, "--gateway", revoke.gateway, "Its number")->required();
}

// A warden that got a term for the second time could reuse its incarnations, so the cluster itself is asked.
Expected<WardenList> present_wardens(const Cluster& cluster, const Options& options) {
  SocketShell shell;
  OperatorDesk desk(cluster, shell, key_to_ask_for_roster(cluster, options),
                    std::chrono::seconds(options.timeout_s));
  const auto roster = desk.roster();
  if (!roster) {
    return failure(
        "the other seats must run while a warden is replaced ({}): start them, or see `keelhold recover "
        "--help`",
        roster.error().message);
  }
  WardenList known = desk.wardens();
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    if (term_of(roster->at(seat)) <= warden_of(cluster, known, seat).term) continue;
    return failure("seat {}'s warden has been replaced before: copy `{}` from its machine into {}", seat,
                   warden_list_name, options.directory.string());
  }
  return known;
}

Expected<PublicKey> unused_key_here(const ClusterDirectory& directory, Seat seat,
                                    const WardenList& abandoned) {
  if (!fs::exists(directory.warden_config(seat))) {
    return failure("there is no {}: run `keelhold join` here first, or give --public-key",
                   directory.warden_config(seat).string());
  }
  const fs::path file = directory.warden_home(seat) / unused_key_name;
  if (!fs::exists(file)) return make_key(file);
  auto key = load_single_key(file).map(&SigningKey::public_key);
  if (!key || std::ranges::count(abandoned.appointments, *key, &Appointment::key) == 0) return key;
  // It was made here for the motion that is being withdrawn.
  std::error_code error;
  fs::rename(file, fs::path(file).replace_extension("abandoned"), error);
  if (error) return failure("cannot set {} aside: {}", file.string(), error.message());
  return make_key(file);
}

// `abandoned` is a signed list whose key for the seat must stop counting, or else empty.
Expected<Matter> appoint(const Cluster& cluster, const Options& options, const WardenList& present, Seat seat,
                         const PublicKey& named, const WardenList& abandoned) {
  const auto key =
      named != PublicKey{} ? named : unused_key_here(ClusterDirectory(options.directory), seat, abandoned);
  KEELHOLD_TRY(key);
  if (std::ranges::count(cluster.genesis().seats, *key, &SeatCharter::warden) > 0 ||
      std::ranges::count(present.appointments, *key, &Appointment::key) > 0 ||
      std::ranges::count(abandoned.appointments, *key, &Appointment::key) > 0) {
    return failure("key {} has been a warden's already: make a new one with `keelhold admin make-key`",
                   to_hex(*key));
  }
  const SignedWardenList next{present.with_next(seat, *key, warden_of(cluster, abandoned, seat).term),
                              std::vector<OperatorSignature>(cluster.genesis().operator_threshold)};
  if (warden_of(cluster, next.list, seat).term == 0)
    return failure("seat {} has no term left: found a new cluster with `keelhold recover`", seat);
  if (encoded_size(next) > limits::warden_list_bytes) {
    return failure("a lease has no room for {} replaced wardens: found a new cluster with `keelhold recover`",
                   next.list.appointments.size());
  }
  return next.list;
}

Expected<Matter> draft_replacement(const Cluster& cluster, const Options& options, Seat seat,
                                   const PublicKey& named) {
  if (seat >= cluster.seats())
    return failure("--seat: there is no seat {}: they are 0 to {}", seat, cluster.seats() - 1);
  const auto present = present_wardens(cluster, options);
  KEELHOLD_TRY(present);
  return appoint(cluster, options, *present, seat, named, {});
}

// Whoever holds the abandoned motion can put it in force at any time, and no earlier term outranks it. So
// even a seat whose present warden is sound needs a new one.
Expected<Matter> outbid(const Cluster& cluster, const Options& options, const WardenList& abandoned,
                        const PublicKey& named) {
  const auto present = present_wardens(cluster, options);
  KEELHOLD_TRY(present);
  for (const Appointment& one : abandoned.appointments) {
    if (one.seat < cluster.seats() && !present->covers({{one}}))
      return appoint(cluster, options, *present, one.seat, named, abandoned);
  }
  return failure(
      "each warden in that motion is in force, or shut out already: compare `keelhold status`, and use "
      "replace-warden for one that must go");
}

Expected<Matter> outbid(const Cluster& cluster, const Options& options, const ImageList& abandoned) {
  const ClusterDirectory directory(options.directory);
  auto list = list_in_force(cluster, directory.images());
  KEELHOLD_TRY(list);
  if (list->version == 0 || encode(*list) == encode(abandoned))
    return failure("this directory has no other list in force to go back to: use approve-images");
  // An older list than the one in force would bring back the images that were replaced. Where `up` has run,
  // the store is the hosts' own.
  const auto hosts = compare_with_hosts(cluster, directory, *list);
  KEELHOLD_TRY(hosts);
  if (hosts->answered.size() - hosts->beyond.size() - hosts->behind.size() < cluster.quorum() &&
      !was_supervised(directory)) {
    return failure(
        "too few wardens confirm that list {} is the one in force: copy `images` to the hosts, and run this "
        "where `keelhold status` works, or use approve-images",
        list->version);
  }
  list->replaces = approved_by(*list);
  list->withdraws = digest_of(abandoned);
  list->version = std::max(list->version, abandoned.version) + 1;
  if (list->version == 0)
    return failure("no list number is left: found a new cluster with `keelhold recover`");
  return *list;
}

Expected<Motion> withdraw_founding(const Cluster& cluster, const Options& options, const Genesis& abandoned) {
  const Motion motion{abandoned, FoundingWithdrawal{}};
  KEELHOLD_TRY(check_concerns(motion, cluster, options.directory));
  // In its own directory that would stop a cluster that may be in use, and a slip of the hand is likelier.
  if (digest_of(abandoned) != cluster.id() || !options.motion_file.empty()) return motion;
  return failure("that motion founded the cluster in --dir: if you do mean to give it up, add --propose");
}

Expected<Motion> draft_withdrawal(const Cluster& cluster, const Options& options, const fs::path& file,
                                  const PublicKey& named) {
  const auto abandoned = load_motion(file);
  KEELHOLD_TRY(abandoned);
  if (abandoned->is_founding()) return withdraw_founding(cluster, options, abandoned->genesis);
  KEELHOLD_TRY(check_concerns(*abandoned, cluster, options.directory));
  const auto against =
      Overloaded{[](const OperatorOrder& order) -> Expected<Matter> { return order_to_spend(order.serial); },
                 [&](const ImageList& list) { return outbid(cluster, options, list); },
                 [&](const WardenList& list) { return outbid(cluster, options, list, named); },
                 [](const Upgrade& /*upgrade*/) -> Expected<Matter> {
                   return failure("an upgrade cannot be withdrawn: until it is signed, just delete it");
                 },
                 [](const auto& /*withdrawal*/) -> Expected<Matter> {
                   return failure("the withdrawal of a founding is final: found another cluster");
                 }};
  return motion_for(cluster, std::visit(against, abandoned->matter));
}

}  // namespace

void show(const Motion& motion, const Cluster* known, Output& output) {
  output.json["cluster"] = to_hex(digest_of(motion.genesis));
  output.json["signatures_missing"] = motion.missing();
  output.json["text"] = describe(motion, known);
  for (const std::string& line : describe(motion, known)) output.say("{}", line);
}

void describe_time(CLI::App& command, SetTime& set) {
  set.not_before = std::chrono::floor<std::chrono::seconds>(Clock().now());
  const auto parse = [&set](const std::string& text) {
    const std::optional<Time> time = parse_time(text);
    if (!time) throw CLI::ValidationError("--not-before", "needs a time such as 2030-01-31T12:00:00Z");
    set.not_before = *time;
  };
  command
      .add_option_function<std::string>("--not-before", parse,
                                        "The earliest time that the ledger may be set to; now by default")
      ->type_name("TIME");
}

Action set_time_command(CLI::App& command) {
  return order_action(command, describe_time);
}

Action open_accounts_command(CLI::App& command) {
  return order_action(command, describe_opening);
}

Action fund_command(CLI::App& command) {
  return order_action(command, describe_funding);
}

Action admit_gateway_command(CLI::App& command) {
  return order_action(command, describe_admission);
}

Action revoke_gateway_command(CLI::App& command) {
  return order_action(command, describe_revocation);
}

Action approve_images_command(CLI::App& command) {
  auto images = std::make_shared<fs::path>();
  command.add_option("--images", *images, "A directory with one folder for each compilation")->required();
  return motion_action(command, [images](const Cluster& cluster, const Options& options) -> Expected<Matter> {
    const ClusterDirectory directory(options.directory);
    const auto list = file_images(cluster, *images, directory.images());
    KEELHOLD_TRY(list);
    KEELHOLD_TRY(check_runnable(*list, directory.images()));
    KEELHOLD_TRY(compare_with_hosts(cluster, directory, *list));
    return *list;
  });
}

Action replace_warden_command(CLI::App& command) {
  auto seat = std::make_shared<Seat>();
  add_number(command, "--seat", *seat, "Whose warden is lost or stolen")->required();
  auto key = std::make_shared<PublicKey>();
  add_hex_option(command, "--public-key", *key,
                 "The new warden's; by default one is made here, as wardens/seatN/key.new");
  return motion_action(command, [seat, key](const Cluster& cluster, const Options& options) {
    return draft_replacement(cluster, options, *seat, *key);
  });
}

Action withdraw_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "Any copy of the abandoned motion, signed or not")->required();
  auto key = std::make_shared<PublicKey>();
  add_hex_option(command, "--public-key", *key, "For a replacement of a warden: as for replace-warden");
  return drafting_action(command, [file, key](const Cluster& cluster, const Options& options) {
    return draft_withdrawal(cluster, options, *file, *key);
  });
}

}  // namespace keelhold::cli
