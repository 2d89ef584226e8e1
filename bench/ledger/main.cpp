// keelhold-ledger-bench [--accounts N] [--operations N] [--ledger-version N]
//
// Times the ledger alone, on one thread, for each kind of operation. It exits with 1 if any is not `ok`.
// "execute" is decoding a command, judging, applying, and encoding its entries and its result. "hash" is
// those entries' leaves and tree, which another thread can do. Signatures and commands' digests are left
// out, since a replica checks those before it executes.

#include <CLI/CLI.hpp>
#include <random>

#include "base/merkle.hpp"
#include "ledger/clearing_ledger.hpp"
#include "ledger/prefetch.hpp"

namespace {
std::size_t allocations = 0;
}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size) {
  ++allocations;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}

[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

namespace keelhold {
namespace {

// The national run's.
constexpr u32 members = 1000;
constexpr u32 gateways = 60'000;
// At 120,000 a second, with a block every 8 ms.
constexpr u64 operations_per_block = 1000;

template <class Work>
double seconds_of(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

struct Cost {
  double execute = 0;  // seconds
  double hash = 0;
  u64 entries = 0;
  u64 entry_bytes = 0;
  u64 allocations = 0;

  void print(std::string_view name) const {
    const auto each = [&](auto total) { return static_cast<double>(total) / static_cast<double>(entries); };
    fmt::print("{:34}{:12.0f}{:10.0f}{:8.0f}{:13.2f}\n", name, 1e9 * each(execute), 1e9 * each(hash),
               each(entry_bytes), each(allocations));
  }
};

// An earlier transfer or hold, for an operation that follows it up.
struct Earlier {
  Position position = 0;
  Entry entry;
};

struct Draft {
  MemberId member = 0;
  CallOperation operation;
};

class Bench {
 public:
  Bench(u64 accounts, u64 operations, LedgerVersion version)
      : accounts_(accounts), operations_(operations), ledger_(first_state(version)) {
    begin_block(0s);
    for (MemberId member = 0; member < members; ++member) {
      operate(SetLimits{member, {Amount{1} << 60, operations, 2 * operations, operations}});
    }
  }

  void run() {
    const auto transfers = [&](MemberId member) { return Draft{member, transfer(member)}; };
    const auto holds = [&](MemberId member) { return Draft{member, PlaceHold{transfer(member), 3600}}; };
    calls(transfers);  // fills the ring
    fmt::print("{:34}{:>12}{:>10}{:>8}{:>13}\n", "for each entry", "execute ns", "hash ns", "bytes",
               "allocations");
    calls(transfers).print("single transfers");
    calls([&](MemberId member) {
      MakeTransfer one = transfer(member);
      one.details = {std::nullopt, std::string(35, 'e'), std::string(140, 'r')};
      return Draft{member, one};
    }).print("  with both texts");
    calls(transfers, 1000).print("calls of 1,000");
    calls(transfers, 1000, true).print("  atomic");
    follow_up(holds, [](const Earlier& hold) { return CaptureHold{hold.position, 1}; }, "holds", "captures");
    follow_up(holds, [](const Earlier& hold) { return VoidHold{hold.position}; }, "", "voids");
    calls(holds);
    expiries().print("expiries");
    follow_up(transfers, return_of, "", "returns");
    calls([](MemberId member) { return Draft{member, OpenOwnAccounts{1}}; }).print("openings");
    calls([&](MemberId member) {
      return Draft{member, SetAccountState{account_of(member)}};
    }).print("account states");
    calls([](MemberId member) { return Draft{member, CancelKey{}}; }).print("cancellations");
    Cost closing;
    timed(closing, [&] { ledger_.execute(clerk_command({}, {}, CloseWindow{1})); });
    closing.print("closing a window");

    Snapshot pages;
    const double taking = seconds_of([&] { ledger_.share_into(pages); });
    calls(transfers).print("single transfers after a snapshot");
    UnreadPages unread = pages;
    std::optional<Expected<ClearingLedger>> restored;
    const double restoring = seconds_of([&] { restored = ClearingLedger::restore(unread, {}); });
    is_right_ = is_right_ && restored->has_value();
    fmt::print("a snapshot of {} MB takes {:.1f} ms, and {:.0f} ms to restore\n",
               encoded_size(pages) / 1'000'000, 1e3 * taking, 1e3 * restoring);
    fmt::print("{} calls are kept beside the ring, in {} kB\n", ledger_.kept_calls().size(),
               ledger_.kept_calls().bytes() / 1000);
  }

  bool is_right() const { return is_right_; }

 private:
  using Drafter = std::function<Draft(MemberId)>;

  LedgerState first_state(LedgerVersion version) const {
    const Opening opening{accounts_, gateways, members, 1'000'000'000};
    return LedgerState::from(opening_state(opening, std::vector<PublicKey>(gateways)), {}, version).value();
  }

  // A tenth of the draws go to a thousandth of the numbers.
  u64 below(u64 bound) { return random_() % (random_() % 10 == 0 ? bound / 1000 + 1 : bound); }
  AccountId account_of(MemberId member) { return below(accounts_ / members) * members + member; }

  MakeTransfer transfer(MemberId member) {
    const AccountId debit = account_of(member);
    return {debit, (debit + 1 + below(accounts_ - 1)) % accounts_, 1 + random_() % 1000, random_key()};
  }

  static CallOperation return_of(const Earlier& original) {
    const Entry& entry = original.entry;
    return ReturnPayment{entry.credit,
                         entry.debit,
                         entry.amount,
                         {},
                         {original.position, entry.amount, entry.time, {'A', 'C', '0', '4'}}};
  }

  KeyDigest random_key() { return std::bit_cast<KeyDigest>(std::array<u64, 2>{random_(), random_()}); }

  void begin_block(Duration later) {
    time_ += later;
    ledger_.begin_block(time_, time_, {});
  }

  void operate(const NumberedAction& action) {
    ledger_.execute(numbered_command(ledger_.state().counters().next_serial, action));
    ledger_.take_entries();
  }

  template <class Work>
  void timed(Cost& cost, const Work& work) {
    const std::size_t allocated = allocations;
    Position position = ledger_.state().counters().journal_size;
    cost.execute += seconds_of(work);
    cost.allocations += allocations - allocated;
    entries_ = ledger_.take_entries(std::move(entries_));
    const auto each_entry = [&](const auto& use) {
      ByteView rest = entries_;
      while (const auto length = entry_length(rest)) {
        use(rest.first(*length));
        rest = rest.subspan(*length);
      }
    };
    MerkleTree tree;
    tree.reserve(2 * operations_per_block);
    cost.hash += seconds_of([&] { each_entry([&](ByteView entry) { tree.append(entry_leaf(entry)); }); });
    cost.entries += tree.size();
    cost.entry_bytes += entries_.size();
    if (kept_)
      each_entry([&](ByteView entry) { kept_->push_back({position++, decode_entry(entry).value()}); });
  }

  GatewayCommand command_of(const Drafter& draft, u64 call_size, bool is_atomic) {
    const Draft first = draft(static_cast<MemberId>(below(members)));
    const auto gateway = static_cast<GatewayId>(below(gateways / members) * members + first.member);
    Call call{gateway, random_key(), ledger_.state().books()[gateway].last_id, is_atomic, {first.operation}};
    while (call.operations.size() < call_size) call.operations.push_back(draft(first.member).operation);
    GatewayCommand command{.gateway = gateway};
    command.set_body({{call}});
    return command;
  }

  void execute(const std::vector<GatewayCommand>& commands) {
    begin_block(1us);
    results_.clear();
    for (std::span rest(commands); !rest.empty();) {
      const auto group = rest.first(std::min(rest.size(), bodies_.size()));
      for (std::size_t index = 0; index < group.size(); ++index) {
        KEELHOLD_ASSERT(read_body(group[index], bodies_[index]));
        wanted_.add(ledger_.state(), group[index], bodies_[index]);
      }
      wanted_.fetch(ledger_.state(), ledger_.kept_calls());
      for (std::size_t index = 0; index < group.size(); ++index) {
        ledger_.execute(group[index], &bodies_[index], {}, result_);
        append_encoded(results_, result_);
        const CallResult& call = result_.calls.at(0);
        is_right_ = is_right_ && call.disposition == Disposition::executed && call.verdict == Verdict::ok &&
                    call.verdicts.empty();
      }
      rest = rest.subspan(group.size());
    }
  }

  Cost calls(const Drafter& draft, u64 call_size = 1, bool is_atomic = false) {
    Cost cost;
    for (u64 block = 0; block < operations_ / operations_per_block; ++block) {
      std::vector<GatewayCommand> commands(operations_per_block / call_size);
      for (GatewayCommand& command : commands) command = command_of(draft, call_size, is_atomic);
      timed(cost, [&] { execute(commands); });
    }
    return cost;
  }

  // All of the first kind, and then one operation by the payee of each, in a random order.
  void follow_up(const Drafter& first, const std::function<CallOperation(const Earlier&)>& second,
                 std::string_view first_name, std::string_view second_name) {
    kept_.emplace();
    const Cost cost = calls(first);
    if (!first_name.empty()) cost.print(first_name);
    std::vector<Earlier> earlier = *std::exchange(kept_, std::nullopt);
    std::ranges::shuffle(earlier, random_);
    auto next = earlier.begin();
    calls([&](MemberId /*member*/) {
      const Earlier& one = *next++;
      return Draft{*one.entry.second_member, second(one)};
    }).print(second_name);
  }

  Cost expiries() {
    Cost cost;
    while (ledger_.state().holds().size() > 0) timed(cost, [&] { begin_block(2h); });
    return cost;
  }

  u64 accounts_;
  u64 operations_;
  ClearingLedger ledger_;
  Time time_{1'800'000'000s};
  std::mt19937_64 random_{std::random_device{}()};
  bool is_right_ = true;
  std::optional<std::vector<Earlier>> kept_;
  // Reused, as a replica would.
  std::array<CommandBody, WantedRows::operations_at_once> bodies_;
  WantedRows wanted_;
  GatewayResult result_;
  Bytes results_;
  Bytes entries_;
};

}  // namespace
}  // namespace keelhold

int main(int argc, char** argv) {
  keelhold::u64 accounts = 2'000'000;
  keelhold::u64 operations = 500'000;
  keelhold::LedgerVersion version = keelhold::newest_ledger_version;
  CLI::App app("Times the ledger's execution of each kind of operation, on one thread");
  app.add_option("--accounts", accounts)
      ->check(CLI::Range(10'000, 1'000'000'000 - 10'000'000))
      ->capture_default_str();
  app.add_option("--operations", operations, "Of each kind")
      ->check(CLI::Range(1000, 10'000'000))
      ->capture_default_str();
  app.add_option("--ledger-version", version)
      ->check(CLI::Range(keelhold::first_ledger_version, keelhold::newest_ledger_version))
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  keelhold::Bench bench(accounts, operations, version);
  bench.run();
  if (!bench.is_right()) fmt::print(stderr, "an operation was not ok, so these times mean nothing\n");
  return bench.is_right() ? 0 : 1;
}
