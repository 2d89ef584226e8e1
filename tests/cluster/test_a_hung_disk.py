"""R26 and R35: a disk that hangs takes its host out of use, also when there is next to no traffic."""

import fcntl
import os
import subprocess
from contextlib import contextmanager

from harness import wait_until

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def move_to_drive(cluster, host, drive, request):
    """The host must be empty."""
    disks = cluster.dir / "hosts" / host / "disks"
    disks.mkdir(exist_ok=True)
    (drive.root / "disks").mkdir()
    subprocess.run(["mount", "--bind", drive.root / "disks", disks], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", disks]))


@contextmanager
def frozen(drive):
    root = os.open(drive.root, os.O_RDONLY)
    fcntl.ioctl(root, FIFREEZE, 0)
    try:
        yield
    finally:
        fcntl.ioctl(root, FITHAW, 0)
        os.close(root)


def test_a_process_whose_disk_hangs_is_replaced(drive, new_cluster, request):
    cluster = new_cluster(doors=0)
    move_to_drive(cluster, "seat1-replica1", drive, request)
    cluster.run("rebuild", "--seat", 1)
    wait_until("the replica is on that disk", lambda: (seat := cluster.seat(1))["host"] == "seat1-replica1" and seat["voting"])
    with frozen(drive):
        assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
        wait_until("it has been replaced", lambda: (seat := cluster.seat(1))["host"] != "seat1-replica1" and seat["voting"])
    assert cluster.json("balance", 1)["balance"] == cluster.shape.opening_balance + 5


def test_a_host_whose_wipe_hangs_is_called_silent(drive, new_cluster, request):
    """A door writes nothing, so it dies at once, and only its agent meets the disk."""
    def door_hosts():
        return [door["host"] for door in cluster.seat(1)["doors"]]

    def is_silent():
        return any(alarm["name"] == "host_silent" and "seat1-door1" in alarm["detail"] for alarm in cluster.seat(1)["alarms"])

    cluster = new_cluster(doors=1)
    if door_hosts() != ["seat1-door0"]:
        cluster.run("rebuild", "--seat", 1)
        wait_until("the other host is empty", lambda: door_hosts() == ["seat1-door0"]
                   and not any(cluster.dir.glob("hosts/seat1-door1/disks/*/*")))
    move_to_drive(cluster, "seat1-door1", drive, request)
    cluster.run("rebuild", "--seat", 1)
    wait_until("the door is on that disk", lambda: door_hosts() == ["seat1-door1"])
    with frozen(drive):
        cluster.run("rebuild", "--seat", 1)
        wait_until("an alarm names the host", is_silent)
    wait_until("the host is back", lambda: not is_silent())
