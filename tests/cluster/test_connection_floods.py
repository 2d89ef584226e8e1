"""Connections that prove no key keep nobody out, even where a handshake takes real round trips."""

import os
import subprocess
import tomllib
from contextlib import ExitStack

import pytest

from harness import PATIENCE_S, wait_until
from harness.programs import BUILD
from harness.rebuilds import SHORT_PERIOD, RebuildWatch
from storm.network import round_trip

FLOODER = "127.66.0.1"
ROUND_TRIP_MS = 30
RATE = 20_000  # a second, at each port
FLOOD_S = 60
# The kind of host, and how far the port is from its agent's.
PORTS = {"peers": ("replica", 1), "wardens": ("replica", 2), "doors": ("door", 2)}


def ports_of(cluster, kind):
    """On every such host, empty or not, so that each successor meets the flood from its start."""
    for seat in range(cluster.replicas):
        settings = tomllib.loads((cluster.dir / "wardens" / f"seat{seat}" / "warden.toml").read_text())
        for host in settings["host"]:
            ip, port = host["agent"].split(":")
            role, offset = PORTS[kind]
            if host["role"] == role:
                yield f"{ip}:{int(port) + offset}"


def flood_alarms(cluster):
    return [alarm["detail"] for seat in cluster.seats() for alarm in seat["alarms"] if alarm["name"] == "connection_flood"]


@pytest.mark.soak
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="the flood itself needs many cores")
@pytest.mark.parametrize("ports", PORTS)
@pytest.mark.parametrize("manner", ["silent", "stalling"])
def test_a_peak_flood_of_connections_stops_no_payment_and_no_rebuild(network, new_cluster, ports, manner):
    with round_trip(ROUND_TRIP_MS, except_for=FLOODER), ExitStack() as stack:
        cluster = new_cluster(rebuild_period=SHORT_PERIOD)
        load = cluster.start_load()
        flood = subprocess.Popen(
            [BUILD / "bin" / "keelhold-flood", str(FLOOD_S), str(RATE), manner, *ports_of(cluster, ports)],
            stdout=subprocess.PIPE, text=True)
        stack.callback(flood.kill)
        wait_until("an alarm names the flooder", lambda: any(FLOODER in detail for detail in flood_alarms(cluster)))
        RebuildWatch(cluster).wait_for(range(cluster.replicas), times=1)
        cluster.position()  # by a gateway that is new
        assert flood.poll() is None, "all of that happened during the flood"
        reached = int(flood.communicate(timeout=PATIENCE_S)[0])
        report = load.finish()
        print(f"{reached} connections a second at each port: {report}")
        assert reached >= 0.95 * RATE
        assert not any(seat["resumes"] for seat in cluster.seats()), "no lease ran out"
        cluster.verify()
