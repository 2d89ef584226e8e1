"""Replicas and vaults that were built under the thread sanitizer, in a real cluster."""

from harness.images import SEAT_GROUPS, copy_compilation
from harness.programs import BUILD
from harness.rebuilds import SHORT_PERIOD, RebuildWatch


SANITIZED_IMAGE = BUILD / "sanitizers" / "thread" / "images" / "clang"


def test_no_data_race_through_rebuilds(new_cluster, scratch):
    # The sanitizer is its own allocator, so these variants differ only by name.
    for group in range(SEAT_GROUPS):
        folder = scratch / "images" / f"sanitized{group}"
        copy_compilation(SANITIZED_IMAGE, folder, group)
        for allocator in folder.glob("*.a"):
            allocator.unlink()
        for name in ("first.a", "second.a"):
            (folder / name).write_text("!<arch>\n")
    assert b"ThreadSanitizer" in (SANITIZED_IMAGE / "keelhold-replica.o").read_bytes()
    cluster = new_cluster(images=scratch / "images", rebuild_period=SHORT_PERIOD, history="1MB", segment_bits=8)
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.wait_for(range(cluster.replicas), 1)
    load.finish()
    cluster.verify()
    for seat in range(cluster.replicas):
        assert "ThreadSanitizer" not in cluster.log(seat), f"the report is in seat{seat}.log"
