#pragma once

#include <array>
#include <string_view>

#include "base/bytes.hpp"

namespace keelhold::suspicion {

// The rule by which a replica asks for another leader.
enum class Reason : u8 {
  late_proposal,    // it overran its bound for longer than its grace
  undecided_block,  // a block of its view was not decided in time
  late_new_view,    // its view did not start in time
  late_execution,   // lanes were late for the backstop's whole allowance
  too_many_blocks,  // it ordered blocks faster than an honest leader does
  equivocation,     // it signed two blocks for one place
  lost_link,        // its link closed
  joined_others,    // no rule of this replica's: f + 1 other seats asked
  roll_call,        // a replica that may have been restored can vote only in a later view
};

inline constexpr std::array<std::string_view, 9> reason_names{
    "late_proposal", "undecided_block", "late_new_view", "late_execution", "too_many_blocks",
    "equivocation",  "lost_link",       "joined_others", "roll_call"};

constexpr std::size_t index_of(Reason reason) {
  return static_cast<std::size_t>(reason);
}
static_assert(index_of(Reason::roll_call) + 1 == reason_names.size());

// The views that a replica has left, by its own reason.
using Counts = std::array<u64, reason_names.size()>;

}  // namespace keelhold::suspicion
