#include "replica/eligibility.hpp"

#include "protocol/witness_messages.hpp"

namespace keelhold {

// Each vote was saved at two witnesses, so any all but one have it.
Recall recall_of(const ShownCopies& shown) {
  if (shown.witnesses == 0) return Recall::partial;
  if (shown.marks + 1 >= shown.witnesses) return Recall::sure;
  // Two of four may never have been reached, and would otherwise be waited for for ever.
  const bool are_enough = shown.copies + 1 >= shown.witnesses ||
                          (shown.copies >= WitnessLimits::write_quorum && shown.answered == shown.witnesses);
  return std::max(are_enough ? Recall::unsure : Recall::partial, shown.by_final_copy);
}

Eligibility eligibility_of(const VoteEvidence& evidence) {
  if (evidence.is_unfit) return Eligibility::unfit;
  if (evidence.recall == Recall::partial) {
    if (!evidence.lacks_copies) return Eligibility::reads_witnesses;
    return evidence.is_refuted ? Eligibility::disk_is_old : Eligibility::lacks_copies;
  }
  if (!evidence.has_joined) return Eligibility::catches_up;
  if (evidence.recall == Recall::sure) return Eligibility::sure;
  if (!evidence.calls_roll) return Eligibility::unsure;
  return evidence.is_refuted ? Eligibility::seat_was_restored : Eligibility::calls_roll;
}

std::optional<Memory> roll_answer_of(Eligibility eligibility) {
  switch (eligibility) {
    case Eligibility::unfit:
      return Memory::lost;
    case Eligibility::reads_witnesses:
    case Eligibility::lacks_copies:
    case Eligibility::disk_is_old:
    case Eligibility::catches_up:
      break;
    case Eligibility::calls_roll:
    case Eligibility::seat_was_restored:
    case Eligibility::unsure:
      return Memory::unsure;
    case Eligibility::sure:
      return Memory::sure;
  }
  return std::nullopt;
}

bool takes_operators_word(Eligibility eligibility) {
  return eligibility == Eligibility::lacks_copies || eligibility == Eligibility::calls_roll;
}

}  // namespace keelhold
