#!/usr/bin/python3
"""Checks the rules that pay a key once, for one book with two gateways that share nothing. See README.md.

    books.py                                        small sizes must hold, and each broken rule must fail
    books.py KEYS=n FAULTS=n TICKS=n [BREAK_rule]   searches every state of one size
    books.py KEYS=n FAULTS=n TICKS=n WALKS=n        random histories, with more commands at the doors

Any gateway may be sent any key at any time. Key 0 is sent with two contents, one of them a batch, and may be declined. Doors
withhold, reorder and replay signed calls. The ring drops its oldest row at any moment, which covers every size, 0 too, and
whatever other books do. A gateway's cache and process are one value, so a copy is a backup, a twin and a machine restored with its
memory at once. With TICKS, keys are kept for one tick, and key 1 is a dated key, whose date may lie ahead.
With SET_BACK=1, operators may once set the ledger's time back to 0. With FAR=1 the dated key is key 0, and lies so far ahead
that it is paid like a text at first. With KEEPS=n the ledger may be raised to version 3 at any moment. It then keeps up to n
calls that have left the ring, until a call's read_to has passed them. With OUTBOX=1, key 0 was paid before the journal began, and
no gateway has the outbox. With AWAITS=1, a gateway remembers one command for key 0 that has no answer yet.
"""

import random
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import permutations, product
from typing import NamedTuple

HOLDS = ["KEYS=1 FAULTS=1 TICKS=0", "KEYS=2 FAULTS=0 TICKS=0", "KEYS=1 FAULTS=0 TICKS=2", "KEYS=1 FAULTS=0 TICKS=3 FAR=1",
         "KEYS=1 FAULTS=1 TICKS=0 KEEPS=1", "KEYS=2 FAULTS=0 TICKS=0 KEEPS=1", "KEYS=1 FAULTS=0 TICKS=3 FAR=1 OUTBOX=1",
         "KEYS=2 FAULTS=0 TICKS=0 AWAITS=1", "KEYS=1 FAULTS=0 TICKS=2 AWAITS=1"]
ONE_KEY, ONE_FAULT, TWO_KEYS_AND_A_FAULT = "KEYS=1 FAULTS=0 TICKS=0", "KEYS=1 FAULTS=1 TICKS=0", "KEYS=2 FAULTS=1 TICKS=0"
# Each rule, the size at which it is broken, and what is done in its place.
BREAKS = {
    "ring": (ONE_KEY, "the ledger does not look the key up among the recent ones"),
    "read_to": (ONE_KEY, "the ledger takes any key that it has forgotten"),
    "exact_read_to": (ONE_KEY, "a call may be one id behind what the ring has dropped"),
    "read_to_at_look_up": (ONE_KEY, "read_to is the cache's end at signing, not when the key was sought"),
    "random_keys_read": (ONE_KEY, "a fresh random key claims to have read everything"),
    "no_gaps": ("KEYS=2 FAULTS=0 TICKS=0", "the cache's end moves to any later id"),
    "warm_cache": (ONE_FAULT, "a gateway pays before it has read back far enough"),
    "declines_count": (ONE_KEY, "a decline does not use its key up"),
    "comparing": (ONE_KEY, "a known key is answered with its verdict, whatever the contents"),
    "digest_of_key_alone": (ONE_KEY, "the digest covers the contents too"),
    "behind_says_nothing": (ONE_KEY, "`behind` is told to the caller as: nothing was done"),
    "checksums": (ONE_FAULT, "a record that the disk has lost is a key that is new"),
    "oldest_entry": (ONE_FAULT, "of two entries with one key, the later one answers"),
    "admissions": (ONE_FAULT, "commands do not name the admission"),
    "dropping_waiting_calls": (ONE_FAULT, "what waited during a revocation is signed under the new admission"),
    "cache_needs_a_proof": (TWO_KEYS_AND_A_FAULT, "a cache outlives `recover` with no proof that the new journal extends it"),
    "ids_leap": (TWO_KEYS_AND_A_FAULT, "the recovered cluster gives out the lost ids again"),
    "whole_calls": (ONE_FAULT, "the recovered journal may end inside a call"),
    "unproved_repeats": (TWO_KEYS_AND_A_FAULT, "`recover` executes unproved blocks by the ledger's rule alone"),
    "reach": ("KEYS=1 FAULTS=0 TICKS=1", "the cache reaches back one tick too little"),
    "no_future_dates": ("KEYS=2 FAULTS=0 TICKS=1", "a dated key is paid before its date"),
    "set_back": ("KEYS=2 FAULTS=0 TICKS=1 SET_BACK=1", "a key's date counts although the time has been set back across it"),
    "far_dates": ("KEYS=1 FAULTS=0 TICKS=1 FAR=1", "a key that may have been paid like a text is sought from its date on"),
    "one_date": ("KEYS=1 FAULTS=0 TICKS=1 FAR=1 OUTBOX=1", "a key that is paid like a text counts as later than the outbox by its date"),
    "awaited_ids": ("KEYS=2 FAULTS=0 TICKS=0 AWAITS=1", "a gateway reads ids from history that its own command's answer may bring"),
    "needed_calls": ("KEYS=1 FAULTS=0 TICKS=2 AWAITS=1", "a cache forgets calls that a key which awaits its answer needs"),
    "keeping": (f"{ONE_KEY} KEEPS=1", "a call that leaves the ring is forgotten"),
    "kept_keys": (f"{ONE_KEY} KEEPS=1", "the ledger does not look the key up among the kept calls"),
    "kept_calls_cover": ("KEYS=2 FAULTS=0 TICKS=0 KEEPS=1", "a key that is not among the kept calls is new, whatever lies before them"),
    "oldest_goes_first": ("KEYS=2 FAULTS=0 TICKS=0 KEEPS=1", "with no room, the newest of the kept calls is forgotten"),
    "read_calls_go": ("KEYS=2 FAULTS=0 TICKS=0 KEEPS=1", "a call that has been read is not kept, but older ones stay"),
    "known_needs_cover": (f"{ONE_FAULT} KEEPS=1", "a call that is behind is told of a later entry with its key"),
    "probes_read_nothing": (f"{ONE_KEY} KEEPS=1", "a probe's read_to counts as what its gateway has read"),
}
KEPT_TICKS, UNDATED_LEAD = 1, 2
SINGLE, BATCH, THEFT = 1, 2, 3  # contents


class Entry(NamedTuple):
    """One call's entries, with the ids from first to last."""

    first: int
    last: int
    key: int
    contents: int
    is_paid: bool
    time: int


class Call(NamedTuple):
    key: int
    contents: int
    read_to: int
    admission: int
    # For the checks alone: from when on an entry must stop it, and whether it was taken in before the last admission.
    since: int
    is_old: bool


Entries = tuple[Entry, ...]
Calls = tuple[Call, ...]


class Gateway(NamedTuple):
    """It has every call from cache[0] up to the id `end`. is_whole: the book has nothing older."""

    cluster: int = -1
    admission: int = 0
    cache: Entries = ()
    end: int = 0
    is_whole: bool = False
    waiting: Calls = ()
    set_back_from: int = 0  # whatever tells it of a later id tells it this too
    awaited: tuple[tuple[Call, int], ...] = ()  # with the book's last id when it was signed


class World(NamedTuple):
    faults: int
    journal: Entries = ()
    dropped: int = 0  # journal[dropped:] is in the ring
    cluster: int = 0
    admission: int = 0
    time: int = 0
    at_doors: Calls = ()
    gateways: tuple[Gateway, ...] = (Gateway(), Gateway())
    lost: Entries = ()  # what `recover` has cut off
    set_back_from: int = 0
    keeps_from: int | None = None  # `dropped` when the ledger began to keep calls
    kept: Entries = ()
    read_to: int = 0  # the highest of any call since then
    is_probed: bool = False


Step = tuple[tuple[object, ...], Callable[[], World]]  # the parts of its name, and a function that may raise Broken


class Broken(Exception):
    """Names the assertion that fails."""


def last_id(journal: Entries) -> int:
    return journal[-1].last if journal else 0


def forgotten_to(world: World) -> int:
    return world.kept[0].first - 1 if world.kept else last_id(world.journal[:world.dropped])


def size(contents: int) -> int:
    return 2 if contents == BATCH else 1


def read_on(world: World, gateway: Gateway, skip: int = 0) -> Gateway:
    later = [entry for entry in world.journal if entry.first > gateway.end][skip:]
    if not later:
        return gateway
    return gateway._replace(cache=gateway.cache + (later[0],), end=later[0].last, set_back_from=world.set_back_from)


def read_back(world: World, gateway: Gateway) -> Gateway:
    below = gateway.cache[0].first - 1 if gateway.cache else gateway.end
    older = tuple(entry for entry in world.journal if entry.first <= below)
    return gateway if gateway.is_whole else gateway._replace(cache=older[-1:] + gateway.cache, is_whole=len(older) <= 1)


def reaches(gateway: Gateway, since: int) -> bool:
    return gateway.is_whole or bool(gateway.cache and gateway.cache[0].time < since)


def with_gateways(world: World, gateways: Iterable[Gateway]) -> World:
    return world._replace(gateways=tuple(sorted(gateways)))


def admit_again(world: World) -> World:
    def aged(calls: Calls) -> Calls:
        return tuple(sorted({call._replace(is_old=True) for call in calls}))

    after = world._replace(admission=world.admission + 1, at_doors=aged(world.at_doors))
    return with_gateways(after, (gateway._replace(waiting=aged(gateway.waiting)) for gateway in world.gateways))


class Model:
    def __init__(self, words: list[str]) -> None:
        numbers = {name: int(value) for name, _, value in (word.partition("=") for word in words) if value}
        self.keys, self.faults, self.ticks = numbers["KEYS"], numbers["FAULTS"], numbers["TICKS"]
        self.walks = numbers.get("WALKS", 0)
        self.sets_back = numbers.get("SET_BACK", 0)
        self.is_far = numbers.get("FAR", 0)
        self.keeps = numbers.get("KEEPS", 0)
        self.has_outbox = numbers.get("OUTBOX", 0)
        self.awaits = numbers.get("AWAITS", 0)
        self.dated_key, self.date = (0, UNDATED_LEAD + 1) if self.is_far else (1, 1)
        self.max_at_doors = 4 if self.walks else 2
        self.broken = next((word.removeprefix("BREAK_") for word in words if word.startswith("BREAK_")), "")
        assert not self.broken or self.broken in BREAKS, list(BREAKS)

    # ---- The truth ----

    def is_dated(self, key: int) -> bool:
        return self.ticks > 0 and key == self.dated_key

    def binding(self, world: World, key: int, since: int) -> Entry | None:
        """The entry that the key stands for."""
        if self.is_dated(key):
            # A far key is sent like a text only at time 0, and is kept from then, however long a door withholds it.
            since = self.date if self.is_far and world.time > KEPT_TICKS else 0
        return next((entry for entry in world.journal if entry.key == key and entry.time >= since), None)

    def answer(self, world: World, key: int, contents: int, since: int, first: int) -> None:
        """The gateway fetches the entries from the id `first` on, with their proof, and compares them with the request."""
        entry = next((entry for entry in world.journal if entry.first == first), None)
        if entry is None or entry.key != key or (entry.contents != contents and self.broken == "comparing"):
            raise Broken("NO_ANSWER_ABOUT_ANOTHER_PAYMENT")
        if entry.last - entry.first + 1 != size(entry.contents):
            raise Broken("A_BATCH_ENDS")
        # A key that is used again after its time may have two entries, and the ring does not go by time.
        if entry != self.binding(world, key, since) and not self.ticks:
            raise Broken("ONE_ANSWER_FOR_A_KEY")

    # ---- The ledger ----

    def find(self, entries: Entries, key: int, contents: int) -> list[Entry]:
        return [entry for entry in entries if entry.key == key and (entry.is_paid or self.broken != "declines_count")
                and (entry.contents == contents or self.broken != "digest_of_key_alone")]

    def drop_row(self, world: World) -> World:
        row, kept = world.journal[world.dropped], world.kept
        if world.keeps_from is not None and row.last > world.read_to and not world.is_probed and self.broken != "keeping":
            kept = (kept + (row,))[:self.keeps] if self.broken == "oldest_goes_first" else (kept + (row,))[-self.keeps:]
        return world._replace(dropped=world.dropped + 1, kept=kept)

    def note_read(self, world: World, call: Call) -> World:
        if world.keeps_from is None or call.admission != world.admission or call.read_to > last_id(world.journal):
            return world
        kept = tuple(row for row in world.kept if row.last > call.read_to or self.broken == "read_calls_go")
        return world._replace(read_to=max(world.read_to, call.read_to), kept=kept)

    def is_owed_a_verdict(self, world: World, call: Call) -> bool:
        """No gateway has read further, and there was room for all that has left the ring since."""
        unread = [index for index, row in enumerate(world.journal[:world.dropped]) if row.last > call.read_to]
        return (world.keeps_from is not None and world.cluster == 0 and world.read_to <= call.read_to <= last_id(world.journal)
                and len(unread) <= self.keeps and all(index >= world.keeps_from for index in unread))

    def judge(self, world: World, call: Call) -> str | Entry:
        if call.admission != world.admission and self.broken != "admissions":
            return "not_admitted"
        slack = 1 if self.broken == "exact_read_to" else 0
        remembered = (() if self.broken == "kept_keys" else world.kept) + world.journal[world.dropped:]
        recent = self.find(remembered, call.key, call.contents)
        is_excused = (self.broken == "read_to" or (self.broken == "kept_calls_cover" and world.kept)
                      or (self.broken == "known_needs_cover" and recent))
        if call.read_to + slack < forgotten_to(world) and not is_excused:
            return "behind"
        if call.read_to > last_id(world.journal) and self.broken != "random_keys_read":
            return "behind"
        return recent[0] if recent and self.broken != "ring" else "new"

    def append(self, world: World, key: int, contents: int, is_paid: bool) -> World:
        first = max(last_id(world.journal), 0 if self.broken == "ids_leap" else 100 * world.cluster) + 1
        return world._replace(journal=world.journal + (Entry(first, first + size(contents) - 1, key, contents, is_paid, world.time),))

    def pay(self, world: World, call: Call, is_paid: bool = True) -> World:
        if self.binding(world, call.key, call.since) or (self.has_outbox and call.key == 0 and call.since == 0):
            raise Broken("ONE_VERDICT_FOR_A_KEY")
        if call.is_old:
            raise Broken("NOTHING_OUTLIVES_AN_ADMISSION")
        return self.append(world, call.key, call.contents, is_paid)

    def execute(self, world: World, call: Call, is_paid: bool = True) -> World:
        world = self.note_read(world, call)
        outcome = self.judge(world, call)
        if outcome == "behind" and self.is_owed_a_verdict(world, call):
            raise Broken("A_LOST_ANSWER_STOPS_NOTHING")
        if isinstance(outcome, Entry):
            self.answer(world, call.key, call.contents, call.since, outcome.first)
        elif outcome == "new":
            world = self.pay(world, call, is_paid)
            new = world.journal[-1]
            if any(old.first == new.first and (old.key, old.contents) != (new.key, new.contents) for old in world.lost):
                raise Broken("AN_ID_KEEPS_ITS_MEANING")
        elif outcome == "behind" and self.broken == "behind_says_nothing" and self.binding(world, call.key, call.since):
            raise Broken("NO_PAYMENT_IS_DENIED")
        return world

    def recover(self, world: World, kept: int, locked: tuple[tuple[Call, bool], ...], is_cut: bool = False) -> World:
        """Stale or forged locks may hold any signed calls. The ring may turn over before each."""
        after = world._replace(journal=world.journal[:kept])
        if is_cut:
            after = after._replace(journal=after.journal[:-1] + (after.journal[-1]._replace(last=after.journal[-1].first),))
        for call, turns in locked:
            after = after._replace(dropped=0, kept=(), read_to=0)
            while turns and after.dropped < len(after.journal):
                after = self.drop_row(after)
            if self.judge(after, call) == "new":
                if self.find(after.journal[kept:], call.key, call.contents) and self.broken != "unproved_repeats":
                    break
                after = self.pay(after, call)
        # Every process is started again, with the new genesis file. What was signed names the old one.
        lost = tuple(sorted({*world.lost, *world.journal[kept:]}))
        after = after._replace(dropped=0, cluster=world.cluster + 1, at_doors=(), lost=lost)
        # A replay of the journal keeps no call, and a checkpoint keeps some. Keeping may begin again at any row, which covers both.
        after = after._replace(keeps_from=None, kept=(), read_to=0)
        return with_gateways(after, (gateway._replace(waiting=()) for gateway in world.gateways))

    # ---- A gateway ----

    def meet(self, world: World, gateway: Gateway) -> Gateway:
        """An ordered read of the book's row and its own."""
        if gateway.cluster != world.cluster:
            # Stands for the proof that the new journal extends the one in which the cache was read.
            read = tuple(entry for entry in world.journal if entry.first <= gateway.end)
            is_extended = gateway.is_whole and gateway.cache == read and gateway.end == last_id(read)
            if gateway == Gateway() or not (is_extended or self.broken == "cache_needs_a_proof"):
                gateway = Gateway(end=last_id(world.journal), is_whole=not world.journal)
        waiting = gateway.waiting if gateway.admission == world.admission else ()
        if self.broken == "dropping_waiting_calls":
            waiting = tuple(call._replace(admission=world.admission) for call in gateway.waiting)
        return gateway._replace(cluster=world.cluster, admission=world.admission, waiting=waiting, set_back_from=world.set_back_from)

    def take_in(self, world: World, gateway: Gateway, key: int, contents: int) -> Gateway | None:
        """Answers from the cache, or makes a call. None is a refusal: the cache is cold, or the key's date lies ahead."""
        not_before = self.date if self.is_dated(key) else 0
        trusts_date = not_before > (0 if self.broken == "set_back" else gateway.set_back_from)
        trusts_date &= not_before <= world.time - KEPT_TICKS + UNDATED_LEAD or self.broken == "far_dates"
        since = not_before if trusts_date else max(0, world.time - KEPT_TICKS)
        reach = since + (self.broken == "reach")
        if not (reaches(gateway, reach) or self.broken == "warm_cache"):
            return None
        if found := [entry for entry in self.find(gateway.cache, key, contents) if entry.time >= reach]:
            self.answer(world, key, contents, since, found[-1 if self.broken == "oldest_entry" else 0].first)
            return gateway
        paid_from = 0 if not_before > world.time + UNDATED_LEAD else not_before
        if self.has_outbox and world.time <= KEPT_TICKS and (not_before if self.broken == "one_date" else paid_from) == 0:
            return None
        if world.time < paid_from and self.broken != "no_future_dates":
            return None
        read_to = 999 if self.broken == "random_keys_read" else gateway.end
        return gateway._replace(waiting=(Call(key, contents, read_to, gateway.admission, since, False),))

    def gateway_steps(self, world: World, gateway: Gateway, other: Gateway) -> Iterator[Step]:
        def becomes(new: Gateway | None, after: World = world) -> World:
            return with_gateways(after, (new, other)) if new else after

        def is_sent(key: int, contents: int) -> World:
            return becomes(self.take_in(world, gateway, key, contents))

        def signs(call: Call, at_doors: Calls) -> World:
            for own, after in gateway.awaited:
                if any(row.key == own.key and max(after, forgotten_to(world)) < row.last <= call.read_to for row in world.journal):
                    raise Broken("AN_AWAITED_ANSWER_IS_KEPT")
            awaited = gateway.awaited or (((call, last_id(world.journal)),) if self.awaits and call[:2] == (0, SINGLE) else ())
            return becomes(gateway._replace(waiting=(), awaited=awaited), world._replace(at_doors=at_doors))

        def is_answered(call: Call) -> World:
            if self.judge(world, call) == "behind" and not reaches(gateway, call.since):
                raise Broken("A_WAITING_KEY_STAYS_WARM")
            return becomes(gateway._replace(awaited=()))

        yield ("meets the cluster",), lambda: becomes(self.meet(world, gateway))
        if world.faults:
            faulty = world._replace(faults=world.faults - 1)
            yield ("loses its disk, or finds it damaged",), partial(becomes, Gateway(), faulty)
            yield ("becomes a copy of the other, memory and all",), partial(becomes, other, faulty)
            if self.broken == "checksums":
                yield ("loses a record",), partial(becomes, gateway._replace(cache=gateway.cache[1:]), faulty)
        if gateway.cluster != world.cluster:
            return
        # Once the ledger has forgotten an id, calls come back `behind`, and it is read whatever is awaited.
        if all(gateway.end < max(after, forgotten_to(world)) for _, after in gateway.awaited) or self.broken == "awaited_ids":
            yield ("reads the next call",), lambda: becomes(read_on(world, gateway))
        for call, _ in gateway.awaited:
            yield ("gets its answer",), partial(is_answered, call)
        yield ("reads an older call",), lambda: becomes(read_back(world, gateway))
        if self.broken == "no_gaps":
            yield ("reads a later call",), lambda: becomes(read_on(world, gateway, 1))
        if self.ticks and len(gateway.cache) > 1:
            shorter = gateway._replace(cache=gateway.cache[1:], is_whole=False)
            needing = gateway.waiting + tuple(call for call, _ in gateway.awaited) if self.awaits else ()
            if all(reaches(shorter, call.since) for call in needing) or self.broken == "needed_calls":
                yield ("forgets its oldest call",), partial(becomes, shorter)
        for key, contents in [(0, BATCH)] + [(key, SINGLE) for key in range(self.keys)]:
            yield ("is sent the key and contents", key, contents), partial(is_sent, key, contents)
        for call in gateway.waiting:
            call = call._replace(read_to=gateway.end) if self.broken == "read_to_at_look_up" else call
            calls = tuple(sorted({*world.at_doors, call}))
            choices = [calls] if len(calls) <= self.max_at_doors else [
                tuple(one for one in calls if one != gone) for gone in world.at_doors]
            for kept in choices:
                yield ("signs", call), partial(signs, call, kept)

    # ---- The search ----

    def steps(self, world: World) -> Iterator[Step]:
        for index, gateway in enumerate(world.gateways):
            for name, step in self.gateway_steps(world, gateway, world.gateways[1 - index]):
                yield ("gateway", index, *name), step
        for call in world.at_doors:
            yield ("a door lets through", call), partial(self.execute, world, call)
            if (call.key, call.contents) == (0, SINGLE):
                yield ("with no funds, a door lets through", call), partial(self.execute, world, call, False)
        if world.dropped < len(world.journal):
            yield ("the ring drops a row",), partial(self.drop_row, world)
        if self.keeps and world.keeps_from is None:
            yield ("the ledger begins to keep calls",), lambda: world._replace(keeps_from=world.dropped)
        if world.keeps_from is not None:
            read_all = Call(0, SINGLE, last_id(world.journal), world.admission, 0, False)
            yield ("some other gateway's call has read the whole book",), partial(self.note_read, world, read_all)
        if self.broken == "probes_read_nothing":
            yield ("a gateway sends a probe",), lambda: world._replace(is_probed=True, kept=())
        if world.time < self.ticks:
            yield ("time passes",), lambda: world._replace(time=world.time + 1)
        if self.sets_back and world.time and not world.set_back_from:
            yield ("the time is set back",), lambda: world._replace(time=0, set_back_from=world.time)
        if world.faults:
            yield from self.cluster_faults(world._replace(faults=world.faults - 1))

    def cluster_faults(self, world: World) -> Iterator[Step]:
        yield ("revoked and admitted again",), partial(admit_again, world)
        if not self.ticks:
            yield ("a thief writes key 0",), partial(self.append, world, 0, THEFT, True)
        for kept in range(len(world.journal) + 1):
            for count in range(3):
                for calls, turns in product(permutations(world.at_doors, count), product((False, True), repeat=count)):
                    locked = tuple(zip(calls, turns))
                    yield ("recover keeps", kept, "calls, and adds", locked), partial(self.recover, world, kept, locked)
            if self.broken == "whole_calls" and kept:
                yield ("recover ends inside call", kept), partial(self.recover, world, kept, (), True)

    def check_progress(self, world: World) -> None:
        """With no more faults, either gateway alone gets every key its verdict, with one command each and nobody's help."""
        for gateway in world.gateways:
            now = world._replace(time=max(world.time, self.date) if self.ticks else 0)
            for key in range(self.keys):
                gateway = self.meet(now, gateway)._replace(waiting=())
                while (further := read_back(now, read_on(now, gateway))) != gateway:
                    gateway = further
                taken = self.take_in(now, gateway, key, SINGLE)
                if taken is None or any(self.judge(now, call) in ("behind", "not_admitted") for call in taken.waiting):
                    raise Broken("ANY_GATEWAY_GOES_ON")
                for call in taken.waiting:
                    now = self.execute(now, call)

    def pruned(self, world: World) -> World:
        """Only `recover` can revive a call that is refused. So once the faults are used up, such calls are dropped."""
        if world.faults or self.broken:
            return world
        oldest = forgotten_to(world)

        def live(calls: Calls) -> Calls:
            return tuple(call for call in calls if call.admission == world.admission and call.read_to >= oldest)

        after = world._replace(at_doors=live(world.at_doors))
        return with_gateways(after, (gateway._replace(waiting=live(gateway.waiting)) for gateway in world.gateways))

    def search(self) -> tuple[str, int, list[str]]:
        """The assertion that fails, or "holds"; how many states were seen; and the shortest way to the failure."""
        queue = [World(self.faults)]
        came_from: dict[World, tuple[World, tuple[object, ...]] | None] = {queue[0]: None}
        able: set[World] = set()
        for world in queue:
            for name, step in self.steps(world):
                try:
                    if (after := step()) in came_from or (after := self.pruned(after)) in came_from:
                        continue
                    for gateway in () if self.broken else after.gateways:
                        alone = after._replace(at_doors=(), faults=0, gateways=(gateway._replace(waiting=(), awaited=()),))
                        if alone not in able:
                            self.check_progress(alone)
                            able.add(alone)
                except Broken as broken:
                    trail = [name]
                    while before := came_from[world]:
                        world = before[0]
                        trail.append(before[1])
                    return str(broken), len(came_from), [" ".join(map(str, parts)) for parts in reversed(trail)]
                came_from[after] = (world, name)
                queue.append(after)
        return "holds", len(came_from), []

    def walk(self, seed: int) -> None:
        draw, world = random.Random(seed), World(self.faults)
        for _ in range(300):
            # Faults and ticks are offered rarely, or they would all be spent at the start.
            may_fail = draw.random() < 0.04
            name, step = draw.choice(list(self.steps(world if may_fail else world._replace(faults=0))))
            if name != ("time passes",) or draw.random() < 0.2:
                world = step() if may_fail else step()._replace(faults=world.faults)
        self.check_progress(world)


def check_all() -> int:
    surprises = 0
    for settings in HOLDS + [f"{settings} BREAK_{rule}" for rule, (settings, _) in BREAKS.items()]:
        finding, states, _ = Model(settings.split()).search()
        is_expected = (finding == "holds") == (settings in HOLDS)
        surprises += not is_expected
        print(f"{'ok' if is_expected else 'WRONG':5} {settings:56} {finding}, in {states:,} states", flush=True)
    return 1 if surprises else 0


def main(words: list[str]) -> int:
    if not words:
        return check_all()
    model = Model(words)
    if model.walks:
        for seed in range(model.walks):
            model.walk(seed)
        print(f"{model.walks} random histories hold")
    else:
        finding, states, trail = model.search()
        print(finding, states, *trail, sep="\n")
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
