// Random sequences of crashes, copies, damage and commands, on two machines with one gateway number and real
// outbox files. Calls overlap, and doors keep, reorder and replay orders. The staff follow the guide.
// For a longer search, add --gtest_repeat=N: each repeat takes new seeds, from KEELHOLD_FIRST_SEED on.

#include <gtest/gtest.h>

#include <fstream>

#include "disaster/reenactment.hpp"
#include "gateway/keyed_transfers.hpp"
#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

namespace fs = std::filesystem;
// Key k stands for the amounts from 10k on, which are in the references too. So the journal shows how often
// each was paid or discarded.
using Key = u64;

constexpr std::size_t page_bytes = 4096;

Payment payment_of(Amount amount) {
  return {0, 1, amount, std::bit_cast<Reference>(std::array<u64, 2>{amount})};
}

Amount amount_meant_by(const Transfer& transfer) {
  return std::bit_cast<std::array<u64, 2>>(transfer.reference)[0];
}

// An outbox's files, and what the test knows of their past.
struct Disk {
  std::string file;
  std::string log;
  std::vector<std::string> older_files;
  std::set<Key> keys;  // that it has named ids for
  u64 recoveries = 0;  // that it has seen
  bool was_damaged = false;
};

struct Machine {
  Machine() {
    std::string name = testing::TempDir() + "keelhold-outbox-XXXXXX";
    directory = ::mkdtemp(name.data());
  }
  Machine(const Machine&) = delete;
  ~Machine() {
    stop();
    fs::remove_all(directory);
  }

  fs::path path() const { return directory / "outbox"; }
  Gateway& gateway() { return **process; }

  Disk back_up() {
    const auto read = [](const fs::path& from) {
      std::ostringstream bytes;
      bytes << std::ifstream(from, std::ios::binary).rdbuf();
      return bytes.str();
    };
    disk.file = read(path());
    disk.log = read(directory / "outbox-wal");
    return disk;
  }

  void stop() {
    keyed.reset();
    process.reset();
  }

  void restore(const Disk& backup) {
    stop();
    disk = backup;
    std::ofstream(path(), std::ios::binary) << disk.file;
    std::ofstream(directory / "outbox-wal", std::ios::binary) << disk.log;
  }

  void crash() { restore(back_up()); }

  fs::path directory;
  Disk disk;
  SqliteOutbox* outbox = nullptr;
  std::optional<TestGateway> process;
  std::optional<KeyedTransfers> keyed;
};

class Search {
 public:
  Search(u64 seed, bool has_recoveries) : random_(seed), has_recoveries_(has_recoveries) {
    service_.has_other_traffic = false;
    for (Manners& manners : service_.manners) {
      manners.misread = [this](ToDoor& message) {
        const auto* submit = std::get_if<Submit>(&message);
        if (submit == nullptr) return;
        const GatewayOrder& order = orders_.emplace_back(std::get<GatewayRequest>(submit->request).order);
        const bool pays = std::holds_alternative<Transfer>(order.operations.back());
        if (random_.percent(pays ? withheld_percent_ : withheld_percent_ / 5)) message = ReadJournal{};
      };
    }
  }

  void run() {
    for (int step = 0; step < 120 && !testing::Test::HasFailure(); ++step) {
      act(machines_[random_.percent(70) ? 0 : 1]);
      run_for(random_.between(0us, random_.one_of<Duration>({1ms, 20ms, 300ms})));
    }
    heal();
    check();
  }

  std::string story;

 private:
  void note(const Machine& at, const std::string& what) {
    story += fmt::format("machine {} {}\n", &at - machines_.data(), what);
  }

  Time in(Duration duration) const { return service_.scheduler.now() + duration; }

  void run_for(Duration duration) { service_.scheduler.run_for(duration); }

  void act(Machine& at) {
    if (!at.process) return start(at);
    if (has_recoveries_ && random_.percent(4)) return recover(at);
    const u64 choice = random_.below(100);
    if (at.gateway().refusal() && choice < 25) return void(move_a_good_outbox_to(at));
    if (!at.gateway().held().empty() && random_.percent(30)) return decide_on_held(at);
    if (choice < 20) return post(at, ++last_key_);
    if (choice < 25) return look_up(at);
    if (choice < 48) return post(at, last_key_ - random_.below(std::min<u64>(last_key_, 6)));
    if (choice < 56) return void(withheld_percent_ = random_.one_of<u64>({0, 70, 100, 100}));
    if (choice < 62) return replay();
    if (choice < 70) return admit(at);
    if (choice < 71) return operators(RevokeGateway{0});
    if (choice < 72) return bench();
    if (choice < 80) return backups_.push_back(at.back_up());
    if (choice < 86) return restore(at);
    if (choice < 89) return damage(at);
    note(at, "ends");
    choice < 95 ? at.crash() : stop(at);
  }

  void start(Machine& at) {
    at.stop();
    // The fake cluster keeps its id, so the outbox is given another.
    if (std::exchange(at.disk.recoveries, recoveries_) != recoveries_) {
      OutboxFile file(at.path(), service_.cluster().ledger_id(), 0);
      if (auto contents = file.open()) {
        contents->state.cluster = {};
        (void)file.commit({.state = contents->state});
      }
    }
    const auto open = [&](Runtime& runtime) {
      auto opened = std::move(SqliteOutbox::open(runtime, at.path(), service_.cluster(), 0).value());
      at.outbox = opened.get();
      return opened;
    };
    at.process.emplace(service_, trust_, 0, open, key_);
    at.keyed.emplace(at.gateway(), *at.outbox);
    if (random_.percent(70)) run_for(100ms);
  }

  void stop(Machine& at) {
    at.stop();
    at.disk.older_files.push_back(at.back_up().file);
  }

  void operators(const OperatorAction& action) {
    is_revoked_ = std::holds_alternative<RevokeGateway>(action);
    service_.ledger.execute(OperatorOrder{++serial_, action}, in(0s));
  }

  void admit(Machine& at) {
    const bool is_new_key = random_.percent(30);
    if (is_new_key) key_ = TestCluster::gateway_key(static_cast<GatewayId>(100 + serial_));
    note(at, "is admitted again");
    operators(AdmitGateway{0, 0, key_.public_key()});
    ++admissions_;
    if (is_new_key) std::ranges::for_each(machines_, &Machine::crash);
  }

  // As `keelhold recover` does when no block is lost: the journal is executed again, which forgets sessions
  // and floors, and then some of the orders that doors had kept.
  void recover(Machine& at) {
    note(at, "sees the cluster recovered");
    std::ranges::for_each(machines_, &Machine::crash);
    run_for(200ms);
    const std::array keys{TestCluster::gateway_key(0).public_key(), TestCluster::gateway_key(1).public_key()};
    Reenactment again(service_.cluster(), keys);
    const Journal& journal = service_.ledger.journal();
    for (Position position = 0; position < journal.size(); ++position)
      ASSERT_TRUE(again.apply(encode(journal.entry(position))));
    ASSERT_EQ(again.ledger().journal().root(), journal.root());
    std::ranges::sort(orders_, {}, &GatewayOrder::floor);
    for (const GatewayOrder& order : orders_) {
      const bool pays = std::holds_alternative<Transfer>(order.operations.back());
      if (pays && !service_.ledger.is_fenced(order) && random_.percent(60))
        again.ledger().execute(order, in(0s));
    }
    service_.ledger = std::move(again.ledger());
    ++recoveries_;
    orders_.clear();  // signed for the lost cluster
  }

  void replay() {
    if (orders_.empty()) return;
    service_.ledger.execute(orders_[orders_.size() - 1 - random_.below(std::min<u64>(orders_.size(), 20))],
                            in(0s));
  }

  void bench() {
    const TransferId id = (orders_.empty() ? 0 : orders_.back().floor) + 1 + random_.below(3);
    service_.ledger.execute(
        GatewayOrder{.key = key_.public_key(), .floor = id, .operations = {Transfer{id, 0, 1, 1}}}, in(0s));
  }

  void restore(Machine& at) {
    note(at, "is restored");
    replaced_.push_back(at.back_up());
    const bool is_lost = backups_.empty() || random_.percent(10);
    at.restore(is_lost ? Disk{}
                       : backups_[backups_.size() - 1 - random_.below(std::min<u64>(backups_.size(), 2))]);
  }

  // A flipped bit among a page's rows, or a write that the disk lost.
  void damage(Machine& at) {
    if (at.gateway().refusal()) return;
    stop(at);
    Disk disk = replaced_.emplace_back(at.disk);
    const std::size_t start = (1 + random_.below(disk.file.size() / page_bytes - 1)) * page_bytes;
    const std::string& older = disk.older_files[random_.below(disk.older_files.size())];
    if (start < older.size() && random_.percent(50)) {
      note(at, fmt::format("has a stale page {}", start / page_bytes));
      disk.file.replace(start, page_bytes, older, start, page_bytes);
    } else {
      note(at, fmt::format("has a flipped bit in page {}", start / page_bytes));
      std::size_t used = start + 200;
      while (used + 1 < start + page_bytes && disk.file[used] == 0) ++used;
      disk.file[used + random_.below(start + page_bytes - used)] ^= 1;
    }
    disk.was_damaged = true;
    at.restore(disk);
  }

  // False if there is none, so that the number must be retired.
  bool move_a_good_outbox_to(Machine& at) {
    note(at, "is given a good outbox");
    for (Machine& one : machines_) {
      one.crash();
      replaced_.push_back(one.disk);
    }
    if (is_revoked_) admit(at);
    run_for(200ms);
    const u64 before = std::exchange(withheld_percent_, 0);
    const bool is_found = std::any_of(replaced_.rbegin(), replaced_.rend(), [&](const Disk& disk) {
      if (disk.was_damaged) return false;
      at.restore(disk);
      start(at);
      const auto is_ready = [&] {
        return at.gateway().refusal() || (at.gateway().is_started() && at.gateway().unsettled() == 0);
      };
      EXPECT_TRUE(service_.scheduler.run_until(is_ready, 1min));
      return !at.gateway().refusal();
    });
    withheld_percent_ = before;
    EXPECT_TRUE(is_found || std::ranges::any_of(replaced_, &Disk::was_damaged));
    return is_found;
  }

  void decide_on_held(Machine& at) {
    if (at.gateway().refusal()) return;
    const auto& held = at.gateway().held();
    const Transfer chosen =
        std::next(held.begin(), static_cast<std::ptrdiff_t>(random_.below(held.size())))->second;
    const bool pays = random_.percent(75);
    note(at,
         fmt::format("{} id {} for {}", pays ? "releases" : "discards", chosen.id, amount_meant_by(chosen)));
    offered_.emplace(admissions_, amount_meant_by(chosen));
    if (!pays) discards_.insert(amount_meant_by(chosen));
    const auto ignore = [](auto /*replies*/) {};
    EXPECT_TRUE(pays ? at.gateway().release({&chosen.id, 1}, never, ignore)
                     : at.gateway().discard({&chosen.id, 1}, never, ignore));
    // The commands run while nothing is served.
    run_for(random_.between(0us, 2ms));
    random_.percent(50) ? at.crash() : stop(at);
  }

  void post(Machine& at, Key key) {
    std::vector<Payment> payments{payment_of(10 * key)};
    if (key % 3 == 0) payments.push_back(payment_of(10 * key + 1));
    const bool is_known = at.disk.keys.contains(key) && !at.disk.was_damaged;
    note(at, fmt::format("is sent key {}", key));
    if (!is_known) {
      for (const Payment& payment : payments) offered_.emplace(admissions_, payment.amount);
    }
    at.keyed->submit({std::to_string(key), payments}, in(500ms), [=, this, &at](const auto& replies) {
      if (!replies) return;
      EXPECT_TRUE(replies->is_retry || !is_known) << key;
      at.disk.keys.insert(key);
      for (std::size_t index = 0; index < payments.size(); ++index) {
        const Amount amount = payments[index].amount;
        const TransferReply& reply = replies->transfers.at(index);
        note(at, fmt::format("says {} of {}, id {}", to_string(reply.fate), amount, reply.transfer.id));
        hear(reply, amount);
      }
    });
    // So that it is taken in under this admission.
    run_for(2ms);
  }

  void hear(const TransferReply& reply, Amount amount) {
    EXPECT_EQ(amount_meant_by(reply.transfer), amount);
    EXPECT_TRUE(reply.transfer.amount == amount || discards_.contains(amount)) << amount;
    told_.push_back(reply);
    ids_.emplace_back(name_of(reply), amount);
  }

  // Any id that was ever told, at whichever machine and whatever has become of its outbox.
  void look_up(Machine& at) {
    if (ids_.empty()) return;
    const auto [id, amount] = random_.pick(ids_);
    at.keyed->look_up(parse_transfer_name(id).value(), in(500ms), [=, this, &at](const TransferReply& reply) {
      note(at, fmt::format("says {} of id {}", to_string(reply.fate), id));
      if (reply.fate != Fate::unknown) hear(reply, amount);
    });
  }

  void heal() {
    Machine& at = machines_[0];
    if (!move_a_good_outbox_to(at)) return;
    withheld_percent_ = 0;
    const std::size_t before = told_.size();
    const Key fresh = ++last_key_;
    for (Key key = 1; key <= fresh; ++key) post(at, key);
    run_for(1s);
    for (const TransferReply& reply : std::span(told_).subspan(before)) EXPECT_NE(reply.fate, Fate::unknown);
    EXPECT_TRUE(paid().contains(10 * fresh));
  }

  std::multimap<Amount, Position> paid() const {
    std::multimap<Amount, Position> positions;
    for (Position position = 0; position < service_.ledger.journal().size(); ++position) {
      const JournalEntry entry = service_.ledger.journal().entry(position);
      if (entry.kind == EntryKind::transfer && entry.origin != 0)
        positions.emplace(amount_meant_by(entry.transfer()), position);
    }
    return positions;
  }

  void check() const {
    const auto positions = paid();
    const auto& journal = service_.ledger.journal();
    for (const auto& [amount, position] : positions) EXPECT_EQ(positions.count(amount), 1U) << amount;
    for (const TransferReply& reply : told_) {
      EXPECT_TRUE(reply.fate == Fate::decided || reply.fate == Fate::held || reply.fate == Fate::unknown);
      const auto found = positions.find(amount_meant_by(reply.transfer));
      const bool has_executed =
          found != positions.end() && journal.entry(found->second).transfer() == reply.transfer;
      if (reply.fate == Fate::unknown) continue;
      EXPECT_EQ(has_executed, reply.fate == Fate::decided) << reply.transfer.amount;
      if (has_executed) EXPECT_EQ(reply.position, found->second);
    }
    // Under each admission, only what was taken in or released under it is paid.
    u64 admissions = 0;
    for (Position position = 0; position < journal.size(); ++position) {
      const JournalEntry entry = journal.entry(position);
      if (entry.kind == EntryKind::admission) ++admissions;
      if (entry.kind == EntryKind::transfer && entry.origin != 0)
        EXPECT_TRUE(offered_.contains({admissions, amount_meant_by(entry.transfer())})) << entry.amount;
    }
  }

  Random random_;
  bool has_recoveries_;
  FakeService service_;
  Trust trust_{service_.cluster()};
  std::array<Machine, 2> machines_;
  SigningKey key_ = TestCluster::gateway_key(0);
  std::vector<Disk> backups_;
  std::vector<GatewayOrder> orders_;
  std::vector<TransferReply> told_;
  std::vector<Disk> replaced_;
  std::vector<std::pair<std::string, Amount>> ids_;
  std::set<Amount> discards_;
  std::set<std::pair<u64, Amount>> offered_;  // with the count of admissions then
  u64 withheld_percent_ = 0;
  u64 admissions_ = 0;
  u64 recoveries_ = 0;
  u64 serial_ = 0;
  bool is_revoked_ = false;
  Key last_key_ = 1;
};

u64 first_seed() {
  const char* given = std::getenv("KEELHOLD_FIRST_SEED");
  return given != nullptr ? std::stoull(given) : 0;
}

void search_ten_seeds(u64& next_seed, bool has_recoveries) {
  for (int seeds = 0; seeds < 10 && !testing::Test::HasFailure(); ++seeds) {
    const u64 seed = next_seed++;
    Search search(seed, has_recoveries);
    search.run();
    EXPECT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ":\n" << search.story;
  }
}

TEST(OutboxSearch, NoKeyIsPaidTwiceAndNothingFalseIsTold) {
  static u64 next_seed = first_seed();
  search_ten_seeds(next_seed, false);
}

TEST(OutboxSearch, NorAcrossRecoveriesThatLoseNoBlock) {
  static u64 next_seed = first_seed();
  search_ten_seeds(next_seed, true);
}

}  // namespace
}  // namespace keelhold::fakes
