#!/usr/bin/python3
"""keys.py KEYS=n FAULTS=n IDS=n [BREAK_rule]: searches every state of one gateway number with two machines. See README.md.

A machine is its outbox and its process's memory in one value, so one fault copies both. Nothing here is random and there is no
clock, so two copies that are given the same keys do exactly the same. All payments have equal contents.
"""

import sys
from collections import namedtuple

NO_KEY, NO_ORIGIN = -1, ()

# A transfer, in an outbox or in the journal. The ledger sees no key. A discard is a transfer that does not pay.
Row = namedtuple("Row", "id key pays origin")
Order = namedtuple("Order", "after floor rows")
# `after` is None unless the process believes that it has a session. The outbox never sends an id below `held_below`.
Machine = namedtuple("Machine", "rows after must_hold held_below")
# `orders` are those that doors may still pass on, at any time and in any order.
World = namedtuple("World", "journal machines orders faults")
EMPTY = Machine((), None, True, 0)


def next_id(rows):
    return max((row.id for row in rows), default=0) + 1


def entry_for(journal, id):
    return next((entry for entry in journal if entry.id == id), None)


def last_paid(journal):
    return max((entry for entry in journal if entry.origin != NO_ORIGIN), default=Row(0, NO_KEY, False, NO_ORIGIN))


def keyless(id):
    return Row(id, NO_KEY, False, NO_ORIGIN)


def is_own(entry, row):
    return entry._replace(key=row.key) == row


def answer(journal, machine, key):
    """What a retry of the key is told, and about which transfer. It follows the key's first id through its releases."""
    said = "new", None
    for row in (row for row in machine.rows if row.key == key):
        entry = entry_for(journal, row.id)
        if not entry:
            return "unknown", row
        if is_own(entry, row):
            return "decided", row
        said = "held", row
    return said


class Model:
    def __init__(self, settings):
        sizes = dict(word.split("=") for word in settings if "=" in word)
        self.keys, self.faults, self.highest_id = range(int(sizes["KEYS"])), int(sizes["FAULTS"]), int(sizes["IDS"])
        self.broken = next((word.removeprefix("BREAK_") for word in settings if word.startswith("BREAK_")), None)

    def execute(self, journal, order):
        last = last_paid(journal).origin
        follows = last == order.after or any(row.origin == last for row in order.rows)
        if order.rows and not follows and self.broken != "following":
            return journal
        journal += tuple(keyless(id) for id in range(1, order.floor) if not entry_for(journal, id))
        return journal + tuple(row for row in order.rows if not entry_for(journal, row.id))

    def passes(self, journal, machine):
        last = last_paid(journal)
        if self.broken == "checking":
            return last.id < next_id(machine.rows)
        return last.origin == NO_ORIGIN or any(row.origin == last.origin for row in machine.rows)

    def opened(self, journal, machine):
        held_below = max(next_id(journal), next_id(machine.rows)) if machine.must_hold else machine.held_below
        return Machine(machine.rows, last_paid(journal).origin, False, held_below)

    def saved(self, machine, id, key, pays):
        """The origin is a hash without collisions."""
        before = machine.rows[-1].origin if machine.rows and self.broken != "chaining" else ()
        origin = before + ((id, NO_KEY if self.broken == "keyed_origins" else key, pays),)
        return machine._replace(rows=machine.rows + (Row(id, key, pays, origin),))

    def orders_of(self, journal, machine):
        """An order starts with the lowest waiting id, or with an earlier one whose verdict the process has not heard."""
        unreleased = {row.key: row for row in machine.rows}.values()
        rows = sorted(row for row in unreleased if row.id >= machine.held_below)
        waiting = [index for index, row in enumerate(rows) if not entry_for(journal, row.id)]
        if not waiting:
            yield Order(NO_ORIGIN, max(next_id(machine.rows), machine.held_below), ())
            return
        for first in range(waiting[0] + 1):
            for last in waiting:
                yield Order(machine.after, rows[first].id, tuple(rows[first:last + 1]))

    def steps(self, world):
        journal = world.journal
        faulty = world._replace(faults=world.faults - 1)
        for order in world.orders:
            yield f"a door passes on {order}", world._replace(journal=self.execute(journal, order))
        for machine, other in (world.machines, world.machines[::-1]):
            name = f"the machine with {[(row.id, row.key) for row in machine.rows]}"
            # Opening a session fences nobody off here, since two copies may draw the same token.
            if self.passes(journal, machine):
                yield f"{name} passes the check", world._replace(machines=(self.opened(journal, machine), other))
            if world.faults:
                yield f"{name} is lost", faulty._replace(machines=(EMPTY, other))
                yield f"{name} is copied with its memory", faulty._replace(machines=(machine, machine))
            if machine.after is None:
                continue
            for order in self.orders_of(journal, machine):
                yield f"{name} signs {order}", world._replace(orders=world.orders | {order})
            lowest = max(next_id(machine.rows), machine.held_below)
            # It may or may not have heard of the ids that others have spent.
            for id in {id for id in (lowest, max(lowest, next_id(journal))) if id <= self.highest_id}:
                for key in self.keys:
                    said, row = answer(journal, machine, key)
                    for pays in {"new": [True], "held": [row and row.pays, False]}.get(said, []):
                        yield (f"{name} gives id {id} to the {said} key {key}",
                               world._replace(machines=(self.saved(machine, id, key, pays), other)))
        if not world.faults:
            return
        for id in (next_id(journal), next_id(journal) + 1):
            yield f"bench spends id {id}", faulty._replace(journal=journal + (keyless(id),))
        # An admission is the same as a recovery that loses nothing.
        machines = tuple(machine._replace(after=None, must_hold=True) for machine in world.machines)
        for kept in range(len(journal) + 1):
            for locked in (Order(NO_ORIGIN, 0, ()), *world.orders):
                yield (f"recover keeps {kept} entries and a lock on {locked}",
                       faulty._replace(journal=self.execute(journal[:kept], locked), machines=machines, orders=frozenset()))

    def tidied(self, world):
        """Once `recover` is out of the question, an order that the ledger would ignore can be signed again if it is needed."""
        orders = frozenset(order for order in world.orders if world.faults or self.execute(world.journal, order) != world.journal)
        return world._replace(orders=orders, machines=tuple(sorted(world.machines, key=repr)))

    def can_finish(self, journal, machine):
        """Alone, with no more faults, and with a person who releases what is held."""
        for _ in range(3):
            machine = self.opened(journal, machine)
            journal = self.execute(journal, list(self.orders_of(journal, machine))[-1])
            for key in self.keys:
                if answer(journal, machine, key)[0] in ("new", "held"):
                    machine = self.saved(machine, max(next_id(machine.rows), next_id(journal), machine.held_below), key, True)
        return all(answer(journal, machine, key)[0] == "decided" for key in self.keys)

    def flaw(self, world):
        verdicts = [entry.key for entry in world.journal if entry.key != NO_KEY]
        if len(set(verdicts)) < len(verdicts):
            return "ONE_VERDICT_FOR_A_KEY"
        for machine in world.machines:
            for key in self.keys:
                said, row = answer(world.journal, machine, key)
                if said == "decided" and entry_for(world.journal, row.id).key != key:
                    return "NO_ANSWER_ABOUT_ANOTHER_KEY"
            if not self.broken and self.passes(world.journal, machine) and not self.can_finish(world.journal, machine):
                return "A_GOOD_OUTBOX_GOES_ON"
        return None

    def search(self):
        """The assertion that fails, or None; how many states were seen; and the shortest way to the failure."""
        first = World((), (EMPTY, EMPTY), frozenset(), self.faults)
        came_from, queue = {first: None}, [first]
        for world in queue:
            if flaw := self.flaw(world):
                trail = []
                while before := came_from[world]:
                    trail.append(next(name for name, after in self.steps(before) if self.tidied(after) == world))
                    world = before
                return flaw, len(came_from), trail[::-1]
            for _, after in self.steps(world):
                if (after := self.tidied(after)) not in came_from:
                    came_from[after] = world
                    queue.append(after)
        return None, len(came_from), []


if __name__ == "__main__":
    failed, states, way = Model(sys.argv[1:]).search()
    print(failed or "holds", states, *way, sep="\n")
