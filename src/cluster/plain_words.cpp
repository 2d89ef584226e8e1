#include "cluster/plain_words.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "base/overloaded.hpp"
#include "io/units.hpp"

namespace keelhold {
namespace {

template <class... Args>
void add(Lines& lines, fmt::format_string<Args...> format, Args&&... args) {
  lines.push_back(fmt::format(format, std::forward<Args>(args)...));
}

void append(Lines& lines, const Lines& more) {
  lines.insert(lines.end(), more.begin(), more.end());
}

std::string words_for(Time time) {
  const Duration since = time.time_since_epoch();
  if (!is_date(time)) return fmt::format("the impossible date {}", since.count());
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", fmt::gmtime(std::time_t{since / 1s}),
                     (since % 1s).count());
}

std::string words_for(const OperatorAction& action) {
  return std::visit(
      Overloaded{
          [](const OpenAccounts& open) {
            return fmt::format("Open {} empty accounts for institution {}, under reference {}.", open.count,
                               open.institution, to_hex(open.reference));
          },
          [](const FundAccount& fund) {
            return fmt::format("CREATE {} minor units of money in account {}, under reference {}.",
                               fund.amount, fund.account, to_hex(fund.reference));
          },
          [](const AdmitGateway& admit) {
            return fmt::format(
                "Let the holder of key {} spend from every account of institution {}, as gateway {}.",
                to_hex(admit.key), admit.institution, admit.gateway);
          },
          [](const RevokeGateway& revoke) { return fmt::format("Shut gateway {} out.", revoke.gateway); },
          [](const SetTime& set) {
            return fmt::format(
                "SET THE LEDGER'S TIME, backwards if need be, to that of the seats' clocks, but no earlier "
                "than {}. "
                "Every deadline in the ledger then counts as passed.",
                words_for(set.not_before));
          }},
      action);
}

Lines describe(const OperatorOrder& order) {
  return {words_for(order.action),
          fmt::format("It is order number {}, and can be carried out only once.", order.serial)};
}

Lines describe(const ImageList& list) {
  Lines lines;
  add(lines,
      "Let hosts run these programs, and no others (list {}). Compare the digests with sha256sum of your own "
      "build.",
      list.version);
  for (const Variant& variant : list.variants) {
    add(lines, "  {:?}  keelhold-replica {}", variant.name, to_hex(variant.replica));
    add(lines, "  {:?}  keelhold-vault   {}", variant.name, to_hex(variant.vault));
  }
  return lines;
}

Lines describe(const WardenList& list) {
  Lines lines{
      "Give these seats to these wardens, and shut their earlier wardens out. The other seats keep their "
      "first."};
  for (const Appointment& one : list.appointments)
    add(lines, "  seat {}, term {}: key {}", one.seat, one.term, to_hex(one.key));
  return lines;
}

}  // namespace

Lines describe(const Descent& descent, std::size_t seats) {
  const std::size_t f = (seats - 1) / 3;
  Lines lines;
  add(lines, "The ledger is recovered from cluster {}: {} entries, with root {}.", to_hex(descent.parent),
      descent.journal_size, to_hex(descent.journal_root));
  add(lines, "  Its balances, keys and ids have digest {}: compare that with your own `recover --examine`.",
      to_hex(descent.ledger));
  add(lines, "  Replicas' logs of {} of {} seats survived: {}.", descent.survivors.size(), seats,
      descent.survivors);
  add(lines, "  Proved: the first {} entries, on which {} seats agree.", descent.proved_size, f + 1);
  if (const u64 rest = descent.journal_size - descent.proved_size; rest > 0) {
    add(lines, "  NOT proved: the last {}. {}", rest,
        descent.trusted
            ? fmt::format("They rest on the word of seat {}, which could have forged them.", *descent.trusted)
            : "They were in flight. Their senders did send them, but may have been told otherwise.");
  }
  // To trust one seat is to overrule any other that is ahead of it.
  if (descent.survivors.size() > f && !descent.trusted) {
    add(lines, "  If {} of those logs are honest and were in use to the end, every saved transfer is here.",
        f + 1);
  } else {
    add(lines,
        "  NOT known: whether later transfers were saved. Have gateways compare "
        "their records, and repeat the last revocations.");
  }
  return lines;
}

Lines describe(const Cluster& cluster) {
  const Genesis& genesis = cluster.genesis();
  const Opening& opening = genesis.opening;
  Lines lines;
  add(lines, "Cluster {} has {} seats, of which {} may be faulty.", to_hex(cluster.id()), cluster.seats(),
      cluster.f());
  add(lines, "It is run by any {} of these {} operators:", genesis.operator_threshold,
      genesis.operators.size());
  for (std::size_t index = 0; index < genesis.operators.size(); ++index)
    add(lines, "  operator {}: key {}", index, to_hex(genesis.operators[index]));
  add(lines, "Its clerk, who may read the whole journal, has key {}.", to_hex(genesis.clerk));
  add(lines, "Its first wardens, whose leases last at most {}:", format_duration(genesis.max_lease));
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    std::vector<std::string> doors;
    for (const HostAddresses& host : genesis.seats[seat].replica_hosts) doors.push_back(to_string(host.door));
    add(lines, "  seat {}: key {}, doors at {}", seat, to_hex(genesis.seats[seat].warden),
        fmt::join(doors, " "));
  }
  add(lines, "The ledger opened with {} accounts of {} institutions, each holding {}.", opening.accounts,
      opening.institutions, opening.balance);
  add(lines, "It opened with {} gateways, whose gateway-public-keys has sha256sum {}.", opening.gateways,
      to_hex(genesis.gateway_keys));
  if (genesis.descent) append(lines, describe(*genesis.descent, cluster.seats()));
  return lines;
}

Lines describe(const Motion& motion) {
  const Cluster cluster = motion.cluster();
  Lines lines;
  if (motion.is_founding()) {
    add(lines, "This motion FOUNDS a cluster.");
    append(lines, describe(cluster));
  } else {
    add(lines, "This motion is for cluster {}.", to_hex(cluster.id()));
  }
  append(lines, std::visit([](const auto& matter) { return describe(matter); }, motion.matter));
  std::vector<u16> signers;
  signers.reserve(motion.signatures.size());
  for (const OperatorSignature& signature : motion.signatures) signers.push_back(signature.index);
  add(lines, "Signed by operators {}: {}.", signers,
      motion.missing() == 0 ? "that is enough" : fmt::format("{} more must sign", motion.missing()));
  return lines;
}

}  // namespace keelhold
