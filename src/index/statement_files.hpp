#pragma once

// A statement as a file, written from the pages of read_statement().

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "gateway/json.hpp"

namespace keelhold {

// The ledger has one currency, and no name for it.
struct Currency {
  std::string code;  // of ISO 4217. With none, amounts stay in minor units

  // Takes decimal digits. For "USD", "2500" gives "25.00".
  std::string written(std::string_view minor_units) const;
};

struct StatementForm {
  enum class Format : u8 { csv, camt_053 };

  Format format = Format::csv;
  Currency currency;  // camt.053 needs one

  std::string_view media_type() const;
  // The part of the file that comes of one page. It ends with a line break. Only the last page's part ends
  // the file.
  OrProblem<std::string> part_of(const JsonValue& page, bool is_first, Time now) const;
};

// For the two writers. The text at that JSON pointer, or an empty one.
std::string text_at(const JsonValue& json, std::string_view pointer);
// What else the reader of that line must know, if anything.
std::string note_on(const JsonValue& line);

std::string csv_part(const JsonValue& page, const Currency& currency, bool is_first, bool is_last);
// It fails if an amount has more digits than the schema allows.
OrProblem<std::string> camt_053_part(const JsonValue& page, const Currency& currency, bool is_first,
                                     bool is_last, Time now);

}  // namespace keelhold
