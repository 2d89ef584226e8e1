"""A store that is full, damaged, lost or attacked costs no payment and no entry, and its seat raises an alarm."""

import re
import resource
import shutil
import subprocess

import pytest

from harness import PATIENCE_S, Process, disks, stores, holds_for, wait_until
from harness.attacker import Attacker
from harness.console import Console
from harness.rebuilds import SHORT_PERIOD
from harness.stores import STORE_ALARMS, alarmed, copies_of, has_raised, store_of, vault_of, wait_until_history_is_complete

SEAT = 1
SEGMENT_BITS = 6
HISTORY = {"segment_bits": SEGMENT_BITS, "history": "200KB"}


def assert_all_is_well(cluster, load):
    """Every request was answered, no alarm is left, and all stores have the same segments."""
    load.finish()
    wait_until_history_is_complete(cluster)
    wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))

    def names(seat):
        return {file.stem for file in stores.files_in(store_of(cluster, seat))}

    wait_until("all stores are alike", lambda: all(names(seat) == names(0) for seat in range(cluster.replicas)))
    cluster.verify()


@pytest.mark.parametrize("seats", [[SEAT], [0, 1, 2, 3]], ids=["one", "all"])
def test_a_full_store_takes_no_part_of_an_object_and_catches_up(move_to_tmpfs, new_cluster, seats):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **HISTORY)
    cluster.down()
    for seat in seats:
        move_to_tmpfs(store_of(cluster, seat), "32m")
    cluster.up()
    load = cluster.start_load()
    ballast = [disks.fill(store_of(cluster, seat)) for seat in seats]
    wait_until("just those seats say so", lambda: alarmed(cluster, "store_full") == set(seats))
    before = cluster.seat(SEAT)
    wait_until("its replica and its vault are rebuilt meanwhile",
               lambda: all(cluster.seat(SEAT)[count] > before[count] for count in ("rebuilds", "vault_rebuilds")))
    cluster.wait_for_progress(300)
    wait_until("the new vault says so too", lambda: alarmed(cluster, "store_full") == set(seats))
    assert not cluster.seat(SEAT)["history_complete"]
    for file in ballast:
        file.unlink()
    assert_all_is_well(cluster, load)
    assert stores.objects_in(store_of(cluster, SEAT)) == stores.objects_in(store_of(cluster, 0))
    assert not any(has_raised(cluster, seat, name) for seat in range(4) for name in ("segment_damaged", "history_lost"))


@pytest.mark.parametrize("kind, level", [("segment", 0), ("page", 1), ("index", 1)])
def test_the_scrub_repairs_a_flipped_bit(new_cluster, kind, level):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **HISTORY)
    load = cluster.start_load()
    store = store_of(cluster, SEAT)
    (file,) = copies_of(store, 2, kind, level)
    original = file.read_bytes()
    flipped = bytearray(original)
    flipped[len(flipped) // 2] ^= 1
    stores.overwrite(file, flipped)
    wait_until("it is repaired", lambda: stores.has_intact_copy(store, 2, original, kind=kind, level=level))
    wait_until("the repair is reported", lambda: "is repaired" in cluster.log(SEAT))
    assert_all_is_well(cluster, load)
    assert [copy.read_bytes() for copy in copies_of(store, 2, kind, level)] == [flipped, original]
    assert [seat for seat in range(4) if has_raised(cluster, seat, "segment_damaged")] == [SEAT]


def test_an_entry_that_is_lost_everywhere_raises_an_alarm_until_a_backup_is_put_back(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **HISTORY)
    load = cluster.start_load()
    all_stores = [store_of(cluster, seat) for seat in range(4)]
    backup = copies_of(all_stores[0], 2)[0].read_bytes()
    for store in all_stores:
        stores.flip_a_bit(copies_of(store, 2)[0], SEGMENT_BITS, chunk=3)
    wait_until("every seat says so", lambda: alarmed(cluster, "history_lost") == {0, 1, 2, 3})
    assert not any(seat["history_complete"] for seat in cluster.seats())
    with Console(cluster) as console:
        wait_until("Prometheus can see it", lambda: console.metrics().get(f'keelhold_alarm{{seat="{SEAT}",name="history_lost"}}'))
    assert cluster.run("audit", "--timeout", 10, check=False).returncode != 0

    before = cluster.seats()
    wait_until("replicas and vaults are still rebuilt",
               lambda: all(now[count] > old[count] for now, old in zip(cluster.seats(), before)
                           for count in ("rebuilds", "vault_rebuilds")))
    wait_until("the new vaults say so too", lambda: alarmed(cluster, "history_lost") == {0, 1, 2, 3})
    cluster.wait_for_progress()
    assert all(len(copies_of(store, 2)) == 1 for store in all_stores), "nothing unproved is written"

    # As docs/operator/stores.md says.
    copies_of(all_stores[SEAT], 2)[0].with_suffix(".1").write_bytes(backup)
    wait_until("every store has it", lambda: all(stores.has_intact_copy(store, 2, backup) for store in all_stores))
    assert_all_is_well(cluster, load)


@pytest.mark.parametrize("how", ["emptied", "only-its-segments", "replaced", "removed"])
def test_a_lost_store_is_noticed_and_refilled_under_load(new_cluster, how):
    """On the default schedule, so that neither a rebuild nor the scrub comes to help."""
    cluster = new_cluster(segment_bits=SEGMENT_BITS, history="5MB")
    load = cluster.start_load(rate=400)
    store = store_of(cluster, SEAT)
    originals = stores.objects_in(store)
    replica = cluster.replica(SEAT)
    if how == "emptied":
        stores.empty(store)
    elif how == "only-its-segments":
        for file in stores.files_in(store):
            if file.is_relative_to(store / "segment"):
                file.unlink()
    else:
        old = store.rename(cluster.home / "old-store")
        if how == "replaced":
            store.mkdir(exist_ok=True)
        shutil.rmtree(old)
        if how == "removed":
            wait_until("just that seat says so", lambda: alarmed(cluster, "store_failing") == {SEAT})
            store.mkdir()
    wait_until("it has all that it had", lambda: stores.holds_all(store, originals))
    assert_all_is_well(cluster, load)
    assert replica.alive()
    assert [seat for seat in range(4) if any(has_raised(cluster, seat, name) for name in STORE_ALARMS)] == [SEAT]
    assert not has_raised(cluster, SEAT, "history_lost")


def test_a_store_that_cannot_be_written_raises_an_alarm_and_catches_up(move_to_tmpfs, new_cluster):
    cluster = new_cluster(**HISTORY)
    store = store_of(cluster, SEAT)
    cluster.down()
    move_to_tmpfs(store, "64m")
    cluster.up()
    load = cluster.start_load(rate=400)

    def remount(mode):
        """It is refused while an object is being written."""
        wait_until(f"the store is {mode}", lambda: subprocess.run(["mount", "-o", f"remount,{mode}", store]).returncode == 0)

    remount("ro")
    wait_until("just that seat says so", lambda: alarmed(cluster, "store_failing") == {SEAT})
    cluster.wait_for_progress(300)
    remount("rw")
    assert_all_is_well(cluster, load)


def test_a_folder_that_cannot_be_written_raises_an_alarm_and_catches_up(new_cluster):
    """Other objects are still stored, which must not end the alarm."""
    cluster = new_cluster(**HISTORY)
    store = store_of(cluster, SEAT)
    # A file has the name of the folder that the segments from 256 on need.
    (obstacle := store / "segment/0/0/1").touch()
    load = cluster.start_load(rate=1000)
    wait_until("just that seat says so", lambda: alarmed(cluster, "store_incomplete") == {SEAT})
    assert not cluster.seat(SEAT)["history_complete"]
    wait_until("it says why", lambda: SEAT in alarmed(cluster, "store_failing"))
    holds_for(10, "it says why", lambda: SEAT in alarmed(cluster, "store_failing", "warden_silent"))
    cluster.wait_for_progress(300)
    obstacle.unlink()
    assert_all_is_well(cluster, load)


def test_a_killed_checker_is_replaced_with_its_vault(new_cluster):
    cluster = new_cluster(**HISTORY)
    load = cluster.start_load()
    vault = Process.of(vault_of(cluster, SEAT)["pid"])
    (checker,) = (one for one in cluster.seat_processes(SEAT) if one.is_checker() and one.program() != "bwrap")
    wait_until("it is limited", lambda: resource.prlimit(checker.pid, resource.RLIMIT_AS)[1] != resource.RLIM_INFINITY)
    checker.kill()
    wait_until("the vault is gone too", lambda: not vault.alive())
    cluster.wait_for_progress(300)
    assert_all_is_well(cluster, load)


def test_an_attacker_who_roams_through_every_vault_changes_no_object(new_cluster):
    cluster = new_cluster(drill=True, rebuild_period=SHORT_PERIOD, **HISTORY)
    load = cluster.start_load()
    written = [{} for _ in range(4)]

    def nothing_has_changed():
        for seat, before in enumerate(written):
            now = {file: (file.stat().st_ino, file.stat().st_mode, file.read_bytes())
                   for file in store_of(cluster, seat).glob("*/*/*/*/*")}
            assert before.items() <= now.items(), f"an object of seat {seat} has changed"
            written[seat] = now
        return True

    nothing_has_changed()
    with Attacker(cluster, "--seat", 0, "--roam", "destroy") as attacker:
        for seat in range(4):
            wait_until(f"seat {seat} is taken over", lambda: nothing_has_changed() and attacker.has_said(f"Seat {seat} is taken over"),
                       2 * PATIENCE_S, interval_s=1)
            wait_until(f"its code has run in seat {seat}'s vault", lambda: re.search(r"has tried [1-9]\d+ objects", cluster.log(seat)))
        for deed in "overwrite", "empty", "rename", "delete", "add":
            attacker.wait_for(f"failed to {deed} an object")
        assert not attacker.has_said("MANAGED")
    assert_all_is_well(cluster, load)
    assert nothing_has_changed()
    for seat in range(4):
        assert {path.name for path in store_of(cluster, seat).iterdir()} == {"segment", "page", "index", "checkpoint", "piece", "owner"}
        assert stores.objects_in(store_of(cluster, seat)) == stores.objects_in(store_of(cluster, 0))
