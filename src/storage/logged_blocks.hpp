#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "execution/shared_work.hpp"
#include "storage/log.hpp"

namespace keelhold {

// The logged blocks that follow each other without a gap, for a restart. Other threads read and check them
// ahead of the caller. No block may be added to the log or dropped from it meanwhile.
class LoggedBlocks {
 public:
  LoggedBlocks(Runtime& runtime, Log& log, Height first);

  // Nothing at the first block that is missing or cannot be read, which the log is then told of. It blocks.
  std::optional<ExecutedBlock> take_next();

 private:
  struct Run {
    Run(Runtime& runtime, const Log& log, Height first);

    std::vector<const Log::StoredBlock*> stored;
    std::vector<Expected<ExecutedBlock>> blocks;
    std::size_t taken = 0;
    std::optional<SharedWork> reading;
  };

  Runtime& runtime_;
  Log& log_;
  std::unique_ptr<Run> current_;
  std::unique_ptr<Run> next_;
};

}  // namespace keelhold
