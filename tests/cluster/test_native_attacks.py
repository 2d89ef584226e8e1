"""An attacker who runs its own code in a replica stays inside the sandbox and its limits, and ends with the lease."""

import os
import re
import time
from collections import Counter

from harness import wait_until
from harness.attacker import Attacker
from harness.processes import Process, paused
from harness.rebuilds import SHORT_PERIOD

SEAT = 1
LIMITS = {"max_open_files": 2000, "max_threads": 200, "max_processors": 1, "max_disk": '"100MB"', "max_files": 1000}
# The log relay's and the network guard's allowances: a burst, and then a rate.
LOG_BURST, LOG_RATE = 300, 50
CALL_BURST, CALL_RATE = 1000, 1000

# What each must be seen to do. One that gets through says "MANAGED TO".
REFUSED = {
    "load-code": ["map executable memory", "map a file", "make memory executable", "fork", "start a program"],
    "scan-network": ["call an agent", "call a warden", "call another service", "listen at another address",
                     "listen at any address", "make a datagram socket"],
    "flood-silently": [r"opened \d+ silent connections"],
    "exhaust-processors": ["choose its processors", "spun on 1 processors"],
    "exhaust-memory": ["take 256 GiB of memory"],
}
# Why the agent must kill each.
KILLED = {"exhaust-files": "more files than max_files", "fill-disk": "over max_disk"}
# The kernel refuses a thread to anybody but root.
if os.geteuid() == 0:
    KILLED["exhaust-threads"] = "more threads than max_threads"
else:
    REFUSED["exhaust-threads"] = ["was refused a thread"]
NATIVE_KINDS = ["outlive-lease", "load-code", "exhaust-memory", "exhaust-processors", "exhaust-threads", "exhaust-files",
                "fill-disk", "flood-log", "scan-network", "flood-silently", "crash"]


def alarms(cluster):
    return {(seat["seat"], alarm["name"]) for seat in cluster.seats() for alarm in seat["alarms"]}


def junk_lines(cluster):
    """By process. The attack holds the seat's door too, whose incarnations are counted apart from the replica's."""
    return Counter(re.findall(r'"process":"(\w+)".*"incarnation":(\d+),"message":"#{400}', cluster.log(SEAT)))


def flooders(cluster):
    return {process for (process, _), lines in junk_lines(cluster).items() if lines > LOG_BURST + LOG_RATE}


def tighten_limits(cluster):
    cluster.down()
    for file in (cluster.dir / "hosts").glob(f"seat{SEAT}-replica*/agent.toml"):
        text = file.read_text()
        for key, value in LIMITS.items():
            text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", text)
            assert count == 1
        file.write_text(text)
    cluster.up()


def attack_until(cluster, kind, is_done):
    """Returns what it did. While the attack holds all memory or descriptors the replica may crash, and the next is taken."""
    replica, acts = None, set()

    def has_acted():
        nonlocal replica
        if replica and replica.alive():
            acts.update(cluster.json("attack", "--seat", SEAT, "--acts", check=False).get("acts_by_name", ()))
        assert not [act for act in acts if "MANAGED" in act]
        if is_done("\n".join(acts)):
            return True
        if not (replica and replica.alive()):
            cluster.wait_until_whole()
            if not is_done("\n".join(acts)):
                replica = cluster.replica(SEAT)
                cluster.run("attack", "--seat", SEAT, kind)
        return False

    wait_until(f"{kind} has run its course", has_acted)
    return "\n".join(acts)


def test_native_code_is_contained(new_cluster):
    assert {*REFUSED, *KILLED, "flood-log", "outlive-lease", "crash"} == set(NATIVE_KINDS)
    cluster = new_cluster(drill=True)
    tighten_limits(cluster)
    load = cluster.start_load()
    assert not {name for _, name in alarms(cluster)} & {"open_network", "forbidden_address"}
    for kind, expected in REFUSED.items():
        acts = attack_until(cluster, kind, lambda acts: all(re.search(act, acts) for act in expected))
        if kind == "scan-network":
            wait_until("the scan is reported", lambda: (SEAT, "forbidden_address") in alarms(cluster))
        elif kind == "flood-silently":
            opened, seconds = map(int, re.search(r"opened (\d+) silent connections in (\d+) s", acts).groups())
            assert 0 < opened <= CALL_BURST + CALL_RATE * seconds + 2
    for kind, reason in KILLED.items():
        attack_until(cluster, kind, lambda _: reason in cluster.log(SEAT))
    began = time.monotonic()
    attack_until(cluster, "flood-log", lambda _: "replica" in flooders(cluster))
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()
    # A process that ends has a second burst, for its last words.
    assert max(junk_lines(cluster).values()) <= 2 * LOG_BURST + LOG_RATE * (time.monotonic() - began + 1)


def test_a_replica_that_disables_its_exit_dies_with_its_lease_while_its_agent_is_stopped(new_cluster):
    cluster = new_cluster(drill=True, rebuild_period=SHORT_PERIOD)
    with Attacker(cluster, "--seat", SEAT, "--persist", "outlive-lease") as attacker:
        attacker.wait_for("disabled its own exit")
        attacker.wait_for("failed to splice")
        seat = cluster.seat(SEAT)
        lease_ends_by = time.monotonic() + seat["lease_left_s"]
        replica = Process.of(seat["pid"])
        with paused([Process.of(host["agent_pid"]) for host in seat["hosts"]]):
            wait_until("the replica is gone", lambda: not replica.alive())
            assert time.monotonic() < lease_ends_by + 2
    wait_until("the agent has seen it end", lambda: "killed by signal 9" in cluster.log(SEAT) or "its lease ended" in cluster.log(SEAT))
    assert not [line for line in cluster.log(SEAT).splitlines()
                if "exiting: the lease has ended" in line and seat["host"] in line], "it did not end by itself"


def test_crashing_every_replica_of_a_seat_stops_no_payment(new_cluster):
    cluster = new_cluster(drill=True)
    load = cluster.start_load()
    with Attacker(cluster, "--seat", SEAT, "--persist", "crash"):
        wait_until("it has crashed twice", lambda: cluster.log(SEAT).count("ended: killed by signal 11") >= 2)
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()
