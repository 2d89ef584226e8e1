#!/usr/bin/python3
"""The root keys delegate to officers, whose keys a thief has. README.md has the rules, and what is left out.

The thief signs any order under the first delegation, and under one that the root signed and then abandoned.
Whatever was once signed may arrive at any later time. The cluster may be recovered from any start of its journal.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search, setting

ENTRIES = setting("ENTRIES", 5)


class Delegation(NamedTuple):
    number: int
    officers: str


FIRST = Delegation(0, "thief")
ABANDONED = Delegation(1, "thief")
HONEST = (Delegation(1, "second"), Delegation(2, "third"))


class Entry(NamedTuple):
    kind: str  # delegation, order, stop, version or refusal
    under: Delegation


class World(NamedTuple):
    journal: tuple[Entry, ...] = ()
    signed: frozenset[tuple[Delegation, int]] = frozenset()  # each with the next serial of that time
    told: Delegation = FIRST  # the latest that the root saw in force
    is_recovered: bool = False
    late_order: bool = False
    spent_serial: bool = False


def in_force(journal: tuple[Entry, ...]) -> Delegation:
    return next((entry.under for entry in reversed(journal) if entry.kind == "delegation"), FIRST)


def next_serial(journal: tuple[Entry, ...]) -> int:
    return sum(entry.kind in ("order", "version", "refusal") for entry in journal)


def has_stopped(journal: tuple[Entry, ...]) -> bool:
    """At a version that no release has."""
    return any(entry.kind == "version" for entry in journal)


def takes(world: World, delegation: Delegation, serial: int) -> bool:
    last = in_force(world.journal).number
    if has_stopped(world.journal) or (serial != next_serial(world.journal) and not holds("no_serial")):
        return False
    if not holds("any_higher_number"):
        return delegation.number == last + 1
    return delegation.number > last or (delegation.number < last and not holds("only_a_higher_number"))


def obeys(journal: tuple[Entry, ...], under: Delegation, kind: str) -> bool:
    if kind == "stop" and not holds("stops_too"):
        return True
    return under == in_force(journal) if holds("the_whole_delegation") else under.number == in_force(journal).number


def executed(world: World, entry: Entry) -> World:
    is_late = entry.kind != "delegation" and entry.under != world.told and entry.under.number <= world.told.number
    return world._replace(journal=(*world.journal, entry), late_order=is_late and entry.kind != "refusal",
                          spent_serial=is_late and entry.kind == "refusal")


def recoveries(world: World) -> Iterator[tuple[str, World]]:
    """The founding restates the latest delegation that the root has signed, whether or not any disk shows it."""
    latest = max((delegation for delegation, _ in world.signed), default=FIRST)
    for kept in range(len(world.journal) + 1):
        found = world._replace(journal=world.journal[:kept], is_recovered=True)
        if has_stopped(found.journal):
            continue
        restated = (Entry("delegation", latest),) if holds("restating") else ()
        yield f"a recovery keeps {kept} entries", found._replace(journal=found.journal + restated)
        # The thief also has old replicas' keys, so a lock that nothing proves may be its own.
        if obeys(found.journal, FIRST, "order") and (latest == FIRST or not holds("no_unproved_orders")):
            forged = executed(found, Entry("order", FIRST))
            yield f"a recovery keeps {kept} entries, and a forged lock", forged._replace(journal=forged.journal + restated)


def steps(world: World) -> Iterator[tuple[str, World]]:
    for delegation in HONEST:
        if all(delegation.number > earlier.number for earlier, _ in world.signed):
            yield f"the root signs {delegation}", world._replace(signed=world.signed | {(delegation, next_serial(world.journal))})
    if (now := in_force(world.journal)) in HONEST and now.number > world.told.number:
        yield f"the root sees {now} in force", world._replace(told=now)
    if not world.is_recovered:
        yield from recoveries(world)
    if len(world.journal) >= ENTRIES or has_stopped(world.journal):
        return
    for delegation, serial in {*world.signed, (ABANDONED, 0)}:
        if takes(world, delegation, serial):
            yield f"{delegation} executes", executed(world, Entry("delegation", delegation))
    for under in (FIRST, ABANDONED):
        for kind in ("order", "stop", *(() if holds("only_the_root_raises") else ("version",))):
            if obeys(world.journal, under, kind):
                yield f"the thief's {kind} under {under} executes", executed(world, Entry(kind, under))
            elif kind == "order" and not holds("a_refusal_spends_nothing"):
                yield f"the thief's order under {under} is refused", executed(world, Entry("refusal", under))


def flaw(world: World) -> str | None:
    if world.late_order:
        return "NO_DISMISSED_ORDER_EXECUTES"
    if world.spent_serial:
        return "DISMISSED_KEYS_SPEND_NO_SERIAL"
    # Only an abandoned delegation of the same number may make the root sign again.
    waiting = max(world.signed, default=None)
    if waiting and waiting[0].number > in_force(world.journal).number and not takes(world, *waiting):
        return "OLD_KEYS_HOLD_NO_CHANGE_OFF"
    return None


search(World(), steps, flaw)
