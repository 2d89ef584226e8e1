// keelhold-block-bench [--accounts N] [--blocks N] [--call-size N] [--ledger-version N] [--unhelped]
//
// Times all that a replica's executor does for a block: decoding, the ledger, results, hashing
// and checkpoints. The traffic is like the national run's, and the same in every run. So two builds execute
// alike if they print the same digests.

#include <CLI/CLI.hpp>
#include <deque>
#include <random>

#include "execution/ledger_figures.hpp"
#include "execution/state_machine.hpp"
#include "os/threads.hpp"

namespace keelhold {
namespace {

constexpr u32 members = 1000;
constexpr u32 gateways = 60'000;
constexpr Seat seats = 7;
constexpr u8 doors_per_seat = 2;
// At 120,000 a second.
constexpr u64 operations_per_block = 1000;
constexpr Duration block_gap = 8300us;
// A checkpoint's writer lets go of a MiB every 3 ms.
constexpr std::size_t pages_written_per_block = 44;

struct Options {
  u64 accounts = 2'000'000;
  u64 blocks = 2000;
  u64 call_size = 1;
  LedgerVersion version = newest_ledger_version;
  bool is_unhelped = false;
};

Cluster cluster_for(const Options& options) {
  return Cluster::from({.seats = std::vector<SeatCharter>(seats),
                        .operators = {PublicKey{}},
                        .operator_threshold = 1,
                        .opening = {options.accounts, gateways, members, 1'000'000},
                        .max_lease = 20min,
                        .segment_bits = 16,
                        .checkpoint_blocks = 4096,
                        .checkpoint_operations = 300'000,
                        .version = {options.version}})
      .value();
}

// As a replica gets it.
StateMachine first_state(const Cluster& cluster) {
  Ledger ledger = Ledger::open(cluster, std::vector<PublicKey>(gateways));
  return StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
}

class Bench {
 public:
  explicit Bench(const Options& options) : options_(options), cluster_(cluster_for(options)) {}

  void run() {
    time_blocks(limits::remembered_calls / operations_per_block + 100);  // fills the ring
    fmt::print("{:32}{:>8}{:>8}{:>8}\n", "ns for each operation", "mean", "p50", "p99");
    print("between checkpoints", time_blocks(options_.blocks));
    unwritten_.clear();
    std::ranges::move(machine_.snapshot(), std::back_inserter(unwritten_));
    print("while a checkpoint is written", time_blocks(unwritten_.size() / pages_written_per_block + 1));
    Digest state{};
    for (const SharedBytes& page : machine_.snapshot()) state = sha256({state, *page});
    fmt::print("{} entries, {} declined\nheader {}\nstate  {}\n", machine_.chain().header.journal_size,
               counts_.declined, to_hex(digest_of(machine_.chain().header)), to_hex(state));
  }

 private:
  u64 below(u64 bound) { return random_() % bound; }
  // A tenth of the draws go to one number in 500.
  u64 skewed(u64 bound) { return below(10) == 0 ? below(bound / 500) * 499 : below(bound); }

  Request request() {
    const auto gateway = static_cast<GatewayId>(skewed(gateways));
    const auto own_account = [&] { return below(options_.accounts / members) * members + gateway % members; };
    CommandBody body;
    if (options_.call_size == 1 && below(100) < 6) {
      body.reads.emplace_back(ReadBalance{own_account()});
    } else {
      const auto key = std::bit_cast<KeyDigest>(std::array<u64, 2>{random_(), random_()});
      Call& call = body.calls.emplace_back(gateway, key, machine_.ledger().state().books()[gateway].last_id);
      while (call.operations.size() < options_.call_size)
        call.operations.emplace_back(MakeTransfer{own_account(), skewed(options_.accounts), below(100)});
    }
    GatewayRequest request{.command = {.gateway = gateway}, .tags = std::vector<Tag>(seats)};
    request.command.set_body(body);
    return request;
  }

  std::vector<SharedBatch> batches(u64 count) {
    std::vector<std::vector<Request>> lanes(std::size_t{seats} * doors_per_seat);
    for (; count > 0; --count) lanes[below(lanes.size())].push_back(request());
    std::vector<SharedBatch> all;
    for (const std::vector<Request>& requests : lanes) {
      const LaneId lane{static_cast<Seat>(all.size() / doors_per_seat),
                        static_cast<u8>(1 + all.size() % doors_per_seat)};
      all.push_back(make_batch({.lane = lane}, requests));
    }
    return all;
  }

  // Each block's nanoseconds for one operation.
  std::vector<double> time_blocks(u64 count) {
    std::vector<double> times;
    const u64 requests = operations_per_block / options_.call_size;
    while (times.size() < count) {
      const std::vector<SharedBatch> taken = batches(requests);
      const auto start = std::chrono::steady_clock::now();
      execute(taken);
      const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
      times.push_back(took.count() / static_cast<double>(requests * options_.call_size));
      for (std::size_t page = 0; page < pages_written_per_block && !unwritten_.empty(); ++page)
        unwritten_.pop_front();
    }
    return times;
  }

  void execute(const std::vector<SharedBatch>& taken) {
    Journal& journal = machine_.ledger().journal();
    const Position first = journal.size();
    const Block block{{}, machine_.height() + 1, time_ += block_gap};
    const auto side = std::make_shared<SideWork>();
    side->open();
    if (!options_.is_unhelped) helper_.submit([side] { side->help(); });
    const bool is_checkpoint = machine_.execute(block, taken, *side).is_checkpoint;
    side->close();
    counts_.add(count_entries(journal, journal.take_sealed(), first));
    if (is_checkpoint) std::ranges::move(machine_.snapshot(), std::back_inserter(unwritten_));
  }

  static void print(std::string_view name, std::vector<double> times) {
    std::ranges::sort(times);
    const double mean = std::accumulate(times.begin(), times.end(), 0.0) / static_cast<double>(times.size());
    fmt::print("{:32}{:8.0f}{:8.0f}{:8.0f}\n", name, mean, times[times.size() / 2],
               times[times.size() * 99 / 100]);
  }

  Options options_;
  Cluster cluster_;
  StateMachine machine_ = first_state(cluster_);
  std::deque<SharedBytes> unwritten_;
  WorkerPool helper_{"helper", Priority::normal, 1};
  EntryCounts counts_;
  Time time_{1'800'000'000s};
  std::mt19937_64 random_;
};

}  // namespace
}  // namespace keelhold

int main(int argc, char** argv) {
  keelhold::Options options;
  CLI::App app("Times the execution of whole blocks");
  app.add_option("--accounts", options.accounts)
      ->check(CLI::Range(10'000, 1'000'000'000 - 10'000'000))
      ->capture_default_str();
  app.add_option("--blocks", options.blocks, "Of 1,000 operations")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  app.add_option("--call-size", options.call_size)->check(CLI::Range(1, 1000))->capture_default_str();
  app.add_option("--ledger-version", options.version)
      ->check(CLI::Range(keelhold::first_ledger_version, keelhold::newest_ledger_version))
      ->capture_default_str();
  app.add_flag("--unhelped", options.is_unhelped, "Hash on the same thread");
  CLI11_PARSE(app, argc, argv);
  keelhold::Bench(options).run();
}
