#!/usr/bin/python3
"""rounds.py F [K] [BREAK_rule]: one block among 3F+2K+1 seats, on a timely network. K of them are down, and may have listed first.

Every way is tried in which a hostile door, and then a hostile leader, can hand one batch to the honest seats. The F
hostile seats never prepare, so every honest seat is needed, and they list the batch to whom they like.

  STALL   some honest seat never prepares, and the leader is honest or is not deposed
  SLOW    the last honest prepare comes later than docs/internals/protocol.md says
  CENSOR  a batch that an honest seat times is never proposed, or a leader writes in an honest door's lane
"""

import sys
from collections.abc import Iterator
from itertools import combinations_with_replacement, product
from typing import NamedTuple

F = int(sys.argv[1])
WITHOUT = {word.removeprefix("BREAK_") for word in sys.argv[2:] if not word.isdigit()}
K = sum(int(word) for word in sys.argv[2:] if word.isdigit())
RULES = {"copies", "proof", "checked_proof", "by_digest", "own_quota", "certificates", "running_authors", "writer_only",
         "clock_waits", "word", "spares_list"}
assert WITHOUT <= RULES
HONEST = range(2 * F + K + 1)
QUORUM = 2 * F + 1 if "spares_list" in WITHOUT else len(HONEST)
NEVER = float("inf")
BOTH = (False, True)


class Timing(NamedTuple):
    hop: float
    sync: float
    check: float


def has(rule: str) -> bool:
    return rule not in WITHOUT


def nth(times: list[float], count: int) -> float:
    return (sorted(times) + [NEVER] * count)[count - 1] if count > 0 else 0


def authenticated(got: tuple[str, ...], is_signed: bool, check: float) -> list[float]:
    """When each seat knows by itself that the batch is authentic."""
    return [0 if one == "good" else check if one == "bad" and is_signed else NEVER for one in got]


def last_prepare(unaided: list[float], aided_in: list[float], hop: float) -> float:
    """Once a seat has seen f+1 prepares it needs no proof, and prepares within `aided_in`."""
    word = nth(unaided, F + 1) + hop if has("word") else NEVER
    return max(min(time, word + more) for time, more in zip(unaided, aided_in))


def hostile_door(timing: Timing, got: tuple[str, ...], is_signed: bool, listers: int, has_asked: bool, restarted: bool) -> str | None:
    """Seat 0 leads. At time 0 each seat has the batch with a good or bad tag, a rival, junk that fills the quota, or nothing.

    With `has_asked`, the followers have lately had to fetch from this door's lane.
    """
    hop, sync, check = timing
    holds = [one in ("good", "bad") for one in got]
    own = authenticated(got, is_signed, check)
    listed = [min(at, nth(own, F + 1) + hop) if held else NEVER for at, held in zip(own, holds)]

    def sees(seat: int, count: int) -> float:
        return nth([at + hop * (other != seat) for other, at in enumerate(listed)], count)

    # A follower times what a quorum lists, f of them hostile and k down, and reminds the leader.
    timed = min(sees(seat, QUORUM - F - K) for seat in HONEST[1:])
    by_proof = sees(0, F + 1 - listers) if holds[0] else NEVER
    by_certificate = min(sees(0, QUORUM - listers), timed + hop) if holds[0] or has("certificates") else NEVER
    if restarted:  # All lose what was not synced. A hostile seat sends the old certificate as a reminder.
        return "STALL" if timed < NEVER and not has("running_authors") else None
    proposed = min(by_proof, by_certificate)
    if proposed == NEVER:
        return "CENSOR" if timed < NEVER else None

    is_copied = has_asked and holds[0]
    is_proved = has("proof") and (has("checked_proof") or not listers)
    unaided, aided_in = [], []
    for seat in HONEST:
        arrives = proposed + hop * (seat > 0)
        proved = arrives + check if is_proved or seat == 0 else NEVER
        is_refused = (got[seat] == "rival" and not has("by_digest")) or (got[seat] == "junk" and not has("own_quota"))
        fetch = NEVER if is_refused or not any(holds) else 2 * hop
        if holds[seat]:
            unaided.append(max(arrives, sync, min(listed[seat], proved)))
        else:
            unaided.append(proved + (0 if is_copied and has("copies") and not is_refused else fetch) + sync)
        aided_in.append(0 if holds[seat] else fetch + sync)
    last = last_prepare(unaided, aided_in, hop)
    if last == NEVER:
        return "STALL"
    return "SLOW" if last > proposed + hop + check + sync + (0 if is_copied else 2 * hop) else None


def hostile_leader(timing: Timing, got: tuple[str, ...], is_signed: bool, is_invented: bool) -> str | None:
    """At time 0, when its time is up, the leader gives each seat a proposal and the batch, a bare proposal, or nothing."""
    hop, sync, check = timing
    own = [NEVER] * len(got) if is_invented and has("writer_only") else authenticated(got, is_signed, check)
    stopped = [at < NEVER if has("clock_waits") else one != "nothing" for at, one in zip(own, got)]
    last = last_prepare([max(at, sync) for at in own], [0 if one in ("good", "bad") else 2 * hop + sync for one in got], hop)
    if is_invented and last < NEVER:
        return "CENSOR"
    if stopped.count(False) > F:  # deposed
        return None
    if last == NEVER:
        return "STALL"
    return "SLOW" if last > max(sync, check) + 3 * hop + sync else None


def findings() -> Iterator[str | None]:
    kinds = ("good", "bad", "rival", "junk", "nothing")
    for times in [(10, 1, 2), (10, 2, 1), (1, 10, 2), (1, 2, 10), (2, 1, 10), (2, 10, 1)]:
        for leader, rest, listers in product(kinds, combinations_with_replacement(kinds, len(HONEST) - 1), range(F + 1)):
            for is_signed, has_asked, restarted in product(BOTH, BOTH, BOTH):
                yield hostile_door(Timing(*times), (leader, *rest), is_signed, listers, has_asked, restarted)
        for got in combinations_with_replacement(("good", "bad", "bare", "nothing"), len(HONEST)):
            for is_signed, is_invented in product(BOTH, BOTH):
                yield hostile_leader(Timing(*times), got, is_signed, is_invented)


found = list(findings())
print(" ".join(sorted({one for one in found if one})) or "holds")
print(len(found))
