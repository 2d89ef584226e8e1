"""One of a seat's two vault hosts answers its warden, and has no room for a shard."""

import shutil

import pytest

from harness import wait_until
from harness.rebuilds import SHORT_PERIOD
from test_two_spoiled_copies_end_a_shards_rebuilds import mounts, move_to_a_file_system_of_its_own  # noqa: F401

SEAT = 1


@pytest.mark.soak
@pytest.mark.parametrize("size,is_seen", [("64m", False), ("1m", False), ("1m", True)], ids=["control", "full", "full-and-its-agent-sees-it"])
def test_a_shard_is_rebuilt_on_the_host_that_has_room(mounts, new_cluster, request, size, is_seen):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, history="10MB", segment_bits=10)
    drive = sorted(cluster.dir.glob(f"hosts/seat{SEAT}-vault*"))[1] / "disks"
    cluster.down()
    shutil.rmtree(drive, ignore_errors=True)
    move_to_a_file_system_of_its_own(drive.parent if is_seen else drive, request, size)
    cluster.up()
    before = cluster.seat(SEAT)["shard_rebuilds"]
    try:
        wait_until("the shard is rebuilt twice", lambda: cluster.seat(SEAT)["shard_rebuilds"] >= before + 2, patience_s=150)
    finally:
        seat = cluster.seat(SEAT)
        print(seat["window_of_vulnerability_s"], seat["shard_rebuilds"], seat["alarms"])
