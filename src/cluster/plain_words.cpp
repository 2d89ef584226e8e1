// Every struct is taken apart with a structured binding, so one that gains a field does not compile until
// somebody has looked here. tests/unit/cluster then fails unless each byte of the field changes the words.

#include "base/calendar.hpp"
#include "cluster/plain_words.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "disaster/findings.hpp"
#include "os/units.hpp"

namespace keelhold {
namespace {

// An abandoned list is withdrawn by a higher number, so a motion must not use the numbers up.
constexpr u64 ordinary_number_max = 100'000;

template <class... Args>
void add(Lines& lines, fmt::format_string<Args...> format, Args&&... args) {
  lines.push_back(fmt::format(format, std::forward<Args>(args)...));
}

void append(Lines& lines, const Lines& more) {
  lines.insert(lines.end(), more.begin(), more.end());
}

void warn_if_unusual(Lines& lines, u64 number) {
  if (number > ordinary_number_max)
    add(lines, "WARNING: {} is far too high a number. This motion may be impossible to withdraw.", number);
}

std::string words_for(Time time) {
  const Duration since = time.time_since_epoch();
  if (!is_date(time)) return fmt::format("the impossible date {}", since.count());
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", utc_parts(std::chrono::floor<std::chrono::seconds>(time)),
                     (since % 1s).count());
}

std::string words_for(Duration duration) {
  return duration % 1ms == 0s ? format_duration(duration) : fmt::format("{}us", duration / 1us);
}

std::string words_for(const Address& address) {
  [[maybe_unused]] const auto& [ip, port] = address;
  return to_string(address);
}

std::string words_for(const Reference& reference) {
  const bool is_text = std::ranges::all_of(reference, [](u8 byte) { return byte <= '~'; });
  const std::string text(reference.begin(), std::ranges::find(reference, 0));
  return is_text ? fmt::format("{} ({:?})", to_hex(reference), text) : to_hex(reference);
}

std::string words_for(const OpenAccounts& open) {
  const auto& [institution, count, reference] = open;
  return fmt::format("Open {} empty accounts for institution {}, under reference {}.", count, institution,
                     words_for(reference));
}

std::string words_for(const FundAccount& fund) {
  const auto& [account, amount, reference] = fund;
  return fmt::format("CREATE {} minor units of money in account {}, under reference {}.", amount, account,
                     words_for(reference));
}

std::string words_for(const AdmitGateway& admit) {
  const auto& [gateway, institution, key] = admit;
  return fmt::format("Let the holder of key {} spend from every account of institution {}, as gateway {}.",
                     to_hex(key), institution, gateway);
}

std::string words_for_override(Position stop) {
  return fmt::format(" This OVERRIDES its stop order at journal position {}, and no later one.", stop);
}

std::string words_for(const ReadmitGateway& again) {
  const auto& [admission, stop] = again;
  return words_for(admission) + words_for_override(stop);
}

std::string words_for(const RevokeGateway& revoke) {
  const auto& [gateway] = revoke;
  return fmt::format("Shut gateway {} out.", gateway);
}

std::string words_for(const SetTime& set) {
  const auto& [not_before] = set;
  return fmt::format(
      "SET THE LEDGER'S TIME, backwards if need be, to that of the seats' clocks, but no earlier than {}. {}",
      words_for(not_before), effects_of_setting_time);
}

std::string words_for(const AddMember& add) {
  const auto& [member] = add;
  return fmt::format("Make institution {} a member, with NO net debit cap.", member);
}

std::string words_for(const SetLimits& set) {
  const auto& [member, changes] = set;
  const auto& [net_debit_cap, max_accounts, max_holds, max_returns] = changes;
  const auto number_or = [](std::optional<u64> number, const char* absent) {
    return number ? std::to_string(*number) : absent;
  };
  return fmt::format("Set the limits of institution {}: net debit cap {}, accounts {}, holds {}, returns {}.",
                     member, net_debit_cap ? number_or(*net_debit_cap, "NONE") : "unchanged",
                     number_or(max_accounts, "unchanged"), number_or(max_holds, "unchanged"),
                     number_or(max_returns, "unchanged"));
}

std::string words_for(const DefundAccount& defund) {
  const auto& [account, amount, reference] = defund;
  return fmt::format("DESTROY {} minor units of money in account {}, under reference {}.", amount, account,
                     words_for(reference));
}

std::string words_for(const ResumeMember& resume) {
  const auto& [member, suspension] = resume;
  if (suspension == no_position)
    return fmt::format("WITHDRAW every unused stop order against institution {}. It lifts no suspension.",
                       member);
  return fmt::format("Let institution {} pay again, by lifting its suspension at journal position {}.",
                     member, suspension);
}

std::string words_for(const SettleWindow& settle) {
  const auto& [window, reference] = settle;
  return fmt::format(
      "Record that window {} is SETTLED, under reference {}. Its debts no longer count against any cap.",
      window, words_for(reference));
}

std::string words_for(const RaiseVersion& raise) {
  const auto& [version] = raise;
  return fmt::format("Raise the ledger to version {}, for good. Every replica that cannot run it STOPS.",
                     version);
}

std::string words_for(const ListMember& list) {
  const auto& [member, listing] = list;
  const auto& [routing, name, inbox, envelope_key, is_inbox_only] = listing;
  return fmt::format(
      "Send all payments for routing number {:09} to institution {}, named {:?}, into its account {}. The holder of "
      "key {} reads their names and account numbers. Other members may {}pay its other accounts. Its gateways "
      "that know only version 2 of the ledger STOP following its feed.",
      routing, member, name, inbox, to_hex(envelope_key), is_inbox_only ? "NOT " : "");
}

std::string words_for(const AdmitWithRights& narrowed) {
  const auto& [admission, stop, key_rights] = narrowed;
  const auto& [gateway, institution, key] = admission;
  const auto& [rights, max_paid] = key_rights;
  const auto& [pay, answer, accounts] = rights;
  const auto may = [](bool right) { return right ? "may" : "may not"; };
  return fmt::format(
      "Let the holder of key {} read all of institution {}, as gateway {}. Under every number, it {} spend from its "
      "accounts, {}; it {} end holds and offers; and it {} open and block accounts. The institution's gateways "
      "that know only version 2 of the ledger STOP following its feed.{}",
      to_hex(key), institution, gateway, may(pay),
      max_paid ? fmt::format("with a limit of {} in each window", *max_paid) : "with NO LIMIT set", may(answer), may(accounts),
      stop == no_position ? "" : words_for_override(stop));
}

std::string words_for(const FundMember& named) {
  const auto& [member, order] = named;
  return fmt::format("{} Do nothing unless that account is institution {}'s.",
                     std::visit([](const auto& kind) { return words_for(kind); }, order), member);
}

std::string words_for_renewal(Position stop) {
  if (stop == no_position) return {};
  return fmt::format(" It RENEWS the stop at journal position {}, and voids every order that was signed to lift that.", stop);
}

std::string words_for(const SuspendMember& suspend) {
  const auto& [member, resumptions, renews] = suspend;
  return fmt::format(
      "SUSPEND institution {}, so that it can neither pay nor be paid. This is good until it is next "
      "resumed, "
      "which it has been {} times.{}",
      member, resumptions, words_for_renewal(renews));
}

std::string words_for(const StopGateway& stop) {
  const auto& [gateway, admissions, renews] = stop;
  return fmt::format(
      "SHUT gateway {} OUT, with any other that has its key. This is good until it is next admitted, and names its admission {}.{}", gateway,
      admissions, words_for_renewal(renews));
}

Lines describe(const StopMotion& stop) {
  const auto& [action] = stop;
  return {std::visit([](const auto& kind) { return words_for(kind); }, action),
          "It is a stop order, and has no number. Whoever has it and the clerk's key, or an operator's, can "
          "carry it out at ANY time."};
}

Lines describe(const NumberedMotion& order) {
  const auto& [serial, action] = order;
  if (is_to_keep_closed(order))
    return {fmt::format("WITHDRAW every order to open the ledger, by using number {} for nothing.", serial)};
  if (only_spends_serial(order))
    return {
        fmt::format("WITHDRAW any other order with number {}, by using that number for nothing.", serial)};
  return {std::visit([](const auto& kind) { return words_for(kind); }, action),
          fmt::format("It is order number {}, and can be carried out only once.", serial)};
}

Lines describe(const Delegation& delegation) {
  Lines lines{
      "DELEGATE the clearing house's orders, and DISMISS every officer and clerk who is not named here."};
  append(lines, describe_staff(delegation));
  add(lines,
      "Every order or stop order that was signed before, and has not been carried out, becomes VOID. The "
      "root keeps wardens, images, addresses, versions, foundings and delegations.");
  warn_if_unusual(lines, delegation.number);
  return lines;
}

Lines describe(const DelegatedMotion& delegated) {
  const auto& [under, order] = delegated;
  Lines lines = std::visit([](const auto& kind) { return describe(kind); }, order);
  add(lines, "It is for officers to sign, and is good only while their delegation is in force.");
  append(lines, describe_staff(under));
  return lines;
}

void add_hosts(Lines& lines, const std::vector<HostAddresses>& replica_hosts,
               const std::vector<Address>& vault_hosts, const std::vector<HostAddresses>& door_hosts) {
  for (const auto& [peers, door] : replica_hosts)
    add(lines, "  a replica host: peers at {}, door at {}", words_for(peers), words_for(door));
  for (const Address& host : vault_hosts) add(lines, "  a vault host: peers at {}", words_for(host));
  for (const auto& [peers, door] : door_hosts)
    add(lines, "  a door's bay: peers at {}, gateways at {}", words_for(peers), words_for(door));
}

Lines describe(const AddressList& list) {
  const auto& [number, seats] = list;
  Lines lines;
  add(lines,
      "Publish these ADDRESSES (list {}). Sandboxed processes may connect to them, and gateways look for "
      "doors there.",
      number);
  warn_if_unusual(lines, number);
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    const auto& [warden, replica_hosts, vault_hosts, door_hosts] = seats[seat];
    add(lines, "Seat {}'s warden is at {}.", seat, words_for(warden));
    add_hosts(lines, replica_hosts, vault_hosts, door_hosts);
  }
  return lines;
}

Lines describe(const ImageList& list) {
  const auto& [version, compilations, replaces, withdraws] = list;
  Lines lines;
  add(lines,
      "Let hosts run these programs, and no others (list {}, in place of list {}). Compare the digests with "
      "sha256sum of your own "
      "build.",
      version, replaces);
  if (withdraws)
    add(lines, "It also takes the place of the abandoned list with digest {}.", to_hex(*withdraws));
  // A list is refused unless it has all of the cluster's groups, and no other.
  int seat_groups = 0;
  for (const Compilation& one : compilations) seat_groups = std::max(seat_groups, one.seat_group + 1);
  for (const auto& [name, seat_group, programs, allocators] : compilations) {
    add(lines, "  {:?}, for seat {} and every {}th after it:", name, seat_group, seat_groups);
    for (const auto& [file, digest] : programs) add(lines, "    {}  program {:?}", to_hex(digest), file);
    for (const auto& [file, digest] : allocators) add(lines, "    {}  allocator {:?}", to_hex(digest), file);
  }
  warn_if_unusual(lines, version);
  return lines;
}

// The plan is shown as it is. A machine refuses one that has anything but its settings, each in one form.
Lines describe(const Founding& founding) {
  const auto& [settings, images] = founding;
  // The recovery's terms are among the findings, with the genesis file.
  const auto& [plan, console, recovery, left_out] = settings;
  Lines lines{"Every warden and host takes its settings from this plan:", "  | "};
  for (const char letter : plan) {
    if (letter == '\n') {
      lines.emplace_back("  | ");
    } else if (letter >= ' ' && letter <= '~' && letter != '\\') {
      lines.back() += letter;
    } else {
      lines.back() += fmt::format("\\x{:02x}", static_cast<u8>(letter));
    }
  }
  if (plan.find("allow_no_sandbox = true") != std::string::npos)
    add(lines, "FOR TRIALS ONLY: hosts may run replicas with NO SANDBOX.");
  add(lines, "The holder of key {} may ask wardens for their status, and for rebuilds.", to_hex(console));
  if (left_out) {
    add(lines, "The requests that are LEFT OUT are in the left-out.csv with sha256sum {}. Use no other.",
        to_hex(*left_out));
  }
  append(lines, describe(images));
  return lines;
}

Lines describe(const Upgrade& upgrade) {
  const auto& [terms, images] = upgrade;
  const auto& [last, logs, time, journal_size, journal_root, checkpoint] = terms;
  const auto& [height, parent, block, era, last_time, result_count, results_root, last_size, last_root, epoch,
               roster] = last;
  Lines lines{"UPGRADE the stopped cluster. Once this is signed, the old release must never run it again."};
  add(lines, "It ended at block {}, of {} in era {}, with {} entries and root {}.", height,
      words_for(last_time), era, last_size, to_hex(last_root));
  add(lines, "  That block has digest {}, and follows the header {}.", to_hex(block), to_hex(parent));
  add(lines, "  Its {} results have root {}. It leaves epoch {} with the incarnations {}.", result_count,
      to_hex(results_root), epoch, roster);
  for (const auto& [seat, incarnation, file, records] : logs) {
    add(lines, "  Seat {}'s log is intact: incarnation {}, with {} records up to file {}.", seat, incarnation,
        records, file);
  }
  add(lines, "The new journal also voids the ids that gateways skipped, and has {} entries with root {}.",
      journal_size, to_hex(journal_root));
  add(lines, "The new state has digest {}: check that with your own `upgrade --examine --motion`.",
      to_hex(checkpoint));
  add(lines, "The upgrade is dated {}.", words_for(time));
  append(lines, describe(images));
  return lines;
}

Lines describe(const WardenList& list) {
  const auto& [appointments] = list;
  Lines lines{
      "Give these seats to these wardens, and shut their earlier wardens out. The other seats keep their "
      "first."};
  for (const auto& [seat, term, key] : appointments) {
    add(lines, "  seat {}, term {}: {}", seat, term, key == nobody ? "nobody" : "key " + to_hex(key));
    warn_if_unusual(lines, term);
  }
  return lines;
}

Lines describe(const LedgerOpening& opening) {
  const auto& [position] = opening;
  return {fmt::format("OPEN the recovered ledger for payments, for good, as it stands before journal position {}.",
                      position),
          "First check that every lost dismissal, stop and limit has been repeated. Any later entry makes this "
          "order void."};
}

Lines describe(const FoundingWithdrawal& withdrawal) {
  static_assert(std::is_empty_v<std::remove_cvref_t<decltype(withdrawal)>>);
  return {
      "WITHDRAW the founding of that cluster. Whoever is given this motion refuses its genesis file for "
      "good."};
}

Lines describe(const SeatCharter& charter, Seat seat) {
  const auto& [warden, replica_hosts, vault_hosts, door_hosts, agents] = charter;
  Lines lines;
  add(lines, "Seat {}'s first warden has key {}.", seat, to_hex(warden));
  add_hosts(lines, replica_hosts, vault_hosts, door_hosts);
  for (const PublicKey& agent : agents) add(lines, "  a host's agent: key {}", to_hex(agent));
  return lines;
}

Lines describe(const HistoryPlan& history, const Cluster& cluster) {
  const auto& [seed, segments, ends] = history;
  Lines lines;
  add(lines,
      "FOR TRIALS ONLY: the journal begins with {} INVENTED transfers, which MOVE the opening balances. No "
      "gateway signed them.",
      cluster.invented_entries());
  add(lines, "  They fill {} segments, are made from seed {}, and end at {}.", segments, seed,
      words_for(ends));
  return lines;
}

Lines describe(const RecoveryTerms& terms, const Numbering& positions, u64 segment_entries) {
  const auto& [faults, version, delegation, holes] = terms;
  Lines lines;
  for (const auto& [first, last] : holes) {
    add(lines,
        "  HOLE: segments {} to {} of its history are lost, with the positions {} to {}. Those entries can never be "
        "read again, and nothing has checked the balances against the journal.",
        first, last, positions.number_of(first * segment_entries),
        positions.number_of((last + 1) * segment_entries - 1));
  }
  add(lines, "  These findings are by the lost cluster's f, which was {}.", faults);
  add(lines, "The ledger is at version {}, and is CLOSED until the root opens it.", version);
  append(lines, delegation != Delegation{} ? describe_staff(delegation)
                                           : Lines{"It has no officers, so the root gives every order."});
  return lines;
}

// All of a Descent that depends on the recovery's date.
Lines describe_leaps(const Descent& descent) {
  Lines lines;
  if (descent.renumbering.date != Time{}) {
    add(lines, "Its numbers leap to the date {}. That must be later than the lost cluster ever ran.",
        words_for(descent.renumbering.date));
  }
  for (const auto& [index, position] : descent.renumbering.positions.leaps)
    add(lines, "After {} entries, positions go on from {}.", index, position);
  add(lines, "With all its leaps, the journal has root {}, and the ledger digest {}.",
      to_hex(descent.journal_root), to_hex(descent.ledger));
  return lines;
}

Lines describe_findings(const Descent& descent, const Thresholds& thresholds, bool has_holes) {
  const auto& [origin, parent, ledger, time, journal_size, journal_root, proved_size, survivors, trusted,
               accepted, flaws, renumbering] = descent;
  Lines lines;
  add(lines, "The ledger is recovered from cluster {}: {} entries, with root {}.", to_hex(parent),
      journal_size, to_hex(descent.found_root()));
  add(lines, "  It began in cluster {}.", to_hex(origin));
  if (origin != parent) {
    add(lines,
        "  The lost cluster was itself recovered, and what follows is about its own life. Whatever its "
        "founding motion gave up is still missing.");
  }
  add(lines,
      "  Its time is {}. If that is in the future, every new entry is misdated until `admin set-time`.",
      words_for(time));
  add(lines, "  Its balances, keys and ids have digest {}: compare that with your own `recover --examine`.",
      to_hex(descent.found_ledger()));
  add(lines, "  Replicas' logs of {} of {} seats survived: {}.", survivors.size(), thresholds.seats(), survivors);
  for (const auto& [seat, kind] : flaws)
    add(lines, "  NOT {}: {}.", kind == LogFlaw::Kind::unwitnessed ? "checked" : "intact",
        to_string(LogFlaw{seat, kind}));
  add(lines, "  Proved: the first {} entries, on which {} seats agree.", proved_size, thresholds.weak_quorum());
  if (trusted)
    add(lines, "  Seat {} is TRUSTED: it is believed without proof, and overrules the others.", *trusted);
  if (!accepted.empty()) {
    add(lines,
        "  The locks of seats {} are ACCEPTED without proof. If one was broken into, the entries that are "
        "not "
        "proved may pay a transfer and its replacement.",
        accepted);
  }
  if (const u64 rest = journal_size - proved_size; rest > 0) {
    add(lines, "  NOT proved: the last {}. {}", rest,
        trusted ? "They rest on the word of that seat, which could have forged them."
                : "Those that this recovery did not add were in flight. Their senders did send them, but may "
                  "have been told otherwise.");
  }
  if (!renumbering.is_empty()) {
    add(lines,
        "  The recovery and void_ids entries at the end are its own, so that no lost position, account "
        "number or id is given out again. So is any delegation that the disks lacked, and any raise of the version.");
    add(lines, "  The numbers of lost settlement windows ARE given out again. Before you pay or settle another, compare its nets with what was already paid.");
  }
  const std::string_view where = has_holes ? "in the balances, though those in a HOLE are not in the journal" : "here";
  // To trust one seat is to overrule any other that is ahead of it.
  const std::vector<Seat> intact = trusted ? std::vector<Seat>{} : intact_logs(survivors, flaws);
  if (const std::vector<Seat> witnessed = witnessed_logs(intact, flaws); witnessed.size() >= thresholds.quorum()) {
    add(lines,
        "  Complete: unless more than {} of seats {} were broken into or rolled back, every saved transfer "
        "is {}.",
        thresholds.f(), witnessed, where);
    return lines;
  }
  add(lines,
      "  NOT known: whether all that was saved from position {} on is here. Whatever is not is GIVEN UP. "
      "Have "
      "gateways compare their records, and repeat the last revocations.",
      proved_size > 0 ? renumbering.positions.number_of(proved_size - 1) + 1 : 0);
  if (intact.size() >= thresholds.blocking_set()) {
    add(lines,
        "  If {} of the logs of seats {} are honest and were in use to the end, every saved transfer is "
        "{}.",
        thresholds.blocking_set(), intact, where);
  }
  return lines;
}

}  // namespace

Lines describe_staff(const Delegation& delegation) {
  const auto& [number, officers, threshold, clerk] = delegation;
  Lines lines;
  add(lines, "Under {}, any {} of these {} officers can give every order, and so create money:",
      number > 0 ? fmt::format("delegation {}", number) : "the genesis file", threshold, officers.size());
  for (std::size_t index = 0; index < officers.size(); ++index)
    add(lines, "  officer {}: key {}", index, to_hex(officers[index]));
  add(lines, "Each of them may read the whole journal and close windows. So may the clerk, with key {}.",
      to_hex(clerk));
  return lines;
}

Lines describe(const Descent& descent, const Cluster& cluster, const std::optional<RecoveryTerms>& terms) {
  if (!terms) {
    Lines lines = describe_findings(descent, cluster, false);
    add(lines, "  That holds if the lost cluster's f was {}, and no segment of its history is lost.", cluster.f());
    return lines;
  }
  const Thresholds lost = Thresholds::of(cluster.seats(), terms->faults).value_or(cluster.thresholds());
  Lines lines = describe_findings(descent, lost, !terms->holes.empty());
  append(lines, describe(*terms, descent.renumbering.positions, cluster.segment_entries()));
  return lines;
}

Lines describe(const Cluster& cluster, const std::optional<RecoveryTerms>& terms) {
  const auto& [salt, faults, seats, operators, operator_threshold, opening, max_lease, min_handover_gap,
               segment_bits, checkpoint_blocks, checkpoint_operations, gateway_keys, clerk, descent, invented, version] =
      cluster.genesis();
  const auto& [accounts, gateways, institutions, balance] = opening;
  Lines lines;
  add(lines, "Cluster {} has {} seats, of which {} may be faulty.", to_hex(cluster.id()), seats.size(),
      cluster.f());
  if (faults.f) add(lines, "Beside those, {} may be down or slow.", cluster.spares());
  add(lines, "Its salt, which ties that id to the plan and images of its founding, is {}.", to_hex(salt));
  add(lines, "It is run by any {} of these {} operators:", operator_threshold, operators.size());
  for (std::size_t index = 0; index < operators.size(); ++index)
    add(lines, "  operator {}: key {}", index, to_hex(operators[index]));
  add(lines, "Its clerk, who may read the whole journal, has key {}.", to_hex(clerk));
  for (Seat seat = 0; seat < cluster.seats(); ++seat) append(lines, describe(seats[seat], seat));
  add(lines, "A lease lasts at most {}. Two rebuilds of one seat are at least {} apart.",
      words_for(max_lease), words_for(min_handover_gap));
  add(lines, "A segment has {} entries. A checkpoint is made at least every {} blocks or {} operations.",
      u64{1} << segment_bits, checkpoint_blocks, checkpoint_operations);
  add(lines, "The ledger opened with {} accounts of {} institutions, each holding {}.", accounts,
      institutions, balance);
  add(lines, "It opened at version {} of its rules.", version.number);
  add(lines, "It opened with {} gateways, whose gateway-public-keys has sha256sum {}.", gateways,
      to_hex(gateway_keys));
  append(lines, invented ? describe(*invented, cluster) : Lines{"Its journal began empty."});
  if (descent || terms) append(lines, describe(descent.value_or(Descent{}), cluster, terms));
  if (descent && !descent->renumbering.is_empty()) append(lines, describe_leaps(*descent));
  return lines;
}

Lines describe(const Motion& motion, const Cluster* known) {
  const auto& [genesis, matter, signatures] = motion;
  const Cluster cluster = motion.cluster();
  Lines lines;
  if (motion.is_founding()) {
    add(lines, "This motion FOUNDS a cluster.");
    append(lines, describe(cluster, motion.recovery_terms()));
  } else {
    add(lines, "This motion is for cluster {}.", to_hex(digest_of(genesis)));
  }
  append(lines, std::visit([](const auto& kind) { return describe(kind); }, matter));
  if (!motion.is_founding() && (known == nullptr || known->id() != cluster.id())) {
    add(lines, "The motion brings this genesis file, which is not known to be your own (see --dir):");
    for (const std::string& line : describe(cluster)) add(lines, "  {}", line);
  }
  if (known != nullptr && known->genesis().operators != genesis.operators) {
    add(lines, "It CHANGES THE OPERATORS. Only signatures by keys that stay count towards that.");
    for (const PublicKey& key : known->genesis().operators) {
      if (std::ranges::count(genesis.operators, key) == 0)
        add(lines, "  Key {} is no operator's any more.", to_hex(key));
    }
    for (const PublicKey& key : genesis.operators) {
      if (std::ranges::count(known->genesis().operators, key) == 0)
        add(lines, "  Key {} is a new operator's.", to_hex(key));
    }
  }
  std::vector<u16> signers;
  signers.reserve(signatures.size());
  for (const OperatorSignature& signature : signatures) signers.push_back(signature.index);
  add(lines, "Signed by {} {}: {}.", motion.under().number > 0 ? "officers" : "operators", signers,
      motion.missing(known) == 0 ? "that is enough"
                                 : fmt::format("{} more must sign", motion.missing(known)));
  return lines;
}

}  // namespace keelhold
