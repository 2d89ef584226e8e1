#pragma once

// How a file pays once. What files have been paid under depends on all of this, so it never changes.
//
// A file's entries are cut into parts by their places in it. Each part is one call, under a key that follows
// from the file's name and the part's number. That call settles for good what becomes of the part's entries:
// one that it lacks belongs to the ACH operator. So any number of runs may send any parts at once.
//
// Each operation bears the file's fingerprint, and no part is sent before the first is known to bear it. So
// only one file is paid under a name. spec/nacha.py is the model, and journal/nacha-files.md has the rivals.

#include <span>

#include "nacha/file.hpp"
#include "protocol/call.hpp"

namespace keelhold::nacha {

class Parts {
 public:
  // The longest payments of one part fit in one command.
  static constexpr std::size_t entries_per_part = 140;
  // A file's date is in its maker's time zone.
  static constexpr Duration lead = std::chrono::days{1};

  // The file outlives it.
  explicit Parts(const File& file);

  // The origin, date, time and modifier, by which ACH operators know a duplicate too.
  const std::string& name() const { return name_; }
  Time not_before() const { return file_.created() - lead; }

  std::size_t count() const { return (file_.entries().size() + entries_per_part - 1) / entries_per_part; }
  static std::size_t first_of(std::size_t part) { return part * entries_per_part; }
  std::size_t end_of(std::size_t part) const { return std::min(first_of(part + 1), file_.entries().size()); }
  std::string key_of(std::size_t part) const;

  // The fingerprint, and the entry's number from 1, as in 9f2c03d1-0000017.
  Reference reference_of(std::size_t entry) const;
  // Nothing unless the reference is of this file.
  std::optional<std::size_t> entry_of(const Reference& reference) const;
  // What a part sends that has nothing to pay. It is declined, and moves nothing.
  MakeTransfer marker_of(std::size_t part) const { return {.reference = reference_of(first_of(part))}; }

 private:
  const File& file_;
  std::string name_;
  std::string fingerprint_;
};

}  // namespace keelhold::nacha
