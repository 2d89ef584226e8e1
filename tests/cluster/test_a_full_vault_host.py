"""One of a seat's two vault hosts answers its warden, and has no room for a shard."""

import subprocess

import pytest

from harness import wait_until
from harness.rebuilds import SHORT_PERIOD
from test_two_spoiled_copies_end_a_shards_rebuilds import mounts  # noqa: F401

SEAT = 1


@pytest.mark.soak
@pytest.mark.parametrize("size", ["64m", "1m"], ids=["control", "full"])
def test_a_shard_is_rebuilt_on_the_host_that_has_room(mounts, new_cluster, request, size):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, history="10MB", segment_bits=10)
    drive = sorted(cluster.dir.glob(f"hosts/seat{SEAT}-vault*"))[1] / "disks"
    cluster.down()
    drive.mkdir(exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", drive]).returncode != 0:
        pytest.skip("needs the right to mount a tmpfs")
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", drive], check=True))
    cluster.up()
    before = cluster.seat(SEAT)["shard_rebuilds"]
    try:
        wait_until("the shard is rebuilt twice", lambda: cluster.seat(SEAT)["shard_rebuilds"] >= before + 2, patience_s=150)
    finally:
        seat = cluster.seat(SEAT)
        print(seat["window_of_vulnerability_s"], seat["shard_rebuilds"], seat["alarms"])
