// Format 3: commands, entries, a checkpoint's pages, and pages of a feed.

#include "fuzz/targets.hpp"
#include "ledger/invariants.hpp"
#include "ledger/ledger_replay.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold::fuzz {
namespace {

using namespace fakes;

constexpr LedgerShape shape{.ring = 4};

TestLedger random_ledger(u64 seed, int steps) {
  TestLedger test(shape);
  RandomCommands commands(test, seed);
  while (steps-- > 0) commands.step();
  return test;
}

template <Bytes (*example_of)(TestLedger&), int steps>
std::vector<Bytes> examples() {
  std::vector<Bytes> all;
  for (u64 seed = 0; seed < 20; ++seed) {
    TestLedger test = random_ledger(seed, steps);
    all.push_back(example_of(test));
  }
  return all;
}

// Operators may open any number of accounts, which would only make a run slow.
bool is_small(const LedgerState& state) {
  return state.accounts().size() < 2000 && state.counters().journal_size < 2000;
}

// The state machine gives the ledger only dates, and never an earlier one.
bool is_possible(const TestLedger& test, const LedgerInput& input) {
  const auto is_next = [&](Time time) { return is_date(time) && time >= test.time(); };
  if (const auto* block = std::get_if<BlockStart>(&input))
    return is_next(block->time) && is_date(block->agreed);
  const auto* recovery = std::get_if<Recovery>(&input);
  return recovery == nullptr || is_next(recovery->time);
}

void run_commands(ByteView input) {
  TestLedger test(shape);
  codec::Reader reader(input);
  for (LedgerInput next; test.ledger().is_runnable() && is_small(test.state()) && reader.read(next);) {
    if (is_possible(test, next)) test.run(next);
  }
  const auto checked = check_invariants(test);
  if (!checked) fmt::print(stderr, "{}\n", checked.error().message);
  KEELHOLD_ASSERT(checked);
}

Bytes commands_of(TestLedger& test) {
  Bytes bytes;
  for (const TestLedger::Step& step : test.steps()) append_encoded(bytes, step.input);
  return bytes;
}

void run_entries(ByteView input) {
  LedgerReplay replay(TestLedger(shape).first_state());
  bool is_replaying = true;
  while (const auto length = entry_length(input)) {
    const ByteView bytes = input.first(*length);
    input = input.subspan(*length);
    const Digest leaf = entry_leaf(bytes);
    const auto entry = decode_entry(bytes);
    KEELHOLD_ASSERT(!entry || std::ranges::equal(encode_entry(*entry), bytes));
    const auto view = view_of(bytes, 1);
    KEELHOLD_ASSERT(!view || view_leaf(*view) == leaf);
    is_replaying = is_replaying && replay.add(bytes);
  }
  if (!is_replaying || !replay.is_at_boundary()) return;
  ClearingLedger ledger(std::move(replay).finish());
  KEELHOLD_ASSERT(ledger_from(pages_of(ledger)).has_value() == ledger.is_runnable());
}

Bytes entries_of(TestLedger& test) {
  Bytes bytes;
  for (const Bytes& entry : test.journal()) bytes.insert(bytes.end(), entry.begin(), entry.end());
  return bytes;
}

void run_pages(ByteView input) {
  static const TestLedger later = random_ledger(1, 100);
  const auto pages = decode<Snapshot>(input);
  if (!pages) return;
  auto ledger = ledger_from(*pages);
  if (!ledger) return;
  KEELHOLD_ASSERT(encode(pages_of(*ledger)) == encode(*pages));
  for (const TestLedger::Step& step : later.steps()) run_input(*ledger, step.input);
}

Bytes snapshot_of(TestLedger& test) {
  return encode(pages_of(test.ledger()));
}

void run_feed(ByteView input) {
  const auto page = decode<EntryPage>(input);
  if (!page) return;
  for (const PageStart& start : {PageStart(FeedAfter{}), {BookAfter{1}}, {EntriesFrom{}}}) {
    const auto leaves = check_page(*page, 1, start);
    KEELHOLD_ASSERT(!leaves || leaves->size() == page->entries.size());
  }
  for (const PageEntry& entry : page->entries) {
    KEELHOLD_ASSERT(!decode_view(entry.view) || view_leaf(entry.view));
  }
}

Bytes feed_of(TestLedger& test) {
  return encode(test.feed(1));
}

}  // namespace

std::vector<Target> ledger_targets() {
  return {{"commands", run_commands, examples<commands_of, 60>},
          {"entries", run_entries, examples<entries_of, 60>},
          {"ledger-pages", run_pages, examples<snapshot_of, 200>},
          {"feed", run_feed, examples<feed_of, 20>}};
}

}  // namespace keelhold::fuzz
