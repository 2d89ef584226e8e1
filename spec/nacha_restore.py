#!/usr/bin/python3
"""One credit and its return, while a restore loses what the ledger has recorded of them. README.md has the rules, and what is left out.

A run is one step here, since nacha.py shows that runs agree on what the journal has.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search

RESTORES = 2


class World(NamedTuple):
    is_member: bool = False  # the payee's bank
    credit: str = ""  # what the journal says: paid, rest or returns
    back: str = ""  # the same of the return: paid or rest
    handed_on: frozenset[str] = frozenset()  # the files that have the credit
    is_posted: bool = False  # the payee has seen the credit in the ledger, and may return it
    is_back_in_rest: bool = False
    restores: int = 0


def outcomes_of_credit(world: World) -> tuple[str, ...]:
    if world.credit:
        return (world.credit,)
    if world.restores and world.handed_on and holds("the_earlier_files"):
        return ("rest",) if "rest" in world.handed_on or not holds("a_decline_stays_one") else ("returns",)
    return ("paid", "returns") if world.is_member else ("rest",)


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield "the bank joins", world._replace(is_member=True)
    for fate in outcomes_of_credit(world):
        yield f"the credit's run says {fate}", world._replace(
            credit=fate, handed_on=world.handed_on | ({fate} - {"paid"}), is_posted=world.is_posted or fate == "paid")
    if world.is_posted and not world.back:
        if world.credit == "paid":
            yield "the return is paid", world._replace(back="paid")
        elif not world.restores or not holds("a_return_waits"):
            yield "the return goes to the rest", world._replace(back="rest", is_back_in_rest=True)
    if world.restores < RESTORES:
        later = world._replace(restores=world.restores + 1, back="")
        yield "a restore loses the return", later
        yield "a restore loses both", later._replace(credit="")


def flaw(world: World) -> str | None:
    if len(world.handed_on) + (world.credit == "paid") > 1:
        return "A_CREDIT_TAKES_ONE_WAY"
    return "ACH_RETURNS_ONLY_ITS_OWN" if world.is_back_in_rest else None


search(World(), steps, flaw)
