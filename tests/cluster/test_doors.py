"""Doors are processes of their own, trusted with nothing, and rebuilt like everything else."""

import subprocess
import time
from contextlib import ExitStack

import pytest

from harness import Shape, wait_until
from harness.attacker import Attacker
from harness.processes import Process
from harness.programs import ROOT


def doors_of(cluster):
    return {Process.of(door["pid"]) for seat in cluster.seats() for door in seat["doors"]}


def test_doors_and_replicas_come_and_go_without_each_other(new_cluster):
    cluster = new_cluster(doors=2)
    load = cluster.start_load()
    doors, epoch = doors_of(cluster), cluster.epoch()
    assert len(doors) == 8 and {door.program() for door in doors} == {"keelhold-door"}

    for door in doors:
        door.kill()
    wait_until("every door is replaced",
               lambda: not doors_of(cluster) & doors and all(seat["doors_serving"] == 2 for seat in cluster.seats()))
    cluster.wait_for_progress()
    assert cluster.epoch() == epoch

    doors, leader = doors_of(cluster), cluster.leader()
    cluster.replica(leader).kill()
    wait_until("the leader is replaced", lambda: cluster.seat(leader)["rebuilds"] > 0)
    cluster.wait_for_progress()
    assert doors_of(cluster) == doors
    load.finish()
    cluster.verify()


def test_a_gateway_gets_no_session_with_a_replica(new_cluster):
    cluster = new_cluster(doors=1)
    seat = cluster.seat(0)
    ip, port = seat["address"].split(":")

    def pay_at(address):
        return subprocess.run(["node", ROOT / "tests" / "cluster" / "wire_client.mjs", cluster.dir / "genesis",
                               cluster.dir / "keys" / "gateways", address], capture_output=True, text=True, timeout=60)

    refused = pay_at(f"{ip}:{int(port) + 1}")
    assert refused.returncode != 0 and "proved no key" in refused.stderr
    assert pay_at(seat["doors"][0]["gateway_address"]).returncode == 0


@pytest.mark.long
def test_hostile_doors_in_most_seats_and_a_hostile_replica_gain_nothing(new_cluster):
    # A minute for each of the two seats beyond f. For the last 30 s of that, bench waits by itself.
    search_s = 2 * 60 - 30
    cluster = new_cluster(doors=1, drill=True, shape=Shape(gateways=100))
    load = cluster.start_load()
    with ExitStack() as attacks:
        attacks.enter_context(Attacker(cluster, "--seat", 0, "--persist", "mint")).wait_for("holds the door")
        liar = attacks.enter_context(Attacker(cluster, "--seat", 1, "--only-doors", "--persist", "lie"))
        forger = attacks.enter_context(Attacker(cluster, "--seat", 2, "--only-doors", "--persist", "mint"))
        liar.wait_for("with f seats and a door")
        forger.wait_for("forged a request")
        load_ends = time.monotonic() + search_s
        cluster.rebuild(1)
        liar.wait_for(r"(?s)holds the door.*holds the door")
        assert not liar.has_said("holds incarnation")
        cluster.wait_for_progress()
        time.sleep(max(0, load_ends - time.monotonic()))
        assert load.finish(last_read_s=search_s)["false_answers_caught"] > 0
        # It reads through new gateways, which must find the honest door too.
        cluster.verify(last_read_s=search_s)
