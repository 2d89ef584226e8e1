"""What is mounted, linked, unreadable or unknown, `recover` and `provision` use, or refuse by name before anything changes."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import Cluster, stores
from harness.changeover import kill_at_move
from harness.disks import empty
from harness.findings import kept_entries
from harness.machines import admin
from harness.waiting import wait_until


def names_under(directory):
    return {path for path in directory.rglob("*") if path.name != "up.lock"}


def expect_refusal(cluster, place, *flags, command="recover"):
    before = names_under(cluster.home)
    assert str(place) in cluster.json(command, *flags, check=False).get("error", "")
    assert names_under(cluster.home) == before


@contextmanager
def mounted(place):
    subprocess.run(["mount", "--bind", place, place], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", place], check=False)


@contextmanager
def linked(place, target):
    place.symlink_to(place.rename(target))
    yield
    place.unlink()
    target.rename(place)


@pytest.fixture
def stopped(new_cluster):
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    return cluster


def test_no_mount_or_link_is_carried_off(mounts, stopped, request):
    for name in "stores", "stores/seat1", "hosts/seat0-replica0", "hosts/seat2-replica0/disks", "wardens/seat3":
        with mounted(place := stopped.dir / name):
            expect_refusal(stopped, f"{place} is a mount point")
        with linked(place, stopped.home / "volume"):
            expect_refusal(stopped, f"{place} is a mount point or a link")

    new = Cluster(stopped.home / "new", doors=0)
    request.addfinalizer(new.destroy)
    with mounted(stopped.dir / "stores/seat1"):
        found = stopped.json("recover", "--into", new.dir, "--plan", stopped.dir / "cluster.toml")
    new.up()
    assert kept_entries(found) == 1 and new.transfer(2, 3, 1)["outcome"] == "ok"
    assert new.json("audit")["entries"] == found["entries"] + 1
    new.down()

    for name in "stores/seat1", "stores", "hosts/seat3-replica0", "wardens":
        empty(away := stopped.dir / name)
        expect_refusal(stopped, f"{away} is empty")


def test_a_mount_is_refused_after_an_interruption_too(mounts, stopped):
    kill_at_move(2, stopped)
    with mounted(place := stopped.dir / "stores/seat1"):
        expect_refusal(stopped, f"{place} is a mount point")
    assert kept_entries(stopped.json("recover")) == 1


def test_a_cluster_that_served_after_an_interruption_is_examined_again(stopped):
    into = ["--into", stopped.home / "new", "--plan", stopped.dir / "cluster.toml"]
    kill_at_move(1, stopped, *into)
    kill_at_move(1, stopped)
    # Only `up` looks for the mark. Units start their wardens and agents without it.
    aside = (mark := stopped.dir / "recovering/whole").rename(stopped.home / "mark")
    stopped.up()
    stopped.transfer(0, 1, 900)
    stopped.down()
    expect_refusal(stopped, "other findings", *into)
    assert not (stopped.home / "new/genesis").exists()
    aside.rename(mark)
    assert kept_entries(stopped.json("recover")) == 2


def test_files_that_are_not_a_recoverys_own_stay(stopped):
    for name in "recovering/seat0", "recovering/hosts":
        rescued = shutil.copytree(stopped.dir / "hosts/seat0-replica0/disks", stopped.dir / name)
        expect_refusal(stopped, f"{rescued} is in the way")
        shutil.rmtree(rescued)
    (kept := stopped.dir / f"lost-{admin('show', stopped.dir / 'genesis')['cluster'][:8]}").mkdir()
    shutil.copy(stopped.dir / "genesis", kept)
    expect_refusal(stopped, f"{kept} is in the way")
    shutil.rmtree(kept)
    misnamed = (host := stopped.dir / "hosts/seat1-replica0").rename(host.with_name("seat0-replica9"))
    expect_refusal(stopped, f"{misnamed}/disks/0 is a disk")
    misnamed.rename(host)
    assert kept_entries(stopped.json("recover")) == 1


def test_nothing_behind_a_link_or_in_a_stray_folder_goes_unread(new_cluster):
    cluster = new_cluster(doors=0, segment_bits=4)
    load = cluster.start_load()
    wait_until("seat 0's store holds a segment", lambda: stores.copies_of(cluster.dir / "stores/seat0", 0))
    load.finish()
    cluster.down()
    hosts, store, volume = cluster.dir / "hosts", cluster.dir / "stores/seat0", cluster.home / "volume"
    witness = hosts / "seat0-replica1/witness"
    findings = cluster.json("recover", "--examine")

    for place in store / "segment/0/0/0", stores.copies_of(store, 0)[0], max(hosts.glob("seat1-*/disks/0/log-*")):
        with linked(place, volume):
            expect_refusal(cluster, f"{place} is a link", "--examine")
    for place in store, store / "segment", hosts / "seat0-replica0", hosts / "seat0-replica0/disks", witness:
        with linked(place, volume):
            assert cluster.json("recover", "--examine") == findings
            unmounted = volume.rename(cluster.home / "unmounted")
            expect_refusal(cluster, f"{place} is a link", "--examine")
            cluster.run("recover", "--examine", "--ignore-seat", 0)
            unmounted.rename(volume)
    for original, stray in (store, store / "second-disk"), (store, store.with_name("spare")), (witness, hosts / "added"):
        expect_refusal(cluster, f"{shutil.copytree(original, volume).rename(stray)} is a", "--examine")
        shutil.rmtree(stray)
    (config := hosts / "seat0-vault0/agent.toml").write_text("store = ")
    expect_refusal(cluster, config, "--examine")


def test_the_first_disks_of_an_upgrade_are_recovered(network, old_cluster):
    old = old_cluster("stopped")
    entries = int(old.upgrade()["entries"])
    assert "Complete" not in "".join(old.cluster.json("recover", "--examine")["text"]), "a copy of these may have served"
    stores.lose_disks(old.cluster, 2, 3)
    homes = [word for home in old.dir.glob("hosts/seat[01]-replica*") for word in ("--survivor", f"{home.name[4]}={home}")]
    assert list(old.dir.glob("hosts/seat0-replica*/before-upgrade/disks/*/log-*"))
    assert old.cluster.json("recover", *homes, "--store", f"0={old.dir}/stores/seat0")["proved_entries"] == entries


def test_provision_writes_over_no_disk_that_has_served(stopped):
    for name, part in ("seat0-replica0", "disks/0/"), ("seat0-replica1", "witness"):
        home = stopped.dir / "hosts" / name
        for mark in "provisioned", "lock":
            (home / mark).unlink()
        expect_refusal(stopped, f"{home}/{part}", "--host", name, command="provision")
    shutil.rmtree(stopped.dir / "hosts/seat0-replica0/disks")
    expect_refusal(stopped, "no host named", "--host", "seat0-replica0", "--host", "seat9-vault0", command="provision")
