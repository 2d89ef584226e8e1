"""Doing what `recover` says loses nothing that the cluster's own directory holds, and leaves a cluster that serves."""

import shutil
from pathlib import Path

from harness import Cluster, keelhold, paused, stores
from harness.findings import kept_entries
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
    (cluster.dir / "hosts" / "segment").mkdir()
    around = cluster.json("recover", "--examine", "--store", f"2={cluster.dir}/hosts", "--trust-seat", 2, check=False)
    assert "only the disks that you name" in around.get("error", ""), around
    assert kept_entries(cluster.json("recover", "--examine", *old, *own)) > saved["position"]

    # A backup's older disks do not stand in the way of their seats' survivors, and the other seats can be left out.
    named = [word for seat in range(3) for word in ("--survivor", f"{seat}={cluster.dir}/hosts/seat{seat}-replica0/disks")]
    examine = ["recover", "--dir", backup, "--examine", *named, "--ignore-seat", 3]
    keelhold(*examine)
    for unreadable in backup / "stores/seat3", backup / "hosts/seat3-replica0/disks":
        shutil.rmtree(unreadable, ignore_errors=True)
        unreadable.symlink_to(unreadable)
        keelhold(*examine)
    shutil.copytree(cluster.dir / "hosts/seat0-replica0", backup / "hosts/added")
    assert "its name does not say whose" in keelhold(*examine, check=False).stderr


def test_a_named_store_does_not_silently_replace_one_that_holds_more(new_cluster, scratch):
    """W95."""
    cluster = new_cluster(doors=0)
    load = cluster.start_load(rate=400)
    wait_until("seat 0's store holds a segment", lambda: cluster.seat(0)["history_bytes"] > 0)
    load.finish()
    cluster.down()
    for disks in [*cluster.dir.glob("hosts/*-replica*/disks"), *cluster.dir.glob("stores/seat[123]")]:
        shutil.rmtree(disks)
    (scratch / "empty").mkdir()
    examine = ["recover", "--examine", "--store", f"0={scratch}/empty", "--trust-seat", 0]
    refusal = cluster.json(*examine, check=False).get("error", "")
    assert "add --store 0=" in refusal, refusal
    assert kept_entries(cluster.json(*examine, *refusal.rpartition(", add ")[2].split())) > 0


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
    new.up()
    assert new.transfer(2, 3, 1)["position"] > saved["position"]


def zero(file, size):
    with file.open("r+b") as opened:
        opened.seek(len(file.read_bytes().rstrip(b"\0")) // 3 // 512 * 512)
        opened.write(bytes(size))


def spoil_lease(disk):
    (disk / "lease").write_bytes(bytes(8192))


# None changes the last block that the copy says it has.
HARMS = [
    lambda disk: zero(max(disk.glob("log-*"), key=lambda log: len(log.read_bytes().rstrip(b"\0"))), 64 * 1024),
    lambda disk: [zero(file, 512) for file in disk.glob("checkpoint-*")],
    lambda disk: [file.unlink() for file in disk.glob("checkpoint-*")],
    spoil_lease,
]


def test_a_damaged_copy_does_not_hide_the_intact_disk(new_cluster, scratch):
    """W150."""
    cluster = new_cluster(doors=0, segment_bits=16)
    cluster.rebuild(0)
    load = cluster.start_load()
    cluster.wait_for_progress(200)
    load.finish()
    cluster.wait_until_logged_by(0)
    entries, disk = cluster.position(), Path(cluster.seat(0)["data_dir"])
    cluster.down()
    stores.lose_tails(cluster)
    for other in [*cluster.dir.glob("hosts/seat[123]-*"), *cluster.dir.glob("stores/seat[123]")]:
        shutil.rmtree(other)

    copy = scratch / "copy"
    examine = ["recover", "--examine", "--survivor", f"0={copy}", "--trust-seat", 0]
    shutil.copytree(disk, copy)
    assert kept_entries(cluster.json(*examine)) == entries, "an exact copy needs nothing more"
    for harm in HARMS:
        shutil.rmtree(copy)
        harm(shutil.copytree(disk, copy))
        said = cluster.json(*examine, check=False)
        if "error" in said:
            assert f"add --survivor 0={disk.parent}" in said["error"]
            said = cluster.json(*examine, "--survivor", f"0={disk.parent}")
        assert kept_entries(said) == entries


def test_a_damaged_segment_does_not_hide_the_intact_one(new_cluster, scratch):
    """W150."""
    cluster = new_cluster(doors=0)
    load = cluster.start_load(rate=400)
    wait_until("seat 0's store holds a segment", lambda: cluster.seat(0)["history_bytes"] > 0)
    load.finish()
    store = stores.store_of(cluster, 0)
    cluster.down()
    for other in [*cluster.dir.glob("hosts/*-replica*"), *cluster.dir.glob("hosts/seat[123]-vault*"), *cluster.dir.glob("stores/seat[123]")]:
        shutil.rmtree(other)
    examine = ["recover", "--examine", "--store", f"0={shutil.copytree(store, scratch / 'copy')}", "--trust-seat", 0]
    entries = kept_entries(cluster.json(*examine))
    stores.flip_a_bit(stores.copies_of(scratch / "copy", 0)[0], segment_bits=8, chunk=5)
    assert f"add --store 0={store}" in cluster.json(*examine, check=False)["error"]
    assert kept_entries(cluster.json(*examine, "--store", f"0={store}")) == entries > 0


# Where the seat's disk has got to, from the hosts' directory.
HIDING_PLACES = {
    "another bay of an added host": "added/disks/1",
    "a host that is named like a door": "rack-door/disks/0",
    "a host that is named like a vault": "seat0-vault9/disks/0",
    "beside a host's disks": "seat0-replica1/rescued",
    "deep in a host's disks": "seat0-replica1/disks/a/b/c/d/e",
    "behind a link": "../../elsewhere/0",
}


def test_no_disk_is_passed_over_for_where_it_lies(new_cluster, scratch):
    """W150."""
    cluster = new_cluster(doors=0)
    hosts = cluster.dir / "hosts"
    cluster.transfer(0, 1, 5)
    cluster.wait_until_logged_by(0)
    disk = Path(cluster.seat(0)["data_dir"])
    with paused([cluster.replica(0)]):
        old = shutil.copytree(disk, scratch / "old")
    saved = cluster.transfer(0, 1, 900)
    cluster.wait_until_whole()
    cluster.wait_until_logged_by(0)
    cluster.down()
    stores.lose_tails(cluster)
    for other in [*hosts.glob("seat[123]-*"), *cluster.dir.glob("stores/seat[123]")]:
        shutil.rmtree(other)
    newest = shutil.move(disk, scratch / "newest")
    shutil.copytree(old, hosts / "added/disks/0")
    (hosts / "seat0-vault9").mkdir()
    shutil.copy(hosts / "seat0-replica1/agent.toml", hosts / "seat0-vault9")
    (cluster.home / "elsewhere").mkdir()
    (hosts / "seat0-replica0/disks/1").symlink_to(cluster.home / "elsewhere")

    examine = ["recover", "--examine", "--survivor", f"0={hosts}/added/disks/0", "--trust-seat", 0]
    assert kept_entries(cluster.json(*examine)) == saved["position"]
    passed_over = []
    for name, place in HIDING_PLACES.items():
        hidden = shutil.copytree(newest, (hosts / place).resolve())
        if f"{hidden} is a disk" not in cluster.json(*examine, check=False).get("error", ""):
            passed_over.append(name)
        assert kept_entries(cluster.json(*examine, "--survivor", f"0={hidden}")) == saved["position"] + 1
        shutil.rmtree(hidden)
    assert not passed_over
