"""What full stores do not take stays on the replicas' disks, which must not fill in turn."""

import re

import pytest

from harness import disks, wait_until
from harness.stores import alarmed, store_of, wait_until_history_is_complete

pytestmark = pytest.mark.soak

SEATS = range(4)


def pay_until_refused(move_to_tmpfs, new_cluster):
    """Returns the cluster, its running load, and the files that fill two stores."""
    cluster = new_cluster(segment_bits=4)
    cluster.down()
    for seat in 0, 1:
        move_to_tmpfs(store_of(cluster, seat), "64m")
    for file in cluster.dir.glob("hosts/*-replica*/agent.toml"):
        file.write_text(re.sub(r"(?m)^max_files = .*", "max_files = 300", file.read_text()))
    cluster.up()
    load = cluster.start_load()
    ballast = [disks.fill(store_of(cluster, seat)) for seat in (0, 1)]
    wait_until("replicas refuse transfers, or are killed",
               lambda: sum(bool(re.search("refuses transfers|than max_files", cluster.log(seat))) for seat in SEATS) > 1)
    assert not any("than max_files" in cluster.log(seat) for seat in SEATS)
    wait_until("the stores' seats say so", lambda: alarmed(cluster, "store_full") == {0, 1})
    return cluster, load, ballast


def test_transfers_are_refused_before_a_host_ends_its_replica_and_go_on_once_the_stores_have_room(move_to_tmpfs, new_cluster):
    cluster, load, ballast = pay_until_refused(move_to_tmpfs, new_cluster)
    wait_until("status says so", lambda: "payments are refused" in cluster.run("status").stdout)
    for file in ballast:
        file.unlink()
    wait_until("the alarm ends", lambda: not alarmed(cluster, "transfers_refused"))
    cluster.wait_for_progress()
    load.finish()
    wait_until_history_is_complete(cluster)
    assert not any("than max_files" in cluster.log(seat) for seat in SEATS)
    cluster.verify()


def test_a_replica_that_halts_on_a_full_disk_is_reported_so(move_to_tmpfs, new_cluster):
    cluster = new_cluster()
    cluster.down()
    drives = [home / "disks" for home in cluster.dir.glob("hosts/seat1-replica*")]
    for drive in drives:
        move_to_tmpfs(drive, "64m")
    cluster.up()
    load = cluster.start_load()
    # A successor that had started before the disks filled would end the trouble before the warden logs it.
    wait_until("the rebuild after the restart is over",
               lambda: (seat := cluster.seat(1))["rebuilds"] and not (seat["rebuild"] or seat["kept"]))
    ballast = [disks.fill(drive) for drive in drives]
    wait_until("an alarm names the disk",
               lambda: any("replica_faulty" in line and "its disk is full" in line for line in cluster.log(1).splitlines()))
    for file in ballast:
        file.unlink()
    cluster.wait_until_whole()
    load.finish()
    cluster.verify()
