"""An attacker who holds f seats, or gateways' keys, cannot mint, drop or stall. docs/internals/attacks.md has the kinds."""

import random
import re
import time
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from harness import PATIENCE_S, Shape, check_records, keelhold, wait_until
from harness.attacker import Attacker, record_thefts
from harness.cluster import LIGHT_RATE
from harness.disks import holds_nothing_from_before, is_empty
from harness.processes import Process, paused
from harness.programs import BUILD
from harness.rebuilds import SHORT_PERIOD, lease_s
from harness.trace import mixed_rows
from test_native_attacks import NATIVE_KINDS


# Enough gateways that some choose each door, and segments small enough that history moves all the time.
DRILL = {"drill": True, "shape": Shape(gateways=100), "segment_bits": 6}
# A warden ends a process with signal 9.
CRASH = re.compile(r"halted|invariant|killed by signal (?!9\b)")


@dataclass
class Acts:
    """What an attack must be seen to do, lest its test pass because nothing happened."""

    always: tuple
    as_leader: tuple = ()
    is_caught_by_gateways: bool = False
    # What it can do only in a second seat. Such a kind's quick test is the one in which it roams.
    after_moving: tuple = ()
    is_shunned: bool = False


KINDS = {
    "silent": Acts(("withheld from a peer", "ignored a caller")),
    "slow-leader": Acts(("feigned a slow network",), ("held back a proposal",)),
    "slow-lanes": Acts(("feigned a slow network",), ("held back a lane",)),
    "censor": Acts(("dropped a gateway's request", "denied having a batch"), ("left out a lane",)),
    "equivocate": Acts(("sent two batches", "attested two headers"), ("proposed two blocks",)),
    "two-faced": Acts((), ("proposed two blocks",)),
    "starve": Acts(("withheld a message",), ("withheld a proposal",)),
    "withhold-batches": Acts(("withheld a batch", "withheld a vote")),
    "rival-batches": Acts(("sent a rival batch", "withheld a vote")),
    "spoil-tags": Acts(("spoiled tags", "withheld a vote"), ("proposed without a proof",)),
    "lie": Acts(("false result",), is_caught_by_gateways=True),
    "mint": Acts(("replayed a transfer", "posed as a gateway", "forged a request")),
    "slow-door": Acts(("held an answer",)),
    "bad-state": Acts(("advertised false state", "advertised false history", "served false|trickled")),
    "flood": Acts(("fetches",), is_shunned=True),
    "flood-carefully": Acts(("repacked", "empty operations", "fetches", "view changes", "largest message", "small messages",
                             "connection")),
    "flood-steadily": Acts(("small batch", "fetches", "looked up")),
    "garbage": Acts(("sent a peer a mutant", "sent a caller a mutant", "garbled a result", "sent malformed bytes"),
                    is_caught_by_gateways=True),
    "destroy": Acts(("rolled back a file", "overwrote a file", "erased a file")),
    "retired-keys": Acts(("signed a false result", "claimed false blocks"), is_caught_by_gateways=True),
    "closed-epoch": Acts(("a NewView of a closed epoch", "forged a lock", "a rival of a decided block"),
                         after_moving=("an ended key of the closed epoch's roster", "called under an ended lease")),
    "forge-disk": Acts(("left a forged checkpoint",),
                       after_moving=("answered under a forged header", "showed a forged header")),
}

# What stolen gateways must have done, and been told.
MISCHIEF = {
    "bad-signatures": ("sent a bad signature", "told: refused"),
    "bad-tags": ("a tag for the door alone", "told: refused"),
    "two-contents": ("two contents", "told: known"),
    "far-ids": ("sent a far id", "told: behind"),
    "flood": ("the largest request", "sent a query", "told: ok"),
    "single-transfers": ("sent a transfer", "told: ok"),
    "idle-connections": ("left a connection idle", "left a handshake unfinished"),
}


def matrix():
    """Each kind from the seat where it can do most. The soak adds the other seat, and seven replicas."""
    for kind, acts in KINDS.items():
        for replicas in (4, 7):
            for place in ("leader", "follower"):
                is_quick = replicas == 4 and (place == "leader") == bool(acts.as_leader) and not acts.after_moving
                yield pytest.param(kind, replicas, place, marks=[] if is_quick else [pytest.mark.soak])


def lead_until(cluster, attacker, act):
    """A false alarm may have cost the attacker the lead. Offering it to each seat brings it round again."""
    def has_acted():
        if not attacker.has_said(act) and cluster.leader() != attacker.seat():
            cluster.offer_the_lead(lambda: attacker.has_said(act))
        return attacker.has_said(act)

    wait_until(f"the leader has {act}", has_acted)


def equivocate_as_leader(cluster, seat, attacks):
    """An attacker whose first act is a false vote is convicted before it proposes, and so is each of its successors. It begins anew."""
    def attempt():
        if (leader := cluster.leader()) != seat:
            return cluster.depose(leader)
        with ExitStack() as trial:
            attacker = trial.enter_context(Attacker(cluster, "--seat", seat, "--persist", "equivocate"))
            wait_until("it has equivocated", lambda: any(attacker.has_said(f"{act} two blocks") for act in ("proposed", "prepared")))
            cluster.wait_for_progress()
            if not attacker.has_said("proposed two blocks"):
                return None
            attacks.push(trial.pop_all())
            return attacker

    return wait_until("the leader has proposed two blocks", attempt)


def crashes(cluster, seats):
    return [line for seat in seats for line in cluster.log(seat).splitlines() if CRASH.search(line)]


def shunned_by(cluster, seats):
    return {(role, int(of)) for seat in seats for role, of in re.findall(r"shuns the (\w+) of seat (\d+)", cluster.log(seat))}


@pytest.mark.parametrize("kind, replicas, place", matrix())
def test_f_hostile_seats_gain_nothing(new_cluster, kind, replicas, place):
    cluster = new_cluster(replicas=replicas, **DRILL)
    load = cluster.start_load()
    first = cluster.leader() if place == "leader" else cluster.followers()[-2]
    hostile = [(first + step) % replicas for step in range(cluster.f)]
    honest = [seat for seat in range(replicas) if seat not in hostile]
    acts = KINDS[kind]
    with ExitStack() as attacks:
        gives_itself_away = (kind, place) == ("equivocate", "leader")
        attackers = [attacks.enter_context(Attacker(cluster, "--seat", seat, "--persist", kind)) for seat in hostile[gives_itself_away:]]
        if gives_itself_away:
            attackers.insert(0, equivocate_as_leader(cluster, first, attacks))
        assert [attacker.seat() for attacker in attackers] == hostile
        for act in acts.as_leader if place == "leader" else ():
            lead_until(cluster, attackers[0], act)
        for seat in (honest[0], hostile[0], honest[-1]):
            cluster.wait_for_progress()
            cluster.rebuild(seat)
        attackers[0].wait_for(r"(?s)holds incarnation.*holds incarnation")
        for act in acts.always:
            wait_until(f"an attacker has {act}", lambda: any(attacker.has_said(act) for attacker in attackers))
        culprits = {(role, seat) for role in ("replica", "door") for seat in hostile if acts.is_shunned}
        wait_until("those who gave themselves away are shunned", lambda: culprits <= shunned_by(cluster, honest))
        cluster.wait_for_progress()
        report = load.finish()
        cluster.verify()

    assert (report["false_answers_caught"] > 0) == acts.is_caught_by_gateways
    assert not crashes(cluster, honest)
    assert shunned_by(cluster, honest) == culprits
    accused = {proof["seat"] for proof in cluster.status()["evidence"]}
    assert accused <= set(hostile)
    if kind == "equivocate" and place == "leader":
        assert hostile[0] in accused


def test_keys_from_one_seat_after_another_are_worth_nothing(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **DRILL)
    load = cluster.start_load()
    cluster.run("attack", "--seat", 3, "slow-door")
    wait_until("the stolen lease has ended", lambda: cluster.seat(3)["rebuilds"] >= 2)
    with Attacker(cluster, "--seat", 1, "--persist", "retired-keys") as attacker:
        attacker.wait_for("called under an ended lease")
        attacker.wait_for("ended keys of f \\+ 1 seats")
        cluster.rebuild(0)
        assert load.finish()["false_answers_caught"] > 0
        cluster.verify()


@pytest.mark.parametrize("kind", [kind for kind, acts in KINDS.items() if acts.after_moving])
def test_an_attacker_who_moves_when_the_window_allows_gains_nothing(new_cluster, kind):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **DRILL)
    load = cluster.start_load()
    # A fresh replica has the longest lease, and its seat's next turn is far off.
    rebuilds = cluster.seat(0)["rebuilds"]
    first = wait_until("seat 0 has just been rebuilt",
                       lambda: (seat := cluster.seat(0))["rebuilds"] > rebuilds and not seat["kept"] and seat)
    stolen, shortest_window_s = Process.of(first["pid"]), lease_s(cluster)
    began = time.time()
    with ExitStack() as attack:
        # A crashed replica is resumed on its disk only if no successor is ready in time.
        spare = [Process.of(host["agent_pid"]) for host in first["hosts"]
                 if kind == "forge-disk" and host["role"] == "replica" and host["host"] != first["host"]]
        with paused(spare):
            attacker = attack.enter_context(Attacker(cluster, "--seat", 0, "--roam", kind))
            if kind == "forge-disk":
                attacker.wait_for("collected a clean process's signature")
        wait_until("the replica that was taken is gone", lambda: not stolen.alive())
        gone = time.time()
        attacker.wait_for("Seat 1 is taken over")
        assert time.time() - began > shortest_window_s
        assert is_empty(first["data_dir"]) or holds_nothing_from_before(first["data_dir"], gone)
        for act in KINDS[kind].always + KINDS[kind].after_moving:
            attacker.wait_for(act)
        cluster.rebuild(2)
        cluster.wait_for_progress()
        report = load.finish()
        cluster.verify()
        assert not attacker.has_said("a forged header that is attested")

    assert (report["false_answers_caught"] > 0) == (kind == "forge-disk")
    assert not crashes(cluster, (2, 3))
    assert {proof["seat"] for proof in cluster.status()["evidence"]} <= {0, 1}


@pytest.mark.parametrize("kind", MISCHIEF)
def test_honest_gateways_do_not_pay_for_a_stolen_institution(new_cluster, kind):
    cluster = new_cluster(**DRILL | {"segment_bits": 10})
    shape, stolen = cluster.shape.without_spare_gateways(), 1
    rows = mixed_rows(shape, LIGHT_RATE, random.Random(0))
    load = cluster.start((row for row in rows if row.gateway % shape.institutions != stolen), shape)
    # The load starts the robbed gateways too, which it cannot do once the thief floods with their keys.
    cluster.wait_for_progress()
    with Attacker(cluster, "--institution", stolen, kind) as attacker:
        for act in MISCHIEF[kind]:
            attacker.wait_for(act)
        # An honest gateway of each other institution starts now.
        for account in set(range(shape.institutions)) - {stolen}:
            cluster.run("balance", account, "--gateway", cluster.shape.spare_gateway(account), "--timeout", PATIENCE_S)
        cluster.rebuild(2)
        cluster.wait_for_progress()
        load.finish()

    assert not crashes(cluster, range(4))
    journal = cluster.home / "journal"
    cluster.run("audit", "--export", journal)
    thefts = record_thefts(cluster, journal, range(stolen, cluster.shape.gateways, shape.institutions))
    if kind in ("bad-signatures", "bad-tags"):
        assert not thefts.read_text().splitlines()[1:]
    check_records(journal, [load.record, thefts], "--whole-journal")


def test_a_takeover_ends_with_its_replica(new_cluster):
    cluster = new_cluster(**DRILL)
    seat = cluster.json("attack", "--seat", "leader", "silent")["seat"]
    wait_until("it acts", lambda: cluster.json("attack", "--seat", seat, "--acts")["acts"] > 0)
    assert cluster.seat(seat)["voting"], "its warden is not told"
    cluster.rebuild(seat)
    wait_until("it is free", lambda: cluster.json("attack", "--seat", seat, "--acts")["replicas"] == 0)
    load = cluster.start_load()
    cluster.prove_that_it_votes(seat)
    load.finish()


def test_every_kind_is_tested():
    assert keelhold("attack", "--list").stdout.split() == [*KINDS, *NATIVE_KINDS]
    assert keelhold("attack", "--list-gateways").stdout.split() == list(MISCHIEF)


def test_a_production_cluster_cannot_be_attacked(cluster):
    for target in (["--seat", 0, "silent"], ["--institution", 0, "flood"]):
        refused = cluster.run("attack", *target, check=False)
        assert refused.returncode != 0 and "--drill" in refused.stderr


def test_production_images_hold_no_attack_code():
    """The drill images show that the marks would be found."""
    marks = (b"8keelhold6attack", b"withheld from a peer", b"has fetched all history")
    drills = sorted(BUILD.glob("images-drill/*/keelhold-*"))
    assert drills
    for drill in drills:
        production = BUILD / "images" / drill.relative_to(BUILD / "images-drill")
        for mark in marks:
            assert mark in drill.read_bytes()
            assert mark not in production.read_bytes()
