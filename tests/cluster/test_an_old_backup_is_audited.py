"""A store's backup has segments that a recovery gave up, and another recovery has followed."""

import shutil

from harness import stores
from test_kept_stores_are_used_again import SEGMENT, lose_every_replica, pay


def test_segments_that_an_earlier_recovery_gave_up_accuse_no_journal(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "kept", SEGMENT)
    early = shutil.copytree(stores.store_of(cluster, 0), cluster.home / "early")
    pay(cluster, new_gateway, "lost", 2 * SEGMENT)
    cluster.down()
    backup = shutil.copytree(stores.store_of(cluster, 1), cluster.home / "backup")
    lose_every_replica(cluster)
    for seat in range(4):
        shutil.rmtree(stores.store_of(cluster, seat))
    early.rename(stores.store_of(cluster, 0))
    cluster.run("recover", "--trust-seat", 0)
    cluster.up()
    pay(cluster, new_gateway, "later", 4 * SEGMENT)
    cluster.down()
    cluster.run("recover")
    cluster.up()
    assert cluster.json("audit", "--store", backup)["entries_from_store"] == SEGMENT

    pay(cluster, new_gateway, "last", 4 * SEGMENT)
    cluster.down()
    later = shutil.copytree(stores.store_of(cluster, 1), cluster.home / "later")
    lost = list(cluster.dir.glob("stores/*/segment/*/*/*/2-*"))
    assert len(lost) >= 3
    for file in lost:
        file.unlink()
    cluster.up()
    assert cluster.json("audit", "--store", later)["entries_from_store"] >= 4 * SEGMENT
