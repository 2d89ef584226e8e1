#pragma once

#include "client/core/gateway.hpp"

namespace keelhold {

// The listings that a gateway's payments need. They are kept, so that a payment takes one round trip, and all
// are dropped when any has changed. Each `done` runs once, perhaps at once. Under version 2 it gets
// `too_early`.
class MemberDirectory {
 public:
  // While it is in use, one read this often shows whether anything has changed.
  static constexpr Duration refresh_interval = 5s;
  // Nothing older is used, so nothing is sealed for a key later than this after it was replaced, or for a
  // routing number's former holder. Operators leave a number unlisted for this long when they pass it on.
  static constexpr Duration max_age = 2 * refresh_interval;

  MemberDirectory(Runtime& runtime, Gateway& gateway) : runtime_(runtime), gateway_(gateway) {}
  MemberDirectory(const MemberDirectory&) = delete;
  MemberDirectory& operator=(const MemberDirectory&) = delete;

  struct Ends {
    const ListingReading& own;
    const ListingReading* payee;  // null if no member has the routing number, which is never a kept answer
  };
  // The references last for the call of `done`. It gets `not_listed` unless this member is.
  void find(RoutingNumber routing, Time deadline, OnRead<Ends> done);
  // Whether this member is listed, which it then is for good.
  void check_listed(Time deadline, OnRead<std::monostate> done);
  // Every listing, as of this call or later.
  void read_all(Time deadline, OnRead<std::vector<ListingReading>> done,
                std::vector<ListingReading> so_far = {});

 private:
  void read(std::optional<RoutingNumber> routing, Time deadline, OnRead<Ends> done);

  Runtime& runtime_;
  Gateway& gateway_;
  std::optional<ListingReading> own_;
  std::map<RoutingNumber, ListingReading> payees_;  // as of own_->changed_at
  Time asked_at_;                                   // for the newest read that has been answered
  bool is_refreshing_ = false;
};

}  // namespace keelhold
