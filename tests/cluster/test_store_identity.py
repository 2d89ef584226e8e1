"""A path is not the store behind it. These run on the default schedule, so that no rebuild comes to help."""

import random
import shutil
import subprocess

import pytest

from harness import Process, keelhold, stores, wait_until
from harness.stores import STORE_ALARMS, alarmed, has_raised, store_of, vault_of, wait_until_history_is_complete
from harness.trace import mixed_rows

SEAT = 1
HISTORY = {"segment_bits": 6, "history": "200KB"}


def says(cluster, seat, name, words):
    return any(alarm["name"] == name and words in alarm["detail"] for alarm in cluster.seat(seat)["alarms"])


def wait_until_all_is_well(cluster):
    wait_until_history_is_complete(cluster)
    wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))


def seal_segments(cluster):
    """Without statements, which old history must be there for."""
    shape = cluster.shape.without_spare_gateways()
    load = cluster.start((row for row in mixed_rows(shape, 400, random.Random(0)) if row.op != "statement"), shape)
    cluster.wait_for_progress(600)
    load.finish()


def checker_of(cluster, seat):
    (checker,) = (one for one in cluster.seat_processes(seat) if one.is_checker() and one.program() != "bwrap")
    return checker


def dropped_below(cluster):
    return max((int(file.name.split("-")[2]) for file in cluster.dir.glob("hosts/*/disks/*/dropped-below-*")), default=0)


@pytest.mark.parametrize("how", ["moved", "linked"])
def test_a_store_that_is_replaced_while_the_old_one_stays_is_refilled(new_cluster, how):
    cluster = new_cluster(**HISTORY)
    store, old, new = store_of(cluster, SEAT), cluster.home / "old", cluster.home / "new"
    originals = stores.objects_in(store)
    if how == "linked":
        cluster.down()
        store.symlink_to(store.rename(old))
        cluster.up()
    wait_until_history_is_complete(cluster)
    new.mkdir()
    if how == "linked":
        store.unlink()
        store.symlink_to(new)
    else:
        store.rename(old)
        new.rename(store)
    wait_until("it has all that the old one had", lambda: stores.holds_all(store, originals))
    wait_until_all_is_well(cluster)
    assert "NEW STORE" in cluster.log(SEAT) and not has_raised(cluster, SEAT, "repeated_crashes")


def test_nothing_is_written_into_the_mount_point_of_a_stores_volume(mounts, new_cluster):
    cluster = new_cluster(**HISTORY)
    store = store_of(cluster, SEAT)
    cluster.down()
    volume = store.rename(cluster.home / "volume")
    store.mkdir()
    subprocess.run(["mount", "--bind", volume, store], check=True)
    cluster.up()
    wait_until_history_is_complete(cluster)
    wait_until("both hosts have seen the volume",
               lambda: all(file.read_text().count(str(store)) == 2 for file in cluster.dir.glob(f"hosts/seat{SEAT}-*/store-in-use")))
    subprocess.run(["umount", "--lazy", store], check=True)
    wait_until("the seat says so", lambda: says(cluster, SEAT, "store_failing", f"nothing is mounted at {store}"))
    seal_segments(cluster)
    assert not cluster.seat(SEAT)["history_complete"] and not list(store.iterdir())
    subprocess.run(["mount", "--bind", volume, store], check=True)
    wait_until_all_is_well(cluster)
    cluster.verify()
    cluster.down()
    subprocess.run(["umount", "--lazy", store], check=True)


def list_in_fstab(scratch, volume, point):
    """Only this test sees it: ask for `mounts`."""
    (scratch / "fstab").write_text(f"\r\nstray\n{volume} {point}/ none bind 0 0\n/dev/none {point}-other ext4 defaults 0 0\n")
    subprocess.run(["mount", "--bind", scratch / "fstab", "/etc/fstab"], check=True)


def test_a_first_start_waits_for_the_volume_that_fstab_lists(mounts, scratch, new_cluster):
    cluster = new_cluster(segment_bits=6)
    store, volume = store_of(cluster, SEAT), cluster.home / "volume"
    cluster.down()
    for record in cluster.dir.glob(f"hosts/seat{SEAT}-*/store-in-use"):
        record.unlink()
    shutil.rmtree(store)
    store.mkdir()
    volume.mkdir()
    list_in_fstab(scratch, volume, store)
    cluster.up()
    wait_until("the seat says so", lambda: says(cluster, SEAT, "store_failing", "/etc/fstab has a volume"))
    assert not list(store.iterdir())
    subprocess.run(["mount", "--bind", volume, store], check=True)
    wait_until_all_is_well(cluster)
    assert (volume / "owner").exists()
    cluster.down()
    subprocess.run(["umount", "--lazy", store], check=True)


@pytest.mark.parametrize("then", ["they-come-back", "they-are-given-up"])
def test_empty_directories_in_place_of_all_stores_take_no_only_copy(new_cluster, then):
    cluster = new_cluster(**HISTORY)
    wait_until_history_is_complete(cluster)
    sealed = vault_of(cluster, SEAT)["sealed"]
    cluster.down()
    volume = (cluster.dir / "stores").rename(cluster.home / "volume")
    for seat in range(4):
        store_of(cluster, seat).mkdir(parents=True)
    cluster.up()
    seal_segments(cluster)
    wait_until("every seat names the way out", lambda: all(says(cluster, seat, "store_incomplete", "store accept") for seat in range(4)))
    wait_until("they have the new segments", lambda: all(stores.copies_of(store_of(cluster, seat), sealed + 2) for seat in range(4)))
    assert dropped_below(cluster) <= sealed
    if then == "they-are-given-up":
        for seat in range(4):
            keelhold("store", "accept", "--config", cluster.dir / f"hosts/seat{seat}-vault0/agent.toml")
        wait_until("new segments become safe", lambda: dropped_below(cluster) > sealed)
        return
    cluster.down()
    shutil.rmtree(cluster.dir / "stores")
    volume.rename(cluster.dir / "stores")
    cluster.up()
    wait_until_all_is_well(cluster)
    cluster.verify()


def test_an_agent_whose_home_is_replaced_ends(cluster):
    home = cluster.dir / "hosts" / vault_of(cluster, SEAT)["host"]
    vault = Process.of(vault_of(cluster, SEAT)["pid"])
    home.rename(cluster.home / "old-home")
    wait_until("its processes end", lambda: not vault.alive())
    wait_until("it says why", lambda: f"halted: cannot find {home}" in cluster.log(SEAT))


def test_a_paused_checker_is_replaced_with_its_vault(cluster):
    vault = Process.of(vault_of(cluster, SEAT)["pid"])
    checker = checker_of(cluster, SEAT)
    checker.pause()
    wait_until("both are gone", lambda: not vault.alive() and not checker.alive())
    seal_segments(cluster)
    wait_until_all_is_well(cluster)
    assert "its checker hangs" in cluster.log(SEAT)
