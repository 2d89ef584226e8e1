"""One of a seat's two vault hosts answers its warden, and has no room left."""

import shutil

import pytest

from harness import wait_until
from harness.disks import fill
from harness.rebuilds import SHORT_PERIOD

SEAT = 1


@pytest.mark.soak
@pytest.mark.parametrize("is_full,is_seen", [(False, False), (True, False), (True, True)], ids=["control", "full", "full-and-its-agent-sees-it"])
def test_a_vault_is_rebuilt_on_the_host_that_has_room(move_to_tmpfs, new_cluster, is_full, is_seen):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, history="10MB", segment_bits=10)
    drive = sorted(cluster.dir.glob(f"hosts/seat{SEAT}-vault*"))[1] / "disks"
    cluster.down()
    shutil.rmtree(drive, ignore_errors=True)
    mounted = drive.parent if is_seen else drive
    move_to_tmpfs(mounted, "1m" if is_full else "64m")
    cluster.up()
    if is_full:
        fill(mounted)
    before = cluster.seat(SEAT)["vault_rebuilds"]
    try:
        wait_until("the vault is rebuilt twice", lambda: cluster.seat(SEAT)["vault_rebuilds"] >= before + 2, patience_s=150)
    finally:
        seat = cluster.seat(SEAT)
        print(seat["window_of_vulnerability_s"], seat["vault_rebuilds"], seat["alarms"])
