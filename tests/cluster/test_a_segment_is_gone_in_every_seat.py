"""W151: a part of the journal that no seat has is reported at once, and one copy of it mends every seat."""

import re
from pathlib import Path

import pytest

from harness import paused, stores, wait_until

AT_ONCE_S = 45


def files_of(cluster, number):
    return [file for seat in range(4) for file in stores.copies_of(stores.store_of(cluster, seat), number)]


def seats_that_report(cluster, number):
    def names_it(alarm):
        return alarm["name"] == "history_lost" and re.search(rf"segment {number}\b", alarm["detail"])

    return [seat["seat"] for seat in cluster.seats() if any(map(names_it, seat["alarms"]))]


def wait_until_no_replay_makes_it_again(cluster):
    """A replica that resumes from an earlier checkpoint seals the segment anew, and the stores are rightly repaired."""
    for seat in cluster.seats():
        wait_until("it has a later checkpoint", lambda seat=seat: any(
            int(file.name.removeprefix("checkpoint-")) >= int(seat["executed"])
            for file in Path(seat["data_dir"]).glob("checkpoint-*[0-9]")))


@pytest.mark.parametrize("number, is_running", [(0, False), (2, False), (0, True), (2, True)])
def test_a_segment_that_is_gone_everywhere_is_reported_at_once(new_cluster, number, is_running):
    # The scrub makes one pass a period at most, and nothing else need read a running store's old files.
    cluster = new_cluster(segment_bits=6, **{"rebuild_period": "20s"} if is_running else {})
    load = cluster.start_load()
    on_replicas = f"hosts/*-replica*/disks/*/segment_0_0_0_{number}-*"
    wait_until("only the stores have it", lambda: len(files_of(cluster, number + 8)) == 4 and not any(cluster.dir.glob(on_replicas)))
    assert not seats_that_report(cluster, number)
    if is_running:
        # A successor that fetches an earlier checkpoint would seal the segment anew.
        height = max(int(seat.get("executed", 0)) for seat in cluster.seats())
        wait_until("no disk has an earlier checkpoint, or the segment", lambda: not any(cluster.dir.glob(on_replicas)) and all(
            int(file.name.removeprefix("checkpoint-")) >= height
            for file in cluster.dir.glob("hosts/*-replica*/disks/*/checkpoint-*[0-9]")))
    else:
        wait_until_no_replay_makes_it_again(cluster)
        cluster.kill_everything()
    with paused(cluster.processes()):
        files = files_of(cluster, number)
        backup = files[0].read_bytes()
        for file in files:
            file.unlink()
    if not is_running:
        cluster.up()
    wait_until("every seat raises the alarm", lambda: seats_that_report(cluster, number) == [0, 1, 2, 3], patience_s=AT_ONCE_S)
    assert all(f"segment {number} IS LOST" in cluster.log(seat) for seat in range(4))
    cluster.wait_for_progress()

    files[0].write_bytes(backup)
    wait_until("every store has it again", lambda: len(files_of(cluster, number)) >= 4)
    stores.wait_until_history_is_complete(cluster)
    assert not seats_that_report(cluster, number)
    load.finish(all_answered=False)
    cluster.verify()
