#pragma once

#include <deque>
#include <future>
#include <utility>
#include <vector>

#include "formats.hpp"

namespace checker {

// The rest of a file or a pipe as items, in order. Other threads read and parse some blocks ahead. A bad line
// throws BadInput only once the items before it have been taken.
template <class Item>
class ParsedLines {
 public:
  // Appends the items of one block.
  using Parse = void (*)(LineReader& lines, std::vector<Item>& items);

  ParsedLines(BlockReader& blocks, Parse parse) : blocks_(blocks), parse_(parse) {
    while (ahead_.size() < blocks_ahead) start_block();
  }
  ParsedLines(const ParsedLines&) = delete;
  ParsedLines& operator=(const ParsedLines&) = delete;
  ~ParsedLines() = default;

  // Null at the end. The item lasts until the next call.
  Item* next() {
    while (next_ == batch_.items.size()) {
      if (batch_.error) throw BadInput(*batch_.error);
      if (batch_.is_last) return nullptr;
      batch_ = ahead_.front().get();
      ahead_.pop_front();
      next_ = 0;
      if (!batch_.is_last) start_block();
    }
    return &batch_.items[next_++];
  }

  // A later item, if it is at hand.
  const Item* peek(size_t skipped) const {
    return next_ + skipped < batch_.items.size() ? &batch_.items[next_ + skipped] : nullptr;
  }

 private:
  static constexpr size_t blocks_ahead = 8;

  struct Batch {
    std::vector<Item> items;
    std::optional<std::string> error;
    bool is_last = false;
  };

  void start_block() {
    std::promise<void> is_read;
    std::future<void> turn = std::exchange(last_read_, is_read.get_future());
    ahead_.push_back(
        std::async(std::launch::async, &ParsedLines::load, this, std::move(turn), std::move(is_read)));
  }

  // One block is read at a time, and any number are parsed.
  Batch load(std::future<void> turn, std::promise<void> is_read) {
    if (turn.valid()) turn.wait();
    Batch batch;
    try {
      LineReader lines = blocks_.next_block();
      is_read.set_value();
      batch.is_last = lines.lines() == 0;
      batch.items.reserve(lines.lines());
      parse_(lines, batch.items);
    } catch (const BadInput& error) {
      batch.error = error.what();
    }
    return batch;
  }

  BlockReader& blocks_;
  Parse parse_;
  Batch batch_;
  size_t next_ = 0;
  std::future<void> last_read_;
  std::deque<std::future<Batch>> ahead_;  // each waits for its thread when it is destroyed
};

}  // namespace checker
