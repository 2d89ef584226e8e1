#pragma once

#include "fakes/scheduler.hpp"
#include "protocol/lease.hpp"
#include "protocol/request.hpp"
#include "protocol/result.hpp"

namespace keelhold::fakes {

struct ClusterShape {
  Seat seats = 4;
  u16 replica_hosts = 3;  // of each seat
  u16 vault_hosts = 3;
  u16 operators = 3;
  u16 operator_threshold = 2;
  Opening opening{.accounts = 16, .gateways = 4, .institutions = 2, .balance = 1000};
  Duration max_lease = 20min;
  Duration min_handover_gap = 1s;
  u8 segment_bits = 4;
  u64 checkpoint_blocks = 16;
  u64 checkpoint_operations = 256;
  u16 door_hosts = 0;  // of each seat, with one bay each
  u64 remembered_calls = limits::remembered_calls;
  LedgerVersion opening_version = newest_ledger_version;
  std::optional<std::size_t> faults;  // by default the most that fit

  Thresholds thresholds() const { return Thresholds::of(seats, faults).value(); }
};

// The same name and number always give the same key.
SigningKey test_key(std::string_view name, u64 number = 0);

// For tests of sizes. It may be over every limit.
GatewayRequest unsigned_request(std::size_t transfers, std::size_t reads = 0);

// A genesis together with every key behind it.
class TestCluster {
 public:
  explicit TestCluster(const ClusterShape& shape = {});

  const Cluster& cluster() const { return cluster_; }

  static SigningKey warden_key(Seat seat) { return test_key("warden", seat); }
  static SigningKey later_warden_key(Seat seat, Term term) {
    return test_key(fmt::format("warden {}", seat), term);
  }
  static SigningKey operator_key(u16 index) { return test_key("operator", index); }
  static SigningKey gateway_key(GatewayId gateway) { return test_key("gateway", gateway); }
  std::vector<PublicKey> gateway_keys() const;

  // A process under the longest lease from `now`. Its key and its host follow from the arguments.
  Identity identity(Seat seat, Role role = Role::replica, Incarnation incarnation = {1},
                    Time now = start_of_time) const;

  // Endorsed by the first f + 1 seats' identity().
  AttestedHeader attest(const BlockHeader& header) const;

  // `before`, with later_warden_key() as the seat's next warden.
  SignedWardenList replace_warden(Seat seat, const WardenList& before = {}) const;

  // A call in the gateway's own book, under a new key. Its `read_to` of 0 is right until the ring turns over,
  // unless the book has older ids.
  Call call(BookId book, std::vector<CallOperation> operations, TransferId read_to = 0);

  // Each of the next four takes a new nonce. The opening's gateways start with 0 admissions.
  GatewayRequest request(GatewayId gateway, std::vector<CallOperation> operations);  // one call()
  GatewayRequest read_request(GatewayId gateway, std::vector<LedgerRead> reads);
  GatewayRequest body_request(GatewayId gateway, const CommandBody& body, u64 admissions = 0);
  ClerkRequest clerk_request(const ClerkAction& action);  // signed by the first operator

  NumberedRequest request(const NumberedCommand& command) const;
  StopRequest request(const StopCommand& command) const;
  HandoverRequest request(const HandoverOrder& order) const;

 private:
  std::vector<OperatorSignature> operators_sign(const Digest& subject) const;

  Cluster cluster_;
  Random nonces_{0};
};

}  // namespace keelhold::fakes
