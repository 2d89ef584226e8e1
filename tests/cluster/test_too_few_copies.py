"""Two replicas are killed when all their witnesses but one have died. Each step that `witness_down` names keeps every transfer."""

import json
import re
import shutil
import subprocess
from contextlib import contextmanager

import pytest

from harness import KEELHOLD, PATIENCE_S, paused, wait_until
from harness.machines import admin

pytestmark = pytest.mark.soak

STRICKEN = 0, 1


def bay_of(cluster, seat):
    return cluster.dir / f"hosts/seat{seat}-replica0/disks/0"


@contextmanager
def started_until_both_alarms_say(words, cluster):
    """Yields the `up`, which is still waiting for the cluster to serve."""
    def says_so(alarm):
        return alarm["name"] == "witness_down" and words in alarm["detail"]

    def both_say_so():
        seats = cluster.json("status", check=False).get("seats", [])
        return [seat["seat"] for seat in seats if any(map(says_so, seat["alarms"]))] == list(STRICKEN)

    with subprocess.Popen([KEELHOLD, "up", "--dir", cluster.dir, "--detach"]) as starting:
        try:
            wait_until("both alarms name the step", both_say_so)
            yield starting
        finally:
            starting.terminate()


def replace_all_witnesses_but_one(cluster):
    for seat in STRICKEN:
        for host in cluster.dir.glob(f"hosts/seat{seat}-*"):
            if not re.search("door|replica[01]", host.name):
                shutil.rmtree(host)
        admin("replace-seat", "--dir", cluster.dir, "--seat", seat, "--keep-warden")


def test_confirm_disks_ends_the_stall(cluster):
    assert "nothing was done" in cluster.run("confirm-disks", "--seat", 0, check=False).stderr
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.kill_everything()
    replace_all_witnesses_but_one(cluster)
    with started_until_both_alarms_say("keelhold confirm-disks --seat", cluster) as starting:
        wait_until("seat 2 waits for those two", lambda: any(alarm["name"] == "seats_awaited" for alarm in cluster.seat(2)["alarms"]))
        cluster.run("confirm-disks", "--seat", 2)
        wait_until("it votes", lambda: cluster.seat(2)["voting"])
        assert "seat 2" in cluster.run("confirm-disks", "--seat", 0, "--seat", 2, check=False).stderr
        cluster.run("confirm-disks", "--seat", 0, "--seat", 1)
        assert starting.wait(PATIENCE_S) == 0
    assert cluster.transfer(1, 2, 7)["outcome"] == "ok"
    cluster.wait_until_whole()
    cluster.verify()


def test_old_disks_cannot_be_confirmed_and_recover_keeps_what_they_lack(cluster):
    cluster.transfer(0, 1, 5)
    with paused(cluster.seat_processes(*STRICKEN)):
        for seat in STRICKEN:
            shutil.copytree(bay_of(cluster, seat), cluster.home / f"old{seat}")
    for amount in range(1, 5):
        assert cluster.transfer(0, 1, amount)["outcome"] == "ok"
    cluster.kill_everything()
    for seat in STRICKEN:
        shutil.rmtree(bay_of(cluster, seat))
        shutil.move(cluster.home / f"old{seat}", bay_of(cluster, seat))
    replace_all_witnesses_but_one(cluster)
    with started_until_both_alarms_say("is old, so run `keelhold recover`", cluster):
        assert "is old" in cluster.run("confirm-disks", "--seat", 0, check=False).stderr
    cluster.run("recover")
    cluster.up()
    assert cluster.transfer(1, 2, 7)["outcome"] == "ok"
    cluster.verify()


def test_an_agent_takes_a_newly_listed_host_without_a_restart(cluster):
    cluster.wait_until_whole()
    replica = cluster.replica(0)
    moves = {}
    for number, host in enumerate(sorted(cluster.dir.glob("hosts/seat1-replica[1-9]"))):
        block, last, port = re.search(r'listen = "(.*)\.(\d+):(\d+)"', (host / "agent.toml").read_text()).groups()
        moves[f'"{block}.{last}:{port}"'] = f"{block}.{200 + number}", int(port)
    listed = json.dumps([f"{ip}:{port + 1}" for ip, port in moves.values()])
    agents = list(cluster.dir.glob("hosts/*/agent.toml"))
    for file in [*agents, cluster.dir / "wardens/seat1/warden.toml"]:
        text = file.read_text().replace("more_replicas = []", f"more_replicas = {listed}")
        for old, (ip, port) in moves.items():
            text = text.replace(old, f'"{ip}:{port}"')
        file.write_text(text)
    wait_until("every agent has read its file",
               lambda: sum(cluster.log(seat).count("changed lists of hosts") for seat in range(4)) == len(agents))
    for process in cluster.seat_processes(1):
        process.kill()
    wait_until("seat 1 votes from a new address", lambda: (seat := cluster.seat(1))["rebuilds"] > 0 and seat["voting"])
    with paused(cluster.seat_processes(2)):
        assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    assert replica.alive() and "may not use the address" not in cluster.log(0)
