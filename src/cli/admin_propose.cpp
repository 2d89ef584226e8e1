#include "cli/admin_propose.hpp"

#include "admin/operator_desk.hpp"
#include "base/overloaded.hpp"
#include "cli/admin_addresses.hpp"
#include "cli/admin_draft.hpp"
#include "cli/admin_officers.hpp"
#include "cli/admin_open_ledger.hpp"
#include "cli/admin_withdraw_stop.hpp"
#include "cli/options.hpp"
#include "client/socket_shell.hpp"
#include "cluster/deploy.hpp"
#include "cluster/lists_in_force.hpp"
#include "cluster/supervisor.hpp"
#include "cluster/withdrawn_numbers.hpp"
#include "os/cluster_files.hpp"
#include "protocol/limits.hpp"
#include "warden/shell/office.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

// A warden that got a term for the second time could reuse its incarnations, so the cluster itself is asked.
Expected<WardenList> present_wardens(const Cluster& cluster, const DraftOptions& options) {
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
Expected<Matter> appoint(const Cluster& cluster, const DraftOptions& options, const WardenList& present,
                         Seat seat, const PublicKey& named, const WardenList& abandoned) {
  const auto key =
      named != PublicKey{} ? named : unused_key_here(ClusterDirectory(options.directory), seat, abandoned);
  KEELHOLD_TRY(key);
  if (std::ranges::count(cluster.genesis().seats, *key, &SeatCharter::warden) > 0 ||
      std::ranges::count(present.appointments, *key, &Appointment::key) > 0 ||
      std::ranges::count(abandoned.appointments, *key, &Appointment::key) > 0) {
    return failure("key {} has been a warden's already: make a new one with `keelhold admin make-key`",
                   to_hex(*key));
  }
  const ClusterDirectory directory(options.directory);
  auto withdrawn = load_withdrawn_numbers(cluster, directory);
  KEELHOLD_TRY(withdrawn);
  const Term outranked = std::max(warden_of(cluster, abandoned, seat).term, withdrawn->terms[seat]);
  const SignedWardenList next{present.with_next(seat, *key, outranked),
                              std::vector<OperatorSignature>(cluster.genesis().operator_threshold)};
  if (warden_of(cluster, next.list, seat).term == 0)
    return failure("seat {} has no term left: found a new cluster with `keelhold recover`", seat);
  if (encoded_size(next) > limits::warden_list_bytes) {
    return failure("a lease has no room for {} replaced wardens: found a new cluster with `keelhold recover`",
                   next.list.appointments.size());
  }
  withdrawn->terms[seat] = warden_of(cluster, next.list, seat).term;
  if (!abandoned.appointments.empty()) KEELHOLD_TRY(note_withdrawn_numbers(cluster, directory, *withdrawn));
  return next.list;
}

// Whoever holds the abandoned motion can put it in force at any time, and no earlier term outranks it. So
// even a seat whose present warden is sound needs a new one.
Expected<Matter> outbid(const Cluster& cluster, const DraftOptions& options, const WardenList& abandoned,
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

Expected<Matter> outbid(const Cluster& cluster, const DraftOptions& options, const ImageList& abandoned) {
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

Expected<Motion> withdraw_founding(const Cluster& cluster, const DraftOptions& options,
                                   const Genesis& abandoned) {
  const Motion motion{abandoned, FoundingWithdrawal{}};
  KEELHOLD_TRY(check_concerns(motion, cluster, options.directory));
  // In its own directory that would stop a cluster that may be in use, and a slip of the hand is likelier.
  if (digest_of(abandoned) != cluster.id() || !options.motion_file.empty()) return motion;
  return failure("that motion founded the cluster in --dir: if you do mean to give it up, add --propose");
}

Expected<Motion> draft_withdrawal(const Cluster& cluster, const DraftOptions& options, const fs::path& file,
                                  const NewKey& named, Output& output) {
  const auto abandoned = load_motion(file);
  KEELHOLD_TRY(abandoned);
  if (abandoned->is_founding()) return withdraw_founding(cluster, options, abandoned->genesis);
  KEELHOLD_TRY(check_concerns(*abandoned, cluster, options.directory));
  const auto against = Overloaded{
      [](const NumberedMotion& order) -> Expected<Matter> { return order_to_spend(order.serial); },
      [&](const ImageList& list) { return outbid(cluster, options, list); },
      [&](const WardenList& list) { return outbid(cluster, options, list, named.key); },
      [&](const StopMotion& /*stop*/) { return outbid_stop(cluster, options, *abandoned, named, output); },
      [&](const DelegatedMotion& /*order*/) -> Expected<Matter> {
        if (abandoned->stop() != nullptr) return outbid_stop(cluster, options, *abandoned, named, output);
        return order_to_spend(abandoned->numbered()->serial);
      },
      [&](const Delegation& delegation) { return outbid_delegation(cluster, options, delegation); },
      [&](const AddressList& list) { return outbid_addresses(cluster, options, list); },
      [&](const LedgerOpening& /*opening*/) { return withdraw_opening(cluster, options); },
      [](const Upgrade& /*upgrade*/) -> Expected<Matter> {
        return failure("an upgrade cannot be withdrawn: until it is signed, just delete it");
      },
      [](const auto& /*withdrawal*/) -> Expected<Matter> {
        return failure("the withdrawal of a founding is final: found another cluster");
      }};
  return motion_for(cluster, std::visit(against, abandoned->matter));
}

}  // namespace

Expected<> check_seat(const Cluster& cluster, Seat seat) {
  if (seat < cluster.seats()) return {};
  return failure("--seat: there is no seat {}: they are 0 to {}", seat, cluster.seats() - 1);
}

Expected<Matter> draft_replacement(const Cluster& cluster, const DraftOptions& options, Seat seat,
                                   const PublicKey& named) {
  KEELHOLD_TRY(check_seat(cluster, seat));
  const auto present = present_wardens(cluster, options);
  KEELHOLD_TRY(present);
  return appoint(cluster, options, *present, seat, named, {});
}

Action approve_images_command(CLI::App& command) {
  auto images = std::make_shared<fs::path>();
  command.add_option("--images", *images, "A directory with one folder for each compilation")->required();
  return motion_action(
      command,
      [images](const Cluster& cluster, const DraftOptions& options, Output& /*output*/) -> Expected<Matter> {
        const ClusterDirectory directory(options.directory);
        const auto list = file_images(cluster, *images, directory.images());
        KEELHOLD_TRY(list);
        KEELHOLD_TRY(check_runnable(*list, directory.images(), is_drill(directory.plan())));
        KEELHOLD_TRY(compare_with_hosts(cluster, directory, *list));
        KEELHOLD_TRY(check_runs_the_ledger(cluster, directory, *list));
        return *list;
      });
}

Action replace_warden_command(CLI::App& command) {
  auto seat = std::make_shared<Seat>();
  add_number(command, "--seat", *seat, "Whose warden is lost or stolen")->required();
  auto key = std::make_shared<PublicKey>();
  add_public_key(command, *key, "The new warden's; by default one is made here, as wardens/seatN/key.new");
  return motion_action(command,
                       [seat, key](const Cluster& cluster, const DraftOptions& options, Output& /*output*/) {
                         return draft_replacement(cluster, options, *seat, *key);
                       });
}

Action withdraw_command(CLI::App& command) {
  auto file = std::make_shared<fs::path>();
  command.add_option("file", *file, "Any copy of the abandoned motion, signed or not")->required();
  auto key = std::make_shared<NewKey>();
  add_public_key(
      command, key->key,
      "For a replacement of a warden: as for replace-warden. For a revocation: the gateway's new key");
  add_rights(command, key->narrowing);
  const auto shared = std::make_shared<DraftOptions>();
  const auto draft = [file, key](const Cluster& cluster, const DraftOptions& options, Output& output) {
    return draft_withdrawal(cluster, options, *file, *key, output);
  };
  return [shared, withdraw = drafting_action(command, draft, shared)](Output& output) -> Expected<> {
    Expected<> done = withdraw(output);
    // Whoever asks again finds the work done. A proposal still fails, since it has written no file.
    if (done || !shared->motion_file.empty() || output.json.value("outcome", "") != "already") return done;
    output.say("Nothing is left to do: {}.", done.error().message);
    return {};
  };
}

}  // namespace keelhold::cli
