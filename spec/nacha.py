#!/usr/bin/python3
"""Runs of NACHA files that have one name. README.md has the rules, and what is left out.

The ledger executes one call under each key, as books.py shows. A run may stop at any step, and what it has sent may execute later.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search

# Each part has one entry. The second file has the first's entries in other places. Only x's bank may be no member.
FILES = (("a", "x"), ("x", "a"))
RUNS = 3


class Call(NamedTuple):
    file: int
    pays: str  # empty for a marker


class World(NamedTuple):
    has_joined: bool = False
    ledger: tuple[Call | None, ...] = (None, None)
    sent: frozenset[tuple[int, Call]] = frozenset()
    runs: tuple[tuple[int, bool], ...] = ()  # each one's file, and whether it saw x's bank as a member
    rest: frozenset[str] = frozenset()


def steps_of_run(world: World, file: int, has_seen: bool) -> Iterator[tuple[str, World]]:
    calls = [Call(file, entry if entry != "x" or has_seen else "") for entry in FILES[file]]
    is_own = [call is not None and (call.file == file or not holds("the_fingerprint")) for call in world.ledger]
    is_skipped = [not call.pays and not holds("a_marker") for call in calls]
    for part, call in enumerate(calls):
        if (part == 0 or is_own[0] or is_skipped[0] or not holds("the_first_part_first")) and not is_skipped[part]:
            yield f"a run of file {file} sends part {part}", world._replace(sent=world.sent | {(part, call)})
    if all(own or skipped for own, skipped in zip(is_own, is_skipped, strict=True)):
        told = world.ledger if holds("the_journal_decides_the_rest") else calls
        rest = {entry for entry, call in zip(FILES[file], told, strict=True) if not (call and call.pays)}
        yield f"a run of file {file} writes its rest", world._replace(rest=world.rest | rest)


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield "x's bank joins", world._replace(has_joined=True)
    for file in range(len(FILES)) if len(world.runs) < RUNS else ():
        yield f"a run of file {file} begins", world._replace(runs=tuple(sorted((*world.runs, (file, world.has_joined)))))
    for run in world.runs:
        yield from steps_of_run(world, *run)
    for part, call in world.sent:
        if world.ledger[part] is None:
            yield f"part {part} executes", world._replace(ledger=(*world.ledger[:part], call, *world.ledger[part + 1:]))


def flaw(world: World) -> str | None:
    paid = [call.pays for call in world.ledger if call and call.pays]
    if len(set(paid)) < len(paid):
        return "AN_ENTRY_IS_PAID_ONCE"
    return "THE_REST_IS_NEVER_PAID" if world.rest & set(paid) else None


search(World(), steps, flaw)
