#include "upgrade/conversion.hpp"

#include "execution/state_machine.hpp"
#include "storage/checkpoint_file.hpp"
#include "warden/window.hpp"

namespace keelhold {
namespace {

// A warden's state may be an old copy, or lost, so its counters leap past whatever it has used since.
constexpr u64 serial_step = 100'000'000;

// The one place where the old ledger becomes the one that replicas execute. No id is open any more.
Expected<Ledger> convert_ledger(const Cluster& cluster, const format1::Ledger& old, Time time) {
  Format1State state{.journal_size = old.journal.size(),
                     .next_serial = old.next_serial,
                     .era = old.era,
                     .time = time,
                     .institutions = cluster.genesis().opening.institutions,
                     .accounts = old.accounts.size()};
  state.account = [&](AccountId number) {
    const auto& [balance, newest_entry, institution] = old.accounts[number];
    return Format1Account{balance, newest_entry, institution};
  };
  for (const format1::Gateway& gateway : old.gateways) {
    const Format1Book book{.last_id = gateway.next_id - 1,
                           .last_payment = std::max<TransferId>(gateway.kept_below, 1) - 1,
                           .last_origin = gateway.last_origin};
    state.gateways.push_back({gateway.key, gateway.institution, gateway.revoked, gateway.admissions, book});
  }
  OpenPages roots = stored_pages(cluster, old.journal);
  while (roots.sealed() < old.journal.segments())
    roots.add(old.journal.segment_roots.leaf(roots.sealed() - old.journal.paged));
  Journal journal(std::move(roots));
  journal.append(old.journal.tail);
  return Ledger::after(cluster, state, std::move(journal));
}

// As much as the window of vulnerability needs.
Disk convert_disk(const format1::LeasedDisk& old) {
  return {.incarnation = old.incarnation,
          .place = {old.place.host, old.place.bay},
          .created = old.created,
          .leased = old.leased,
          .first_leased = old.first_leased,
          .leased_until = old.leased_until,
          .leases_span = old.leases_span};
}

void carry_over(const format1::WardenState& old, const Schedule& schedule, Time now, WardenState& state) {
  state.last_serial = old.last_serial;
  state.generation = old.generation + 1;
  state.announced = old.announced;
  state.has_regained_history = old.has_regained_history;
  state.last_incarnation = old.last_incarnation;
  state.rebuilds = old.rebuilds;
  state.resumes = old.resumes;
  state.vault = {.last_incarnation = old.vaults.last_incarnation,
                 .last_host = old.last_vault_host,
                 .rebuilds = old.vaults.rebuilds};
  state.doors = {.last_incarnation = old.doors.last_incarnation, .rebuilds = old.doors.rebuilds};
  state.crashes.count = old.crashes;
  state.latest_lease_start = old.latest_lease_start;
  state.postdated_until = old.postdated_until;
  // The old leases still count in the window of vulnerability, until they end.
  for (const auto& [exposure, harmless_at] : old.wiped) state.wiped.push_back({exposure, harmless_at});
  for (const auto& replica : old.replicas)
    record_wipe(state, convert_disk(replica), Role::replica, schedule, now);
  for (const auto& [host, bay] : old.own_bays) state.note_own_bay({host, bay});
}

}  // namespace

OpenPages stored_pages(const Cluster& cluster, const format1::Journal& journal) {
  return OpenPages::restore(TreeShape(cluster), journal.paged, journal.open_pages).value();
}

Expected<FirstState> convert_state(const Cluster& cluster, format1::Ending ending, Time time) {
  UpgradeTerms terms{.last = ending.state.header(), .time = time};
  for (const auto& [seat, incarnation, mark] : ending.intact)
    terms.logs.push_back({seat, incarnation, mark.file, mark.records});
  // So that every id up to a gateway's last has an entry that decides it.
  format1::Ledger& old = ending.state.ledger();
  for (GatewayId gateway = 0; gateway < old.gateways.size(); ++gateway)
    old.raise_floor(gateway, old.gateways[gateway].next_id, terms.last.time);
  auto ledger = convert_ledger(cluster, old, time);
  KEELHOLD_TRY(ledger);
  Roster roster;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) roster.push_back(terms.first_incarnation_of(seat));
  Snapshot pages = StateMachine::snapshot_after(terms.last, roster, *ledger);
  terms.journal_size = old.journal.size();
  terms.journal_root = old.journal.root();
  KEELHOLD_ASSERT(ledger->journal().root() == terms.journal_root);
  terms.checkpoint = digest_of(manifest_of(terms.first_height(), pages));
  return FirstState{terms, std::move(pages), std::move(old.journal)};
}

WardenState convert_warden(const Cluster& cluster, const WardenConfig& config, const UpgradeTerms& terms,
                           const std::optional<format1::WardenState>& old, Time now) {
  const WardenSettings& settings = config.settings;
  const Term term = old ? old->term : warden_of(cluster, cluster.wardens().list, settings.seat).term;
  const Incarnation none = start_of_term(term);
  WardenState state{.seat = settings.seat,
                    .last_serial = none.value,
                    .hosts = static_cast<HostId>(settings.hosts.size()),
                    .configured = known_hosts(settings),
                    .term = term,
                    .wardens = old ? old->wardens : cluster.wardens(),
                    .last_incarnation = none,
                    .vault = {.last_incarnation = none}};
  if (old) carry_over(*old, Schedule(settings, cluster.seats()), now, state);
  state.last_serial += serial_step;
  state.doors.last_incarnation = state.doors.last_incarnation + UpgradeTerms::incarnation_step;
  state.vault.last_incarnation = state.vault.last_incarnation + UpgradeTerms::incarnation_step;
  // The old disks are gone, so the seat is whole only once its processes show all that those held.
  state.vault.owed_below = terms.journal_size / cluster.segment_entries();

  // A new warden that had not seated a replica yet takes the first disk for its predecessor's.
  const Incarnation first = terms.first_incarnation_of(settings.seat);
  if (term_of(first) != term) {
    for (HostId host = 0; host < state.hosts; ++host) state.unsurveyed.push_back(host);
    return state;
  }
  state.replicas = {{.disk = {first, settings.first_replica_place()}, .seated = true}};
  state.seated = first;
  state.last_incarnation = std::max(state.last_incarnation, first);
  state.last_host = settings.first_replica_place().host;
  // The first replica waits for the hosts whose disks could show that the old release went on.
  for (HostId host = 0; host < state.hosts; ++host) {
    const auto may_have_voted = [&](const format1::LeasedDisk& disk) {
      return disk.place.host == host && disk.leased && disk.incarnation >= terms.last.roster[settings.seat];
    };
    if (host != state.last_host && settings.hosts[host].role == Role::replica &&
        (!old || std::ranges::any_of(old->replicas, may_have_voted)))
      state.unsurveyed.push_back(host);
  }
  return state;
}

}  // namespace keelhold
