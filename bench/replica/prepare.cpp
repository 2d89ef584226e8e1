#include <thread>

#include "bench/replica/figures.hpp"
#include "bench/replica/traffic.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::replica_bench {

std::vector<Digest> read_headers(const Options& options) {
  return decode<std::vector<Digest>>(
             read_whole(*open_disk_files(options.folder).value(), "headers", 64 * mib).value())
      .value();
}

void prepare(const Options& options, const Cluster& cluster) {
  const auto files = open_disk_files(options.folder).value();
  LogicLoop loop("prepare");
  StateMachine machine = aged_state(cluster);
  Traffic traffic(options, machine);
  Log log(loop, *files);
  const auto start_file = [&] {
    log.start_file({.cluster = cluster.id(),
                    .incarnation = first_incarnation,
                    .executed = machine.height(),
                    .chain = machine.chain().blocks},
                   {});
  };
  start_file();
  std::vector<Digest> headers;
  std::vector<std::jthread> writers;
  Height last{~u64{0}};
  loop.run([&] {
    if (machine.height() == last) {
      if (log.is_synced(log.last_mark())) loop.stop();
      return log.poll();
    }
    if (log.is_congested()) return log.poll();
    const FullBlock full = traffic.next();
    for (const SharedBatch& batch : full.batches) log.append(OrderingRecord{batch});
    const std::vector<SharedBatch> batches = in_order(cluster, machine.chain(), full);
    log.append(ExecutedBlock{full.block, batches, machine.chain().blocks});
    if (machine.execute(full.block, batches).is_checkpoint) {
      writers.emplace_back([&files, height = machine.height(), pages = machine.snapshot()]() mutable {
        CheckpointFile::write(*files, height, std::move(pages)).value();
      });
      last = std::min(
          last, machine.height() + static_cast<u64>(options.seconds * national_rate / requests_per_block));
      start_file();
    }
    std::ignore = machine.ledger().journal().take_sealed();
    headers.push_back(digest_of(machine.chain().header));
    log.poll();
    return loop.now();
  });
  writers.clear();
  if (const auto written = write_atomically(*files, "headers", encode(headers)); !written)
    loop.halt(written.error());
  finish({{"blocks", headers.size()}, {"checkpoints", list_numbered(*files, checkpoint_prefix).value()}});
}

}  // namespace keelhold::replica_bench
