#include "sim/forged_disk.hpp"

#include "consensus/cut.hpp"
#include "execution/state_machine.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

std::optional<u64> newest_number(const MemoryFiles& disk, std::string_view prefix) {
  std::optional<u64> newest;
  for (const std::string& name : disk.names()) newest = std::max(newest, number_in(name, prefix));
  return newest;
}

// The log's newest file alone decides which votes a replica remembers, so the forgery is one more file.
void forge_log(Stage& stage, Forger& forger, const FalseState& state, MemoryFiles& disk) {
  Random& random = stage.random();
  const std::optional<u64> newest = newest_number(disk, log_prefix);
  if (!newest) return;
  FrameBuilder frame(random.next() | 1U, 0);
  const u64 kept_percent = random.one_of<u64>({0, 50, 100});
  EnteredView latest{state.block.epoch};
  read_frames(**disk.open(numbered_name(log_prefix, *newest)), [&](ByteView bytes) {
    auto record = decode<LogRecord>(bytes);
    if (!record) return false;
    if (auto* start = std::get_if<LogStart>(&*record)) start->carried = 0;  // any votes may be left out
    const auto* vote = std::get_if<OrderingRecord>(&*record);
    if (const auto* entered = std::get_if<EnteredView>(vote)) latest = *entered;
    if (std::holds_alternative<LogStart>(*record) || (vote != nullptr && random.percent(kept_percent)))
      frame.add(*record);
    return true;
  });
  if (random.percent(50)) {
    latest.view = latest.view + random.below(3);
    frame.add(OrderingRecord(latest));
    const Counterfeit flaw = random.percent(50) ? draw_counterfeit(random) : Counterfeit::none;
    const Height decided = stage.watch.newest()->height - random.below(limits::pipeline_depth);
    for (Lock& lock : forger.locks(latest.epoch, latest.view, decided, flaw))
      frame.add(OrderingRecord(std::move(lock)));
  }
  if (random.percent(50)) {
    const Extent record = frame.add(FetchedBatch{state.batch});
    const auto size = static_cast<u32>(state.batch->bytes());
    frame.add(LoggedBlock{state.block, {{record.offset + record.size - size, size}}});
  }
  const Bytes bytes = frame.finish();
  disk.put(numbered_name(log_prefix, *newest + 1), Bytes(bytes.begin(), bytes.end()));
  stage.count("logs forged");
}

}  // namespace

std::optional<FalseState> invent_state(Stage& stage, Forger& forger, const MemoryFiles& disk) {
  MemoryFiles copy;
  copy.copy_from(disk);
  const auto file = CheckpointFile::open(copy, Height{newest_number(copy, checkpoint_prefix).value_or(0)});
  const auto pages = file.and_then(&CheckpointFile::read_pages);
  if (!pages) return std::nullopt;
  auto machine = StateMachine::restore(stage.cluster(), *pages);
  if (!machine) return std::nullopt;

  const Chain before = machine->chain();
  FalseState state{{before.terms.epoch, before.header.height + 1, stage.now(), 0, 1, before.tips},
                   forger.batch(before.terms.epoch, tip_in(before.tips, {}), {forger.theft()})};
  raise_tips(state.block.tips, {state.batch->tip()});
  machine->execute(state.block, {state.batch});
  Chain chain = machine->chain();
  // Far ahead, nobody can contradict it.
  chain.header.height = chain.header.height + stage.random().one_of<u64>({0, 100, 1'000'000});
  state.header = chain.header;
  state.pages = machine->snapshot();
  state.pages.front() = std::make_shared<const Bytes>(encode(chain));
  state.manifest = manifest_of(state.header.height, state.pages);
  return state;
}

void forge_disk(Stage& stage, Forger& forger, const FalseState& state, MemoryFiles& disk) {
  // The forgery is made on a copy, so that no fault of the disk gets in its way.
  MemoryFiles copy;
  copy.copy_from(disk);
  const bool forges_checkpoint = stage.random().percent(70);
  if (forges_checkpoint) {
    KEELHOLD_ASSERT(CheckpointFile::write(copy, state.header.height, state.pages).has_value());
    stage.count("checkpoints forged");
  }
  if (!forges_checkpoint || stage.random().percent(30)) forge_log(stage, forger, state, copy);
  disk.copy_from(copy);
}

}  // namespace keelhold::sim
