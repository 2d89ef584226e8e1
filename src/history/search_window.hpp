#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace keelhold {

// How many searches may run at once: as many as the vaults get through promptly. A search that waits at the
// replica costs nothing. One that queues at a vault is repeated at the other seats, and is then served after
// its query has expired, so vaults that fell behind would never catch up.
class SearchWindow {
 public:
  // There are as many places again for payers that have none yet, so no few payers can shut the others out.
  bool has_room(std::size_t running, bool is_payers_first) const {
    return running < (is_payers_first ? 2 : 1) * (credit_ / prompt_searches_per_place);
  }

  void on_ended(Duration ran) {
    credit_ = std::clamp(ran > slow_after ? credit_ - prompt_searches_per_place : credit_ + 1,
                         min_size * prompt_searches_per_place, max_size * prompt_searches_per_place);
  }

 private:
  // A vault works on three of a seat's look-ups at a time, so this many keep four slow stores busy.
  static constexpr std::size_t min_size = 12;
  static constexpr std::size_t max_size = 128;
  // Well short of the second after which another source is asked in any case.
  static constexpr Duration slow_after = 300ms;
  static constexpr std::size_t prompt_searches_per_place = 4;

  std::size_t credit_ = max_size * prompt_searches_per_place;
};

}  // namespace keelhold
