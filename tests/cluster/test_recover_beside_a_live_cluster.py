"""`recover` founds no second ledger beside a cluster that still runs."""

import re
import shutil
from pathlib import Path

import pytest
from harness import Cluster, keelhold
from harness.processes import Process, paused


@pytest.mark.parametrize("doors_are_silent", [False, True])  # False is the control
def test_a_cluster_whose_wardens_and_replicas_all_run_is_not_recovered(new_cluster, scratch, request, doors_are_silent):
    old = new_cluster(doors=1)
    old.transfer(5, 1, 5)
    survivors = []
    for seat in range(4):
        with paused(old.seat_processes(seat)):
            copy = shutil.copytree(old.dir / f"hosts/seat{seat}-replica0/disks", scratch / f"copy{seat}")
        survivors += ["--survivor", f"{seat}={copy}"]
    old.wait_until_whole()
    new = Cluster(scratch / "new")
    request.addfinalizer(new.destroy)
    # Other addresses for the new cluster.
    plan = scratch / "new.toml"
    plan.write_text(re.sub(r"127\.(\d+)\.", lambda match: f"127.{int(match[1]) % 250 + 1}.", (old.dir / "cluster.toml").read_text()))

    # Doors are trusted with nothing, and any number may be hostile. Silent doors also make a cluster look lost.
    doors = [Process.of(door["pid"]) for seat in old.seats() for door in seat["doors"]]
    with paused(doors if doors_are_silent else []):
        said = old.json("recover", *survivors, "--into", new.dir, "--plan", plan, check=False)
    assert "old cluster" in said.get("error", ""), said
    assert not (new.dir / "genesis").exists()


@pytest.mark.parametrize("left", ["warden", "agent"])
def test_one_process_that_is_left_is_enough_to_refuse(new_cluster, scratch, left):
    old = new_cluster(doors=0)
    seat = old.seat(2)
    survivor = Process.of(seat["warden_pid"] if left == "warden" else seat["hosts"][0]["agent_pid"])
    supervisor = Process.of(int(Path(f"/proc/{survivor.pid}/stat").read_text().rsplit(")", 1)[1].split()[1]))
    for process in (everything := old.processes()):
        process.pause()
    for process in everything - {survivor, supervisor}:
        process.kill()
    said = old.json("recover", "--into", scratch / "new", "--plan", old.dir / "cluster.toml", check=False)
    assert "old cluster" in said.get("error", ""), said


def test_a_copy_of_a_running_clusters_directory_is_not_recovered_in_place(cluster, scratch):
    with paused(cluster.processes()):
        copy = shutil.copytree(cluster.dir, scratch / "copy", symlinks=True)
    assert "old cluster" in keelhold("recover", "--dir", copy, check=False).stderr
