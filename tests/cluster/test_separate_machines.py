"""The scripts of docs/internals/separate-machines.md, with a network namespace for each machine."""

import csv
import json
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from harness import KEELHOLD, wait_until
from harness.programs import CHECKER
from storm.network import own_network

pytestmark = pytest.mark.soak

BENCH = Path(__file__).resolve().parents[2] / "bench"
SITES = ["north", "north", "east", "east", "south", "south", "west"]
HOSTILE = 0, 2
LOADS = "10.9.0.101", "10.9.0.102"
RATE, SECONDS = 1000, 30


def inner(seat):
    return f"10.9.0.{10 + seat}"


def edge(seat):
    return f"10.9.0.{20 + seat}"


def plan():
    text = 'accounts = 10000\ngateways = 100\ninstitutions = 4\ndrill = true\nrebuild_period = "60s"\ndoors = 1\ndoor_bays = 2\n'
    for seat, site in enumerate(SITES):
        text += f"""[[seat]]
site = "{site}"
warden = "{inner(seat)}:7000"
replica_hosts = {[f"{inner(seat)}:{port}" for port in (7100, 7200, 7300)]}
vault_hosts = ["{edge(seat)}:7400"]
door_hosts = ["{edge(seat)}:7500"]
"""
    return text


def ip(script, on=()):
    subprocess.run([*on, "ip", "-batch", "-"], input=script, text=True, check=True)


@contextmanager
def machine(address):
    """Yields the words that run a command there."""
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        ip(f"link add v{holder.pid} up master switch type veth peer name eth0 netns {holder.pid}")
        on = ["nsenter", "--net", "--target", str(holder.pid)]
        ip(f"link set lo up\naddress add {address}/24 dev eth0\nlink set eth0 up", on)
        yield on


def test_a_long_run_is_offered_attacked_checked_and_summed_up(scratch):
    (scratch / "plan.toml").write_text(plan())
    subprocess.run([KEELHOLD, "deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "deployed"], check=True)
    addresses = [place(seat) for seat in range(len(SITES)) for place in (inner, edge)] + list(LOADS)
    parts, records = ([scratch / f"{name}{part}" for part in range(len(LOADS))] for name in ("part", "record"))
    with own_network(), ExitStack() as running:
        ip("link add switch up type bridge")
        on = {address: running.enter_context(machine(address)) for address in addresses}
        for address in addresses:
            flags = ["--deployed", scratch / "deployed", "--dir", scratch / address, "--out", scratch / "notes" / address]
            share = subprocess.Popen([*on[address], BENCH / "machine.py", "--keelhold", KEELHOLD, "--address", address, *flags])
            running.callback(running.enter_context(share).terminate)

        def office(command, *flags):
            return subprocess.run([*on[LOADS[0]], KEELHOLD, command, "--dir", scratch / LOADS[0], "--json", *flags], stdout=subprocess.PIPE)

        wait_until("every seat serves", lambda: len(SITES) == sum(
            bool(seat.get("voting") and seat["doors_serving"]) for seat in json.loads(office("status").stdout).get("seats", [])))
        flags = [f"--rate={RATE}", f"--seconds={SECONDS}", f"--start-at={int(time.time()) + 10}", f"--parts={len(LOADS)}"]
        flags += [f"--attacks={seat}=slow-leader:15,silent:15" for seat in HOSTILE]
        loads = [subprocess.Popen([*on[address], BENCH / "long_run.py", "--keelhold", KEELHOLD, "--dir", scratch / address, *flags,
                                   f"--part={part}", "--out", parts[part], "--record", records[part]])
                 for part, address in enumerate(LOADS)]
        assert [load.wait() for load in loads] == [0] * len(LOADS)
        office("audit", "--export", scratch / "journal").check_returncode()
    subprocess.run([CHECKER, "--whole-journal", "--journal", scratch / "journal", *records], check=True)

    tables = scratch / "tables"
    subprocess.run([BENCH / "summarise_long_run.py", *parts, "--machines", *(scratch / "notes").iterdir(), "--out", tables], check=True)
    summary = json.loads((tables / "summary.json").read_text())
    assert summary["answered"] == summary["offered"] >= RATE * SECONDS * 0.99
    attacks, cores = (list(csv.DictReader((tables / f"{name}.csv").read_text().splitlines())) for name in ("attacks", "cores"))
    assert [(int(row["seat"]), row["kind"]) for row in attacks if int(row["replicas_taken"])] == [
        (seat, kind) for seat in HOSTILE for kind in ("slow-leader", "silent")]
    assert {row["machine"] for row in cores if row["program"] == "keelhold-replica"} >= {inner(seat) for seat in range(len(SITES))}
