#pragma once

#include "protocol/entry_view.hpp"

namespace keelhold {

// The entry names the member, and just that member's sides are open. A server that sealed one of those could
// hide an id or a back-pointer. One that opened another's could pass a credit off as the member's own call.
inline bool is_open_to(const EntryView& view, MemberId member) {
  return view.head.names(member) && view.head.is_first(member) == (view.first_side() != nullptr) &&
         view.head.is_second(member) == (view.second_side() != nullptr);
}

}  // namespace keelhold
