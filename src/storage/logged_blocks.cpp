#include "storage/logged_blocks.hpp"

#include <algorithm>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::size_t bytes_per_run = 8 * mib;
// Checking a block's batches takes about as long as executing them.
constexpr std::size_t readers = 3;

}  // namespace

LoggedBlocks::Run::Run(Runtime& runtime, const Log& log, Height first) {
  for (std::size_t bytes = 0; bytes < bytes_per_run;) {
    const Log::StoredBlock* block = log.find(first + stored.size());
    if (block == nullptr) break;
    stored.push_back(block);
    bytes += std::max(block->batch_bytes(), limits::least_block_bytes);
  }
  blocks.resize(stored.size());
  reading.emplace(runtime, readers, stored.size(), [this](std::size_t index) {
    blocks[index] = stored[index]->read();
    return blocks[index].has_value();
  });
}

LoggedBlocks::LoggedBlocks(Runtime& runtime, Log& log, Height first)
    : runtime_(runtime), log_(log), next_(std::make_unique<Run>(runtime, log, first)) {}

std::optional<ExecutedBlock> LoggedBlocks::take_next() {
  if (!current_ || current_->taken == current_->stored.size()) {
    if (next_->stored.empty()) return std::nullopt;
    current_ = std::move(next_);
    current_->reading->finish();
    next_ = std::make_unique<Run>(runtime_, log_, current_->stored.back()->block.height + 1);
  }
  Expected<ExecutedBlock>& block = current_->blocks[current_->taken];
  if (!block) {
    log_.on_read_failed(*current_->stored[current_->taken], block.error());
    return std::nullopt;
  }
  ++current_->taken;
  return std::move(*block);
}

}  // namespace keelhold
