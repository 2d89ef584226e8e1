"""R26 and R35: a disk that hangs takes its host out of use, also when there is next to no traffic."""

import fcntl
import os
import subprocess

from harness import wait_until

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def test_a_process_whose_disk_hangs_is_replaced(drive, new_cluster, request):
    cluster = new_cluster(doors=0)
    disks = cluster.dir / "hosts" / "seat1-replica1" / "disks"
    disks.mkdir(exist_ok=True)
    (drive.root / "disks").mkdir()
    subprocess.run(["mount", "--bind", drive.root / "disks", disks], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", disks]))
    cluster.run("rebuild", "--seat", 1)
    wait_until("the replica is on that disk", lambda: (seat := cluster.seat(1))["host"] == "seat1-replica1" and seat["voting"])

    root = os.open(drive.root, os.O_RDONLY)
    fcntl.ioctl(root, FIFREEZE, 0)
    try:
        assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
        wait_until("it has been replaced", lambda: (seat := cluster.seat(1))["host"] != "seat1-replica1" and seat["voting"])
    finally:
        fcntl.ioctl(root, FITHAW, 0)
        os.close(root)
    assert cluster.json("balance", 1)["balance"] == cluster.shape.opening_balance + 5
