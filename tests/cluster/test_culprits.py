"""Under load, `status`, the metrics and the console name the seat or member that is in trouble, and no other."""

import threading
import time
from contextlib import contextmanager

import pytest

from harness import PATIENCE_S, Shape, holds_for, paused, wait_until
from harness.alarms import begins_and_ends
from harness.attacker import Attacker
from harness.console import Console, in_chromium

CULPRITS = {"disk_slow", "link_lossy", "member_flooding", "replica_lagging", "replica_starved", "replica_unreached"}
NAMED_WITHIN_S = 15
PEAK_RATE = 30_000
PEAK_SHAPE = Shape(accounts=200_000, gateways=6000, institutions=300, opening_balance=10**6)


def named(cluster, names=CULPRITS):
    status = cluster.status()
    found = {(alarm["name"], "seat", seat["seat"]) for seat in status["seats"] for alarm in seat["alarms"]}
    found |= {(alarm["name"], "member", alarm["member"]) for alarm in status["alarms"]}
    return {one for one in found if one[0] in names}


@contextmanager
def mostly_paused(processes):
    ending = threading.Event()

    def stutter():
        while not ending.wait(0.05):
            with paused(processes):
                ending.wait(0.45)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        ending.set()
        thread.join()


@contextmanager
def bad_uplink(cluster, seat, delay_ms=0, loss=0.0):
    cluster.set_network(2 * delay_ms, loss, [seat])
    yield
    cluster.set_network(0)


class Operator:
    def __init__(self, cluster, console, page, patience_s):
        self.cluster, self.console, self.page, self.patience_s = cluster, console, page, patience_s

    def sees(self, name, kind, *culprits):
        began, expected = time.monotonic(), {(name, kind, culprit) for culprit in culprits}

        def all_are_named():
            found = named(self.cluster, {name})
            assert found <= expected
            return found == expected

        wait_until(f"status says {expected}", all_are_named, self.patience_s)
        print(f"{name} after {time.monotonic() - began:.1f} s")
        for culprit in culprits:
            wait_until("a metric says so", lambda: f'keelhold_alarm{{{kind}="{culprit}",name="{name}"}}' in self.console.metrics())
            wait_until("the headline says so", lambda: f"{kind} {culprit} " in self.page.text("#health"))
            wait_until("the page lists it", lambda: f"{kind.title()} {culprit}\n{name}" in self.page.text("#alarms"))
        self.page.browser.save_screenshot(str(self.cluster.home / f"{name}.png"))


@contextmanager
def watching(cluster, patience_s):
    with Console(cluster) as console, in_chromium(console.url) as page:
        yield Operator(cluster, console, page, patience_s)
        assert page.browser.get_log("browser") == []


def test_a_flooder_a_slow_disk_a_lossy_link_and_a_starved_replica_are_named(troubled_cluster):
    cluster = troubled_cluster(slow_disks=[1], sites=True, drill=True, doors=1, shape=Shape(gateways=40))
    with watching(cluster, PATIENCE_S) as operator:
        with begins_and_ends("member_flooding", cluster, None, Attacker(cluster, "--institution", 2, "flood")):
            operator.sees("member_flooding", "member", 2)
        load = cluster.start_load()
        with cluster.slow_syncs([1], 500), begins_and_ends("link_lossy", cluster, 2, bad_uplink(cluster, 2, loss=0.03)):
            operator.sees("disk_slow", "seat", 1)
            wait_until("the lossy seat alone is named", lambda: named(cluster, {"link_lossy"}) == {("link_lossy", "seat", 2)})
            wait_until("the page says that payments wait", lambda: operator.page.text("#health").startswith("Slowed: "))
        with mostly_paused([cluster.replica(3)]):
            operator.sees("replica_starved", "seat", 3)
        load.finish()


@pytest.mark.soak
def test_at_peak_nobody_is_named_without_trouble(troubled_cluster):
    """No seat has the harness's slow disk, which is much slower than a real one even when it adds no delay."""
    cluster = troubled_cluster(sites=True, drill=True, doors=1, shape=PEAK_SHAPE)
    load = cluster.start_load(rate=PEAK_RATE)

    def nobody_is_named():
        assert named(cluster) == set(), cluster.run("status").stdout
        return True

    for seat in range(4):
        cluster.run("rebuild", "--seat", seat)
        holds_for(15, "nobody is named", nobody_is_named)
    assert "1 more seat can be lost before payments stop\n" in cluster.run("status").stdout
    load.finish()


@pytest.mark.soak
def test_at_peak_each_trouble_is_named_in_time(troubled_cluster):
    cluster = troubled_cluster(slow_disks=[1], sites=True, drill=True, doors=1, shape=PEAK_SHAPE)
    load = cluster.start_load(rate=PEAK_RATE)

    def calm():
        wait_until("the alarms end", lambda: not named(cluster))

    with watching(cluster, NAMED_WITHIN_S) as operator:
        calm()
        with cluster.slow_syncs([1], 200):
            operator.sees("disk_slow", "seat", 1)
        calm()
        with bad_uplink(cluster, 2, loss=0.01):
            operator.sees("link_lossy", "seat", 2)
        calm()
        with mostly_paused([cluster.replica(0), cluster.replica(3)]):
            operator.sees("replica_starved", "seat", 0, 3)
            assert operator.page.text("#health").startswith("Slowed: ")
        calm()
        with bad_uplink(cluster, 2, delay_ms=2400):
            operator.sees("replica_lagging", "seat", 2)
        calm()
        load.finish()
        with Attacker(cluster, "--institution", 2, "flood"):
            operator.sees("member_flooding", "member", 2)
        cluster.power_off(3)
        wait_until("no seat is to spare", lambda: cluster.status()["spare_seats"] == 0, NAMED_WITHIN_S)
