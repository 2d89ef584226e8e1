"""Ordinary trouble under load: overload, lossy links, slow disks and lost machines. `-s` prints each play's table.

Every play is judged: all rows are answered, and each answer is true to the journal. Those with `peak` in their names also
assert speed, so they need a quiet machine of 32 cores."""

import os
from contextlib import contextmanager
from itertools import count

import pytest

from harness import Shape
from harness.known_bug import expect, known_bug
from harness.play import Play
from harness.trouble import FOR_EVER

pytestmark = pytest.mark.soak

LIGHT_RATE, LIGHT = 2000, Shape(200_000, 400, 40, 500_000)
PEAK_RATE, PEAK = 30_000, Shape(2_000_000, 6000, 40, 500_000)
SEGMENT_BITS = 16
EVERY_SEAT = range(4)
# docs/internals/protocol.md has the longest delay that f faulty seats can cause, and gateway.md that of finding another door.
LONGEST_DELAY_MS = 1600 + 2000


@pytest.fixture
def start(troubled_cluster, request):
    """start(shape, rate, seconds, the cluster's keywords...) returns a cluster and its play."""

    def begin(shape, rate, seconds, **options):
        cluster = troubled_cluster(shape=shape, doors=1, segment_bits=SEGMENT_BITS, **options)
        play = Play(cluster, rate, seconds)
        request.addfinalizer(play.bench.kill)
        return cluster, play

    return begin


@contextmanager
def only_on(cores):
    usual = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, usual)


def has_cleared(phase):
    return phase.waiting_at_end < phase.offered_per_s / 2


def capacity_of(cluster):
    """The highest rate, in steps of a quarter, at which p99 stays under a second."""
    for step in count():
        rate = 20_000 * 1.25**step
        if cluster.json("bench", "--rate", rate, "--seconds", 4, "--record", cluster.home / f"{step}.record")["p99_ms"] > 1000:
            return rate / 1.25


@known_bug("S370")
def test_an_overload_beyond_the_peak_of_four_cores_clears_by_itself(troubled_cluster, request):
    cores = sorted(os.sched_getaffinity(0))
    with only_on(cores[:4]):
        cluster = troubled_cluster(shape=Shape(200_000, 1000, 40, 500_000), doors=1, segment_bits=SEGMENT_BITS)
    with only_on(cores[4:]):
        capacity = capacity_of(cluster)
        play = Play(cluster, LIGHT_RATE, 92, "--surge-rate", 2.5 * capacity, "--surge-from", 2, "--surge-seconds", 30)
    request.addfinalizer(play.bench.kill)
    play.phase("calm", 2)
    surge = [play.phase(f"2.5 times {capacity:.0f}", 10) for _ in range(3)]
    after = [play.phase("after", 10) for _ in range(6)]
    play.judge()
    assert play.report["sends"] < 1.2 * play.report["offered"]
    assert has_cleared(after[-1])
    expect(all(phase.answered_per_s >= 0.9 * capacity or has_cleared(phase) for phase in surge + after),
           "90% of capacity settles while a backlog lasts")


def test_peak_is_carried_between_distant_seats_that_lose_packets(network, start):
    # Like Debian's default, cubic, it halves its rate at a loss. No other such can be a namespace's default.
    with open("/proc/sys/net/ipv4/tcp_congestion_control", "w") as of_this_namespace:
        of_this_namespace.write("reno")
    cluster, play = start(PEAK, PEAK_RATE, 55, sites=True)
    cluster.set_network(30)
    play.phase("the seats move apart", 5)
    distant = []
    for loss, seconds in (0, 12), (0.001, 12), (0.01, 22):
        cluster.set_network(30, loss)
        distant.append(play.phase(f"30 ms, {loss:.1%} lost", seconds))
    cluster.set_network(0)
    after = play.phase("after", 4)
    play.judge()
    assert all(phase.p99_ms <= 700 and has_cleared(phase) for phase in [*distant, after])


def test_peak_is_carried_with_one_seat_lost_and_anothers_disk_slow(start):
    cluster, play = start(PEAK, PEAK_RATE, 50, slow_disks=[1])
    cluster.power_off(3)
    play.phase("seat 3 is lost", 6)
    with cluster.slow_syncs([1], 50):
        play.phase("and seat 1's syncs take 50 ms more", 8)
    with cluster.slow_syncs([1], 200):
        play.phase("200 ms more", 10)
        slow = play.phase("the same, later", 20)
    after = play.phase("after", 6)
    play.judge()
    assert slow.answered_per_s >= 0.95 * slow.offered_per_s and slow.p99_ms < 20 * 200
    assert slow.leader_changes == 0 and has_cleared(after)


def test_a_far_and_lossy_network_lets_a_seat_be_rebuilt(start):
    cluster, play = start(LIGHT, LIGHT_RATE, 80, sites=True)
    for round_trip_ms, loss in (0, 0.01), (80, 0), (80, 0.01):
        cluster.set_network(round_trip_ms, loss)
        play.phase(f"{round_trip_ms} ms, {loss:.0%} lost", 12)
    cluster.rebuild(cluster.followers()[0])
    play.phase("the same, and a rebuild", 34)
    cluster.set_network(0)
    after = play.phase("after", 10)
    play.judge()
    assert all(phase.p99_ms < LONGEST_DELAY_MS for phase in play.phases) and has_cleared(after)


def test_one_seats_slow_or_hung_disk_holds_up_nobody(start):
    cluster, play = start(LIGHT, LIGHT_RATE, 85, slow_disks=EVERY_SEAT)
    for milliseconds in 50, 200, 500:
        with cluster.slow_syncs([cluster.leader()], milliseconds):
            play.phase(f"the leader's syncs take {milliseconds} ms more", 10)
    with cluster.slow_syncs([0], 200):
        cluster.run("rebuild", "--seat", 0)
        play.phase("seat 0 is rebuilt at 200 ms more", 30)
    with cluster.slow_syncs([1], FOR_EVER):
        play.phase("seat 1's syncs hang", 15)
    play.phase("after", 10)
    play.judge()
    assert all(phase.max_ms < LONGEST_DELAY_MS for phase in play.phases)


def test_with_one_seat_lost_the_worse_trouble_of_another_passes(start):
    cluster, play = start(LIGHT, LIGHT_RATE, 110, slow_disks=[1])
    cluster.power_off(3)
    play.phase("seat 3 is lost", 5)
    afterwards = []
    for name, trouble in {"syncs take 500 ms more": cluster.slow_syncs([1], 500), "one core, and 4 busy loops": cluster.starved(1, 4),
                          "syncs hang": cluster.slow_syncs([1], FOR_EVER)}.items():
        with trouble:
            play.phase(f"and in seat 1: {name}", 12)
        afterwards.append(play.phase("after", 23))
    play.judge()
    assert all(map(has_cleared, afterwards))


@pytest.mark.parametrize("milliseconds", [200, 500, 2500])
def test_a_dead_leader_is_replaced_once_when_every_disk_is_slow(start, milliseconds):
    cluster, play = start(LIGHT, LIGHT_RATE, 105, slow_disks=EVERY_SEAT)
    with cluster.slow_syncs(EVERY_SEAT, milliseconds):
        play.phase(f"all syncs take {milliseconds} ms more", 20)
        cluster.replica(cluster.leader()).kill()
        leaderless = play.phase("and the leader's replica is killed", 60)
    after = play.phase("after", 25)
    play.judge()
    assert leaderless.leader_changes <= 2 and leaderless.answered_per_s > leaderless.offered_per_s / 2 and has_cleared(after)


def test_losses_one_after_another(start):
    cluster, play = start(LIGHT, LIGHT_RATE, 115)
    for door in cluster.playing(cluster.followers()[0], "door"):
        door.kill()
    within_f = [play.phase("a door is killed", 10)]
    with cluster.starved(cluster.leader(), 4):
        within_f.append(play.phase("the leader's seat has one core, and 4 busy loops", 15))
    play.phase("after", 5)
    cluster.power_off(*EVERY_SEAT)
    play.phase("everything is off", 10)
    cluster.power_on(*EVERY_SEAT)
    cold = play.phase("cold start", 45)
    cluster.power_off(lost := cluster.leader())
    within_f.append(play.phase("the leader's seat is lost for good", 10))
    cluster.run("rebuild", "--seat", (lost + 1) % 4)
    last = play.phase("and another seat is rebuilt", 20)
    play.judge()
    assert all(phase.max_ms < LONGEST_DELAY_MS for phase in within_f) and has_cleared(cold) and has_cleared(last)


def test_scheduled_rebuilds_go_on_after_a_long_outage_and_a_lost_seat(start):
    cluster, play = start(LIGHT, LIGHT_RATE, 290, rebuild_period="40s")
    play.phase("scheduled rebuilds", 50)
    cluster.power_off(*EVERY_SEAT)
    play.phase("everything is off", 120)
    cluster.power_on(*EVERY_SEAT)
    cold = play.phase("cold start", 60)
    cluster.power_off(2)
    rebuilds = cluster.seat(0)["rebuilds"]
    last = play.phase("seat 2 is lost for good", 60)
    assert cluster.seat(0)["rebuilds"] > rebuilds
    play.judge()
    assert has_cleared(cold) and has_cleared(last)
