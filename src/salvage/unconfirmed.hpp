#pragma once

// A block that survivors have only locked may have lost its height in a later view. Its senders were then
// told other verdicts, and may have sent replacements. This says when going on could execute both.

#include <map>
#include <set>

#include "protocol/ordering_messages.hpp"

namespace keelhold {

class Unconfirmed {
 public:
  struct Evidence {
    bool is_decided = false;   // f + 1 seats, or the trusted one, have executed the block
    std::set<View> views;      // of the locks on it
    bool are_genuine = false;  // they are the trusted seat's
  };

  // Takes each block of the trail in turn. Says why, if it may replace a request of an undecided one.
  std::optional<std::string> add(const Block& block, const std::vector<SharedBatch>& batches,
                                 const Evidence& evidence);

 private:
  // The requests that move the same amount between the same accounts.
  struct Alike {
    std::set<std::pair<GatewayId, u64>> ids;
    std::set<std::pair<GatewayId, SessionNumber>> senders;
    u64 highest_floor = 0;

    bool may_replace_each_other() const;
  };

  void note(const Request& request);
  void note(GatewayId gateway, SessionNumber session, u64 floor, const Transfer& transfer);

  std::optional<Height> first_;
  std::pair<Epoch, View> view_;  // every undecided block was locked in this view or a later one
  bool may_be_forged_ = false;
  bool has_repeat_ = false;
  std::map<std::tuple<AccountId, AccountId, Amount>, Alike> payments_;
};

}  // namespace keelhold
