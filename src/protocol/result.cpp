#include "protocol/result.hpp"

namespace keelhold {

bool is_included(const Answer& answer) {
  const BlockHeader& header = answer.attested->header;
  return merkle_root_from(digest_of(answer.result), answer.index, header.result_count, answer.path) ==
         header.results_root;
}

}  // namespace keelhold
