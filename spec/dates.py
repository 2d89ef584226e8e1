#!/usr/bin/python3
"""dates.py F=1 K=1 [BREAK_rule]: who can set a block's date (docs/internals/protocol.md).

There are 3F+2K+1 seats, and one proposal. Each seat is hostile, down, or honest with a clock that has reached the
proposal's date or has not. A hostile seat prepares or stays silent, as suits it. All mixes of seats are tried.

  NO_SITE_SETS_THE_TIME   a quorum prepares a date that F+K seats or fewer claim to have reached
  A_TRUE_DATE_NEVER_WAITS a proposal waits for slow clocks, although F+K+1 honest seats have reached its date
  NO_WAIT_GOES_UNBLAMED   a proposal waits for a clock, and no waiting seat holds that against the leader
"""

import sys
from itertools import product

SETTINGS = {name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[1:]) if value}
WITHOUT = {word.removeprefix("BREAK_") for word in sys.argv[1:] if "=" not in word}
assert WITHOUT <= {"more_than_a_site", "following_the_others", "blaming_the_leader"}
F, K = SETTINGS["F"], SETTINGS["K"]
SEATS, QUORUM = 3 * F + 2 * K + 1, 2 * F + K + 1
VOUCH = F + 1 if "more_than_a_site" in WITHOUT else SEATS if "following_the_others" in WITHOUT else F + K + 1


def finding(voting: int, silent: int, down: int, reached: int) -> str | None:
    """The first two count hostile seats. The seats that are left have not reached the date."""
    behind = SEATS - voting - silent - down - reached
    prepares = voting + reached
    if prepares >= VOUCH:
        prepares += behind
    if prepares >= QUORUM:
        return "NO_SITE_SETS_THE_TIME" if voting + reached <= F + K else None
    if reached > F + K:
        return "A_TRUE_DATE_NEVER_WAITS"
    is_excused = "blaming_the_leader" in WITHOUT and prepares > F
    return "NO_WAIT_GOES_UNBLAMED" if is_excused else None


mixes = [mix for mix in product(range(F + 1), range(F + 1), range(K + 1), range(SEATS + 1))
         if mix[0] + mix[1] <= F and sum(mix) <= SEATS]
print(next(filter(None, (finding(*mix) for mix in mixes)), "holds"))
print(len(mixes))
