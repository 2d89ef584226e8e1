#include "protocol/result.hpp"

namespace keelhold {

std::string_view to_string(Outcome outcome) {
  constexpr std::array<std::string_view, static_cast<std::size_t>(highest(Outcome{})) + 1> names{
      "ok",        "invalid",      "forbidden", "insufficient_funds", "decided_earlier",
      "too_early", "not_admitted", "fenced"};
  return names[static_cast<std::size_t>(outcome)];
}

bool is_included(const Answer& answer) {
  const BlockHeader& header = answer.attested->header;
  return merkle_root_from(digest_of(answer.result), answer.index, header.result_count, answer.path) ==
         header.results_root;
}

}  // namespace keelhold
