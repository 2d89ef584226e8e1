"""A restored cluster is lost before its stores have anything of its own."""

import shutil

from test_kept_stores_are_used_again import SEGMENT, lose_every_replica, pay


def test_a_second_restore_from_the_same_segments_repeats_no_id(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "kept", SEGMENT)
    ids = []
    for _ in range(2):
        cluster.down()
        lose_every_replica(cluster)
        for checkpoints in cluster.dir.glob("stores/*/checkpoint"):
            shutil.rmtree(checkpoints)
        cluster.run("recover", "--trust-seat", 0)
        cluster.up()
        ids.append(cluster.transfer(0, 1, 1)["id"])
    assert ids[1] > ids[0] + 100_000, "they leap by the microseconds between the restores"
