#!/usr/bin/python3
"""dates.py F=1 K=1 [BREAK_rule]: who can set a block's date (docs/internals/protocol.md).

There are 3F+2K+1 seats, and one proposal. Each seat is hostile, down, or honest with a clock that has reached the
proposal's date or has not. The date is near, if right clocks may differ by that much, or else far.
A hostile seat prepares or stays silent, as suits it. All mixes of seats are tried.

  NO_SITE_SETS_THE_TIME   a quorum prepares a far date that F+K seats or fewer claim to have reached
  A_TRUE_DATE_NEVER_WAITS a proposal waits for slow clocks, although F+K+1 honest seats have reached its date,
                          or it is near and a quorum had claimed it, of which some have since gone down
  NO_WAIT_GOES_UNBLAMED   a proposal waits for a clock, and no waiting seat holds that against the leader
"""

import sys
from itertools import product

SETTINGS = {name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[1:]) if value}
WITHOUT = {word.removeprefix("BREAK_") for word in sys.argv[1:] if "=" not in word}
assert WITHOUT <= {"more_than_a_site", "following_the_others", "blaming_the_leader", "fewer_for_a_near_date"}
F, K = SETTINGS["F"], SETTINGS["K"]
SEATS, QUORUM = 3 * F + 2 * K + 1, 2 * F + K + 1
FOR_FAR = F + 1 if "more_than_a_site" in WITHOUT else SEATS if "following_the_others" in WITHOUT else F + K + 1
FOR_NEAR = FOR_FAR if "fewer_for_a_near_date" in WITHOUT else F + 1


def finding(voting: int, silent: int, down: int, reached: int, is_near: bool) -> str | None:
    """The first two count hostile seats. The seats that are left have not reached the date."""
    behind = SEATS - voting - silent - down - reached
    prepares = voting + reached
    if prepares >= (FOR_NEAR if is_near else FOR_FAR):
        prepares += behind
    if prepares >= QUORUM:
        return "NO_SITE_SETS_THE_TIME" if voting + reached <= F + K and not is_near else None
    if reached > F + K or is_near and voting + silent + down + reached >= QUORUM:
        return "A_TRUE_DATE_NEVER_WAITS"
    is_excused = "blaming_the_leader" in WITHOUT and prepares > F
    return "NO_WAIT_GOES_UNBLAMED" if is_excused else None


mixes = [mix for mix in product(range(F + 1), range(F + 1), range(K + 1), range(SEATS + 1))
         if mix[0] + mix[1] <= F and sum(mix) <= SEATS]
print(next(filter(None, (finding(*mix, is_near) for mix in mixes for is_near in (False, True))), "holds"))
print(2 * len(mixes))
