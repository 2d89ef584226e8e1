#!/usr/bin/python3
"""succession.py SEATS EPOCHS [BREAK_rule]: who leads each view, over that many epochs (docs/internals/succession.md).

Ordering is taken as given: all replicas execute the same last block of an epoch, and an honest replica has checked that
its `leader` led the view in which it was first proposed. Replicas may decide it in different views. Any leader is
hostile, so it picks the block's deputy, its date and the handovers in it. The ledger is raised to version 3 during any epoch.

  AGREE     two replicas differ on a view's leader, though one may have read a checkpoint or begun before the raise
  TURNS     some seat does not lead in n consecutive views
  FRAMED    a seat falls behind another without having been deposed
  RETURNS   a deposed seat ranks above one that has not been tried
  CHOSEN    a leader has a choice of who follows it
  COLD      the first seat has just been handed over, and leads one of the next f+1 views
  WALKS     rebuilds take the lead from a seat that nobody has deposed, for more than one epoch of bounded length
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

SEATS, EPOCHS = map(int, sys.argv[1:3])
WITHOUT = {word.removeprefix("BREAK_") for word in sys.argv[3:]}
RULES = {"proposer", "stored", "stored_previous", "raise", "whole_ranking", "only_the_passed", "to_the_back", "no_deputy",
         "always_the_second", "stand_in", "settling", "last_turn", "lead_returns", "short_stand_in"}
assert WITHOUT <= RULES
Seats = tuple[int, ...]
ALL = tuple(range(SEATS))


class Terms(NamedTuple):
    first_leader: int
    ranking: Seats = ()  # empty under version 2


class Block(NamedTuple):
    leader: int
    deputy: int
    handed_over: Seats
    date: str  # since the first seat's handover: "early", "settled", or "late", when a stand-in's time is up


def has(rule: str) -> bool:
    return rule not in WITHOUT


def turns(terms: Terms) -> Seats:
    first, ranking = terms
    seats = ranking or ALL
    start = seats.index(first)
    if start == 1 and ranking and not has("last_turn"):
        return (first, seats[0], *seats[2:])
    return seats[start:] + (seats[:start] if has("whole_ranking") else (first,) * start)


def raised(terms: Terms) -> Terms:
    if terms.ranking:
        return terms
    return Terms(terms.first_leader, turns(terms)) if has("raise") else Terms(0, ALL)


def ends_epoch(terms: Terms, block: Block) -> bool:
    stands_in = bool(terms.ranking) and terms.ranking[0] not in (block.leader, terms.first_leader)
    return bool(block.handed_over) or (stands_in and block.date == "late" and has("short_stand_in"))


def following(terms: Terms, block: Block, decided_in: int) -> Terms:
    if not terms.ranking:
        return Terms(block.deputy if block.leader in block.handed_over else block.leader)
    order = turns(terms)
    passed = order[:order.index(block.leader) if has("proposer") else decided_in % SEATS]
    if not has("only_the_passed"):
        passed += tuple(seat for seat in block.handed_over if seat not in passed)
    kept = tuple(seat for seat in (terms.ranking if has("lead_returns") else order) if seat not in passed)
    ranking = kept + passed if has("to_the_back") else kept[:1] + passed + kept[1:]
    is_settling = block.leader != ranking[0] and block.date == "early" and has("settling")
    if not (is_settling or ranking[0] in block.handed_over) or not has("stand_in"):
        return Terms(ranking[0], ranking)
    if not has("no_deputy"):
        return Terms(block.deputy, ranking)
    rested = [seat for seat in ranking[1:] if has("always_the_second") or seat not in block.handed_over]
    return Terms(rested[0], ranking)


def read_back(terms: Terms, rule: str) -> Terms:
    return terms if has(rule) else Terms(terms.first_leader)


def last_blocks(leader: int) -> list[Block]:
    handovers = [seats for count in range(3) for seats in combinations(ALL, count)]
    return [Block(leader, deputy, seats, date) for deputy in ALL if deputy != leader for seats in handovers
            for date in ("early", "settled", "late")]


def judge(terms: Terms, proposed_in: int, block: Block, after: Terms) -> Iterator[str]:
    order = turns(terms)
    deposed = {order[view % SEATS] for view in range(proposed_in)}
    if following(terms, block, proposed_in + 1) != after:
        yield "AGREE"
    if turns(read_back(after, "stored")) != turns(after) or turns(read_back(terms, "stored_previous")) != order:
        yield "AGREE"
    if not terms.ranking:
        return
    rank = after.ranking.index
    if any(rank(ahead) > rank(behind) and ahead not in deposed for ahead, behind in combinations(terms.ranking, 2)):
        yield "FRAMED"
    if any(rank(one) < rank(other) for one in deposed for other in ALL if other not in deposed):
        yield "RETURNS"
    head = after.ranking[0]
    is_new = head in block.handed_over or (head != block.leader and block.date == "early")
    if is_new and head in turns(after)[:SEATS // 3 + 1]:
        yield "COLD"


def search() -> tuple[set[str], int]:
    seen = frontier = {Terms(0)}
    for _ in range(EPOCHS):
        found: set[str] = set()
        reached: set[Terms] = set()
        for begun in frontier:
            if turns(raised(begun)) != turns(begun):
                found.add("AGREE")
            for terms in {begun, raised(begun)}:
                order = turns(terms)
                if sorted(order) != list(ALL):
                    return {"TURNS"}, len(seen)
                stands_in = bool(terms.ranking) and terms.first_leader != terms.ranking[0]
                if stands_in and not all(ends_epoch(terms, Block(seat, 0, (), "late")) for seat in terms.ranking[1:]):
                    found.add("WALKS")
                for view in range(SEATS + 1):
                    leader = order[view % SEATS]
                    outcomes = {block: following(terms, block, view) for block in last_blocks(leader) if ends_epoch(terms, block)}
                    for block, after in outcomes.items():
                        found.update(judge(terms, view, block, after))
                    if terms.ranking and len({after.first_leader for after in outcomes.values()} - {leader}) > 1:
                        found.add("CHOSEN")
                    reached.update(outcomes.values())
        if found:
            return found, len(seen)
        frontier = reached - seen
        seen = seen | reached
    return set(), len(seen)


findings, states = search()
print(" ".join(sorted(findings)) or "holds")
print(states)
