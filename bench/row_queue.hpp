#pragma once

#include <deque>

#include "bench/rows.hpp"
#include "os/descriptor.hpp"

namespace keelhold::bench {

// Carries rows to one driver, across a fork. Writing never waits for the reader, as it would with a pipe
// alone: a driver that has fallen behind would then hold up every other driver's rows. The rows lie in a file
// in memory, and a pipe only says that there are more.
class RowWriter {
 public:
  RowWriter(Descriptor file, Descriptor pipe) : file_(std::move(file)), pipe_(std::move(pipe)) {}

  Expected<> write(std::span<const Row> rows);

 private:
  Descriptor file_;
  Descriptor pipe_;  // closing it tells the reader that no more will come
};

class RowReader {
 public:
  RowReader(Descriptor file, Descriptor pipe) : file_(std::move(file)), pipe_(std::move(pipe)) {}

  // Call on_readable() when this descriptor is, until is_closed().
  int pipe() const { return pipe_.get(); }
  Expected<> on_readable();
  bool is_closed() const { return is_closed_; }

  // Appends some rows if there are any, and frees their memory in the file.
  Expected<> read(std::deque<Row>& rows);
  bool has_ended() const { return is_closed_ && !may_have_more_; }

 private:
  Descriptor file_;
  Descriptor pipe_;
  std::size_t offset_ = 0;
  bool may_have_more_ = false;
  bool is_closed_ = false;
};

Expected<std::pair<RowWriter, RowReader>> make_row_queue();

}  // namespace keelhold::bench
