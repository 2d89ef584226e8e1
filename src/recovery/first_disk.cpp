#include "recovery/first_disk.hpp"

#include "recovery/checkpoint_file.hpp"
#include "recovery/log_format.hpp"
#include "recovery/numbered_files.hpp"
#include "recovery/state_machine.hpp"

namespace keelhold {

Expected<> format_first_disk(const Cluster& cluster, Seat seat, Ledger& ledger, Files& files) {
  KEELHOLD_TRY(CheckpointFile::write(files, Height{}, StateMachine::first_snapshot(cluster, ledger)));
  // A replica begins a file of its own at every start, so nothing is ever appended under this salt.
  FrameBuilder frame(1, 0);
  frame.add(LogStart{cluster.id(), seat, first_incarnation});
  return write_atomically(files, numbered_name(log_prefix, 1), frame.finish());
}

}  // namespace keelhold
