"""A vault that leaves too many empty files on both copies of its shard must not save either disk."""

import re
from pathlib import Path

import pytest

from harness import wait_until

SEAT, MAX_FILES = 1, 1000


def copies(cluster):
    return [copy for copy in cluster.seat(SEAT)["shards"] if copy["shard"] == 0]


def lower_max_files(cluster):
    """Only so that the test need not make 100,000 files."""
    cluster.down()
    for file in (cluster.dir / "hosts").glob(f"seat{SEAT}-vault*/agent.toml"):
        file.write_text(re.sub(r"(?m)^max_files = .*", f"max_files = {MAX_FILES}", file.read_text()))
    cluster.up()


def leave_junk(copy):
    """All that code in a sandboxed vault need do. Each process on that disk is then killed within a second or so."""
    disk = Path(copy["data_dir"])
    for number in range(MAX_FILES + 1):
        (disk / f"junk-{number}").touch()
    return disk


# `up` gives a seat two vault hosts, the fewest that installing.md allows. The first case is the control.
@pytest.mark.soak  # 3 GB
@pytest.mark.parametrize("takes_both", [False, True], ids=["old_copy", "both_copies"])
def test_no_file_saves_a_hostile_vaults_disk(new_cluster, takes_both):
    # So much that a vault cannot check it in the second that it lives.
    cluster = new_cluster(history="500MB", shard_size="1GB")
    lower_max_files(cluster)
    wait_until("the shard has one whole copy", lambda: cluster.seat(SEAT)["history_complete"] and len(copies(cluster)) == 1)
    disks = [leave_junk(copies(cluster)[0])]
    both = wait_until("the next copy has begun", lambda: len(found := copies(cluster)) == 2 and found[1]["pid"] and found)
    if takes_both:
        disks.append(leave_junk(both[1]))

    def has_healed():
        return cluster.seat(SEAT)["history_complete"] and not any((disk / "junk-0").exists() for disk in disks)

    try:
        wait_until("those disks are wiped, and the seat has its history again", has_healed, interval_s=1)
    finally:
        print({key: cluster.seat(SEAT)[key] for key in ("history_complete", "shard_rebuilds", "alarms")})
