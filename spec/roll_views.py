#!/usr/bin/python3
"""Who changes the view for a roll call. F seats are hostile, and call or wish whenever they like, or never.

`restores.cpp` shows that a caller may vote in any view above its first answers. Here the leader is honest and prompt
whenever it votes, and a request is always waiting. README.md has the rules.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search, setting

F = setting("F", 1)
RESTARTS = setting("RESTARTS", 3)
HONEST = 2 * F + 1
QUORUM = 2 * F + 1
VOTES, WISHES, CALLS, CALLS_AND_WISHES = "votes", "votes and wishes", "calls", "calls and wishes"


class World(NamedTuple):
    seats: tuple[str, ...] = (VOTES,) * HONEST  # the honest ones, sorted
    hostile_votes: int = F
    restarts: int = 0
    is_deposed_unprovoked: bool = False


def becomes(world: World, old: str, new: str) -> World:
    seats = list(world.seats)
    seats[seats.index(old)] = new
    return world._replace(seats=tuple(sorted(seats)))


def serves(world: World) -> bool:
    return world.seats.count(VOTES) + world.seats.count(WISHES) + world.hostile_votes >= QUORUM


def changes_view(world: World, hostile_wishes: int) -> Iterator[tuple[str, World]]:
    """All join f + 1 wishes, and every caller's first answers are then from an earlier view."""
    if world.seats.count(WISHES) + world.seats.count(CALLS_AND_WISHES) + hostile_wishes > F:
        yield "the view changes", world._replace(seats=(VOTES,) * HONEST, is_deposed_unprovoked=world.restarts == 0)


def honest_steps(world: World) -> Iterator[tuple[str, World]]:
    yield from changes_view(world, 0)
    if CALLS in world.seats and holds("callers_wish"):
        yield "a caller wishes", becomes(world, CALLS, CALLS_AND_WISHES)
    if VOTES in world.seats and not serves(world) and holds("voters_time_out"):
        yield "a voter's block is not decided", becomes(world, VOTES, WISHES)
    for caller in {CALLS, CALLS_AND_WISHES} & set(world.seats):
        if serves(world) and holds("rebuilding"):
            yield "a caller's warden rebuilds its seat", becomes(world, caller, VOTES)


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield from honest_steps(world)
    yield from changes_view(world, F)
    for votes in range(F + 1):
        yield f"{votes} hostile seats vote", world._replace(hostile_votes=votes)
    if VOTES in world.seats and not holds("joining_no_caller"):
        yield "a voter joins a hostile caller's wish", becomes(world, VOTES, WISHES)
    for seat in set(world.seats) if world.restarts < RESTARTS else ():
        yield "a seat restarts", becomes(world, seat, CALLS)._replace(restarts=world.restarts + 1)


def flaw(world: World) -> str | None:
    if world.is_deposed_unprovoked:
        return "FALSE_CALLS_DEPOSE_NOBODY"
    # Each honest step brings a wish or a voter, so they come to an end.
    is_at_rest = next(honest_steps(world), None) is None
    return "EVERY_CALLER_COMES_TO_VOTE" if is_at_rest and {CALLS, CALLS_AND_WISHES} & set(world.seats) else None


search(World(), steps, flaw)
