"""Rebuilds go on however many shards a seat has. A replica once had links for only 64."""

import pytest

from harness import wait_until

SHARDS = 140
SHARD_BYTES = 4 * 16 * 86  # four segments of 16 entries


# About 600 processes.
@pytest.mark.soak
def test_replicas_and_shards_are_rebuilt_with_over_a_hundred_shards(new_cluster):
    cluster = new_cluster(segment_bits=4, shard_size=SHARD_BYTES, history=SHARDS * SHARD_BYTES, rebuild_period="60s")
    load = cluster.start_load(rate=5)

    def is_rebuilt(times):
        return all(seat["rebuilds"] >= times and seat["history_complete"] for seat in cluster.seats())

    # More often than a seat has replica hosts, so old disks must have been wiped.
    for times in range(1, 6):
        wait_until(f"every replica is rebuilt {times} times", lambda: is_rebuilt(times), interval_s=2)
    load.finish()
    for seat in cluster.seats():
        print(seat["seat"], len(seat["shards"]), seat["shard_rebuilds"], seat["resumes"], seat["alarms"])
        assert len({copy["shard"] for copy in seat["shards"]}) >= SHARDS
        assert seat["shard_rebuilds"] >= 3 * SHARDS
        assert seat["resumes"] == 0
        assert not {"lease_ended", "no_free_host", "wipe_delayed"} & {alarm["name"] for alarm in seat["alarms"]}
    cluster.verify()
