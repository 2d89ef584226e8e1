#!/usr/bin/python3
"""handover_pace.py F PROPERTY [BREAK_rule]: how often a seat may be handed over (docs/internals/succession.md).

There are 3F+1 seats. Time passes in turns, one for each seat in a period. A lease lasts a period and one turn, from the
successor's start. The first F wardens are hostile: they hand over whenever they may, or never. An honest warden starts a
successor at its turn, and also at any other moment, as after a crash, and hands over as soon as it may.

  LEASES  an honest replica's lease ends while its handover is refused. Time earns nothing here, which is the worst case
  FLOOD   a hostile seat ends more epochs than its burst, what time has earned, and one for each that honest seats end
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple, TypeVar

F, PROPERTY = int(sys.argv[1]), sys.argv[2]
WITHOUT = {word.removeprefix("BREAK_") for word in sys.argv[3:]}
assert WITHOUT <= {"after_others", "same_block", "only_f_others", "f_others", "burst", "no_gain_by_backdating"}
assert PROPERTY in ("LEASES", "FLOOD")
SEATS = 3 * F + 1
HONEST = range(F, SEATS)
LEASE = SEATS + 1
BURST = 2
REFILL = 3  # in steps of the clock, by one of which a hostile leader may backdate a block
Others = tuple[frozenset[int], ...]  # by seat: those handed over since it was


def has(rule: str) -> bool:
    return rule not in WITHOUT


def is_free(others: Others, seat: int) -> bool:
    needed = F - 1 if not has("f_others") else F if has("only_f_others") else 2 * F + 1
    return has("after_others") and len(others[seat]) >= needed


def after_block(others: Others, seats: tuple[int, ...]) -> Others:
    """More than are ever needed count as all."""
    block = frozenset(seats)
    since = [(block - {seat} if has("same_block") else frozenset()) if seat in block else others[seat] | block for seat in range(SEATS)]
    return tuple(frozenset(range(SEATS)) - {seat} if is_free(tuple(since), seat) else since[seat] for seat in range(SEATS))


def replaced(values: tuple[int, ...], seats: tuple[int, ...], new: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(new[seat] if seat in seats else value for seat, value in enumerate(values))


class Rebuilds(NamedTuple):
    others: Others
    turn: int = 0
    ages: tuple[int, ...] = (0,) * SEATS  # of the incumbents' leases
    successors: tuple[int, ...] = (-1,) * SEATS  # likewise; -1 for none

    def fails(self) -> bool:
        return max(self.ages) > LEASE

    def steps(self) -> Iterator["Rebuilds"]:
        for seat in range(F):
            yield self._replace(others=after_block(self.others, (seat,)))
        idle = [seat for seat in HONEST if self.successors[seat] < 0]
        for seat in idle:
            yield self._replace(successors=replaced(self.successors, (seat,), (0,) * SEATS))
        ready = [seat for seat in HONEST if seat not in idle and is_free(self.others, seat)]
        for seats in (seats for count in range(len(ready)) for seats in combinations(ready, count + 1)):
            yield Rebuilds(after_block(self.others, seats), self.turn, replaced(self.ages, seats, self.successors),
                           replaced(self.successors, seats, (-1,) * SEATS))
        if not ready and not any(self.ages[seat] > (self.turn - seat) % SEATS for seat in idle):
            yield Rebuilds(self.others, (self.turn + 1) % SEATS, tuple(age + (seat in HONEST) for seat, age in enumerate(self.ages)),
                           tuple(age + (age >= 0) for age in self.successors))


class Flood(NamedTuple):
    """Seat 0's account. Its accomplices' handovers are taken to be always allowed."""

    others: Others
    owed: int = 0  # its `paid_until`, from now
    due: int = BURST * REFILL  # what the documented bound still allows it, in steps of the clock
    has_turn: bool = True  # an honest seat has ended an epoch since it last did so for free

    def fails(self) -> bool:
        return self.due < -1

    def steps(self) -> Iterator["Flood"]:
        yield self._replace(owed=max(self.owed - 1, -1), due=min(self.due + 1, BURST * REFILL))
        for seat in range(1, SEATS):
            yield self._replace(others=self.after(seat), has_turn=self.has_turn or seat in HONEST)
            if seat in HONEST:
                yield self._replace(others=self.after(0, seat), has_turn=True)
        for backdated in (0, 1):
            dated = self.owed + backdated
            if is_free(self.others, 0):
                yield Flood(self.after(0), self.owed, self.due - REFILL * (not self.has_turn), False)
            elif dated <= (BURST - 1) * REFILL or not has("burst"):
                yield Flood(self.after(0), max(dated, 0) + REFILL - backdated, self.due - REFILL, self.has_turn)
            elif not has("no_gain_by_backdating"):
                yield self._replace(owed=self.owed - backdated)

    def after(self, *seats: int) -> Others:
        return after_block(self.others, seats)[:1] + self.others[1:]


State = TypeVar("State", Rebuilds, Flood)


def search(first: State) -> tuple[bool, int]:
    seen, pending = {first}, [first]
    while pending:
        state = pending.pop()
        if state.fails():
            return False, len(seen)
        fresh = set(state.steps()) - seen
        seen |= fresh
        pending += fresh
    return True, len(seen)


everybody = tuple(frozenset(range(SEATS)) - {seat} for seat in range(SEATS))
holds, states = search(Rebuilds(everybody)) if PROPERTY == "LEASES" else search(Flood(everybody))
print("holds" if holds else PROPERTY)
print(states)
