#pragma once

// What has become of a file's entries, and the two files that follow from that.

#include <set>

#include "nacha/file.hpp"
#include "protocol/verdict.hpp"

namespace keelhold::nacha {

enum class Status : u8 {
  paid,          // by this run
  already_paid,  // by another
  declined,      // for good
  rest,          // it is for the ACH operator
  offset,        // the originator's own debit, which is for the member to post
  unpaid,        // only in a dry run, or one that has stopped
};
inline constexpr std::array all_statuses{Status::paid, Status::already_paid, Status::declined,
                                         Status::rest, Status::offset,       Status::unpaid};

std::string_view to_string(Status status);

struct Fate {
  Status status = Status::unpaid;
  // If it is in the journal:
  Verdict verdict = Verdict::ok;
  Position position = no_position;
};

struct Report {
  std::string name;
  BookId book = 0;
  std::vector<Fate> fates;  // one for each entry
  // The decline for the payer's own trouble, if it has left entries unsent. The two files are then not known.
  std::optional<Verdict> stopped_by;
  std::set<std::size_t> returned_earlier;  // credits that an earlier file of returns has, and this one lacks
};

// Each is the same after every run, and has no batch if there is nothing to tell.
Expected<std::string> rest_file(const File& file, const Report& report);
Expected<std::string> returns_file(const File& file, const Report& report);

// What a run that has stopped has left open, and what to do.
std::string explain_stop(const Report& report);

}  // namespace keelhold::nacha
