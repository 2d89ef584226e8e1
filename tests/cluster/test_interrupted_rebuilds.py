"""Whoever is killed at whichever step, a rebuild ends well, unaided.

Most steps last milliseconds. So that a kill lands in the intended one, each is held open by pausing whatever it
waits for. The schedule is the default one, so that no later turn hides a rebuild that was dropped.
"""

import pytest

from harness import Process, disks, paused, wait_until
from harness.processes import families
from harness.rebuilds import leased_processes

pytestmark = pytest.mark.any_version

STEPS = ["starting", "fetching", "draining", "handing over", "wiping"]
VICTIMS = ["successor", "predecessor", "warden", "successor's agent", "predecessor's agent", "leader"]


def hosts_of(cluster, *seats):
    """All of these seats but their wardens, which must confirm a warden's clock before it takes any step."""
    return families([host["agent_pid"] for seat in seats for host in cluster.seat(seat)["hosts"]])


def holders(cluster, seat, leader, step):
    """The processes without which the step cannot end."""
    before = cluster.seat(seat)
    bystanders = [other for other in range(4) if other not in (seat, leader)]
    if step == "starting":
        return [Process.of(host["agent_pid"]) for host in before["hosts"]
                if host["role"] == "replica" and host["host"] != before["host"]]
    if step == "fetching":
        return hosts_of(cluster, leader, *bystanders)
    if step == "handing over":
        return hosts_of(cluster, *bystanders)
    if step == "wiping":
        return [Process.of(before["agent_pid"])]
    return []


def successor_at(cluster, before, step):
    """What `status` says of the successor, if the rebuild is at this step."""
    now = cluster.seat(before["seat"])
    if step == "wiping":
        return now["incarnation"] != before["incarnation"] and now
    rebuild = now["rebuild"]
    return rebuild and rebuild["step"] == step and rebuild["successor"]


def is_tidy(cluster, before):
    """The seat has one replica and one disk, and they are not the old ones."""
    now = cluster.seat(before["seat"])
    if not now["voting"] or now["rebuild"] or now["rebuilds"] == before["rebuilds"]:
        return False
    hosts = [cluster.dir / "hosts" / host["host"] for host in now["hosts"] if host["role"] == "replica"]
    used = [str(bay) for host in hosts for bay in host.glob("disks/*") if bay.is_dir() and not disks.is_empty(bay)]
    replicas = [p for p in leased_processes(cluster) if p.program() == "keelhold-replica"]
    return used == [now["data_dir"]] and len(replicas) == 4


@pytest.mark.parametrize("step, victim", [
    (step, victim) for step in STEPS for victim in VICTIMS if (step, victim) != ("starting", "successor")])
def test_killed_during_a_rebuild(cluster, step, victim):
    load = cluster.start_load()
    leader = cluster.leader()
    seat = (leader + 2) % 4
    before, predecessor = cluster.seat(seat), cluster.replica(seat)
    pids = {"predecessor": before["pid"], "predecessor's agent": before["agent_pid"],
            "warden": before["warden_pid"], "leader": cluster.seat(leader)["pid"]}
    agents = {host["host"]: host["agent_pid"] for host in before["hosts"]}

    with paused(holders(cluster, seat, leader, step)):
        cluster.run("rebuild", "--seat", seat)
        successor = wait_until(f"it is {step}", lambda: successor_at(cluster, before, step), interval_s=0.01)
        pids |= {"successor": successor["pid"], "successor's agent": agents[successor["host"]]}
        Process.of(pids[victim]).kill()

    wait_until("the rebuild is over and tidied up", lambda: is_tidy(cluster, before))
    assert not predecessor.alive()
    cluster.prove_that_it_votes(seat)
    load.finish()
    cluster.verify()
