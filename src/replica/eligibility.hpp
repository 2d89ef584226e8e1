#pragma once

// May this replica vote, and if not, what does it wait for? Joining, Witnesses and RollCaller gather the
// evidence, and act on their own steps. What the evidence means is decided here, and nowhere else.

#include "protocol/recovery_messages.hpp"

namespace keelhold {

// What a process knows of the votes that earlier processes of its incarnation have sent.
enum class Recall : u8 {
  partial,  // a vote may be missing from all that it has seen
  unsure,   // none is, unless the whole seat came back from snapshots
  sure,
};

struct ShownCopies {
  std::size_t witnesses = 0;
  std::size_t answered = 0;
  std::size_t copies = 0;  // of those that answered
  std::size_t marks = 0;   // of those with a copy
  // The predecessor's, if it declared a copy final and this process has all that was in it.
  Recall by_final_copy = Recall::partial;
};

Recall recall_of(const ShownCopies& shown);

struct VoteEvidence {
  bool is_unfit = false;  // its log is lost, or its incarnation was seated with another disk
  Recall recall = Recall::partial;
  bool lacks_copies = false;  // enough witnesses have long answered, and it still recalls only part
  bool has_joined = false;    // it has the state that its votes rest on, and has written them back
  bool calls_roll = false;
  // A witness's copy, or else a lock in the roll call, has something that its disks have forgotten.
  bool is_refuted = false;
};

enum class Eligibility : u8 {
  unfit,  // for good
  // These wait.
  reads_witnesses,
  lacks_copies,
  disk_is_old,
  catches_up,
  calls_roll,
  seat_was_restored,
  // These vote: an unsure replica only in the epochs whose roll it has called.
  unsure,
  sure,
};

Eligibility eligibility_of(const VoteEvidence& evidence);

// Nothing if it cannot answer yet, since the answer must come from a view that its witnesses have saved.
std::optional<Memory> roll_answer_of(Eligibility eligibility);
// Whether the operators' word that its disks are true makes it sure.
bool takes_operators_word(Eligibility eligibility);

}  // namespace keelhold
