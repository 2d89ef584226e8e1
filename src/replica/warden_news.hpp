#pragma once

#include <map>

#include "protocol/links.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The lists of wardens that callers show at the door. A new warden is a stranger here, so anybody may show
// one, and it is checked on the thread that votes. All forgers together get little of that thread's time.
// Each gets one try for a connection, and older connections go first, so they cannot keep a true list out.
class WardenNews {
 public:
  WardenNews(Verifier& verifier, CallerLinks& callers) : verifier_(verifier), callers_(callers) {}

  void on_shown(CallerId caller, SignedWardenList wardens);
  void on_caller_down(CallerId caller) { unchecked_.erase(caller); }
  Time poll(Time now);

 private:
  bool has_news(const WardenList& list) const;

  Verifier& verifier_;
  CallerLinks& callers_;
  std::map<CallerId, SignedWardenList> unchecked_;
  Time next_check_;
};

}  // namespace keelhold
