#!/usr/bin/python3
"""A thief has a gateway's key, which may pay MAX in each window, and the operators later narrow it to reading, or revoke it.

The key is admitted under two gateway numbers. A sibling with all rights pays too. README.md has the rules.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search, setting

MAX = setting("MAX", 2)
WINDOWS = setting("WINDOWS", 3)
NUMBERS = (0, 1)


class World(NamedTuple):
    window: int = 0
    used: tuple[int, ...] = (0, 0)  # of the limit in this window; only the first counts if it belongs to the key
    holds: tuple[int, ...] = ()  # the thief's, of 1 each, by the number under which it signed
    due: int = 0  # holds that only wait to expire
    taken: tuple[int, ...] = (0,) * WINDOWS  # what has left the member, by the window in which it left
    may_pay: tuple[bool, ...] = (True, True)
    is_narrowed: bool = False
    wrote_after: bool = False
    is_revoked: bool = False
    paid_after: bool = False


def changed(values: tuple[int, ...], place: int, by: int) -> tuple[int, ...]:
    return (*values[:place], values[place] + by, *values[place + 1:])


def thief_steps(world: World, number: int) -> Iterator[tuple[str, World]]:
    counter = 0 if holds("limit_of_the_key") else number
    wrote = world._replace(wrote_after=world.is_narrowed)
    if world.may_pay[number] or not holds("cancelling_needs_the_right"):
        yield "it cancels a sibling's idempotency key", wrote
    if not world.may_pay[number]:
        return
    counted = wrote._replace(used=changed(world.used, counter, 1))
    taken = changed(world.taken, world.window, 1)
    if world.used[counter] < MAX:
        yield "it transfers", counted._replace(taken=taken)
        if len(world.holds) <= MAX:
            yield "it places a hold", (counted if holds("holds_count") else wrote)._replace(holds=(*world.holds, number))
    if not holds("returns_count"):
        yield "it returns a payment", wrote._replace(taken=taken)


def given_back(world: World) -> World:
    return world._replace(used=changed(world.used, 0, -1)) if world.used[0] else world


def revoked(world: World) -> World:
    """The order names number 0. Number 1 has got another key by then, or is stopped along with it."""
    spared = tuple(number for number in world.holds
                   if not holds("revoking_ends_holds") or number != 0 and not holds("holds_of_the_key"))
    return world._replace(is_revoked=True, holds=spared, due=len(world.holds) - len(spared))


def steps(world: World) -> Iterator[tuple[str, World]]:
    if not world.is_revoked:
        for number in NUMBERS:
            yield from thief_steps(world, number)
        yield "the key is revoked", revoked(world)
    taken = changed(world.taken, world.window, 1)
    for place in range(len(world.holds)):
        without = world._replace(holds=world.holds[:place] + world.holds[place + 1:])
        if not world.due or not holds("calls_wait_for_due_holds"):
            yield "its accomplice captures a hold", without._replace(taken=taken, paid_after=world.is_revoked)
        yield "a hold ends unpaid", given_back(without)
    if world.due:
        yield "a due hold expires", given_back(world._replace(due=world.due - 1))
        if not holds("calls_wait_for_due_holds"):
            yield "its accomplice captures a due hold", world._replace(due=world.due - 1, taken=taken, paid_after=True)
    if world.window + 1 < WINDOWS:
        carried = len(world.holds) + world.due if holds("open_holds_count_again") else 0
        yield "the window closes", world._replace(window=world.window + 1, used=(carried, 0))
    if not holds("admission_keeps_the_count"):
        yield "the key is admitted again", world._replace(used=(0, 0))
    yield "number 0 is narrowed", world._replace(is_narrowed=True, may_pay=(False, not holds("rights_of_the_key")))
    if world.is_narrowed and not holds("old_admissions_widen_nothing"):
        yield "an order without rights admits it again", world._replace(may_pay=(True, True))
    if world.is_narrowed and not holds("a_new_key_needs_rights"):
        yield "an order without rights gives it a new key, on the same machine", world._replace(may_pay=(True, False))


def flaw(world: World) -> str | None:
    if max(world.taken) > MAX:
        return "A_KEY_TAKES_AT_MOST_ITS_LIMIT"
    if world.paid_after:
        return "A_REVOKED_KEY_PAYS_NOTHING"
    return "A_READING_KEY_WRITES_NOTHING" if world.wrote_after else None


search(World(), steps, flaw)
