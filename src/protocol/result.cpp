#include "protocol/result.hpp"

namespace keelhold {
namespace {

constexpr std::string_view name_of(Outcome outcome) {
  switch (outcome) {
    case Outcome::ok:
      return "ok";
    case Outcome::invalid:
      return "invalid";
    case Outcome::forbidden:
      return "forbidden";
    case Outcome::insufficient_funds:
      return "insufficient_funds";
    case Outcome::decided_earlier:
      return "decided_earlier";
    case Outcome::too_early:
      return "too_early";
    case Outcome::not_admitted:
      return "not_admitted";
    case Outcome::fenced:
      return "fenced";
  }
  return {};
}
static_assert(name_of(Outcome{static_cast<u8>(highest(Outcome{})) + 1}).empty(),
              "highest() must name the last");

}  // namespace

std::string_view to_string(Outcome outcome) {
  return name_of(outcome);
}

bool is_included(const Answer& answer) {
  const BlockHeader& header = answer.attested->header;
  return merkle_root_from(digest_of(answer.result), answer.index, header.result_count, answer.path) ==
         header.results_root;
}

}  // namespace keelhold
