"""Each replica and door host is destroyed after use, and the operators' program makes another."""

import shutil
import subprocess
import time
from collections import defaultdict
from pathlib import Path

import pytest
from harness import KEELHOLD, Cluster, Process, keelhold, paused, wait_until
from harness.alarms import details_of
from harness.attacker import Attacker
from harness.machines import People, admin, join, wait_until_whole
from harness.recycled import CONTAINER, RecycledMachines


def host_named(cluster: Cluster, seat: int, name: str) -> dict:
    return next(host for host in cluster.seat(seat)["hosts"] if host["host"] == name)


def wait_until_replaced(cluster: Cluster, seat: int, old: dict) -> dict:
    def new_host() -> dict | None:
        host = host_named(cluster, seat, old["host"])
        return host if host["host_key"] != old["host_key"] and host["host_stage"] == "fresh" else None

    return wait_until(f"{old['host']} is a new machine", new_host)


def test_a_used_host_is_destroyed_with_all_that_an_intruder_left_there(new_cluster):
    cluster = new_cluster(fresh_hosts=True)
    load = cluster.start_load()
    old = cluster.seat(0)
    assert Process.of(old["pid"]).program() == "keelhold-replica"
    home = cluster.dir / "hosts" / old["host"]
    assert old["host_key"] == admin("show", home / "key")["public_key"]

    # What an intruder that has escaped the sandbox can do, and cannot.
    inside = ["nsenter", "--target", str(old["agent_pid"]), "--user", "--mount", "--pid", "--preserve-credentials"]
    script = f"mkdir {home}/left && touch {home}/left/tool && chmod 0 {home}/left && ls {cluster.dir} {home}/..; exec sleep 600"
    with subprocess.Popen([*inside, "sh", "-c", script], stdout=subprocess.PIPE, text=True) as intruder:
        try:
            wait_until("it has settled in", (home / "left").exists)
            began = time.monotonic()
            cluster.rebuild(0)
            new = wait_until_replaced(cluster, 0, old)
            assert intruder.wait(10) != 0
        finally:
            intruder.kill()
        assert {word for word in intruder.stdout.read().split() if "/" not in word} == {"genesis", "hosts", "images", old["host"]}
    assert not (home / "left").exists()
    assert new["host_key"] == admin("show", home / "key")["public_key"]
    assert new["host_age_s"] < time.monotonic() - began + 1

    cluster.kill_everything()
    cluster.up()
    assert host_named(cluster, 0, old["host"])["host_key"] == new["host_key"]
    wait_until("the new host serves a replica", lambda: cluster.rebuild(0) or cluster.seat(0)["host_key"] == new["host_key"])
    cluster.prove_that_it_votes(0)
    load.finish()
    cluster.verify()


def recycle_seat_0_with(cluster: Cluster, request: pytest.FixtureRequest, *words: object) -> subprocess.Popen:
    """In place of the recycler that `up` has started. The words follow --exec."""
    supervisor = Process.of(cluster.status()["supervisor_pid"])
    with paused([supervisor]):
        [own] = [child for child in supervisor.children() if "\0recycle\0" in child.command() and "--seat\0" "0" in child.command()]
        own.kill()
        wait_until("it has ended", lambda: not own.alive())
        recycle = ["recycle", "--dir", cluster.dir, "--seat", 0, "--exec"]
        assert "no program" in keelhold(*recycle, cluster.home / "missing", check=False).stderr
        assert "Copy the present `images`" in keelhold(*recycle, words[0], "--images", cluster.home, check=False).stderr
        with (log := cluster.home / "recycler.log").open("w") as errors:
            recycler = subprocess.Popen([KEELHOLD, *map(str, [*recycle, *words])], stderr=errors)
        request.addfinalizer(lambda: (recycler.terminate(), recycler.wait()))
        wait_until("this one has the seat", lambda: "replacing used hosts" in log.read_text())
    return recycler


def test_a_program_that_fails_or_hangs_raises_an_alarm_and_delays_no_rebuild(new_cluster, scratch, request):
    cluster = new_cluster(fresh_hosts=True, doors=0)
    old, program, told = cluster.seat(0), scratch / "make-host", scratch / "told"
    recycle = ["recycle", "--dir", cluster.dir, "--seat", 0, "--exec"]

    def behave(script: str) -> None:
        (draft := scratch / "draft").write_text(f"#!/bin/sh\n{script}\n")
        draft.chmod(0o755)
        draft.rename(program)

    def has_alarm(words: str) -> bool:
        return any(words in detail for detail in details_of(cluster, "recycling_failed", 0))

    behave(f'sleep 600 & echo $! "$@" > {told}; wait')
    assert "lock" in keelhold(*recycle, program, check=False).stderr, "a second recycler"
    recycle_seat_0_with(cluster, request, program, "--timeout", "5s")

    cluster.rebuild(0)
    sleeper, name, role, address, files = wait_until("the program runs", lambda: told.exists() and told.read_text().split())
    assert (name, role, address) == (old["host"], "replica", old["address"].partition(":")[0])
    assert not [file for file in Path(files).rglob("*") if "key" in file.name]
    wait_until("the program is given up", lambda: has_alarm("did not end within 5s"))
    behave(f"echo {old['host_key']}")
    wait_until("its children are gone", lambda: not Process.of(int(sleeper)))
    for _ in range(3):
        cluster.rebuild(0)
        assert cluster.seat(0)["host"] != old["host"]
    wait_until("the old key is refused", lambda: has_alarm("is or was in use"))
    behave(f'echo making "$1"; KEELHOLD_CONTAINERS={cluster.dir} {CONTAINER} "$@" | sed "s/$/\\r/"')
    wait_until_replaced(cluster, 0, old)
    wait_until("the alarm ends", lambda: not has_alarm(""))


def test_a_killed_recyclers_program_does_not_go_on(new_cluster, scratch, request):
    cluster = new_cluster(fresh_hosts=True, doors=0)
    program, told = scratch / "make-host", scratch / "told"
    program.write_text(f"#!/bin/sh\nsleep 90 & echo $! > {told}; wait\n")
    program.chmod(0o755)
    recycler = recycle_seat_0_with(cluster, request, program)
    cluster.rebuild(0)
    [sleeper] = wait_until("the program runs", lambda: told.exists() and told.read_text().split())
    recycler.kill()
    wait_until("its child is gone", lambda: not Process.of(int(sleeper)), patience_s=30)


class Turns:
    """Which machines each seat's hosts have been, and which replicas and doors each machine has run."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.keys: dict[str, set[str]] = defaultdict(set)
        self.processes: dict[str, set[int]] = defaultdict(set)

    def look(self) -> list[dict]:
        seats = self._cluster.seats()
        for seat in seats:
            for host in seat["hosts"]:
                if host["host_stage"] in ("fresh", "used"):
                    self.keys[host["host"]].add(host["host_key"])
            for process in seat, *seat["doors"]:
                self.processes[process["host_key"]].add(process["incarnation"])
        return seats

    def wait_until_each_replica_host_is_replaced(self, times: int) -> None:
        self.look()
        before = {name: len(keys) for name, keys in self.keys.items() if "replica" in name}
        assert len(before) == 16
        wait_until(f"every replica host is replaced {times} times", patience_s=900, interval_s=0.5, condition=lambda: (
            self.look() and all(len(self.keys[name]) >= count + times for name, count in before.items())))


@pytest.mark.soak
def test_every_replica_host_is_replaced_three_times_beside_a_hostile_seat_and_through_a_power_cut(network, scratch, request):
    cluster, origin = Cluster(scratch), scratch / "origin"
    request.addfinalizer(cluster.destroy)
    people, machines = People(scratch, cluster.shape, cluster.dir), RecycledMachines(scratch / "machines", request)
    people.plan += ["drill = true", "rebuild_period = '16s'"]
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    join(origin, cluster.dir)
    for index, key in enumerate(people.operators):
        shutil.copy(key, cluster.dir / "keys" / f"operator-{index}")  # which `attack` proves to a drill's image
    machines.start(origin)
    wait_until_whole(cluster)
    turns = Turns(cluster)

    load = cluster.start_load()
    with Attacker(cluster, "--seat", 3, "--persist", "lie") as attacker:
        assert attacker.seat() == 3
        turns.wait_until_each_replica_host_is_replaced(3)
        assert attacker.has_said(r"(?s)(It holds incarnation.*?){10}")
    print("beside a hostile seat:", load.finish())
    reused = [key for key, incarnations in turns.processes.items() if len(incarnations) > 1]
    assert len(turns.processes) >= 4 * 12 * 2 and not reused

    load = cluster.start_load()
    wait_until("a replica host is away", interval_s=0, condition=lambda: any(
        host["role"] == "replica" and host["host_stage"] == "cleared" for seat in turns.look() for host in seat["hosts"]))
    machines.cut_power()
    wait_until_whole(cluster)
    turns.wait_until_each_replica_host_is_replaced(1)
    print("through a power cut:", load.finish())
    print({name: len(keys) - 1 for name, keys in turns.keys.items()})
    cluster.verify()
