#!/usr/bin/python3
"""A warden has one of its three agents' hosts replaced, while its own disk may come back old. README.md has the rules.

The warden's state says which key the host has, whether it may be destroyed, and whether a replica's disk is there.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from search import holds, search, setting

GENERATIONS, HOSTS_MADE = setting("GENERATIONS", 4), setting("HOSTS_MADE", 2)
HOST, AGENTS, MAJORITY = 0, 3, 2


class State(NamedTuple):
    generation: int = 0
    stage: str = "in service"
    key: int = 0
    has_disk: bool = False


class World(NamedTuple):
    state: State = State()  # on the warden's disk
    dials: int = 0  # the key that the warden expects of the host
    confirmed: frozenset[int] = frozenset()
    backup: State | None = None
    is_restored: bool = False
    latest_saved: State = State()
    held: tuple[State | None, ...] = (State(),) * AGENTS
    key: int = 0
    has_disk: bool = False
    keeps_proof: bool = False  # a disk that is set aside, which only the host's agent knows of
    says_it_keeps_proof: bool = False
    is_ordered: bool = False  # the program is about to destroy the host
    made: int | None = None  # a key that the warden is still to be told
    flaw: str | None = None


def reopened(world: World, state: State) -> World:
    return world._replace(state=state, dials=state.key, confirmed=frozenset())


def written(world: World, **changes: Any) -> World:
    return reopened(world, world.state._replace(generation=world.state.generation + 1, **changes))


def reaches(world: World, agent: int) -> bool:
    return agent != HOST or world.dials == world.key or not holds("only_the_key_in_the_state")


def is_saved(world: World) -> bool:
    return len(world.confirmed) >= MAJORITY


def agent_steps(world: World) -> Iterator[tuple[str, World]]:
    for agent, record in enumerate(world.held):
        if not reaches(world, agent):
            continue
        if record is not None and record.generation > world.state.generation:
            yield f"the warden takes the state of agent {agent}", reopened(world, record)
        elif record is None or record.generation < world.state.generation or record == world.state:
            after = world._replace(held=(*world.held[:agent], world.state, *world.held[agent + 1:]), confirmed=world.confirmed | {agent})
            if is_saved(after):
                is_old = world.state != world.latest_saved and world.state.generation <= world.latest_saved.generation
                after = after._replace(latest_saved=world.state, flaw="AN_OLD_STATE_IS_NEVER_SAVED" if is_old else None)
            yield f"agent {agent} records generation {world.state.generation}", after


def warden_steps(world: World) -> Iterator[tuple[str, World]]:
    state = world.state
    if world.backup is None:
        yield "the warden's disk is copied", world._replace(backup=state)
    elif not world.is_restored:
        yield "that copy is put back", reopened(world, world.backup)._replace(is_restored=True)
    if state.stage == "cleared" and world.made is not None and not holds("a_key_only_when_saved"):
        yield "the warden dials the new key at once", world._replace(dials=world.made)
    if not is_saved(world):
        return
    if reaches(world, HOST):
        yield "the host carries out its order", world._replace(has_disk=state.has_disk)
    if reaches(world, HOST) and world.has_disk and state.has_disk and state.generation < GENERATIONS:
        yield "the host sets its disk aside", written(world, has_disk=False)._replace(
            has_disk=False, keeps_proof=True, says_it_keeps_proof=True)
    if state.generation == GENERATIONS:
        return
    yield "the state is saved again", written(world)
    if state.stage == "in service" or not holds("no_disk_for_a_leaving_host"):
        yield "a disk is placed there", written(world, has_disk=True)
    is_empty = not (state.has_disk or world.has_disk or world.says_it_keeps_proof)
    if state.stage == "in service" and (is_empty or not holds("only_an_empty_host")):
        yield "the host is cleared", written(world, stage="cleared")
    if state.stage == "cleared" and world.made is not None:
        yield "the warden takes the new key", written(world, stage="arriving", key=world.made)._replace(made=None)
    if state.stage == "arriving":
        yield "the new host is given up", written(world, stage="cleared")
    if state.stage == "arriving" and HOST in world.confirmed:
        yield "the new host has arrived", written(world, stage="in service")


def recycler_steps(world: World) -> Iterator[tuple[str, World]]:
    is_idle = world.made is None or not holds("one_recycler")
    if world.state.stage == "cleared" and is_idle and (is_saved(world) or not holds("an_order_only_when_saved")):
        yield "the recycler is given the host", world._replace(is_ordered=True)
    if world.is_ordered and world.key < HOSTS_MADE:
        yield "the program replaces the host", world._replace(
            is_ordered=False, key=world.key + 1, made=world.key + 1, held=(None, *world.held[1:]),
            flaw="NO_DISK_IS_DESTROYED" if world.has_disk or world.keeps_proof else None)
    yield "the recycler is killed", world._replace(is_ordered=False, made=None)


def looking_steps(world: World) -> Iterator[tuple[str, World]]:
    yield "an operator takes away what was set aside", world._replace(keeps_proof=False)
    yield "the agent looks for a disk that is set aside", world._replace(says_it_keeps_proof=world.keeps_proof)
    if not holds("a_failed_look_changes_nothing"):
        yield "that look fails", world._replace(says_it_keeps_proof=False)


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield from looking_steps(world)
    yield from agent_steps(world)
    yield from warden_steps(world)
    yield from recycler_steps(world)


search(World(), steps, lambda world: world.flaw)
