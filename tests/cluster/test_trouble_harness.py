"""The troubles of harness/trouble.py are real. Each check is a least time, so a busy machine cannot fail it."""

import time

import pytest


def seconds_to_pay(cluster):
    began = time.monotonic()
    assert cluster.transfer(0, 1, 5, "--timeout", 60)["outcome"] == "ok"
    return time.monotonic() - began


@pytest.mark.soak
def test_each_trouble_is_felt(troubled_cluster):
    cluster = troubled_cluster(slow_disks=[1], sites=True, doors=1)
    cluster.set_network(400, loss=0.01)
    assert seconds_to_pay(cluster) > 0.8
    cluster.set_network(0)
    assert cluster.replica(3)
    cluster.power_off(3)
    assert not cluster.seat_processes(3)
    seconds_to_pay(cluster)
    with cluster.slow_syncs([1], 1000):
        assert seconds_to_pay(cluster) > 1
    cluster.power_on(3)
    cluster.wait_until_whole()
    cluster.verify()
