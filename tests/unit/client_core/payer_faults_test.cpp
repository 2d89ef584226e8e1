// Callers send each attempt to a random one of three payers, while those fail. The record of what the callers
// were told is then checked against the journal.

#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

struct Told {
  PayRequest request;
  PayAnswer answer;
};

class FaultRun {
 public:
  FaultRun(u64 seed, LedgerVersion version)
      : world_(random_ring(seed), seed, version),
        random_(world_.scheduler.random()),
        shares_(random_.percent(30)) {
    world_.doors = {.withheld_percent = random_.below(10),
                    .max_withheld = random_.one_of<Duration>({50ms, 2s}),
                    .replayed_percent = random_.below(50),
                    .short_page_percent = random_.below(60)};
    for (std::size_t machine = 0; machine < machines; ++machine) start(machine);
  }

  void run(u64 steps) {
    for (; steps > 0; --steps) {
      world_.scheduler.run_for(random_.per_mille(5) ? 70s : random_.between(0ms, 30ms));
      if (random_.percent(6)) fail(random_.below(machines));
      if (random_.percent(is_revoked_ ? 10 : 1)) toggle_admission();
      for (u64 burst = random_.percent(3) ? 20 : 1; burst > 0; --burst) attempt();
    }
    if (is_revoked_) toggle_admission();
    finish();
    for (const Told& told : record_) check(told);
    check_journal();
  }

 private:
  static constexpr std::size_t machines = 3;

  // One run in six has a ring that never turns.
  static u64 random_ring(u64 seed) { return seed % 6 < 5 ? seed % 6 : limits::remembered_calls; }

  MemoryFiles& disk(std::size_t machine) { return disks_[shares_ && machine == 1 ? 0 : machine]; }

  void start(std::size_t machine) {
    ProcessOptions options{.signer = machine == 2 ? 3U : 0U, .skew = random_.between(-20s, 20s)};
    options.payer.files = {random_.between(1, 12), random_.between(10ms, 1s)};
    if (random_.percent(30)) options.payer.reach = random_.between(1s, 2min);
    processes_[machine].emplace(world_, random_.percent(20) ? nullptr : &disk(machine), options);
    processes_[machine]->max_in_flight = random_.between(1, 8);
  }

  void fail(std::size_t machine) {
    MemoryFiles& files = disk(machine);
    const std::vector<std::string> names = files.names();
    switch (random_.below(11)) {
      case 0:
        processes_[machine]->cut_off_until = world_.scheduler.now() + random_.between(10ms, 3s);
        return;
      case 1:
        return processes_[machine]->runtime.pause_for(random_.between(10ms, 3s));
      case 2:
        return backup_.copy_from(files);
      case 3:
        if (names.empty()) return;
        if (const std::string& name = random_.pick(names); !files.peek(name)->empty()) {
          files.flip_bit(name, random_.below(files.peek(name)->size() * 8));
        }
        return;
      case 4:
        if (!names.empty()) std::ignore = files.remove(random_.pick(names));
        return;
      case 5:
        files.wipe();
        break;
      case 6:
        files.copy_from(backup_);
        break;
      case 7:
        std::ignore = files.sync_names();
        files.cut_power(random_);
        break;
      case 8:
      case 9:
        return back_up(*processes_[machine]);
      default:
        break;
    }
    start(machine);
  }

  // Calls wait between their look-up and their signing, while the cache grows.
  void back_up(PayerProcess& process) {
    process.max_in_flight = 0;
    process.runtime.post(random_.between(100ms, 3s), [&process] { process.max_in_flight = 4; });
  }

  void toggle_admission() {
    is_revoked_ ? world_.admit(0) : world_.revoke(0);
    is_revoked_ = !is_revoked_;
  }

  std::vector<CallOperation> random_operations() {
    if (random_.percent(8)) return {CancelKey{}};
    std::vector<CallOperation> operations(random_.percent(25) ? random_.between(2, 12) : 1);
    for (CallOperation& operation : operations) operation = transfer_of(random_.below(6));  // 0 is declined
    return operations;
  }

  // Its reference tells it from all others.
  CallOperation marked_transfer() {
    MakeTransfer transfer{.debit = 0, .credit = 1, .amount = 1};
    encode_at(transfer.reference.data(), ++marks_);
    return transfer;
  }

  void attempt() {
    const std::size_t machine = random_.below(machines);
    if (is_revoked_ && machine != 2 && random_.percent(50)) {
      const CallOperation theft = marked_transfer();
      thefts_.insert(std::get<MakeTransfer>(theft).reference);
      return send(machine, {.key = fmt::format("theft-{}", marks_), .operations = {theft}});
    }
    if (random_.percent(15)) {
      const CallOperation once = marked_transfer();
      return send(machine, {.key = dated_key(world_.scheduler.now(), {1, marks_}), .operations = {once}});
    }
    if (requests_.empty() || random_.percent(35)) {
      const Time date = world_.scheduler.now() + random_.between(-90s, 90s);
      std::vector<CallOperation> operations = random_operations();
      requests_.push_back(
          {random_.percent(50) ? uuid_v7(date, requests_.size()) : fmt::format("key-{}", requests_.size()),
           operations.size() > 1 && random_.percent(30), std::move(operations)});
    }
    const u64 age =
        random_.below(random_.percent(70) ? std::min<u64>(3, requests_.size()) : requests_.size());
    PayRequest request = requests_[requests_.size() - 1 - age];
    if (random_.percent(10)) request = {request.key, false, random_operations()};
    if (request.operations.size() > 1 && random_.percent(10)) request.atomic = !request.atomic;
    send(machine, request);
  }

  void send(std::size_t machine, const PayRequest& request) {
    if (processes_[machine]->runtime.paused()) return;
    processes_[machine]->begin(
        request, random_.one_of<Duration>({5ms, 200ms, 20s}),
        [this, request](const PayAnswer& answer) { record_.push_back({request, answer}); });
  }

  // With no more failures, each payer by itself gives every key a final answer.
  void finish() {
    world_.scheduler.run_for(2min);
    for (std::optional<PayerProcess>& process : processes_) {
      ASSERT_FALSE(process->payer.refusal());
      for (const PayRequest& request : requests_) {
        record_.push_back({request, process->pay(request, 2min)});
        ASSERT_LE(record_.back().answer.status, PayStatus::already_decided) << request.key;
      }
    }
    world_.scheduler.run_for(1min);
  }

  void check(const Told& told) {
    const auto& [request, answer] = told;
    ASSERT_NE(answer.status, PayStatus::malformed);
    if (answer.status > PayStatus::already_decided) return;
    SCOPED_TRACE(request.key);
    const Position position = world_.calls_with(request.key).at(0);
    const Entry first = world_.ledger->entry_at(position);
    std::vector<CallOperation> operations;
    for (u16 index = 0; index < first.first.count; ++index) {
      operations.push_back(operation_of(world_.ledger->entry_at(position + index)).value());
    }
    const std::vector<CallOperation> cancellation{CancelKey{}};
    const bool is_same = operations == request.operations && first.first.atomic == request.atomic;
    const PayStatus expected = operations == cancellation           ? PayStatus::discarded
                               : is_same                            ? PayStatus::decided
                               : request.operations == cancellation ? PayStatus::already_decided
                                                                    : PayStatus::other_contents;
    ASSERT_EQ(answer.status, expected);
    if (expected > PayStatus::discarded) return;
    const CallResult& result = answer.result;
    ASSERT_EQ(std::tie(result.id, result.position, result.count, result.time),
              std::tuple(first.first.id, world_.ledger->state().positions().number_of(position),
                         first.first.count, first.time));
    for (u16 index = 0; index < result.count; ++index) {
      ASSERT_EQ(result.verdict_of(index), world_.ledger->entry_at(position + index).verdict);
    }
    ASSERT_TRUE(answer.is_replay || told_as_new_.insert(position).second);
  }

  void check_journal() {
    std::set<KeyDigest> keys;
    std::set<Reference> marks;
    for (Position position = 0; position < world_.ledger->journal().size(); ++position) {
      const Entry entry = world_.ledger->entry_at(position);
      if (!entry.first.is_of_call() || entry.first.index != 0) continue;
      ASSERT_TRUE(keys.insert(entry.first.key).second) << "a key is used again at " << position;
      ASSERT_TRUE(entry.reference == Reference{} || marks.insert(entry.reference).second);
      ASSERT_FALSE(thefts_.contains(entry.reference)) << "what came during a revocation is paid";
    }
    EXPECT_GE(keys.size(), requests_.size());
  }

  PayerWorld world_;
  Random& random_;
  bool shares_;  // the first two payers have one directory
  std::array<MemoryFiles, machines> disks_;
  MemoryFiles backup_;
  std::array<std::optional<PayerProcess>, machines> processes_;
  bool is_revoked_ = false;
  u64 marks_ = 0;
  std::set<Reference> thefts_;
  std::vector<PayRequest> requests_;
  std::vector<Told> record_;
  std::set<Position> told_as_new_;
};

void run_seeds(u64 first, u64 count, u64 steps, LedgerVersion version = first_ledger_version) {
  for (u64 seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultRun(seed, version).run(steps);
  }
}

TEST(PayersThatFail, PayEachKeyOnceAndAlwaysGiveItsAnswer) {
  run_seeds(0, 36, 300);
}

TEST(PayersThatFail, DoSoWhileTheLedgerKeepsCalls) {
  run_seeds(0, 36, 300, 3);
}

TEST(SoakPayersThatFail, PayEachKeyOnceAndAlwaysGiveItsAnswer) {
  run_seeds(1000, 1200, 300);
  run_seeds(10'000, 30, 5000);
  run_seeds(20'000, 1200, 300, 3);
}

}  // namespace
}  // namespace keelhold::fakes
