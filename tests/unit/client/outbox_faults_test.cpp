// What a member's programs are told when a gateway's outbox is lost, old, copied or damaged, or its key
// changes.

#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "gateway/responses.hpp"
#include "gateway/service.hpp"
#include "protocol/limits.hpp"
#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string read_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_file(const fs::path& path, const std::string& bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

// Makes one of SQLite's system calls fail, for as long as it lives.
class FailingCall {
 public:
  FailingCall(const char* name, int error) : name_(name) {
    error_ = error;
    EXPECT_EQ(vfs_->xSetSystemCall(vfs_, name, reinterpret_cast<sqlite3_syscall_ptr>(&fail)), SQLITE_OK);
  }
  FailingCall(const FailingCall&) = delete;
  ~FailingCall() { vfs_->xSetSystemCall(vfs_, name_, nullptr); }

 private:
  static ssize_t fail(int /*file*/, void* /*bytes*/, std::size_t /*size*/, off_t /*offset*/) {
    errno = error_;
    return -1;
  }

  static inline int error_ = 0;
  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
  const char* name_;
};

// Reads fail in one page of any file, for as long as it lives.
class BadSector {
 public:
  explicit BadSector(off_t at) {
    at_ = at;
    vfs_->xSetSystemCall(vfs_, "pread64", reinterpret_cast<sqlite3_syscall_ptr>(&read));
  }
  BadSector(const BadSector&) = delete;
  ~BadSector() { vfs_->xSetSystemCall(vfs_, "pread64", nullptr); }

 private:
  static ssize_t read(int file, void* bytes, std::size_t size, off_t offset) {
    if (offset >= at_ + 4096 || offset + static_cast<off_t>(size) <= at_)
      return ::pread(file, bytes, size, offset);
    errno = EIO;
    return -1;
  }

  static inline off_t at_ = 0;
  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
};

// A machine that runs gateway 0, with the HTTP service's handling of keys.
class Machine {
 public:
  struct Backup {
    std::string file;
    std::string log;
    bool notes_damage = false;
  };

  explicit Machine(FakeService& service) : service_(service), trust_(service.cluster()) {
    // In memory if possible: some tests open thousands of files, and each opening syncs.
    const std::string parent = ::access("/dev/shm", W_OK) == 0 ? "/dev/shm/" : testing::TempDir();
    std::string name = parent + "keelhold-outbox-XXXXXX";
    directory_ = ::mkdtemp(name.data());
  }
  Machine(const Machine&) = delete;
  ~Machine() {
    stop();
    fs::remove_all(directory_);
  }

  void start(Duration wait = 1500ms) {
    stop();
    const auto open = [this](Runtime& runtime) {
      auto opened = std::move(SqliteOutbox::open(runtime, path(), service_.cluster(), 0, least_id, [this] {
                                return running_time;
                              }).value());
      outbox_ = opened.get();
      return opened;
    };
    process.emplace(service_, trust_, 0, open, signing_key);
    keyed_.emplace(**process, *outbox_);
    service_.scheduler.run_for(wait);
  }

  void stop() {
    keyed_.reset();
    process.reset();
  }

  void crash() {
    const Backup left = back_up();
    stop();
    restore(left);
  }

  // The transfer's status, or the name of the problem.
  std::string post(const std::string& key, Amount amount = 100) {
    const auto said = std::make_shared<std::string>();
    keyed_->submit({key, {{0, 1, amount}}}, service_.scheduler.now() + 5s, [=, this](const auto& replies) {
      *said = replies ? status_of(replies->transfers.front()) : replies.error().type.name;
      detail = replies ? "" : replies.error().detail;
      if (replies) told = replies->transfers.front();
    });
    service_.scheduler.run_until([&] { return !said->empty(); }, 6s);
    return *said;
  }

  Expected<> release(TransferId id) {
    const auto result = std::make_shared<Expected<>>();
    KEELHOLD_TRY((*process)->release({&id, 1}, never, [result](const auto& replies) {
      if (!replies) *result = tl::unexpected(replies.error());
    }));
    service_.scheduler.run_for(1s);
    return *result;
  }

  Expected<> discard(TransferId id) {
    return (*process)->discard({&id, 1}, never, [](auto /*replies*/) {}).map([&] {
      service_.scheduler.run_for(1s);
    });
  }

  // The id that the last post was told.
  std::string id() const { return name_of(told); }

  // Over HTTP: the status, or else the response's code.
  std::string look_up(const std::string& id) {
    const HttpResponse response = get("/v1/transfers/" + id);
    for (const char* status : {"settled", "declined", "discarded", "held", "unknown"}) {
      if (response.body.find(fmt::format(R"("status":"{}")", status)) != std::string::npos) return status;
    }
    return std::to_string(response.status);
  }

  // As `transfer --id`.
  std::string ask_again(const std::string& id, Amount amount = 100) {
    std::string said;
    process->runtime.wake();
    keyed_->ask_again(parse_transfer_name(id).value(), {0, 1, amount}, service_.scheduler.now() + 2s,
                      [&](const auto& reply) { said = status_of(reply); });
    service_.scheduler.run_for(3s);
    return said;
  }

  // Of a stopped gateway: as if it had been given a new genesis file.
  void see_a_recovery() const {
    OutboxFile file(path(), service_.cluster().ledger_id(), 0);
    OutboxState state = file.open().value().state;
    state.cluster = sha256({bytes_of("the lost cluster")});
    ASSERT_TRUE(file.commit({.state = state}));
  }

  HttpResponse get(const std::string& path, const std::string& query = "") {
    Service http({.timeout = 2s}, process->runtime, **process, *outbox_);
    HttpResponse answer{0};
    http.handle({.method = "GET",
                 .path = path,
                 .query = query,
                 .headers = {{"host", "localhost"}, {"keelhold-gateway", "0"}}},
                [&](const HttpResponse& response) { answer = response; });
    service_.scheduler.run_for(3s);
    return answer;
  }
  // The code of the response, which must come within `patience`.
  unsigned post_by_http(const std::string& key, Duration patience) {
    Service http({.timeout = 2s}, process->runtime, **process, *outbox_);
    unsigned status = 0;
    process->runtime.wake();
    http.handle({.method = "POST",
                 .path = "/v1/transfers",
                 .headers = {{"host", "localhost"},
                             {"keelhold-gateway", "0"},
                             {"idempotency-key", key},
                             {"content-type", "application/json"}},
                 .body = R"({"debit": "0", "credit": "1", "amount": "100"})"},
                [&](const HttpResponse& response) { status = response.status; });
    service_.scheduler.run_for(patience);
    return status;
  }
  unsigned http_status_of(const std::string& path) { return get(path).status; }

  // Of a stopped gateway. Keys expire only as new ones are saved.
  void save_keys_after(Duration time, TransferId first_id) const {
    OutboxFile file(path(), service_.cluster().ledger_id(), 0);
    ASSERT_TRUE(file.open());
    const Time now = service_.scheduler.now() + time;
    for (TransferId id = first_id; id < first_id + 10; ++id) {
      ASSERT_TRUE(file.commit({.keys = {{fmt::format("later-{}", id), now}},
                               .oldest_kept = now - SqliteOutbox::key_lifetime,
                               .running_time = id == first_id ? time : 0s}));
    }
  }

  std::vector<TransferId> in_first_order(std::vector<TransferId> ids) {
    outbox_->sort_by_first_id(ids, [&](const auto& sorted) { ids = sorted.value(); });
    service_.scheduler.run_for(1s);
    return ids;
  }

  fs::path damage_note() const { return directory_ / "outbox.damaged"; }
  fs::path path() const { return directory_ / "outbox"; }
  Backup back_up() const {
    return {read_file(path()), read_file(directory_ / "outbox-wal"), fs::exists(damage_note())};
  }
  void restore(const Backup& backup) const {
    write_file(path(), backup.file);
    write_file(directory_ / "outbox-wal", backup.log);
    fs::remove(damage_note());
    if (backup.notes_damage) write_file(damage_note(), "");
  }

  // Of a stopped gateway.
  void flip_a_bit_in(std::string_view text, bool is_first = false) const {
    std::string bytes = read_file(path());
    bytes.at(is_first ? bytes.find(text) : bytes.rfind(text)) ^= 1;
    write_file(path(), bytes);
  }

  std::optional<SigningKey> signing_key;
  TransferId least_id = 1;
  Duration running_time{};
  std::optional<TestGateway> process;
  std::string detail;  // of the last problem
  TransferReply told;  // by the last post that met none

 private:
  FakeService& service_;
  Trust trust_;
  fs::path directory_;
  SqliteOutbox* outbox_ = nullptr;
  std::optional<KeyedTransfers> keyed_;
};

class OutboxFaults : public testing::Test {
 protected:
  void SetUp() override {
    service.has_other_traffic = false;
    machine.start();
  }

  Amount paid() { return FakeService::opening_balance - service.ledger.accounts()[0].balance; }

  void operators(const OperatorAction& action) {
    service.ledger.execute(OperatorOrder{++serial, action}, service.scheduler.now());
  }
  void admit(const SigningKey& key) { operators(AdmitGateway{0, 0, key.public_key()}); }

  // Doors keep the orders that pay, and pass none on.
  void withhold_payments() {
    for (Manners& manners : service.manners) {
      manners.misread = [this](ToDoor& message) {
        const auto* submit = std::get_if<Submit>(&message);
        if (submit == nullptr) return;
        const GatewayOrder& order = std::get<GatewayRequest>(submit->request).order;
        if (!std::holds_alternative<Transfer>(order.operations.back())) return;
        withheld.push_back(order);
        message = ReadJournal{};
      };
    }
  }
  void stop_withholding() { std::ranges::fill(service.manners, Manners{}); }
  void execute_withheld() {
    ASSERT_FALSE(withheld.empty());
    for (const GatewayOrder& order : withheld) service.ledger.execute(order, service.scheduler.now());
  }

  // Leaves the payment in the outbox of a stopped gateway, and its signed order with the doors.
  void leave_unsent(Machine& at, const std::string& key, Amount amount = 100) {
    withhold_payments();
    EXPECT_EQ(at.post(key, amount), "unknown");
    at.stop();
    stop_withholding();
  }

  // The cluster is lost, and founded anew on an earlier state.
  void recover_from(const Snapshot& surviving) {
    machine.crash();
    machine.see_a_recovery();
    service.ledger = Ledger::restore(service.cluster(), surviving).value();
    machine.start();
  }

  // As `bench` does.
  void pay_without_an_outbox(TransferId id) {
    service.ledger.execute(
        GatewayOrder{.key = old_key.public_key(), .floor = id, .operations = {Transfer{id, 0, 1, 100}}},
        service.scheduler.now());
  }

  FakeService service;
  Machine machine{service};
  Machine twin{service};
  const SigningKey old_key = TestCluster::gateway_key(0);
  const SigningKey new_key = TestCluster::gateway_key(77);
  std::vector<GatewayOrder> withheld;
  u64 serial = 0;
};

TEST_F(OutboxFaults, OfTwoProcessesWithOneNumberOnlyOneSettlesAnEqualPayment) {
  twin.start();
  EXPECT_EQ(machine.post("order-A"), "settled");
  EXPECT_EQ(twin.post("order-B"), "unknown");
  EXPECT_EQ(twin.post("order-C"), "outbox-unsafe");
  twin.start();
  EXPECT_EQ(twin.post("order-A"), "outbox-unsafe");
  EXPECT_EQ(twin.post("order-B"), "unknown");
  EXPECT_EQ(machine.post("order-D", 1), "settled") << "the refused process does not disturb the other";
  EXPECT_EQ(paid(), 101U);

  machine.stop();
  twin.stop();
  twin.restore(machine.back_up());
  twin.start();
  EXPECT_EQ(twin.post("order-A"), "settled");
  EXPECT_EQ(twin.post("order-B"), "settled");
  EXPECT_EQ(paid(), 201U);
}

TEST_F(OutboxFaults, AskedByIdTheLoserOfAnIdNeverShowsTheWinnersPayment) {
  twin.start();
  EXPECT_EQ(machine.post("order-A"), "settled");
  EXPECT_EQ(twin.post("order-B"), "unknown");
  EXPECT_EQ(twin.look_up(twin.id()), "unknown");
  EXPECT_EQ(twin.ask_again(twin.id()), "unknown");
  EXPECT_EQ(twin.http_status_of("/v1/transfers/" + twin.id() + "/receipt"), 503U);
  std::optional<Fate> fate;
  ASSERT_TRUE(
      (*twin.process)->ask_again(twin.told.transfer, never, [&](const auto& reply) { fate = reply.fate; }));
  service.scheduler.run_for(1s);
  EXPECT_EQ(fate, Fate::unknown);
  EXPECT_EQ(machine.look_up(twin.id()), "unknown");
  EXPECT_EQ(twin.look_up(machine.id()), "settled") << "a bare id is the ledger's entry";
}

TEST_F(OutboxFaults, AnIdleTwinAsksTheClusterAboutAnIdThatItNeverGaveOut) {
  twin.start();
  EXPECT_EQ(twin.look_up("1"), "404");
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(twin.look_up("1"), "settled");
}

TEST_F(OutboxFaults, ThatAnIdHasNoEntryYetIsNotRemembered) {
  EXPECT_EQ(machine.post("first"), "settled");
  leave_unsent(machine, "rent");
  twin.least_id = 1000;
  twin.start();
  EXPECT_EQ(twin.look_up(machine.id()), "unknown");
  execute_withheld();
  EXPECT_EQ(twin.look_up(machine.id()), "settled");
}

TEST_F(OutboxFaults, AnEqualPaymentFromASenderWithoutAnOutboxIsNotTakenForOurs) {
  leave_unsent(machine, "rent");
  pay_without_an_outbox(1);
  machine.start();
  EXPECT_EQ((*machine.process)->held().size(), 1U) << "it is listed even if nobody retries it";
  EXPECT_EQ(machine.post("rent"), "held");
  EXPECT_EQ(machine.look_up(machine.id()), "held");
}

TEST_F(OutboxFaults, ACopyThatHasGivenOutAsManyIdsIsStillBehind) {
  EXPECT_EQ(machine.post("first"), "settled");
  twin.restore(machine.back_up());
  leave_unsent(machine, "rent");
  twin.start();
  leave_unsent(twin, "water");
  machine.start();
  twin.start();
  EXPECT_EQ(twin.post("rent"), "outbox-unsafe");
  EXPECT_EQ(paid(), 200U);
}

TEST_F(OutboxFaults, ALostOutboxTakesNoPaymentEvenIfItIsAdmittedAgain) {
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.stop();
  fs::remove(machine.path());
  for (int starts = 0; starts < 3; ++starts) {
    machine.start();
    EXPECT_EQ(machine.post("rent"), "outbox-unsafe");
    EXPECT_THAT(machine.detail, HasSubstr("retire the number"));
    if (starts == 1) admit(old_key);
  }
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, ANumberWithoutIdsLeftFailsItsHealthCheck) {
  EXPECT_EQ(machine.http_status_of("/v1/health"), 200U);
  machine.least_id = ~TransferId{0} - limits::id_window;
  machine.start();
  EXPECT_THAT(machine.get("/v1/health").body, HasSubstr("run out of ids"));
}

TEST_F(OutboxFaults, AnotherOutboxsLogIsNotLaidOverOneThatWasClosed) {
  twin.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.stop();
  twin.crash();
  fs::rename(machine.path(), twin.path());
  twin.start();
  EXPECT_EQ(twin.post("rent"), "settled");
  EXPECT_EQ(twin.post("water", 1), "settled");
  twin.crash();
  twin.start();
  EXPECT_EQ(twin.post("water", 1), "settled") << "its own log is";
  EXPECT_EQ(paid(), 101U);
}

TEST_F(OutboxFaults, AnUnsafeOutboxDoesNotDenyAnIdThatMayYetSettle) {
  EXPECT_EQ(machine.post("first"), "settled");
  EXPECT_EQ(machine.http_status_of("/v1/transfers/2"), 404U);
  leave_unsent(machine, "rent");
  fs::remove(machine.path());
  machine.start();
  EXPECT_EQ(machine.http_status_of("/v1/transfers/2"), 202U);
  EXPECT_EQ(machine.ask_again("2"), "unknown");
  execute_withheld();
  EXPECT_EQ(paid(), 200U);
}

TEST_F(OutboxFaults, ABackupThatIsOnePaymentBehindIsRefusedAndTheNewestIsNot) {
  EXPECT_EQ(machine.post("first"), "settled");
  const Machine::Backup old = machine.back_up();
  EXPECT_EQ(machine.post("rent"), "settled");
  const Machine::Backup newest = machine.back_up();
  machine.stop();
  machine.restore(old);
  machine.start();
  EXPECT_EQ(machine.post("rent"), "outbox-unsafe");
  EXPECT_EQ(machine.post("first"), "settled");
  machine.stop();
  machine.restore(newest);
  machine.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(machine.post("water", 1), "settled");
  EXPECT_EQ(paid(), 201U);
}

TEST_F(OutboxFaults, AnOrderThatWasUnderWayAtARestoreCannotPayAKeyAgain) {
  const Machine::Backup backup = machine.back_up();
  withhold_payments();
  EXPECT_EQ(machine.post("water", 1), "unknown");
  leave_unsent(machine, "rent");
  // The gateway itself waits for the first order's answer, unless a crash makes it send both together.
  withheld.push_back(withheld.at(0));
  withheld.back().operations = {machine.told.transfer};
  machine.restore(backup);
  machine.start();
  for (const GatewayOrder& order : withheld) service.ledger.execute(order, service.scheduler.now());
  EXPECT_EQ(paid(), 0U) << "only the session fences them yet";
  EXPECT_EQ(machine.post("rent"), "settled");
  execute_withheld();
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, AnOldOpeningCannotBringItsSessionBack) {
  const auto execute = [&](SessionNumber session, Operation operation) {
    const GatewayOrder order{.key = old_key.public_key(), .operations = {operation}, .session = session};
    return service.ledger.execute(order, service.scheduler.now()).front().outcome;
  };
  const SessionNumber first = ended_session + 2;
  EXPECT_EQ(execute(ended_session, OpenSession{first, 7}), Outcome::ok);
  admit(old_key);
  EXPECT_EQ(execute(ended_session, OpenSession{first, 7}), Outcome::decided_earlier);
  EXPECT_EQ(execute(first, Transfer{1, 0, 1, 5}), Outcome::fenced);
}

TEST_F(OutboxFaults, RestoredUnderARunningGatewayItStillPaysEachKeyOnce) {
  EXPECT_EQ(machine.post("first"), "settled");
  const Machine::Backup backup = machine.back_up();
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.restore(backup);
  machine.post("rent");
  const bool took_water = machine.post("water", 1) == "settled";
  machine.start();
  machine.post("rent");
  if (took_water) machine.post("water", 1);
  EXPECT_EQ(paid(), took_water ? 201U : 200U);
}

TEST_F(OutboxFaults, ARunOfBenchNeitherCausesTheRefusalNorHidesALoss) {
  EXPECT_EQ(machine.post("rent"), "settled");
  pay_without_an_outbox(1000);
  EXPECT_EQ(machine.post("during"), "held");
  EXPECT_EQ(machine.post("after"), "settled") << "it has learned which ids are free";
  pay_without_an_outbox(2000);
  machine.least_id = 3000;
  machine.start();
  EXPECT_FALSE((*machine.process)->refusal());
  machine.stop();
  fs::remove(machine.path());
  machine.start();
  EXPECT_EQ(machine.post("rent"), "outbox-unsafe");
}

TEST_F(OutboxFaults, ASettledPaymentThatACrashBringsBackIsToldThoughNoPaymentGetsThrough) {
  withhold_payments();
  EXPECT_EQ(machine.post("executed", 1), "unknown");
  machine.crash();
  execute_withheld();
  machine.start();
  EXPECT_EQ(machine.post("executed", 1), "settled");
  EXPECT_EQ(machine.look_up("1"), "settled");
  stop_withholding();
  service.scheduler.run_for(20s);
  EXPECT_EQ(machine.post("later", 20), "settled");
  EXPECT_EQ(paid(), 21U);
}

TEST_F(OutboxFaults, TheEndOfABatchIsHeldWithTheStartThatAnotherCopyHasMadeVoid) {
  Machine old(service);
  machine.stop();
  old.restore(machine.back_up());
  old.start();
  leave_unsent(old, "waits");
  admit(TestCluster::gateway_key(0));
  machine.start();
  old.start();
  old.stop();
  const std::vector<Payment> batch{{0, 1, 1}, {0, 1, 20}};
  std::vector<TransferReply> replies;
  ASSERT_TRUE((*machine.process)->transfer(batch, never, [&](auto told) {
    replies.assign(told.begin(), told.end());
  }));
  service.scheduler.run_for(5s);
  ASSERT_EQ(replies.size(), 2U);
  for (const TransferReply& reply : replies) EXPECT_EQ(reply.fate, Fate::held);
  EXPECT_EQ(paid(), 0U);
  for (const TransferReply& reply : replies) EXPECT_TRUE(machine.release(reply.transfer.id));
  EXPECT_EQ(machine.post("later", 300), "settled");
  EXPECT_EQ(paid(), 321U);
}

TEST_F(OutboxFaults, APaymentThatStaysHeldHoldsNoLaterOne) {
  leave_unsent(machine, "voided");
  service.ledger.execute(
      GatewayOrder{.key = TestCluster::gateway_key(0).public_key(), .floor = 2, .operations = {ReadNextId{}}},
      service.scheduler.now());
  machine.start();
  ASSERT_EQ(machine.post("voided"), "held");
  leave_unsent(machine, "later", 20);
  machine.start();
  EXPECT_EQ(machine.post("later", 20), "settled");
  EXPECT_EQ(paid(), 20U);
}

TEST_F(OutboxFaults, WhatARevokedKeyTookInIsHeldUntilItIsReleasedOrDiscarded) {
  withhold_payments();
  EXPECT_EQ(machine.post("executed", 1), "unknown");
  execute_withheld();
  operators(RevokeGateway{0});
  EXPECT_EQ(machine.post("honest", 20), "unknown");
  leave_unsent(machine, "loot", 5000);
  machine.signing_key = new_key;
  machine.start();
  EXPECT_EQ(machine.post("early"), "unavailable") << "the new key is not admitted yet";
  admit(new_key);
  for (int starts = 0; starts < 2; ++starts) {
    machine.start();
    EXPECT_EQ(machine.post("executed", 1), "settled");
    EXPECT_EQ(machine.post("honest", 20), "held");
    EXPECT_EQ(machine.post("loot", 5000), "held");
    EXPECT_EQ(machine.post("later", 300), "settled");
    EXPECT_EQ(paid(), 301U);
  }
  EXPECT_FALSE(machine.release(1));
  EXPECT_TRUE(machine.release(2));
  EXPECT_FALSE(machine.release(2));
  EXPECT_TRUE(machine.discard(3));
  machine.start();
  EXPECT_EQ(machine.post("honest", 20), "settled");
  EXPECT_EQ(machine.post("loot", 5000), "discarded");
  EXPECT_EQ(paid(), 321U);
}

TEST_F(OutboxFaults, AReleasedPaymentsOldIdLeadsToItAfterKeysHaveExpired) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  const std::string rent = machine.id();
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(machine.post("water", 1), "settled");
  machine.stop();
  machine.save_keys_after(SqliteOutbox::key_lifetime + 24h, 100);
  machine.start();
  EXPECT_EQ(machine.look_up(rent), "settled");
  EXPECT_EQ(machine.post("water", 2), "settled") << "the keys behind it still expire";
}

TEST_F(OutboxFaults, AKeyDoesNotExpireWhileItsPaymentIsHeldNorOnceThatIsReleased) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.save_keys_after(SqliteOutbox::key_lifetime + 24h, 100);
  machine.start();
  EXPECT_EQ(machine.post("rent"), "held");
  EXPECT_TRUE(machine.release(1));
  machine.stop();
  machine.save_keys_after(3 * SqliteOutbox::key_lifetime, 200);
  machine.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, AnIdThatIsGivenOutAgainDoesNotSettleTheLostPayment) {
  const Machine::Backup old = machine.back_up();
  leave_unsent(machine, "rent");
  const std::string rent = fmt::format("1-{}", machine.told.transfer.origin);
  EXPECT_THAT(transfer_response(machine.told, "").body, HasSubstr(fmt::format(R"("id":"{}")", rent)));
  machine.restore(old);
  machine.start();
  EXPECT_EQ(machine.post("water"), "settled");
  ASSERT_EQ(machine.id(), "1");
  const std::string water = name_of(machine.told.transfer);
  EXPECT_EQ(machine.look_up(rent), "unknown");
  EXPECT_EQ(machine.look_up(water), "settled");
  EXPECT_EQ(machine.http_status_of("/v1/transfers/" + rent + "/receipt"), 503U);
  EXPECT_EQ(machine.http_status_of("/v1/transfers/" + water + "/receipt"), 200U);
  for (const char* path : {"/v1/transfers/1", "/v1/transfers/1/receipt"})
    EXPECT_EQ(machine.get(path, "origin=1").status, 400U);
  EXPECT_EQ(machine.look_up("1-0"), "400");
  EXPECT_EQ(machine.ask_again(rent), "unknown");
  EXPECT_EQ(machine.ask_again(water), "settled");
  EXPECT_EQ(machine.ask_again(water, 99), "id_conflict");
}

TEST_F(OutboxFaults, AnOriginLeadsToTheReleaseOfItsOwnPaymentAlone) {
  leave_unsent(machine, "rent");
  const std::string other = fmt::format("1-{}", machine.told.transfer.origin + 1);
  admit(old_key);
  machine.start();
  EXPECT_EQ(machine.look_up(other), "unknown");
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(machine.look_up(machine.id()), "settled");
  EXPECT_EQ(machine.look_up(other), "unknown");
}

TEST_F(OutboxFaults, NothingSaysThatAReleasedPaymentsFirstIdMovedNothing) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  EXPECT_TRUE(machine.release(1));
  const std::string receipt = machine.get("/v1/transfers/" + machine.id() + "/receipt").body;
  const auto proved = verify_receipt(service.cluster(), receipt, service.scheduler.now());
  EXPECT_EQ(proved.value().proven.entry.amount, 100U);
  EXPECT_EQ(machine.http_status_of("/v1/transfers/1/receipt"), 404U);
  EXPECT_EQ(machine.look_up("1"), "unknown");
  EXPECT_EQ(machine.ask_again("1"), "settled");
}

TEST_F(OutboxFaults, AnIdThatAnotherProcessVoidedIsNotCalledVoidSinceThatOneMayPayTheKey) {
  leave_unsent(machine, "rent");
  twin.least_id = 1000;
  twin.start();
  ASSERT_TRUE((*twin.process)->fresh_header(never, [](const auto& /*header*/) {}));
  leave_unsent(twin, "rent");
  machine.start();
  EXPECT_EQ(machine.post("rent"), "held");
  twin.start();
  EXPECT_EQ(twin.post("rent"), "settled");
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, ALedgerDatedInTheFutureCannotHelpAWrongClockToExpireKeys) {
  EXPECT_EQ(machine.post("first"), "settled");
  machine.running_time += 2 * SqliteOutbox::key_lifetime;
  service.dated_ahead = 2 * SqliteOutbox::key_lifetime;
  machine.start();
  service.dated_ahead = {};
  ASSERT_TRUE(machine.process->runtime.set_clock(SqliteOutbox::key_lifetime + 24h));
  machine.post("second", 1);
  machine.start();
  EXPECT_EQ(machine.post("first"), "settled");
  EXPECT_EQ(paid(), 101U);
}

TEST_F(OutboxFaults, EveryClockLeapingAheadTogetherExpiresNoKey) {
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.stop();
  {
    OutboxFile file(machine.path(), service.cluster().ledger_id(), 0);
    ASSERT_TRUE(file.open());
    const Time leapt = service.scheduler.now() + 40 * 24h;
    ASSERT_TRUE(file.commit(
        {.keys = {{"later", leapt}}, .oldest_kept = leapt - SqliteOutbox::key_lifetime, .running_time = 3s}));
  }
  machine.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, TheSameKeyAdmittedAgainPaysNothingFromBeforeEvenWithoutARestart) {
  operators(RevokeGateway{0});
  withhold_payments();
  EXPECT_EQ(machine.post("loot"), "unknown");
  admit(old_key);
  execute_withheld();
  stop_withholding();
  service.scheduler.run_for(1min);
  EXPECT_EQ(machine.post("loot"), "held");
  EXPECT_EQ(machine.post("later", 1), "settled");
  EXPECT_EQ(paid(), 1U);
}

TEST_F(OutboxFaults, AnAdmissionThatIsRepeatedAfterARecoveryIsNotTakenForTheLostOne) {
  const Snapshot surviving = service.ledger.snapshot();
  admit(old_key);
  machine.start();
  operators(RevokeGateway{0});
  leave_unsent(machine, "loot", 5000);
  service.ledger = Ledger::restore(service.cluster(), surviving).value();
  serial = 0;
  operators(RevokeGateway{0});
  admit(old_key);
  machine.start();
  EXPECT_EQ(machine.post("loot", 5000), "held");
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, AfterARecoveryAnAnsweredPaymentThatWasLostIsHeldAndNotSent) {
  EXPECT_EQ(machine.post("kept", 1), "settled");
  const Snapshot surviving = service.ledger.snapshot();
  EXPECT_EQ(machine.post("rent"), "settled");
  recover_from(surviving);
  EXPECT_EQ(machine.post("rent"), "held");
  EXPECT_EQ(machine.post("kept", 1), "settled");
  EXPECT_EQ(paid(), 1U);
  EXPECT_TRUE(machine.release(2));
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 101U);
}

TEST_F(OutboxFaults, ARetriedKeyWhoseEntryWasLostIsHeldAgainAndPaidOnce) {
  const Snapshot surviving = service.ledger.snapshot();
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.start();
  recover_from(surviving);
  ASSERT_TRUE((*machine.process)->held().empty()) << "the outbox had forgotten the transfer";
  EXPECT_EQ(machine.post("rent"), "held");
  machine.crash();
  machine.start();
  EXPECT_EQ(paid(), 0U);
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(machine.post("rent"), "settled");

  machine.start();
  recover_from(surviving);
  EXPECT_EQ(machine.post("rent"), "held") << "its release was lost too";
  EXPECT_FALSE(machine.release(1));
  EXPECT_TRUE(machine.release(2));
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, ARecoveryThatLosesThePaymentsOfManyProcessesLeavesTheOutboxGood) {
  EXPECT_EQ(machine.post("kept", 1), "settled");
  const Snapshot surviving = service.ledger.snapshot();
  for (int life = 0; life < 100; ++life) {
    machine.crash();
    machine.start();
    EXPECT_EQ(machine.post(fmt::format("lost-{}", life)), "settled");
  }
  recover_from(surviving);
  EXPECT_EQ(machine.post("lost-0"), "held");
  EXPECT_EQ(machine.post("new", 20), "settled");
  EXPECT_EQ(paid(), 21U);
}

// "Void" would have the member pay anew, and the key's retry would then be held, and released.
TEST_F(OutboxFaults, ALostPaymentThatAKeyLeadsToIsNeverCalledVoid) {
  const Snapshot surviving = service.ledger.snapshot();
  EXPECT_EQ(machine.post("rent"), "settled");
  recover_from(surviving);
  EXPECT_EQ(machine.ask_again("1", 7), "held");
  EXPECT_EQ(machine.ask_again("1"), "held");
  const Snapshot without_the_release = service.ledger.snapshot();
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(machine.ask_again("2"), "settled");
  recover_from(without_the_release);
  EXPECT_EQ(machine.ask_again("2"), "held");
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, AReleaseIsNotReleasedAgainIfARecoveryHasPaidWhatItReplaced) {
  const Snapshot surviving = service.ledger.snapshot();
  leave_unsent(machine, "rent");
  const std::vector<GatewayOrder> locked = withheld;
  withhold_payments();
  for (TransferId id = 1; id <= 2; ++id) {
    admit(old_key);
    machine.start();
    EXPECT_TRUE(machine.release(id));
  }
  machine.stop();
  stop_withholding();
  // The survivors had only locked a block, which gave way to those that are lost.
  service.ledger = Ledger::restore(service.cluster(), surviving).value();
  withheld = locked;
  execute_withheld();
  recover_from(service.ledger.snapshot());
  EXPECT_EQ(machine.post("rent"), "settled");
  ASSERT_TRUE((*machine.process)->held().contains(3));
  EXPECT_FALSE(machine.release(3));
  const std::string release = name_of((*machine.process)->held().at(3));
  twin.restore(machine.back_up());
  twin.start();
  std::string said;
  EXPECT_TRUE((*machine.process)->discard(std::array<TransferId, 1>{3}, never, [&](auto replies) {
    said = status_of(replies.front());
  }));
  service.scheduler.run_for(5s);
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 100U);

  // W38: nothing says that the key has moved nothing. Id 4 is the discard.
  EXPECT_EQ(said, "settled");
  EXPECT_EQ(machine.look_up(release), "settled");
  EXPECT_EQ(machine.look_up("4"), "settled");
  EXPECT_EQ(machine.ask_again(release), "settled");
  EXPECT_EQ(machine.ask_again("3"), "settled");
  EXPECT_EQ(twin.look_up("4"), "unknown") << "it is behind, and has not noticed";
  twin.start();
  EXPECT_EQ(twin.look_up("4"), "unknown");
}

TEST_F(OutboxFaults, AnOutboxNoticesACopyThatPaysAKeyWhoseEntryARecoveryLost) {
  EXPECT_EQ(machine.post("kept", 1), "settled");
  leave_unsent(machine, "rent");
  twin.restore(machine.back_up());
  const Snapshot surviving = service.ledger.snapshot();
  machine.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(machine.post("lost", 2), "settled");
  machine.stop();
  service.ledger = Ledger::restore(service.cluster(), surviving).value();
  for (const Machine* one : {&machine, &twin}) one->see_a_recovery();
  twin.start();
  EXPECT_TRUE(twin.release(2));
  twin.stop();
  machine.start();
  EXPECT_EQ(machine.post("rent"), "unknown");
  EXPECT_EQ(machine.post("new", 4), "outbox-unsafe");
  EXPECT_FALSE(machine.release(2));
  EXPECT_EQ(paid(), 101U);
}

TEST_F(OutboxFaults, AnOvertakenPaymentIsPaidOnceByWhicheverOutboxesAreStarted) {
  const Machine::Backup old = machine.back_up();
  withhold_payments();
  EXPECT_EQ(machine.post("rent"), "unknown");
  const Machine::Backup with_rent = machine.back_up();
  // The gateway itself waits for the first order's answer, but the ledger allows the second to overtake it.
  GatewayOrder later = withheld.at(0);
  ASSERT_TRUE((*machine.process)
                  ->transfer(std::array{Payment{0, 1, 1}}, service.scheduler.now() + 1s,
                             [&](auto replies) { later.operations = {replies[0].transfer}; }));
  service.scheduler.run_for(1min);
  machine.stop();
  stop_withholding();
  withheld = {later};
  execute_withheld();
  for (const Machine::Backup& backup : {old, with_rent}) {
    twin.restore(backup);
    twin.start();
    EXPECT_THAT(twin.post("rent"), testing::AnyOf("outbox-unsafe", "unknown"));
    twin.stop();
  }
  EXPECT_EQ(paid(), 1U);
  twin.restore(machine.back_up());
  for (Machine* one : {&machine, &twin}) {
    one->start();
    EXPECT_EQ(one->post("rent"), "settled");
  }
  EXPECT_EQ(paid(), 101U);
}

TEST_F(OutboxFaults, AWaitingReleaseWhoseRecordIsDamagedIsPaidOnceAndNeverCalledUnpaid) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  withhold_payments();
  EXPECT_TRUE(machine.release(1));
  machine.stop();
  stop_withholding();
  machine.flip_a_bit_in("release of 1");
  machine.start();
  EXPECT_EQ(machine.post("rent"), "unknown");
  EXPECT_FALSE(machine.release(1));
  EXPECT_FALSE(machine.release(2));
  execute_withheld();
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, APaymentWhoseReleaseIsNotOnDiskYetIsNotHeldAgain) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  Gateway& gateway = **machine.process;
  const Transfer rent = gateway.held().at(1);
  ASSERT_TRUE(gateway.release({&rent.id, 1}, never, [](auto /*replies*/) {}));
  gateway.hold_again(rent, never, [](const auto& reply) { EXPECT_EQ(reply.fate, Fate::unknown); });
  service.scheduler.run_for(1s);
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, AnOutboxThatHasSkippedTheIdsOfBenchPaysOnAnotherMachine) {
  machine.least_id = 1'000'000;
  admit(old_key);
  machine.start();
  machine.stop();
  twin.restore(machine.back_up());
  twin.start();
  EXPECT_EQ(twin.post("rent"), "settled");
}

TEST_F(OutboxFaults, MoreHeldPaymentsThanTheIdWindowBlockNoLaterOne) {
  operators(RevokeGateway{0});
  const std::vector<Payment> loot(limits::id_window + 1, {0, 1, 1});
  ASSERT_TRUE((*machine.process)->transfer(loot, never, [](auto /*replies*/) {}));
  service.scheduler.run_for(1s);
  machine.stop();
  admit(new_key);
  machine.signing_key = new_key;
  machine.start();
  EXPECT_EQ(machine.post("later"), "settled");
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, HeldPaymentsThatOneEntryMadeVoidTakeOneLookUpBetweenThem) {
  operators(RevokeGateway{0});
  const std::vector<Payment> loot(100'000, {0, 1, 1});
  ASSERT_TRUE((*machine.process)->transfer(loot, never, [](auto /*replies*/) {}));
  service.scheduler.run_for(1s);
  machine.stop();
  admit(old_key);
  machine.start();
  EXPECT_EQ((*machine.process)->held().size(), loot.size());
}

TEST_F(OutboxFaults, ADamagedKeyIsNotTakenForANewOne) {
  EXPECT_EQ(machine.post("order-4711"), "settled");
  machine.stop();
  machine.flip_a_bit_in("order-4711");
  for (int starts = 0; starts < 2; ++starts) {
    machine.start();
    EXPECT_EQ(machine.post("order-4711"), "outbox-unsafe");
    EXPECT_THAT(machine.detail, HasSubstr("is damaged"));
    EXPECT_EQ(machine.post("another"), "outbox-unsafe");
  }
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, ARestartDoesNotForgetDamageAndSoSpoilTheGoodCopy) {
  EXPECT_EQ(machine.post("order-4711"), "settled");
  machine.stop();
  const std::string good = read_file(machine.path());
  machine.flip_a_bit_in("order-4711");
  machine.start();
  EXPECT_EQ(machine.post("order-4711"), "outbox-unsafe");
  for (int starts = 0; starts < 2; ++starts) {
    machine.start();
    EXPECT_EQ(machine.http_status_of("/v1/health"), 503U);
    EXPECT_EQ(machine.post("water", 1), "outbox-unsafe");
  }
  machine.stop();
  write_file(machine.path(), good);
  machine.start();
  EXPECT_EQ(machine.post("water", 1), "settled") << "the note alone refuses nothing";
  EXPECT_FALSE(fs::exists(machine.damage_note()));
}

TEST_F(OutboxFaults, DamageThatTheSessionsCommitMeetsStopsNoLookUp) {
  for (int key = 0; key < 5; ++key) EXPECT_EQ(machine.post(std::to_string(key)), "settled");
  machine.stop();
  // The list of free space in the page of the first record.
  std::string bytes = read_file(machine.path());
  bytes.at(4098) ^= 1;
  machine.restore({bytes});
  ASSERT_TRUE(OutboxFile(machine.path(), service.cluster().ledger_id(), 0).open());
  for (int starts = 0; starts < 2; ++starts) {
    machine.start();
    EXPECT_EQ(machine.post("water"), "outbox-unsafe");
    EXPECT_EQ(machine.look_up("3"), "settled");
  }
}

TEST_F(OutboxFaults, ABadSectorStopsTheOutboxOnlyIfTheLogReachesIt) {
  for (int key = 0; key < 10; ++key) EXPECT_EQ(machine.post(std::to_string(key), 1), "settled");
  Machine::Backup left = machine.back_up();
  machine.stop();
  const auto end = static_cast<off_t>(left.log.size() / 4096 * 4096);
  ASSERT_GT(left.log.size(), 2 * left.file.size() + 8192);
  left.log.resize(left.log.size() + 100'000);
  for (const bool is_beyond : {false, true}) {
    machine.restore(left);
    const BadSector bad(is_beyond ? end + 3 * 4096 : end - 4096);
    OutboxFile file(machine.path(), service.cluster().ledger_id(), 0);
    ASSERT_EQ(file.open().has_value(), is_beyond);
    EXPECT_FALSE(file.damage());
    if (is_beyond) EXPECT_EQ(machine.back_up().log.size(), 0U);
  }
  machine.start();
  EXPECT_EQ(machine.post("9", 1), "settled");
  EXPECT_EQ(machine.post("water", 1), "settled");
  EXPECT_EQ(paid(), 11U);
}

TEST_F(OutboxFaults, AHealthCheckNoticesThatTheSessionHasEnded) {
  EXPECT_EQ(machine.post("first"), "settled");
  admit(old_key);
  EXPECT_EQ(machine.http_status_of("/v1/health"), 200U);
  EXPECT_EQ(machine.post("rent"), "settled");

  twin.restore(machine.back_up());
  twin.start();
  EXPECT_EQ(machine.post("water"), "settled");
  EXPECT_THAT(twin.get("/v1/health").body, HasSubstr("outbox-unsafe"));
  EXPECT_EQ(twin.post("heat"), "outbox-unsafe");
  const u64 session = service.ledger.read(0, GatewayField::session);
  EXPECT_EQ(machine.http_status_of("/v1/health"), 200U);
  EXPECT_EQ(service.ledger.read(0, GatewayField::session), session);
}

TEST_F(OutboxFaults, AReleaseThatIsHeldAgainKeepsItsPlaceInTheOrder) {
  withhold_payments();
  for (const char* key : {"first", "second", "third"}) EXPECT_EQ(machine.post(key), "unknown");
  for (const TransferId id : {2U, 1U, 5U}) {
    admit(old_key);
    machine.start();
    EXPECT_TRUE(machine.release(id));
  }
  EXPECT_EQ(machine.in_first_order({3, 4, 6}), (std::vector<TransferId>{6, 4, 3}));
}

// After a crash the outbox still has its last payment, which keeps the floor below the gap.
TEST_F(OutboxFaults, AskingAboutAnIdThatWasSkippedPaysNothing) {
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.crash();
  machine.least_id = 1000;
  machine.start(0s);
  ASSERT_TRUE(service.scheduler.run_until([&] { return (*machine.process)->is_started(); }, 2s));
  EXPECT_THAT(machine.ask_again("5", 7), testing::AnyOf("void", "unknown"));
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, WhileTheDiskHangsPaymentsAndHealthChecksAreRefusedAndReadsGoOn) {
  machine.process->runtime.stall_log(30s);
  ASSERT_EQ(machine.post_by_http("rent", 13s), 503U);
  ASSERT_EQ(machine.post_by_http("water", 1ms), 503U);
  EXPECT_EQ(machine.http_status_of("/v1/health"), 503U);
  EXPECT_EQ(machine.http_status_of("/v1/accounts/0/balance"), 200U);
  machine.stop();
  machine.start();
  EXPECT_EQ(machine.post_by_http("rent", 3s), 200U);
  EXPECT_EQ(paid(), 100U);
}

TEST(IdempotencyKeys, QuotesArePartOfTheKey) {
  for (const std::string key : {"inv-1", R"("inv-1")"}) {
    const auto read =
        read_transfer({.headers = {{"idempotency-key", key}, {"content-type", "application/json"}},
                       .body = R"({"debit": "0", "credit": "1", "amount": "5"})"});
    EXPECT_EQ(read.value().key, key);
  }
}

// SQLite's header, the text of the tables, and the start of every page, some of which only a commit reads.
TEST_F(OutboxFaults, NoFlippedBitOutsideTheRowsEndsTheGateway) {
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.stop();
  const std::string intact = read_file(machine.path());
  const Snapshot ledger = service.ledger.snapshot();
  std::vector<std::size_t> places{intact.find("CREATE TABLE pinned") + 8, intact.find("transfers (id") + 11};
  for (std::size_t at = 16; at < 60; ++at) places.push_back(at);
  for (std::size_t page = 4096; page < intact.size(); page += 4096)
    places.insert(places.end(), {page + 1, page + 5});
  for (const std::size_t at : places) {
    for (const int bit : {0x01, 0x80}) {
      SCOPED_TRACE(fmt::format("bit {} of byte {}", bit, at));
      std::string bytes = intact;
      bytes[at] = static_cast<char>(bytes[at] ^ bit);
      machine.stop();
      machine.restore({bytes});
      service.ledger = Ledger::restore(service.cluster(), ledger).value();
      machine.start();
      machine.post("water", 1);
      EXPECT_THAT(machine.post("water", 1), testing::AnyOf("settled", "outbox-unsafe"));
      EXPECT_EQ(machine.look_up("1"), "settled");
      EXPECT_EQ(machine.http_status_of("/v1/accounts/0/balance"), 200U);
      EXPECT_LE(paid(), 101U);
    }
  }
}

TEST_F(OutboxFaults, ADamagedTransferIsNeverSigned) {
  const Amount amount = 0x4142;
  leave_unsent(machine, "rent", amount);
  std::string bytes = read_file(machine.path());
  bytes.at(bytes.find(std::string("BA\0\0\0\0\0\0", 8))) ^= 4;
  write_file(machine.path(), bytes);
  machine.start();
  EXPECT_EQ(machine.post("rent", amount), "outbox-unsafe");
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, AFailedReadIsNeitherDamageNorANewKey) {
  EXPECT_EQ(machine.post("rent"), "settled");
  machine.stop();
  {
    const FailingCall failing("pread64", EIO);
    OutboxFile file(machine.path(), service.cluster().ledger_id(), 0);
    EXPECT_FALSE(file.open());
    EXPECT_FALSE(file.damage());
  }
  machine.start();
  {
    const FailingCall failing("pread64", EIO);
    EXPECT_EQ(machine.post("rent"), "unavailable");
  }
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, OnAFullDiskNothingIsSentAndTheOutboxStaysSound) {
  EXPECT_EQ(machine.post("first"), "settled");
  {
    const FailingCall failing("pwrite64", ENOSPC);
    EXPECT_EQ(machine.post("rent"), "");
    EXPECT_THAT(machine.process->runtime.halted().value().message, HasSubstr("full"));
  }
  EXPECT_EQ(paid(), 100U);
  machine.start();
  EXPECT_EQ(machine.post("rent"), "settled");
  EXPECT_EQ(paid(), 200U);
}

TEST_F(OutboxFaults, ADiscardedKeyIsPaidByNoOtherProcessAndNoBackup) {
  leave_unsent(machine, "rent");
  twin.least_id = 1000;
  twin.start();
  ASSERT_TRUE((*twin.process)->fresh_header(never, [](const auto& /*header*/) {}));
  leave_unsent(twin, "rent");
  machine.start();
  const Machine::Backup backup = machine.back_up();
  withhold_payments();
  EXPECT_TRUE(machine.discard(1));
  EXPECT_EQ(machine.post("rent"), "unknown") << "a copy could still pay it";
  stop_withholding();
  machine.start();
  EXPECT_EQ(machine.post("rent"), "discarded");
  EXPECT_EQ(machine.look_up(machine.id()), "discarded");
  twin.start();
  machine.stop();
  machine.restore(backup);
  machine.start();
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(machine.post("rent"), "unknown");
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, AKeyThatAnEarlierProcessHasWaitingIsNotCalledVoidAfterBench) {
  twin.least_id = 1000;
  twin.start();
  leave_unsent(twin, "rent");
  machine.start();
  leave_unsent(machine, "rent");
  pay_without_an_outbox(500);
  machine.start();
  EXPECT_EQ((*machine.process)->held().size(), 1U) << "it is listed even if nobody retries it";
  EXPECT_EQ(machine.post("rent"), "held");
  twin.start();
  EXPECT_EQ(twin.post("rent"), "settled");
}

TEST_F(OutboxFaults, AKeyIsNotCalledVoidAfterBenchSinceACopyThatWasNeverSeenMayPayIt) {
  twin.restore(machine.back_up());
  leave_unsent(machine, "rent");
  pay_without_an_outbox(500);
  machine.start();
  EXPECT_EQ((*machine.process)->held().size(), 1U) << "it is listed even if nobody retries it";
  EXPECT_EQ(machine.post("rent"), "held");
  EXPECT_EQ(machine.look_up(machine.id()), "held");
  twin.start();
  EXPECT_EQ(twin.look_up(machine.id()), "unknown") << "the other outbox may yet release it";
  EXPECT_EQ(twin.post("rent"), "settled");
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(paid(), 200U) << "bench's payment, and the rent once";
}

TEST_F(OutboxFaults, APaymentWhoseReleaseIsDamagedIsNeitherCalledVoidNorHeldAgain) {
  leave_unsent(machine, "rent");
  const std::string rent = machine.id();
  admit(old_key);
  machine.start();
  EXPECT_TRUE(machine.release(1));
  machine.stop();
  machine.flip_a_bit_in("release of 1");
  machine.start();
  EXPECT_EQ(machine.post("rent"), "unknown");
  EXPECT_EQ(machine.look_up(rent), "unknown");
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, APaymentWhoseKeyIsDamagedIsNotBothReleasedAndRetried) {
  leave_unsent(machine, "order-4711");
  admit(old_key);
  machine.flip_a_bit_in("order-4711");
  machine.start();
  // A release does not read the caller's key, so it is the retry that finds the damage.
  EXPECT_TRUE(machine.release(1));
  EXPECT_EQ(paid(), 100U);
  EXPECT_EQ(machine.post("order-4711"), "outbox-unsafe");
  machine.start();
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(machine.post("order-4711"), "outbox-unsafe");
  EXPECT_EQ(paid(), 100U);
}

TEST_F(OutboxFaults, APaymentWhoseKeyIsDamagedIsNotReleasedAfterARetry) {
  leave_unsent(machine, "order-4711");
  admit(old_key);
  machine.flip_a_bit_in("order-4711");
  machine.start();
  EXPECT_EQ(machine.post("order-4711"), "outbox-unsafe");
  EXPECT_FALSE(machine.release(1));
  machine.start();
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, AStalePageDoesNotBringBackADiscardedPayment) {
  leave_unsent(machine, "rent");
  const std::string older = read_file(machine.path());
  admit(old_key);
  machine.start();
  EXPECT_TRUE(machine.discard(1));
  EXPECT_EQ(machine.post("rent"), "discarded");
  machine.stop();
  constexpr std::size_t page_bytes = 4096;
  constexpr std::size_t transfers = 2 * page_bytes;
  write_file(machine.path(),
             read_file(machine.path()).replace(transfers, page_bytes, older, transfers, page_bytes));
  machine.start();
  EXPECT_FALSE(machine.release(1));
  EXPECT_EQ(paid(), 0U);
}

TEST_F(OutboxFaults, ABatchExecutesInOrderAfterARestart) {
  const std::vector<Payment> batch(limits::operations_per_request * 2 / 3, {0, 1, 1});
  withhold_payments();
  for (int batches = 0; batches < 2; ++batches)
    ASSERT_TRUE((*machine.process)->transfer(batch, never, [](auto /*replies*/) {}));
  service.scheduler.run_for(1s);
  machine.start();
  service.scheduler.run_for(5s);
  const auto first_id = [](const auto& order) { return std::get<Transfer>(order.operations.front()).id; };
  std::ranges::sort(withheld, std::greater(), first_id);
  execute_withheld();
  stop_withholding();
  service.scheduler.run_for(2min);

  std::vector<TransferId> second_batch;
  for (Position position = 0; position < service.ledger.journal().size(); ++position) {
    const JournalEntry entry = service.ledger.journal().entry(position);
    if (entry.kind == EntryKind::transfer && entry.id > batch.size()) second_batch.push_back(entry.id);
  }
  EXPECT_EQ(second_batch.size(), batch.size());
  EXPECT_TRUE(std::ranges::is_sorted(second_batch));
}

TEST_F(OutboxFaults, AHeldKeyIsNotSaidToBeUnpaidSinceACopyMayHavePaidIt) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  twin.restore(machine.back_up());
  twin.start();
  EXPECT_TRUE(twin.release(1));
  EXPECT_EQ(paid(), 100U);
  EXPECT_EQ(machine.post("rent"), "held");
  EXPECT_THAT(transfer_response({.fate = Fate::held}, "").body, HasSubstr("may have paid it"));
}

TEST_F(OutboxFaults, ClosingTheOutboxDuringAReleaseLosesNoPayment) {
  leave_unsent(machine, "rent");
  admit(old_key);
  machine.start();
  // The payment's commit is under way when the release has passed its check, so that waits for the next.
  ASSERT_TRUE((*machine.process)->release(std::array<TransferId, 1>{1}, never, [](auto /*replies*/) {}));
  ASSERT_TRUE((*machine.process)->transfer(std::array{Payment{0, 1, 1}}, never, [](auto /*replies*/) {}));
  ASSERT_TRUE(service.scheduler.run_until([&] { return (*machine.process)->next_id() == 4; }, 1s));
  machine.start();
  EXPECT_EQ((*machine.process)->held().size(), 1U) << "it is listed even if nobody retries it";
  EXPECT_EQ(machine.post("rent"), "held");
}

// Two machines with one number, which a member's programs and its staff treat carelessly. Each key has an
// amount of its own, by which the journal shows how often it was paid.
class CarelessStaff : public OutboxFaults, public testing::WithParamInterface<u64> {
 protected:
  std::size_t times_paid(Amount key) const {
    std::size_t times = 0;
    for (Position position = 0; position < service.ledger.journal().size(); ++position) {
      const JournalEntry entry = service.ledger.journal().entry(position);
      if (entry.kind == EntryKind::transfer && entry.amount == key) ++times;
    }
    return times;
  }

  void post(Machine& at, Amount key) {
    const std::string said = at.post(std::to_string(key), key);
    if (said == "settled") EXPECT_EQ(times_paid(key), 1U) << key;
    if (said == "discarded") discarded.insert(key);
  }

  // As the guide says. One of the outboxes that were replaced, or the other machine's, has every payment.
  void move_a_good_outbox_to(Machine& at) {
    for (Machine* one : {&machine, &twin}) {
      one->stop();
      replaced.push_back(one->back_up());
    }
    for (auto outbox = replaced.rbegin(); outbox != replaced.rend(); ++outbox) {
      at.stop();
      at.restore(*outbox);
      at.start();
      if (!(*at.process)->refusal()) return;
    }
    ADD_FAILURE() << "no outbox is good";
  }

  void decide_on_held(Machine& at, bool releases) {
    if ((*at.process)->held().empty() || (*at.process)->refusal()) return;
    const Transfer held = (*at.process)->held().begin()->second;
    EXPECT_TRUE(releases ? at.release(held.id) : at.discard(held.id));
  }

  std::vector<Machine::Backup> replaced;
  std::set<Amount> discarded;
  Amount next_key = 1;
};

TEST_P(CarelessStaff, NoKeyIsPaidTwiceAndNothingFalseIsTold) {
  std::mt19937_64 random(GetParam());
  std::vector<Machine::Backup> backups;
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    Machine& at = random() % 2 == 0 ? machine : twin;
    if (!at.process) at.start();
    const u64 choice = random() % 100;
    if (choice < 15) {
      post(at, next_key++);
    } else if (choice < 35) {
      if (next_key > 1) post(at, next_key - 1 - random() % std::min<u64>(3, next_key - 1));
    } else if (choice < 50) {
      stop_withholding();
      if (choice < 45) withhold_payments();
    } else if (choice < 53) {
      if (!withheld.empty())
        service.ledger.execute(withheld[random() % withheld.size()], service.scheduler.now());
    } else if (choice < 60) {
      admit(old_key);
    } else if (choice < 68) {
      at.start();
    } else if (choice < 76) {
      backups.push_back(at.back_up());
    } else if (choice < 82) {
      at.stop();
      replaced.push_back(at.back_up());
      if (!backups.empty())
        at.restore(backups[backups.size() - 1 - random() % std::min<u64>(2, backups.size())]);
    } else if (choice < 86) {
      if ((*at.process)->refusal()) move_a_good_outbox_to(at);
    } else {
      decide_on_held(at, choice < 95);
    }
    for (Amount key = 1; key < next_key; ++key)
      EXPECT_LE(times_paid(key), discarded.contains(key) ? 0U : 1U) << key << " at step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CarelessStaff, testing::Range<u64>(0, 10));

// A file with three keys, of which one still has its transfer, and an older version that lacks the last key.
class DamagedFile : public OutboxFaults {
 protected:
  static constexpr std::size_t page_bytes = 4096;

  void SetUp() override {
    for (TransferId id = 1; id <= 3; ++id) {
      older = read_file(machine.path());
      OutboxFile file(machine.path(), {}, 0);
      const auto contents = file.open();
      ASSERT_TRUE(contents);
      ASSERT_TRUE(
          file.commit({.state = contents->state,
                       .to_save = {transfer(id)},
                       .to_forget = {id - 1},
                       .keys = {{key(id), {}, {transfer(id)}}, {held_key(id), never, {transfer(id)}}}}));
    }
    intact = read_file(machine.path());
  }

  static Transfer transfer(TransferId id) { return {id, 0, 1, 100, {}, 9}; }
  static std::string key(TransferId id) { return fmt::format("order-{}", id); }

  // Whatever the file still tells must be true. Returns whether it refused anything.
  bool is_refused(const std::string& bytes) {
    machine.restore({bytes});
    OutboxFile file(machine.path(), {}, 0);
    const auto contents = file.open();
    if (!contents) return true;
    EXPECT_EQ(contents->transfers, std::vector{transfer(3)});
    EXPECT_EQ(contents->next_id, 4U);
    EXPECT_EQ(contents->state, OutboxState{});
    EXPECT_FALSE(file.has_saved(4, 9).value_or(false));
    bool refused = false;
    for (TransferId id = 1; id <= 3; ++id) {
      EXPECT_FALSE(file.has_saved(id, 8).value_or(false));
      refused = refused || !file.has_saved(id, 9).value_or(false);
      const auto found = file.find(key(id));
      EXPECT_EQ(found.value_or(std::vector{transfer(id)}), std::vector{transfer(id)});
      refused = refused || !found;
    }
    return refused;
  }

  std::string older;
  std::string intact;
};

TEST_F(OutboxFaults, AnOriginIsKeptUntilALaterPaymentIsOldAndHasItsVerdict) {
  machine.stop();
  OutboxFile file(machine.path(), service.cluster().ledger_id(), 0);
  ASSERT_TRUE(file.open());
  const auto save = [&](TransferId id, Duration after, std::vector<TransferId> forgotten) {
    ASSERT_TRUE(
        file.commit({.to_save = {{.id = id, .origin = id}}, .to_forget = forgotten, .running_time = after}));
  };
  // They cross the sign of SQLite's numbers.
  const TransferId first = (TransferId{1} << 63) - 2;
  const auto kept = [&] {
    std::string said;
    for (TransferId id = first; id < first + 6; ++id) said += file.has_saved(id, id).value() ? 'y' : 'n';
    return said;
  };
  save(first, 0s, {first});
  save(first + 1, 0s, {first + 1});
  save(first + 2, 0s, {});
  save(first + 3, OutboxFile::key_lifetime - 1s, {first + 3});
  EXPECT_EQ(kept(), "yyyynn");
  save(first + 4, 1s, {});
  save(first + 5, 1s, {});
  EXPECT_EQ(kept(), "nyyyyy");
}

TEST_F(DamagedFile, NoFlippedBitChangesWhatItTells) {
  EXPECT_FALSE(is_refused(intact));
  std::size_t refused = 0;
  for (std::size_t at = 0; at < intact.size() && !HasFailure(); ++at) {
    // The middle of each page is unused.
    if (intact[at] == 0 && at % page_bytes > 120 && at % page_bytes < page_bytes - 320) continue;
    SCOPED_TRACE(at);
    std::string bytes = intact;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << at % 8);
    refused += is_refused(bytes) ? 1 : 0;
  }
  EXPECT_GT(refused, 500U);
}

TEST_F(DamagedFile, NoPageFromAnOlderVersionChangesWhatItTells) {
  ASSERT_EQ(older.size(), intact.size());
  for (std::size_t at = page_bytes; at < intact.size(); at += page_bytes) {
    EXPECT_TRUE(is_refused(std::string(intact).replace(at, page_bytes, older, at, page_bytes))) << at;
  }
}

}  // namespace
}  // namespace keelhold::fakes
