#!/usr/bin/python3
"""old_keys.py KEYS=n FAULTS=n IDS=n [BATCH] [BREAK_rule]: retries of old keys after the upgrade. See README.md.

The cluster is upgraded in every state that keys.py reaches. Each of its two machines then gives its outbox to a new gateway, which
only reads it. The new ledger gives a key at most one entry, as long as the key has not expired.
"""

import importlib
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

old: Any = importlib.import_module("keys")

# What an idempotency key stands for: one of the old model's keys, or with BATCH all of them, as the transfers of one batch.
Call = tuple[int, ...]
# For each of a call's transfers, whether it is paid. If not, it is discarded.
Answer = tuple[bool, ...]


class World(NamedTuple):
    old_journal: Any
    outboxes: tuple[Any, ...]
    entries: tuple[tuple[Call, bool], ...] = ()  # of the new journal: a call that paid, or was cancelled
    expired: int = 0  # so many of those are more than 31 days old
    told: frozenset[tuple[Call, Answer]] = frozenset()
    paid_held: bool = False


class Model:
    def __init__(self, settings: list[str]) -> None:
        self.old = old.Model([word for word in settings if "=" in word])
        keys = tuple(self.old.keys)
        self.calls: list[Call] = [keys] if "BATCH" in settings else [(key,) for key in keys]
        self.broken = next((word.removeprefix("BREAK_") for word in settings if word.startswith("BREAK_")), None)

    def upgraded(self) -> Iterator[World]:
        """A batch is saved whole. The upgrade voids the unused ids below the last."""
        first = old.World((), (old.EMPTY, old.EMPTY), frozenset(), self.old.faults)
        seen, queue = {first}, [first]
        for world in queue:
            fresh = {self.old.tidied(after) for _, after in self.old.steps(world)} - seen
            seen |= fresh
            queue += fresh
        for journal, machines in sorted({(world.journal, tuple(one._replace(after=None) for one in world.machines))
                                         for world in seen}):
            saved = [{row.key for row in one.rows} for one in machines]
            if all(keys.issuperset(call) or keys.isdisjoint(call) for keys in saved for call in self.calls):
                yield World(self.old.execute(journal, old.Order(old.NO_ORIGIN, old.next_id(journal), ())), machines)

    def old_verdict(self, world: World, outbox: Any, key: int) -> bool | None:
        """Of the first of the transfer's ids, through its releases, whose entry is its own."""
        rows = [row for row in outbox.rows if row.key == key]
        for row in rows[:1] if self.broken == "releases" else rows:
            entry = old.entry_for(world.old_journal, row.id)
            if entry and (old.is_own(entry, row) or self.broken == "origins"):
                return bool(entry.pays)
        return None

    def was_only_waiting(self, world: World, outbox: Any, key: int) -> bool:
        first = next(row for row in outbox.rows if row.key == key)
        return bool((first.id >= old.next_id(world.old_journal) or self.broken == "last_old_id")
                    and (first.id >= outbox.held_below or self.broken == "held_below")
                    and (not outbox.must_hold or self.broken == "admission"))

    def would_be_held(self, world: World, outbox: Any, key: int) -> bool:
        """By the old release, started on this outbox."""
        opened = self.old.opened(world.old_journal, outbox)
        journal = self.old.execute(world.old_journal, old.Order(old.NO_ORIGIN, opened.held_below, ()))
        return bool(old.answer(journal, opened, key)[0] == "held")

    def retry(self, world: World, outbox: Any, call: Call, cancels: bool) -> World:
        """The rules. A caller either sends the call again, or asks to cancel its key."""
        def tell(answer: Answer, after: World = world) -> World:
            return after._replace(told=after.told | {(call, answer)})

        is_known = any(row.key in call for row in outbox.rows) and not (cancels and self.broken == "cancellations")
        verdicts = [self.old_verdict(world, outbox, key) if is_known else None for key in call]
        has_verdict = [verdict is not None for verdict in verdicts]
        if all(has_verdict) if self.broken == "part_of_a_batch" else any(has_verdict):
            return tell(tuple(bool(verdict) for verdict in verdicts))
        since = world.expired if not is_known or self.broken == "looking_back" else 0
        for entry, paid in world.entries[since:]:
            if entry == call:
                return tell((paid,) * len(call))
        open_keys = [key for key, verdict in zip(call, verdicts) if verdict is None]
        pays = not cancels and (not is_known or all(self.was_only_waiting(world, outbox, key) for key in open_keys))
        if not pays and not cancels and self.broken == "cancelling":
            return tell((False,) * len(call))
        is_held = pays and any(self.would_be_held(world, outbox, key) for key in call)
        return tell((pays,) * len(call), world._replace(entries=(*world.entries, (call, pays)), paid_held=is_held))

    def steps(self, world: World) -> Iterator[tuple[str, World]]:
        for outbox in world.outboxes:
            if not self.old.passes(world.old_journal, outbox) and self.broken != "checking":
                continue
            name = f"the gateway with {[(row.id, row.key) for row in outbox.rows]}"
            for call in self.calls:
                # Only an outbox that has the key has promised to keep it for longer than 30 days.
                if world.expired and not any(row.key in call for row in outbox.rows):
                    continue
                yield f"{name} gets a retry of {call}", self.retry(world, outbox, call, cancels=False)
                yield f"{name} is asked to cancel {call}", self.retry(world, outbox, call, cancels=True)
        if not world.expired:
            yield "31 days pass", world._replace(expired=len(world.entries))
        yield "the book's gateway is admitted again", world._replace(
            outboxes=tuple(outbox._replace(must_hold=True) for outbox in world.outboxes))

    def flaw(self, world: World) -> str | None:
        payments = [entry.key for entry in world.old_journal if entry.pays]
        payments += [key for call, paid in world.entries if paid for key in call]
        if len(set(payments)) < len(payments):
            return "A_KEY_PAYS_ONCE"
        if any(answer != tuple(key in payments for key in call) for call, answer in world.told):
            return "AN_ANSWER_STAYS_TRUE"
        return "NOTHING_HELD_IS_PAID" if world.paid_held else None

    def search(self) -> tuple[str | None, int, list[str]]:
        """The assertion that fails, or None; how many states were seen; and the shortest way to the failure."""
        came_from: dict[World, tuple[World, str] | None] = dict.fromkeys(self.upgraded())
        queue = list(came_from)
        for world in queue:
            if flaw := self.flaw(world):
                way = []
                while before := came_from[world]:
                    world, step = before
                    way.append(step)
                return flaw, len(came_from), [f"the upgrade finds {world.old_journal}", *way[::-1]]
            for step, after in self.steps(world):
                if after not in came_from:
                    came_from[after] = world, step
                    queue.append(after)
        return None, len(came_from), []


if __name__ == "__main__":
    failed, states, trail = Model(sys.argv[1:]).search()
    print(failed or "holds", states, *trail, sep="\n")
