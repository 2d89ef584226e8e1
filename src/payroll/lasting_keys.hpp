#pragma once

#include "client/core/book_payer.hpp"
#include "client/core/dated_key.hpp"

namespace keelhold {

// A payer of a file's keys, which may be repeated at any age. They are all dated `not_before`, or have no
// date. No release with an outbox made such keys.
inline PayerOptions lasting_keys(BookId book, std::optional<Time> not_before, Time now) {
  return {.book = book,
          .keeps_whole_book = !not_before,
          .reach = now - not_before.value_or(now),
          .keys_never_expire = true,
          .keys_begin = not_before ? *not_before - max_key_lead : Time{},
          .files = {.removes_expired = false},
          .checks_old_keys = true};
}

// The key that stands for a text, in a file that is not paid before that date.
inline std::string dated_key_for(std::string_view text, Time not_before) {
  return dated_key(not_before, std::bit_cast<std::array<u64, 2>>(halves_of(sha256({bytes_of(text)})).first));
}

}  // namespace keelhold
