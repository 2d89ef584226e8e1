#pragma once

#include "base/error.hpp"
#include "nacha/records.hpp"

namespace keelhold::nacha {

// Makes a file of entries: it forms the batches, numbers them, and adds the controls and the padding.
class Writer {
 public:
  explicit Writer(Record header) : text_(std::string(header) + '\n') {}

  // `entry` is a valid one, and then its addenda. A batch goes on while the header stays the same, and the
  // trace numbers rise.
  void add(Record batch, std::string_view entry);
  const Totals& totals() const { return file_; }
  void end_batch();
  // It fails if there are over max_records. Up to those, every count fits its field.
  Expected<std::string> finish() &&;

 private:
  void append(Record record);

  std::string text_;
  std::string batch_;  // the open one's header, as it was given
  std::string last_trace_;
  u64 batches_ = 0;
  Totals in_batch_;
  Totals file_;
};

}  // namespace keelhold::nacha
