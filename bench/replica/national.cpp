#include "bench/replica/national.hpp"

namespace keelhold::replica_bench {
namespace {

// About what twenty minutes at that rate leave behind.
constexpr u64 aged_segments = 2048;
constexpr u16 port = 27'400;

SigningKey key_of(std::string_view name, u64 number) {
  return SigningKey(sha256({bytes_of(name), encode(number)}));
}

HostAddresses host_of(Seat seat, u32 kind, u32 host) {
  const u32 ip = (127U << 24) | ((seat + 1U) << 16) | (kind << 8) | (host + 1);
  return {{ip, port}, {ip, port + 1}};
}

}  // namespace

Cluster national_cluster(u64 accounts, LedgerVersion version) {
  Genesis genesis{.operators = {key_of("operator", 0).public_key()},
                  .operator_threshold = 1,
                  .opening = {accounts, gateways, members, 1'000'000},
                  .max_lease = 20min,
                  .segment_bits = 16,
                  .checkpoint_blocks = 4096,
                  .checkpoint_operations = 300'000};
  for (Seat seat = 0; seat < seats; ++seat) {
    SeatCharter& charter = genesis.seats.emplace_back();
    charter.warden = key_of("warden", seat).public_key();
    for (u32 host = 0; host < 3; ++host) {
      charter.replica_hosts.push_back(host_of(seat, 0, host));
      charter.vault_hosts.push_back(host_of(seat, 1, host).peers);
      charter.door_hosts.push_back(host_of(seat, 2, host));
    }
  }
  genesis.version.number = version;
  return Cluster::from(std::move(genesis)).value();
}

Identity identity_of(const Cluster& cluster, Seat seat, Incarnation incarnation, Time now) {
  const auto number = static_cast<u64>(now.time_since_epoch().count());
  const SigningKey key = key_of("process", number + seat);
  const LeaseTerms terms{.seat = seat,
                         .incarnation = incarnation,
                         .number = number,
                         .key = key.public_key(),
                         .addresses = host_of(seat, 0, static_cast<u32>(incarnation.value - 1)),
                         .starts = now,
                         .expires = now + cluster.genesis().max_lease};
  return {key, grant_lease(cluster, key_of("warden", seat), terms)};
}

StateMachine aged_state(const Cluster& cluster) {
  std::vector<PublicKey> keys;
  keys.reserve(gateways);
  for (GatewayId gateway = 0; gateway < gateways; ++gateway)
    keys.push_back(key_of("gateway", gateway).public_key());
  Format1State old = opening_state(cluster.genesis().opening, keys);
  old.journal_size = aged_segments * cluster.segment_entries();
  old.account = [entries = old.journal_size](AccountId account) {
    u64 bits = (account + 1) * 0x9e37'79b9'7f4a'7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58'476d'1ce4'e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d0'49bb'1331'11eb;
    bits ^= bits >> 31;
    return Format1Account{100'000 + (bits >> 32) % 2'000'000, (bits & 0xffff'ffff) % entries,
                          static_cast<InstitutionId>(account % members)};
  };
  OpenPages pages(TreeShape(cluster.genesis().segment_bits));
  for (u64 segment = 0; segment < aged_segments; ++segment) pages.add(sha256({encode(segment)}));
  Ledger ledger = Ledger::after(cluster, old, Journal(std::move(pages))).value();
  return StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
}

}  // namespace keelhold::replica_bench
