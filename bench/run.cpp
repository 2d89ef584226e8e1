#include "bench/run.hpp"

#include <fcntl.h>

#include "bench/crew.hpp"
#include "bench/monitor.hpp"
#include "bench/write_all.hpp"
#include "os/clock.hpp"

namespace keelhold::bench {
namespace {

// Lets the first rows reach their drivers before they are due.
constexpr Duration head_start = 50ms;

Expected<Descriptor> create_output(const std::filesystem::path& path) {
  if (path.empty()) return Descriptor();
  Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0644));
  if (!file) return system_failure("cannot create", path.string());
  return file;
}

// A call takes about 70 us. This leaves room for bursts, and for a thread that has several of the busy
// gateways.
std::size_t threads_for(const RunOptions& options) {
  constexpr double calls_per_thread = 7500;
  constexpr std::size_t most_for_unknown_load = 16;
  if (options.threads > 0) return options.threads;
  const std::size_t cores = available_cores();
  const auto needed = static_cast<std::size_t>(options.calls_per_second / calls_per_thread);
  return std::clamp(needed, std::clamp<std::size_t>(cores / 2, 1, most_for_unknown_load), cores);
}

Assignment::Wishes wishes_for(const RunOptions& options, const Cluster& cluster) {
  constexpr std::size_t spare_files = 200;
  const std::size_t files = raise_open_file_limit();
  // In a trace, any one member may have most of the load.
  const bool may_be_uneven = options.threads == 0 && options.calls_per_second == 0 && available_cores() >= 8;
  return {
      .threads = threads_for(options),
      .threads_per_member = may_be_uneven ? 2U : 1U,
      .files_per_gateway = options.is_impatient ? cluster.seats() : ConnectionPool::most_connections(cluster),
      .files_per_process = files - std::min(files / 2, spare_files)};
}

void offer(const Setting& setting, RowSource& source, Expected<std::vector<Row>> rows, Descriptor timeline,
           std::optional<Time> start) {
  Board& board = setting.board;
  Crew crew(setting);
  crew.await_connections();
  if (board.has_failed()) return;
  if (setting.record) {
    const std::string line =
        fmt::format("{} first_position={}\n", source.first_line(), board.first_position.load());
    if (const auto written = write_all(setting.record, bytes_of(line), "the record"); !written) {
      return board.fail(written.error());
    }
  }
  const Duration delay = start ? *start - Clock().now() : head_start;
  if (delay < head_start) return board.fail({"the gateways were not connected by --start-at"});
  std::this_thread::sleep_for(delay - head_start);
  board.start_in(head_start);
  const Monitor monitor(board, std::move(timeline));
  for (; rows && !rows->empty() && !board.has_failed(); rows = source.next_chunk()) crew.deal(*rows);
  if (!rows) board.fail(rows.error());
  crew.join();
}

}  // namespace

Expected<Summary> run(const LocalGateways& local, RowSource& source, const RunOptions& options) {
  const GatewayId gateways = source.opening().gateways;
  if (gateways > local.count())
    return failure("the load needs {} gateways; the cluster has {}", gateways, local.count());
  if (options.part.index >= options.part.count || options.part.count > gateways)
    return failure("--part must be below --parts, and each part needs a gateway");
  const auto ledger_of = [](const Opening& one) {
    return std::tuple(one.accounts, one.institutions, one.balance);
  };
  if (const Opening& real = local.cluster().genesis().opening;
      ledger_of(source.opening()) != ledger_of(real)) {
    return failure(
        "the trace is for another ledger; this one has accounts={} institutions={} opening_balance={}",
        real.accounts, real.institutions, real.balance);
  }
  // Read first, so that a short trace with a flaw is refused before any of it is sent.
  auto first_rows = source.next_chunk();
  KEELHOLD_TRY(first_rows);
  const auto record = create_output(options.record);
  KEELHOLD_TRY(record);
  auto timeline = create_output(options.timeline);
  KEELHOLD_TRY(timeline);
  const Assignment assignment(source.opening(), options.part, wishes_for(options, local.cluster()));
  const auto shared = Board::create(assignment.drivers());
  KEELHOLD_TRY(shared);
  Board& board = **shared;

  offer({local, assignment, board, *record, options.is_impatient, options.followers, options.hold_percent},
        source, std::move(first_rows), std::move(*timeline), options.start);
  if (board.has_failed()) return tl::unexpected(board.reason());
  return summarise(board, assignment);
}

}  // namespace keelhold::bench
