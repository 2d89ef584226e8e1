#pragma once

// Errors as RFC 9457 has them.

#include <tl/expected.hpp>

#include "http/messages.hpp"

namespace keelhold {

struct ProblemType {
  unsigned status;
  std::string_view name;  // the end of the type's URI
  std::string_view title;
};

struct Problem {
  ProblemType type;
  std::string detail;   // what to change
  std::string pointer;  // to the part of a JSON body that is at fault, if one is
  // Every copy of the request is refused too, whatever the ledger comes to hold. For types that leave it open.
  bool is_final = false;

  HttpResponse response(HttpHeaders headers = {}) const;
};

template <class T = void>
using OrProblem = tl::expected<T, Problem>;

inline tl::unexpected<Problem> problem(ProblemType type, std::string detail, std::string pointer = {}) {
  return tl::unexpected(Problem{type, std::move(detail), std::move(pointer)});
}

}  // namespace keelhold
