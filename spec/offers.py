#!/usr/bin/python3
"""Offers: payments that the payee's member accepts or rejects. README.md has the rules, and what is left out.

A caller pays one invoice by an offer, and pays it again under a second key once it is told that the first failed.
Calls stay in flight for ever, so each may execute late or twice.
"""

from collections.abc import Iterator
from typing import NamedTuple

from search import holds, search

KEYS = 2
QUOTA = 2  # of open holds, offers included


class Terms(NamedTuple):
    """What a gateway put into the call, from the directory as it stood."""
    member: int  # that has the routing number. A call that named it, or its inbox, would change with it
    payee_key: int
    payer_key: int


class Offer(NamedTuple):
    terms: Terms
    ends: tuple[str, ...] = ()
    is_misrouted: bool = False


class World(NamedTuple):
    directory: Terms = Terms(0, 0, 0)
    has_old_payer_key: bool = True
    offers: tuple[Offer | None, ...] = (None,) * KEYS
    due: frozenset[int] = frozenset()
    sent: frozenset[tuple[int, Terms]] = frozenset()
    answers: frozenset[tuple[int, str]] = frozenset()  # that the payee has sent
    key: int = 0  # the caller's present one
    told: tuple[str, ...] = ("",) * KEYS
    posted: frozenset[int] = frozenset()  # to the payee's customer
    is_debit_blocked: bool = False
    others: int = 0  # open offers of other invoices to the same payee, which are never answered


def ended(world: World, key: int, how: str) -> World:
    offer = world.offers[key]
    assert offer
    return world._replace(offers=(*world.offers[:key], offer._replace(ends=(*offer.ends, how)), *world.offers[key + 1:]))


def told(world: World, what: str) -> World:
    key = world.key
    again = what != "settled" and key + 1 < KEYS
    return world._replace(told=(*world.told[:key], what, *world.told[key + 1:]), key=key + again)


def open_offers(world: World) -> int:
    return world.others + sum(1 for offer in world.offers if offer and not offer.ends)


def has_room(world: World) -> bool:
    """All the payer's holds are offers to this payee."""
    return open_offers(world) * (2 if holds("a_quota_for_each_payee") else 1) < QUOTA


def ledger_steps(world: World) -> Iterator[tuple[str, World]]:
    if has_room(world):
        yield "another invoice is offered", world._replace(others=world.others + 1)
    for key, terms in world.sent:
        if world.offers[key]:
            continue
        is_stale = terms.member != world.directory.member
        is_declined = not has_room(world) or (is_stale and holds("naming_the_payees_key"))
        placed = Offer(terms, ("declined",) if is_declined else (), is_stale)
        yield f"offer {key} executes", world._replace(offers=(*world.offers[:key], placed, *world.offers[key + 1:]))
    for key, offer in enumerate(world.offers):
        if not offer or len(offer.ends) > 1 or (offer.ends and holds("ending_closes")):
            continue
        yield f"offer {key} falls due", world._replace(due=world.due | {key})
        if key in world.due:
            yield f"offer {key} expires", ended(world, key, "expired")
            continue
        if (key, "accept") in world.answers and not world.is_debit_blocked:
            yield f"offer {key} is accepted", ended(world, key, "settled")
        if (key, "reject") in world.answers:
            yield f"offer {key} is rejected", ended(world, key, "rejected")
        if not holds("no_plain_capture"):
            yield f"the payer's member captures offer {key}", ended(world, key, "settled")


def looks_the_same(world: World, first: Terms) -> bool:
    """Whether a gateway takes a retry, which it would seal anew, for the call that is in the journal."""
    now = world.directory
    if first.member != now.member and not holds("comparing_members"):
        return False
    if first[1:] == now[1:]:
        return True
    can_open = first.payer_key == now.payer_key or world.has_old_payer_key
    return holds("comparing_opened") if can_open else holds("no_conflict_unopened")


def payer_steps(world: World) -> Iterator[tuple[str, World]]:
    key, offer = world.key, world.offers[world.key]
    if world.told[key]:
        return
    yield f"a gateway sends offer {key}", world._replace(sent=world.sent | {(key, world.directory)})
    if not offer:
        return
    if not looks_the_same(world, offer.terms):
        yield "a retry is told that its key was used for another payment", told(world, "conflict")
    elif offer.ends:
        yield f"the feed shows that it was {offer.ends[0]}", told(world, offer.ends[0])
    elif not holds("only_the_feed"):
        yield "the gateway's clock says that it has expired", told(world, "expired")


def payee_steps(world: World) -> Iterator[tuple[str, World]]:
    for key, offer in enumerate(world.offers):
        if not offer:
            continue
        for answer in ("accept", "reject"):  # two of its machines may disagree
            yield f"the payee sends {answer} {key}", world._replace(answers=world.answers | {(key, answer)})
        if "settled" in offer.ends or ((key, "accept") in world.answers and not holds("posting_on_the_verdict")):
            yield f"the payee credits its customer for {key}", world._replace(posted=world.posted | {key})


def steps(world: World) -> Iterator[tuple[str, World]]:
    yield from ledger_steps(world)
    yield from payer_steps(world)
    yield from payee_steps(world)
    yield "another member gets the routing number", world._replace(directory=world.directory._replace(member=1))
    yield "the payee's envelope key changes", world._replace(directory=world.directory._replace(payee_key=1))
    changed = world._replace(directory=world.directory._replace(payer_key=1))
    yield "the payer's envelope key changes", changed
    yield "the payer loses its envelope key", changed._replace(has_old_payer_key=False)
    yield "the payer blocks its account", world._replace(is_debit_blocked=True)


def flaw(world: World) -> str | None:
    ends = [offer.ends if offer else () for offer in world.offers]
    if any(len(one) > 1 for one in ends):
        return "AN_OFFER_ENDS_ONCE"
    if any("settled" in one and (key, "accept") not in world.answers for key, one in enumerate(ends)):
        return "ONLY_THE_PAYEE_ACCEPTS"
    if sum("settled" in one for one in ends) > 1:
        return "AN_INVOICE_IS_PAID_ONCE"
    if any(world.offers[key] and one and one != ("settled",) for key, one in enumerate(ends) if key in world.posted):
        return "NOTHING_IS_POSTED_UNPAID"
    if any(offer and offer.is_misrouted and "settled" in offer.ends for offer in world.offers):
        return "MONEY_GOES_WHERE_THE_ENVELOPE_OPENS"
    if open_offers(world) >= QUOTA:
        return "A_SILENT_PAYEE_STOPS_NO_OTHER"
    return None


search(World(), steps, flaw)
