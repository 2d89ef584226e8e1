#pragma once

// A NACHA file whose structure and controls are right.

#include <vector>

#include "base/error.hpp"
#include "nacha/records.hpp"

namespace keelhold::nacha {

enum class EntryKind : u8 {
  credit,    // of class PPD, CCD or WEB, with at most one addenda record
  returned,  // the return of such a credit
  debit,
  other,  // such as a prenotification, a notice of change, a returned debit, or a credit of another class
};

struct FileEntry {
  std::string_view records;  // the entry, and then its addenda
  Record batch;              // its header
  std::size_t line = 0;      // in a file with no line ends, the record's number
  EntryKind kind = EntryKind::other;

  Amount amount() const { return detail::amount.number(records).value_or(0); }
  RoutingNumber routing() const {
    return static_cast<RoutingNumber>(detail::routing.number(records).value_or(0));
  }
  // The first. It is empty if there is none.
  Record addenda() const { return records.substr(record_size, record_size); }
};

class File {
 public:
  static constexpr std::size_t max_bytes = 256 * mib;

  // The bytes are untrusted. `encoding` is as for text_of_saved_file(). An error names the line and the
  // field.
  static Expected<File> read(ByteView saved, const std::string& encoding = {});

  File(File&&) = default;
  File& operator=(File&&) = default;

  Record header() const { return {records_.data(), record_size}; }
  Time created() const { return file_header::date.date(header()).value_or(Time{}); }
  const std::vector<FileEntry>& entries() const { return entries_; }

 private:
  File() = default;

  std::vector<char> records_;  // a move keeps every view of them
  std::vector<FileEntry> entries_;
};

// PPD, CCD or WEB.
bool is_paid_class(std::string_view entry_class);

}  // namespace keelhold::nacha
