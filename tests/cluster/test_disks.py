"""Disks that are full, empty, old or damaged lose nothing and heal unaided."""

import os
import resource
import shutil
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness import KEELHOLD, Row, disks, paused, stores, wait_until
from harness.rebuilds import SHORT_PERIOD

SEAT = 1


def restore(copy, disk):
    shutil.rmtree(disk)
    shutil.copytree(copy, disk)


HARMS = {
    "empty": lambda disk, old: disks.empty(disk),
    "old": lambda disk, old: restore(old, disk),
    "log-damaged": lambda disk, old: disks.damage(disk, "log-*"),
    "log-missing": lambda disk, old: [file.unlink() for file in disk.glob("log-*")],
    "log-cut-short": lambda disk, old: [os.truncate(file, 1000) for file in disk.glob("log-*")],
    "checkpoints-damaged": lambda disk, old: disks.damage(disk, "checkpoint-*"),
    "all-damaged": lambda disk, old: disks.damage(disk, "*"),
}


@pytest.mark.parametrize("harm", HARMS)
def test_replica_back_with_a_bad_disk(cluster, harm):
    load = cluster.start_load()
    disk, old = Path(cluster.seat(SEAT)["data_dir"]), cluster.home / "old-disk"
    with paused([cluster.replica(SEAT)]):
        shutil.copytree(disk, old)
    cluster.wait_for_progress(300)
    assert Path(cluster.seat(SEAT)["data_dir"]) == disk
    # A lone crashed replica would be replaced without a look at its disk.
    cluster.kill_everything()
    HARMS[harm](disk, old)
    cluster.up()
    cluster.prove_that_it_votes(SEAT)
    load.finish(all_answered=False)
    cluster.verify()


def test_replica_back_with_another_seats_disk(cluster):
    load = cluster.start_load()
    own, other = (cluster.seat(seat)["data_dir"] for seat in (SEAT, SEAT + 1))
    cluster.kill_everything()
    restore(other, own)
    cluster.up()
    cluster.prove_that_it_votes(SEAT)
    load.finish(all_answered=False)
    cluster.verify()


@contextmanager
def started_without_waiting(cluster):
    """`up` would wait until the cluster serves."""
    supervisor = subprocess.Popen([KEELHOLD, "supervise", "--dir", cluster.dir],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield
    finally:
        supervisor.terminate()
        supervisor.wait()
        cluster.kill_everything()


def test_two_lost_logs_stop_the_cluster_until_the_real_ones_are_back(cluster):
    cluster.transfer(4, 5, 1)
    harmed = [Path(cluster.seat(seat)["data_dir"]) for seat in (0, 1)]
    with paused(cluster.seat_processes(2)):
        assert cluster.transfer(0, 1, cluster.shape.opening_balance)["outcome"] == "ok"
        cluster.kill_everything()
    for seat, disk in enumerate(harmed):
        shutil.copytree(disk, cluster.home / f"real{seat}")
        HARMS["log-missing"](disk, None)

    with started_without_waiting(cluster):
        wait_until("every seat says so", lambda: all("votes_lost" in cluster.log(seat) for seat in range(4)))
        assert "position" not in cluster.transfer(0, 2, cluster.shape.opening_balance, "--timeout", 1)
    for seat, disk in enumerate(harmed):
        restore(cluster.home / f"real{seat}", disk)
    cluster.up()
    cluster.wait_until_whole()
    cluster.verify()


def test_failed_reads_and_flipped_checkpoints_in_two_seats_heal(cluster):
    if any("no_sandbox" in str(seat["alarms"]) for seat in cluster.seats()):
        pytest.skip("without a sandbox, a replica of root's could read any file")
    cluster.transfer(0, 1, 5)
    all_disks = [Path(seat["data_dir"]) for seat in cluster.seats()]
    cluster.kill_everything()
    for disk in all_disks[:2]:
        disks.damage(disk, "checkpoint-*")
    files = {file: file.read_bytes() for disk in all_disks for file in disk.iterdir() if file.suffix != ".partial"}
    for file in files:
        file.chmod(0)

    with started_without_waiting(cluster):
        wait_until("every replica has tried its first file",
                   lambda: all("cannot tell whose disk" in cluster.log(seat) for seat in range(4)))
        for disk in all_disks:
            (disk / "lease").chmod(0o600)
        wait_until("every replica has tried", lambda: all("cannot read the log" in cluster.log(seat) for seat in range(4)))
    for file, before in files.items():
        file.chmod(0o600)
        assert file.read_bytes() == before
    cluster.up()
    cluster.wait_until_whole()
    assert not any("unfit" in cluster.log(seat) for seat in range(4))
    cluster.verify()


def test_a_failed_write_stops_that_replica_alone(cluster):
    load = cluster.start_load()
    replicas = [cluster.replica(seat) for seat in range(4)]
    resource.prlimit(replicas[SEAT].pid, resource.RLIMIT_FSIZE, (0, 0))
    wait_until("it has stopped", lambda: not replicas[SEAT].alive())
    cluster.prove_that_it_votes(SEAT)
    assert sum(replica.alive() for replica in replicas) == 3
    load.finish()
    cluster.verify()


@pytest.fixture
def mount_small_disk(request):
    def mount(directory):
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", directory]).returncode != 0:
            pytest.skip("needs the right to mount a tmpfs; the test of a failed write does not")
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", directory], check=True))

    return mount


def test_a_full_disk_stops_that_replica_cleanly(cluster, mount_small_disk):
    load = cluster.start_load()
    seat = cluster.seat(SEAT)
    drives = [cluster.dir / "hosts" / host["host"] / "disks" for host in seat["hosts"]
              if host["role"] == "replica" and host["host"] != seat["host"]]
    for drive in drives:
        drive.mkdir(exist_ok=True)
        mount_small_disk(drive)
    cluster.rebuild(SEAT)
    cluster.wait_until_whole()
    drive, replica = Path(cluster.seat(SEAT)["data_dir"]).parent, cluster.replica(SEAT)
    assert drive in drives

    def stopped_by_a_full_disk():
        with suppress(OSError), (drive / "ballast").open("ab", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 16))
        return not replica.alive()

    wait_until("it has stopped", stopped_by_a_full_disk)
    cluster.prove_that_it_votes(SEAT)
    assert "No space left on device" in cluster.log(SEAT)
    load.finish()
    cluster.verify()


@pytest.mark.parametrize("harm", ["emptied", "damaged"])
def test_a_running_vault_repairs_itself(new_cluster, harm):
    # Only the scrub is sure to meet damage, and it takes a period.
    cluster = new_cluster(history="500KB", segment_bits=8, **{"rebuild_period": SHORT_PERIOD} if harm == "damaged" else {})
    load = cluster.start_load()
    store = stores.store_of(cluster, SEAT)
    originals = {number: stores.copies_of(store, number)[0].read_bytes() for number in range(20)}
    for number in originals:
        (file,) = stores.copies_of(store, number)
        if harm == "emptied":
            file.unlink()
        else:
            stores.flip_a_bit(file, segment_bits=8, chunk=number % 16)
    wait_until("every segment is back", lambda: all(stores.has_intact_copy(store, *original) for original in originals.items()))
    load.finish()
    cluster.verify()


def test_history_survives_in_one_store(new_cluster):
    cluster = new_cluster(history="500KB", segment_bits=8)
    originals = stores.objects_in(stores.store_of(cluster, 0))
    cluster.start_load().finish()
    cluster.down()
    for seat in range(1, 4):
        disks.empty(stores.store_of(cluster, seat))
    cluster.up()
    stores.wait_until_history_is_complete(cluster)
    wait_until("every store has it all", lambda: all(stores.holds_all(stores.store_of(cluster, seat), originals) for seat in range(4)))
    cluster.ask([Row(0, 0, "statement", 0, 1000)])
    cluster.verify()
