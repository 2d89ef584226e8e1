// On a quiet ledger, only checkpoints carry payments into the stores.

#include "execution/state_machine.hpp"
#include "history/stored_checkpoint.hpp"
#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

class QuietBackups : public StoreScenario {
 protected:
  std::optional<u64> entries_in_second_checkpoint(Seat seat) {
    FileStore reader(store(seat));
    const std::vector<u64> slots = checkpoint_slots(reader).value();
    if (slots.size() < 2) return std::nullopt;
    const auto begun = checkpoints_of_slot(stage().cluster().id(), slots.front(), reader).value();
    const auto pages = read_checkpoint(begun.at(0), reader);
    if (!pages) return std::nullopt;
    return StateMachine::restore(stage().cluster(), *pages)->chain().header.journal_size;
  }
};

TEST_F(QuietBackups, ACheckpointHasEveryEntryFromBeforeItWasDue) {
  begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}, 16min));
  stage().run_for(39min);
  ASSERT_TRUE(settles());
  stage().run_for(2s);
  const u64 entries = status(1).journal_size;
  ASSERT_GT(entries, 0U);
  for (int minute = 0; minute < 30 && !entries_in_second_checkpoint(1); ++minute) stage().run_for(1min);
  EXPECT_EQ(entries_in_second_checkpoint(1), entries);
}

}  // namespace
}  // namespace keelhold::sim
