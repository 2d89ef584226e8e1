"""Doing what `recover` says loses nothing that the cluster's own directory holds, and leaves a cluster that serves."""

import shutil

from harness import Cluster, keelhold
from harness.machines import admin
from harness.waiting import wait_until


def test_a_named_disk_does_not_silently_replace_the_directorys_own(new_cluster, scratch):
    """W95."""
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    backup = shutil.copytree(cluster.dir, scratch / "backup")
    cluster.up()
    saved = cluster.transfer(0, 1, 900)
    cluster.down()

    old = ["--survivor", f"2={backup}/hosts/seat2-replica0/disks"]
    for how in ["--examine"], ["--into", scratch / "new", "--plan", cluster.dir / "cluster.toml"], []:
        said = cluster.json("recover", *how, *old, "--trust-seat", 2, check=False)
        assert "only the disks that you name" in said.get("error", ""), said
    assert "--ignore-seat" not in said["error"], "that would drop the seat's named disks too"
    own = said["error"].rpartition(", add ")[2].split()
    around = cluster.json("recover", "--examine", "--vault", f"2={cluster.dir}/hosts", "--trust-seat", 2, check=False)
    assert "only the disks that you name" in around.get("error", ""), around
    assert cluster.json("recover", "--examine", *old, *own)["entries"] > saved["position"]

    # A backup's older disks do not stand in the way of their seats' survivors, and the other seats can be left out.
    named = [word for seat in range(3) for word in ("--survivor", f"{seat}={cluster.dir}/hosts/seat{seat}-replica0/disks")]
    examine = ["recover", "--dir", backup, "--examine", *named, "--ignore-seat", 3]
    keelhold(*examine)
    unreadable = backup / "hosts/seat3-vault0/disks"
    shutil.rmtree(unreadable)
    unreadable.symlink_to(unreadable)
    keelhold(*examine)
    shutil.copytree(cluster.dir / "hosts/seat0-replica0", backup / "hosts/added")
    assert "its name does not say whose" in keelhold(*examine, check=False).stderr


def test_a_named_vault_does_not_silently_replace_those_that_hold_more(new_cluster, scratch):
    """W95."""
    cluster = new_cluster(doors=0)
    load = cluster.start_load(rate=400)
    wait_until("seat 0's vaults hold a segment", lambda: cluster.seat(0)["history_bytes"] > 0)
    load.finish()
    cluster.down()
    for disks in [*cluster.dir.glob("hosts/*-replica*/disks"), *cluster.dir.glob("hosts/seat[123]-vault*/disks")]:
        shutil.rmtree(disks)
    (scratch / "empty").mkdir()
    examine = ["recover", "--examine", "--vault", f"0={scratch}/empty", "--trust-seat", 0]
    refusal = cluster.json(*examine, check=False).get("error", "")
    assert "add --vault 0=" in refusal, refusal
    assert cluster.json(*examine, *refusal.rpartition(", add ")[2].split())["entries"] > 0


def test_a_recovery_into_another_directory_on_one_machine_serves(new_cluster, scratch, request):
    """R75."""
    cluster = new_cluster(doors=0)
    saved = cluster.transfer(0, 1, 5)
    admin("fund", "--dir", cluster.dir, "--account", 1, "--amount", 5, "--propose", scratch / "fund.motion")
    cluster.down()
    kept = cluster.json("recover")["kept"]
    assert "again with --serial 1" in admin("submit", scratch / "fund.motion", "--dir", cluster.dir, check=False)["error"], "W97"
    new = Cluster(scratch / "new", doors=0)
    request.addfinalizer(new.destroy)
    keelhold("recover", "--dir", kept, "--into", new.dir, "--plan", cluster.dir / "cluster.toml")
    assert len(list(new.dir.glob("hosts/*-replica*/disks/*/log-*"))) == 4
    keelhold("up", "--dir", new.dir, "--detach")
    assert new.transfer(2, 3, 1)["position"] > saved["position"]
