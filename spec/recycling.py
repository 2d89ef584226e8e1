#!/usr/bin/python3
"""A seat's hosts are emptied on schedule while they hold a record. README.md has the rules, and what is left out.

The record stands for a replica's votes at its witnesses, and for a warden's state at its agents. It counts as saved once
WRITE hosts have it, and whoever resumes takes the newest of READ hosts. Writes that were once sent may arrive at any time.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from search import holds, search, setting

HOSTS, WRITE, READ = setting("HOSTS", 4), setting("WRITE", 3), setting("READ", 3)
OLD_DISKS = setting("OLD_DISKS", 1)
RECORDS, RECYCLES = setting("RECORDS", 2), setting("RECYCLES", 2)
# A witness's agent says only that it has a copy, and not how new that is. Two copies are then enough once all hosts answer.
ANY_COPY = setting("ANY_COPY", 0)
EMPTY = -1
# With TIE=1 the last host counts twice, as in a warden's majority of an even number.
WEIGHTS = (1,) * (HOSTS - 1) + (1 + setting("TIE", 0),)


class World(NamedTuple):
    held: tuple[int, ...] = (0,) * HOSTS
    written: int = 0
    confirmed: frozenset[int] = frozenset(range(HOSTS))  # the hosts that have told the writer that they have `written`
    saved: int = 0
    leaving: frozenset[int] = frozenset()
    cleared: frozenset[int] = frozenset()  # may be destroyed
    old_disks: int = 0
    recycles: int = 0


def weight_of(hosts: Iterable[int]) -> int:
    return sum(WEIGHTS[host] for host in hosts)


def holding(world: World, host: int, record: int) -> World:
    return world._replace(held=(*world.held[:host], record, *world.held[host + 1:]))


def writer_steps(world: World) -> Iterator[tuple[str, World]]:
    if weight_of(world.confirmed) >= WRITE:
        yield f"record {world.written} is saved", world._replace(saved=world.written)
    if world.saved == world.written < RECORDS:
        yield "the next record is written", world._replace(written=world.written + 1, confirmed=frozenset())
    for host in range(HOSTS):
        yield f"host {host} confirms", holding(world, host, world.written)._replace(confirmed=world.confirmed | {host})
        if world.held[host] == EMPTY and not holds("a_new_key"):
            yield f"a write that was meant for the old host {host} arrives", holding(world, host, 0)


def recycler_steps(world: World) -> Iterator[tuple[str, World]]:
    for host in range(HOSTS):
        others = set(range(HOSTS)) - {host}
        if world.recycles < RECYCLES and not (world.leaving and holds("one_at_a_time")):
            yield f"host {host} is leaving", world._replace(leaving=world.leaving | {host}, recycles=world.recycles + 1)
        have_it = all(world.held[other] != EMPTY for other in others) if ANY_COPY else others <= world.confirmed
        if host in world.leaving and (have_it or not holds("the_others_have_it")):
            yield f"host {host} is cleared", world._replace(cleared=world.cleared | {host})
        if host in world.cleared:
            confirmed = world.confirmed - {host} if holds("forgetting_its_word") else world.confirmed
            yield f"host {host} is replaced", holding(world, host, EMPTY)._replace(
                confirmed=confirmed, leaving=world.leaving - {host}, cleared=world.cleared - {host})


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield from writer_steps(world)
    yield from recycler_steps(world)
    for host in range(HOSTS) if world.old_disks < OLD_DISKS else ():
        for record in range(max(world.held[host], 0)):
            yield f"host {host} comes back with record {record}", holding(world, host, record)._replace(old_disks=world.old_disks + 1)


def flaw(world: World) -> str | None:
    """The power may fail in any state, and a host that is cleared may be gone by then."""
    answering = [host for host in range(HOSTS) if world.held[host] != EMPTY or not holds("only_a_record_counts")]
    if weight_of(host for host in answering if world.held[host] < world.saved) >= READ:
        return "NOTHING_SAVED_IS_FORGOTTEN"
    if ANY_COPY and len(answering) >= WRITE and max(world.held) < world.saved:
        return "NOTHING_SAVED_IS_FORGOTTEN"
    left = [host for host in range(HOSTS) if world.held[host] != EMPTY and host not in world.cleared]
    return "A_POWER_CUT_LEAVES_ENOUGH" if weight_of(left) < READ else None


search(World(), steps, flaw)
