#pragma once

// A block that survivors have only locked may have lost its height in a later view. Its senders were then
// told other verdicts, and may have sent replacements. This says when going on could execute both.
//
// No disk shows which request replaces which, so the rules never compare the contents of two transfers.

#include <map>

#include "protocol/ordering_messages.hpp"
#include "protocol/probe_call.hpp"

namespace keelhold {

class Unconfirmed {
 public:
  struct Evidence {
    bool is_decided = false;        // an honest seat has executed the block
    std::optional<View> locked_by;  // some seat locked it in this view or an earlier one
    std::optional<View> locked_in;  // some seat locked it in this view or a later one
    bool is_genuine = false;        // those two seats are honest
  };

  // The ledger remembers the keys of `ring` calls. `restated` is as in LockChoices.
  explicit Unconfirmed(u64 ring, u64 restated = 0) : ring_(ring), restated_(restated) {}

  // Takes each block of the trail in turn, and says why it is not safe to execute, if it is not. `shown` is
  // the word of f + 1 seats or of the trusted one. `accepted` also takes the word of any seat whose locks the
  // operators have accepted, which is enough for transfers, and never for an order that could make money.
  std::optional<std::string> add(const Block& block, const std::vector<SharedBatch>& batches,
                                 const Evidence& shown, const Evidence& accepted);

 private:
  // The blocks from the first undecided one on.
  struct Run {
    std::optional<Height> first;
    std::pair<Epoch, View> view;  // every undecided block was locked in this view or a later one
    bool view_has_risen = false;
    bool may_be_forged = false;

    void add(const Block& block, const Evidence& evidence);
  };

  struct FirstUse {
    u64 call = 0;
    TransferId lowest_read_to = 0;
  };

  bool has_unsafe_order(const Request& request) const;
  bool has_unsafe_call(const Request& request);

  u64 ring_;
  u64 restated_;
  Run shown_;
  Run accepted_;
  // Of the calls in `accepted_`.
  u64 calls_ = 0;
  std::map<std::pair<BookId, KeyDigest>, FirstUse> keys_;
};

}  // namespace keelhold
