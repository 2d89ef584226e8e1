"""A country's accounts: a state of 3 GB. It needs about 25 GB of memory."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest
from harness import KEELHOLD, Shape, check_records, wait_until
from harness.attacker import Attacker

COUNTRY = Shape(accounts=100_000_000, gateways=6000, institutions=40, opening_balance=1_000_000)
PEAK = 30_000
# Long enough for the seats to write a checkpoint of their own.
LOAD_S = 150
REBUILD_S = 60
RESTART_S = 120
REPLICA_KB = 8_000_000


def start_peak(cluster, name, seconds):
    flags = [f"--rate={PEAK}", f"--seconds={seconds}", f"--gateways={COUNTRY.gateways}", f"--record={cluster.home / name}.record"]
    return subprocess.Popen([KEELHOLD, "bench", "--dir", cluster.dir, "--json", *flags], stdout=subprocess.PIPE)


def seconds_for(action):
    started = time.monotonic()
    action()
    return time.monotonic() - started


def most_memory_kb(cluster):
    statuses = [Path(f"/proc/{cluster.replica(seat).pid}/status").read_text() for seat in range(cluster.replicas)]
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses)


@pytest.mark.soak
def test_a_hundred_million_accounts_are_rebuilt_and_restarted_at_peak(new_cluster, request):
    cluster = new_cluster(shape=COUNTRY, segment_bits=16, drill=True)
    first = start_peak(cluster, "first", LOAD_S)
    request.addfinalizer(first.kill)
    assert json.loads(first.communicate()[0])["unknown"] == 0
    wait_until("every seat has written a checkpoint",
               lambda: all(len(list(Path(seat["data_dir"]).glob("checkpoint-*[0-9]"))) > 1 for seat in cluster.seats()))

    second = start_peak(cluster, "second", REBUILD_S + 10)
    request.addfinalizer(second.kill)
    hostile, rebuilt, _ = cluster.followers()
    with Attacker(cluster, "--seat", hostile, "--persist", "bad-state") as attacker:
        attacker.seat()
        rebuild_s = seconds_for(lambda: cluster.rebuild(rebuilt))
    assert re.search(r"installed checkpoint [1-9]", cluster.log(rebuilt))
    assert "a source sent a false piece" in cluster.log(rebuilt)
    memory_kb = most_memory_kb(cluster)

    assert second.poll() is None, f"the rebuild took {rebuild_s} s"
    cluster.kill_everything()
    restart_s = seconds_for(cluster.up)
    second.communicate()
    memory_kb = max(memory_kb, most_memory_kb(cluster))
    print(f"{rebuild_s=:.0f} {restart_s=:.0f} {memory_kb=}")

    journal = cluster.home / "journal"
    cluster.run("audit", "--export", journal)
    check_records(journal, sorted(cluster.home.glob("*.record")), "--whole-journal")
    assert rebuild_s < REBUILD_S and restart_s < RESTART_S and memory_kb < REPLICA_KB
