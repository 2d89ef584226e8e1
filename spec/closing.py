#!/usr/bin/python3
"""The root keys close a ledger, and found its successor with other seats. README.md has the rules, and what is left out.

Ordering is one agreed log, as ordering.pml shows it to be. Honest seats execute it at their own pace, and any may be
restored to an earlier state. F hostile seats sign anything, and once the leases have ended the attacker has every seat's key.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from search import holds, search, setting

F, NEW_F = setting("F", 1), setting("NEW_F", 2)
OPERATORS, THRESHOLD = setting("OPERATORS", 3), setting("THRESHOLD", 2)
PAYMENTS = setting("PAYMENTS", 2)
PLANS = ("A", "B")
PAY = "pay"
FORGED = (-1,)
SIGNERS = [frozenset(some) for some in combinations(range(OPERATORS), THRESHOLD)]


class Founding(NamedTuple):
    plan: str  # "old" for a recovery of the old cluster
    payments: tuple[int, ...]  # the heights of those that it starts with


class World(NamedTuple):
    log: tuple[str, ...] = ()  # payments, and the plans that closings name
    executed: tuple[int, ...] = (0,) * (2 * F + 1)  # sorted, since honest seats are alike
    confirmed: frozenset[int] = frozenset()
    promised: tuple[str, ...] = ("",) * OPERATORS  # what each operator has signed: a closing, or a recovery ("old")
    signed: frozenset[str] = frozenset()
    have_leases_ended: bool = False
    founded: frozenset[Founding] = frozenset()
    started: frozenset[Founding] = frozenset()


def closing_in(log: tuple[str, ...]) -> int | None:
    return next((height for height, item in enumerate(log) if item != PAY), None)


def payments_in(log: tuple[str, ...]) -> tuple[int, ...]:
    end = closing_in(log) if holds("nothing_after_the_closing") else None
    return tuple(height for height, item in enumerate(log[:end]) if item == PAY)


def closing_checkpoints(world: World) -> Iterator[Founding]:
    """Those that enough seats vouch for. An honest seat vouches for the first closing that it has executed."""
    needed = (F if holds("the_old_f") else NEW_F) + 1
    hostile = 3 * F + 1 if world.have_leases_ended and not holds("live_leases") else F
    if hostile >= needed:
        yield from (Founding(plan, FORGED) for plan in world.signed)
    closings = [height for height, item in enumerate(world.log) if item != PAY]
    for height in closings[:1 if holds("the_first_closing") else None]:
        if not world.have_leases_ended and hostile + sum(mine > height for mine in world.executed) >= needed:
            yield Founding(world.log[height], payments_in(world.log[:height]))


def cluster_steps(world: World) -> Iterator[tuple[str, World]]:
    if world.log.count(PAY) < PAYMENTS:
        yield "a payment is ordered", world._replace(log=(*world.log, PAY))
    for plan in world.signed - set(world.log):
        yield f"the closing for {plan} is ordered", world._replace(log=(*world.log, plan))
    for seat, height in enumerate(world.executed):
        def at(new: int, seat: int = seat) -> tuple[int, ...]:
            return tuple(sorted((*world.executed[:seat], new, *world.executed[seat + 1:])))

        if height < len(world.log):
            # With the hostile seats' signatures, one honest reply confirms a payment.
            confirmed = world.confirmed.union(payments_in(world.log[:height + 1]))
            yield "a seat executes", world._replace(executed=at(height + 1), confirmed=confirmed)
        if height > 0:
            yield "a seat is restored", world._replace(executed=at(0))
    yield "the old cluster is lost, and its leases end", world._replace(have_leases_ended=True)


def operators_steps(world: World) -> Iterator[tuple[str, World]]:
    for signers in SIGNERS:
        promises = {world.promised[one] for one in signers} - {""}
        for plan in PLANS:
            if not world.have_leases_ended:
                promised = tuple("closing" if one in signers else last for one, last in enumerate(world.promised))
                yield f"{set(signers)} sign the closing for {plan}", world._replace(promised=promised, signed=world.signed | {plan})
        # A recovery of old disks sees no closing. It is the successor too, so it can follow no other founding.
        if world.have_leases_ended and not (promises and holds("signers_remember")) and "old" not in promises:
            kept = payments_in(world.log[:max(world.executed)])
            promised = tuple("old" if one in signers else last for one, last in enumerate(world.promised))
            if not any(one.plan == "old" for one in world.founded):
                yield f"{set(signers)} sign a recovery", world._replace(promised=promised, founded=world.founded | {Founding("old", kept)})
    for checkpoint in closing_checkpoints(world):
        yield f"the root signs {checkpoint}", world._replace(founded=world.founded | {checkpoint})


def steps(world: World) -> Iterator[tuple[str, World]]:
    if not world.have_leases_ended:
        yield from cluster_steps(world)
    yield from operators_steps(world)
    for founding in world.founded:
        yield f"a new seat starts from {founding}", world._replace(started=world.started | {founding})
        if world.have_leases_ended and not holds("the_founding_names_the_checkpoint"):
            yield "a late seat starts from retired keys' word", world._replace(started=world.started | {founding._replace(payments=FORGED)})


def flaw(world: World) -> str | None:
    successors = [one for one in world.started if one.plan != "old"]
    if any(one.payments == FORGED for one in successors):
        return "THE_SUCCESSOR_IS_GENUINE"
    if any(not world.confirmed <= set(one.payments) for one in successors):
        return "THE_SUCCESSOR_HAS_EVERY_SAVED_TRANSFER"
    return "A_CLOSING_HAS_ONE_SUCCESSOR" if len({one.plan for one in world.started}) > 1 else None


search(World(), steps, flaw)
