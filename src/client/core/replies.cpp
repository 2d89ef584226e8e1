#include "client/core/replies.hpp"

namespace keelhold {

std::string_view to_string(Fate fate) {
  constexpr std::array<std::string_view, 6> names{"unknown", "decided", "id_conflict",
                                                  "void",    "held",    "unused"};
  return names[static_cast<std::size_t>(fate)];
}

bool is_discard(const TransferReply& reply) {
  return reply.fate == Fate::decided && reply.transfer.amount == 0 && reply.transfer.origin != 0;
}

TransferReply reply_to(const Transfer& asked, const TransferReply& last_word) {
  if (last_word.fate == Fate::decided && last_word.transfer != asked) {
    return {asked, Fate::id_conflict, Outcome::invalid, last_word.position};
  }
  return {asked, last_word.fate, last_word.outcome, last_word.position};
}

}  // namespace keelhold
