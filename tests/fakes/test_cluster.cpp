#include "fakes/test_cluster.hpp"

namespace keelhold::fakes {
namespace {

constexpr u16 peer_port = 7000;
constexpr u16 door_port = 7001;

// 10.seat.role.host
u32 host_ip(Seat seat, Role role, u16 host) {
  return (10U << 24) | (u32{seat} << 16) | (static_cast<u32>(role) << 8) | (host + 1U);
}

HostAddresses door_host(Seat seat, u16 host) {
  const u32 ip = host_ip(seat, Role::door, host);
  return {{ip, peer_port}, {ip, door_port}};
}

std::vector<PublicKey> opening_keys(const Opening& opening) {
  std::vector<PublicKey> keys;
  for (GatewayId gateway = 0; gateway < opening.gateways; ++gateway)
    keys.push_back(TestCluster::gateway_key(gateway).public_key());
  return keys;
}

Cluster make_cluster(const ClusterShape& shape) {
  Genesis genesis{.faults = StatedFaults::of(shape.thresholds()),
                  .operator_threshold = shape.operator_threshold,
                  .opening = shape.opening,
                  .max_lease = shape.max_lease,
                  .min_handover_gap = shape.min_handover_gap,
                  .segment_bits = shape.segment_bits,
                  .checkpoint_blocks = shape.checkpoint_blocks,
                  .checkpoint_operations = shape.checkpoint_operations};
  for (u16 index = 0; index < shape.operators; ++index) {
    genesis.operators.push_back(TestCluster::operator_key(index).public_key());
  }
  for (Seat seat = 0; seat < shape.seats; ++seat) {
    SeatCharter& charter = genesis.seats.emplace_back();
    charter.warden = TestCluster::warden_key(seat).public_key();
    for (u16 host = 0; host < shape.replica_hosts; ++host) {
      const u32 ip = host_ip(seat, Role::replica, host);
      charter.replica_hosts.push_back({{ip, peer_port}, {ip, door_port}});
    }
    for (u16 host = 0; host < shape.vault_hosts; ++host) {
      charter.vault_hosts.push_back({host_ip(seat, Role::vault, host), peer_port});
    }
    for (u16 host = 0; host < shape.door_hosts; ++host) charter.door_hosts.push_back(door_host(seat, host));
  }
  genesis.version = {shape.opening_version};
  genesis.gateway_keys = sha256({encode(opening_keys(shape.opening))});
  auto cluster = Cluster::from(std::move(genesis));
  KEELHOLD_ASSERT(cluster.has_value());
  cluster->set_remembered_calls(shape.remembered_calls);
  return std::move(*cluster);
}

}  // namespace

SigningKey test_key(std::string_view name, u64 number) {
  return SigningKey(sha256({bytes_of(name), encode(number)}));
}

GatewayRequest unsigned_request(std::size_t transfers, std::size_t reads) {
  CommandBody body{.reads = std::vector<LedgerRead>(reads)};
  if (transfers > 0) body.calls.push_back({.operations = std::vector<CallOperation>(transfers)});
  return {{.operations = static_cast<u16>(transfers + reads), .body = encode(body)}};
}

TestCluster::TestCluster(const ClusterShape& shape) : cluster_(make_cluster(shape)) {}

std::vector<PublicKey> TestCluster::gateway_keys() const {
  return opening_keys(cluster_.genesis().opening);
}

Identity TestCluster::identity(Seat seat, Role role, Incarnation incarnation, Time now) const {
  const SeatCharter& charter = cluster_.genesis().seats[seat];
  const u64 turn = (incarnation - 1).value;
  const SigningKey key = test_key(fmt::format("process {} {} {}", seat, static_cast<int>(role), incarnation),
                                  static_cast<u64>(now.time_since_epoch().count()));
  const LeaseTerms terms{
      .seat = seat,
      .role = role,
      .slot = static_cast<u8>(role == Role::door ? 1 : 0),
      .incarnation = incarnation,
      .number = static_cast<u64>(now.time_since_epoch().count()),
      .key = key.public_key(),
      .addresses = role == Role::door ? door_host(seat, 0)
                   : role == Role::replica
                       ? charter.replica_hosts[turn % charter.replica_hosts.size()]
                       : HostAddresses{charter.vault_hosts[turn % charter.vault_hosts.size()]},
      .starts = now,
      .expires = now + cluster_.genesis().max_lease};
  return {key, grant_lease(cluster_, warden_key(seat), terms)};
}

AttestedHeader TestCluster::attest(const BlockHeader& header) const {
  AttestedHeader attested{header};
  for (Seat seat = 0; seat < cluster_.weak_quorum(); ++seat) {
    attested.endorsements.push_back(identity(seat).endorse(cluster_, digest_of(header)));
  }
  return attested;
}

SignedWardenList TestCluster::replace_warden(Seat seat, const WardenList& before) const {
  const Term term = warden_of(cluster_, before, seat).term + 1;
  SignedWardenList wardens{before.with_next(seat, later_warden_key(seat, term).public_key())};
  wardens.signatures = operators_sign(digest_of(wardens.list));
  return wardens;
}

std::vector<OperatorSignature> TestCluster::operators_sign(const Digest& subject) const {
  std::vector<OperatorSignature> signatures;
  for (u16 index = 0; index < cluster_.genesis().operator_threshold; ++index) {
    signatures.push_back({index, cluster_.sign(operator_key(index), subject)});
  }
  return signatures;
}

Call TestCluster::call(BookId book, std::vector<CallOperation> operations, TransferId read_to) {
  return {.book = book, .key = nonces_.bytes<16>(), .read_to = read_to, .operations = std::move(operations)};
}

GatewayRequest TestCluster::request(GatewayId gateway, std::vector<CallOperation> operations) {
  return body_request(gateway, {.calls = {call(gateway, std::move(operations))}});
}

GatewayRequest TestCluster::read_request(GatewayId gateway, std::vector<LedgerRead> reads) {
  return body_request(gateway, {.reads = std::move(reads)});
}

GatewayRequest TestCluster::body_request(GatewayId gateway, const CommandBody& body, u64 admissions) {
  const SigningKey key = gateway_key(gateway);
  GatewayCommand command{
      .gateway = gateway, .key = key.public_key(), .nonce = nonces_.bytes<16>(), .admissions = admissions};
  command.set_body(body);
  return {command, cluster_.sign(key, digest_of(command))};
}

ClerkRequest TestCluster::clerk_request(const ClerkAction& action) {
  const SigningKey key = operator_key(0);
  const ClerkCommand command = clerk_command(key.public_key(), nonces_.bytes<16>(), action);
  return {command, cluster_.sign(key, digest_of(command))};
}

NumberedRequest TestCluster::request(const NumberedCommand& command) const {
  return {command, operators_sign(command.digest())};
}

StopRequest TestCluster::request(const StopCommand& command) const {
  return {command, operators_sign(digest_of(command))};
}

HandoverRequest TestCluster::request(const HandoverOrder& order) const {
  return {order, cluster_.sign(warden_key(order.seat), digest_of(order))};
}

}  // namespace keelhold::fakes
