#include <fstream>
#include <numeric>

#include "bench/replica/figures.hpp"
#include "bench/replica/traffic.hpp"
#include "execution/executor.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "storage/checkpoints.hpp"

namespace keelhold::replica_bench {
namespace {

// So that a checkpoint can seem to have been written one interval ago.
struct ShiftedRuntime final : Runtime {
  explicit ShiftedRuntime(LogicLoop& real) : loop(real) {}
  Time now() override { return loop.now() + shift; }
  u64 random() override { return loop.random(); }
  void submit(Queue queue, std::function<void()> work, std::function<void()> done) override {
    loop.submit(queue, std::move(work), std::move(done));
  }
  void log(Severity severity, std::string_view line) override { loop.log(severity, line); }
  void halt(const Error& reason) override { loop.halt(reason); }

  LogicLoop& loop;
  Duration shift{};
};

}  // namespace

// `disk` has one checkpoint. The first block brings the next, and the run ends where the one after is due.
void voter(const Options& options, const Cluster& cluster) {
  const auto files = open_disk_files(options.disk).value();
  LogicLoop loop("voter");
  ShiftedRuntime runtime(loop);
  Checkpoints checkpoints(cluster, runtime, *files);
  StateMachine machine = std::move(*checkpoints.read().value());
  Traffic traffic(options, machine);
  // Until the ring and the kept calls are as this lag leaves them.
  for (u64 count = 0; count < 400 + static_cast<u64>(options.answer_lag * national_rate / requests_per_block);
       ++count) {
    const FullBlock full = traffic.next();
    machine.execute(full.block, in_order(cluster, machine.chain(), full));
    std::ignore = machine.ledger().journal().take_sealed();
  }
  const u64 interval = machine.scaled(cluster.genesis().checkpoint_operations) / requests_per_block;
  std::deque<FullBlock> blocks;
  while (blocks.size() < interval) blocks.push_back(traffic.next());
  const Duration gap = duration_of(options.rate > 0 ? requests_per_block / options.rate : 0);

  runtime.shift = -std::max<Duration>(gap * interval, 6s);
  checkpoints.save({1}, {std::make_shared<const Bytes>(1)}, 0);
  runtime.shift = {};
  const Height frozen = machine.height();
  const auto freezing = Clock::now();
  checkpoints.save(frozen, machine.snapshot(), 0);
  const double snapshot_ms = since(freezing) * 1e3;
  Executor executor(runtime, std::move(machine));

  if (const char* marker = std::getenv("KEELHOLD_BENCH_BEGUN")) std::ofstream{marker};
  const auto before = thread_seconds();
  const auto began = Clock::now();
  Time due = loop.now();
  Clock::time_point started;
  std::vector<double> during;
  std::vector<double> between;
  Json written;
  Digest results{};
  loop.run([&] {
    const Time wake = checkpoints.poll(1);
    if (written.is_null() && checkpoints.newest().height == frozen)
      written = {{"seconds", since(began)},
                 {"requests", during.size() * requests_per_block},
                 {"cpu", seconds_since(before)}};
    std::optional<Executor::Finished> finished = executor.take_finished();
    if (finished) (written.is_null() ? during : between).push_back(since(started) * 1e9 / requests_per_block);
    if (!executor.has_started() && !blocks.empty() && due <= loop.now()) {
      due += gap;
      std::vector<SharedBatch> batches = in_order(cluster, executor.chain(), blocks.front());
      started = Clock::now();
      executor.start(blocks.front().block, std::move(batches));
      blocks.pop_front();
    }
    if (finished) {
      for (const LaneResults& lane : finished->execution.lanes) results = sha256({results, encode(lane)});
    }
    if (executor.has_started()) return wake;
    if (blocks.empty() && !written.is_null()) loop.stop();
    return blocks.empty() ? wake : std::min(wake, due);
  });

  const Json cpu = seconds_since(before);
  const auto mean = [](const std::vector<double>& times) {
    return times.empty() ? 0
                         : std::round(std::accumulate(times.begin(), times.end(), 0.0) /
                                      static_cast<double>(times.size()));
  };
  std::vector<double> all = during;
  all.insert(all.end(), between.begin(), between.end());
  std::ranges::sort(all);
  const auto file = checkpoints.find(checkpoints.newest());
  const double seconds = since(began);
  const u64 peak = peak_megabytes();
  if (std::getenv("KEELHOLD_BENCH_BEGUN") != nullptr)
    finish({{"requests", interval * requests_per_block}, {"cpu", cpu}});
  auto& last = const_cast<StateMachine&>(executor.machine());
  const Digest state = digest_of(manifest_of(last.height(), last.snapshot()));
  finish(
      {{"requests", interval * requests_per_block},
       {"seconds", seconds},
       {"ns", mean(all)},
       {"ns_p99", std::round(all[all.size() * 99 / 100])},
       {"ns_during", mean(during)},
       {"ns_between", mean(between)},
       {"cpu", cpu},
       {"snapshot_ms", snapshot_ms},
       {"checkpoint", written},
       {"checkpoint_mb", file->offset_of(file->manifest().pieces.size()) / 1'000'000},
       {"kept_calls", last.ledger().clearing().kept_calls().size()},
       {"peak_mb", peak},
       // Of the last header, all results with their paths, the checkpoint that was written, and the last
       // state.
       {"digest", to_hex(sha256({digest_of(executor.chain().header), results, file->name().manifest, state}))
                      .substr(0, 16)}});
}

}  // namespace keelhold::replica_bench
