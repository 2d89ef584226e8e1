"""Replicas and vaults that were built under the thread sanitizer, in a real cluster."""

import shutil

from harness.programs import BUILD
from harness.rebuilds import SHORT_PERIOD, RebuildWatch

SANITIZED_IMAGE = BUILD / "sanitizers" / "thread" / "images" / "clang-glibc"


def test_no_data_race_through_rebuilds(new_cluster, scratch):
    # A successor must be of another variant, if only by name.
    for variant in ("first", "second"):
        shutil.copytree(SANITIZED_IMAGE, scratch / "images" / variant)
    assert b"ThreadSanitizer" in (SANITIZED_IMAGE / "keelhold-replica").read_bytes()
    cluster = new_cluster(images=scratch / "images", rebuild_period=SHORT_PERIOD, history="1MB", segment_bits=8)
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.wait_for(range(cluster.replicas), 1)
    load.finish()
    cluster.verify()
    for seat in range(cluster.replicas):
        assert "ThreadSanitizer" not in cluster.log(seat), f"the report is in seat{seat}.log"
