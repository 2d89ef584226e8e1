#pragma once

// A cluster as a gateway sees it: one real ledger without any agreement, behind doors that a test can make
// slow, silent or dishonest.

#include "client/core/gateway.hpp"
#include "door/invitations.hpp"
#include "fakes/fake_network.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/clearing_ledger.hpp"

namespace keelhold::fakes {

class FakeService;

using Payment = MakeTransfer;

// The answer to one payment of a call.
struct TransferReply {
  std::shared_ptr<const PayRequest> call;
  std::size_t index = 0;
  PayStatus status = PayStatus::unknown;
  Verdict verdict = Verdict::invalid;
  TransferId id = 0;
  Position position = no_position;
  std::shared_ptr<const Trace> trace;
};

// Empty unless the message submits a gateway's command.
CommandBody body_of(const ToDoor& message);
// Changes a balance if the answer has one, and otherwise its position.
void falsify(Answer& answer, Amount more = 1);

// How a seat's door behaves, and every successor's after it.
struct Manners {
  Duration delay{};           // before a request is passed on, or refused
  Duration delay_if_large{};  // on top
  Duration distance{};        // as the gateways' links report it
  bool withholds = false;
  bool free_rides = false;  // passes nothing on, but is the first to answer what another door has passed on
  std::optional<RefusalReason> refuses;
  Duration retry_after{};
  // Sees all that the door sends, and may change it. False drops it.
  std::function<bool(FromDoor&)> tamper;
  std::function<void(ToDoor&)> misread;
};

// What doors do with those about their wait. The doors of 0.3.2 hold none, and greet with no usual wait.
enum class Questions : u8 { answered_at_once, held };

class FakeDoor final : public CallerLogic, public std::enable_shared_from_this<FakeDoor> {
 public:
  FakeDoor(FakeService& service, Identity identity, DoorState state);

  void on_caller_up(CallerId caller, const PublicKey& key) override;
  void on_caller_down(CallerId caller) override;
  void on_caller_message(CallerId caller, ToDoor message) override;

  // Callers are told one by one, over `spread`.
  void announce(DoorState state, Duration spread = {});
  void send(CallerId caller, FromDoor message);
  void tell_all(const FromDoor& message);

  const Identity& identity() const { return identity_; }
  FakeRuntime& runtime() { return runtime_; }

 private:
  void on_submit(CallerId caller, const Request& request);
  Duration wait();
  void on_probe(CallerId caller, const Probe& probe);
  void send_page(CallerId caller, const ReadPage& query, Time until);

  FakeService& service_;
  Identity identity_;
  DoorState state_;
  FakeRuntime runtime_;
  FakeNode node_;
  std::set<CallerId> callers_;
  Invitations invitations_;
  std::multiset<Time> arrivals_;  // of the requests that wait to be executed
};

class FakeService {
 public:
  static constexpr Amount opening_balance = 1'000'000;

  explicit FakeService(Seat seats = 4, u32 gateways = 2, Questions questions = Questions::answered_at_once);

  const Cluster& cluster() const { return keys.cluster(); }
  // In place of any that the seat has, on its next host.
  void start_door(Seat seat);
  // The successor joins, the predecessor drains for a second, and then they change places.
  void rebuild(Seat seat);
  Duration wait_to_dial(const Address& address);
  void order(Request request, std::function<void(const Answer&)> reply);
  void overhear(const Digest& request, std::function<void(const Answer&)> reply);

  ProvenEntry prove(Position position, u64 journal_size, MemberId member = 0) const;
  JointProof prove_jointly(std::span<const Position> positions) const;
  Entries walk(const WalkAccount& query) const;
  Entries find(const FindVerdict& query) const;
  PageReply page(const ReadPage& query) const;
  std::size_t count_entries(EntryType type) const;
  Amount balance_of(AccountId account) const;

  Scheduler scheduler;
  TestCluster keys;
  FakeNetwork network;
  ClearingLedger ledger;
  std::vector<Bytes> journal;
  std::vector<Manners> manners;
  const Questions questions;
  bool is_stalled = false;
  bool has_other_traffic = true;  // without it, there are blocks only when a test's gateways send
  Duration block_time = 4ms;
  Duration dated_ahead{};  // of the headers
  std::size_t requests_per_block = ~std::size_t{0};
  // Handshakes take turns on one processor, as those of `bench` do. One that is given up on still has its
  // turn.
  Duration time_per_handshake{};
  std::shared_ptr<const AttestedHeader> newest;
  // What the doors have seen.
  std::vector<u64> submits;  // by seat
  u64 probes = 0;
  u64 page_queries = 0;
  u64 connections = 0;
  std::vector<std::shared_ptr<FakeDoor>> doors;  // by seat; none while it is down

 private:
  std::shared_ptr<FakeDoor> make_door(Seat seat, DoorState state);
  void make_block();
  Result execute(const Request& request);
  void append_entries();
  Digest root_of(u64 begin, u64 end) const;

  MerkleTree tree_;
  std::array<std::vector<Position>, 2> feeds_;  // by member
  std::vector<std::vector<Position>> books_;
  Time handshakes_end_;
  std::vector<Identity> identities_;
  std::vector<std::pair<Request, std::function<void(const Answer&)>>> pending_;
  std::multimap<Digest, std::function<void(const Answer&)>> overheard_;
  std::vector<std::shared_ptr<FakeDoor>> successors_;
};

// One life of a gateway's process.
class TestGateway final : public DoorLinks {
 public:
  using OnTransfers = std::function<void(std::span<const TransferReply>)>;

  // Its own book is open. With `takes_retries`, it answers for the keys of earlier lives too.
  TestGateway(FakeService& service, Trust& trust, GatewayId id, bool takes_retries = false);
  ~TestGateway() override { runtime.stop(); }

  DoorId dial(const Address& address) override;
  void send(DoorId door, const ToDoor& message) override;
  void close(DoorId door) override;
  Duration distance(DoorId door) const override;

  Gateway* operator->() {
    runtime.wake();
    return &gateway_;
  }

  Gateway& operator*() { return *operator->(); }

  bool is_started() const { return !payer_.refusal(); }
  // As calls of up to 1,000, each under a new key. False if the payer refuses.
  bool transfer(std::span<const Payment> payments, Time deadline, OnTransfers done);
  void pay(const PayRequest& request, Time deadline, OnTransfers done);

  std::size_t open_connections() const { return connections_.size(); }

  FakeRuntime runtime;
  std::size_t most_connections = 0;

 private:
  void connect(DoorId door, const Address& address);

  FakeService& service_;
  SigningKey key_;
  FakeNode node_;
  Gateway gateway_;
  BookPayer& payer_;
  u64 keys_ = 0;
  std::map<DoorId, std::optional<ConnectionId>> connections_;  // none while a dial awaits its turn
  std::map<DoorId, Address> addresses_;
  DoorId last_door_ = 0;
};

}  // namespace keelhold::fakes
