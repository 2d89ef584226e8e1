"""Replicas and vaults are replaced on schedule, and nothing outlives its lease."""

import time

import pytest

from harness import PATIENCE_S, Process, disks, holds_for, paused, stores, wait_until
from harness.attacker import Attacker
from harness.processes import families, paused_with_newcomers
from harness.rebuilds import KILL_SLACK_S, SHORT_PERIOD, RebuildWatch, lease_s, leased_processes

pytestmark = pytest.mark.any_version

soak = pytest.mark.soak


@pytest.mark.parametrize("replicas, times", [(4, 2), (7, 1), pytest.param(4, 15, marks=soak)])
def test_every_seat_is_rebuilt_on_schedule(new_cluster, replicas, times):
    cluster = new_cluster(replicas=replicas, rebuild_period=SHORT_PERIOD, history="1MB", segment_bits=8)
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.wait_for(range(replicas), times)
    load.finish()
    cluster.verify()


@pytest.mark.parametrize("replicas, times", [(4, 1), pytest.param(4, 3, marks=soak), pytest.param(7, 3, marks=soak)])
def test_rebuilds_go_on_with_f_seats_silent(new_cluster, replicas, times):
    cluster = new_cluster(replicas=replicas, rebuild_period=SHORT_PERIOD)
    silent = cluster.seat_processes(*range(replicas - cluster.f, replicas))
    watch = RebuildWatch(cluster, ignored_processes=silent)
    with paused_with_newcomers(silent):
        load = cluster.start_load()
        watch.wait_for(range(replicas - cluster.f), times)
        load.finish()
        cluster.verify()


@soak
def test_nothing_gets_older_than_twenty_minutes_with_a_hostile_seat_and_a_lost_host(new_cluster):
    """On the default schedule, for 42 minutes."""
    cluster = new_cluster(drill=True, history="1MB", segment_bits=8)
    load = cluster.start_load(rate=30)
    seat = cluster.seat(1)
    agent = next(host["agent_pid"] for host in seat["hosts"] if host["host"] == seat["vaults"][0]["host"])
    lost = families([agent])
    places, oldest_s, first_seen = set(), 0, {}

    def is_young():
        nonlocal oldest_s
        oldest_s = max([oldest_s] + [process.age_s() for process in leased_processes(cluster) - lost])
        # A restart makes a new process on the old disk, so each incarnation is timed too.
        for seat in cluster.seats():
            parts = [("replica", seat)] + [("vault", vault) for vault in seat["vaults"]]
            for name, part in parts + [(("door", door["door"]), door) for door in seat["doors"]]:
                if part["host"] != lost_host:
                    since = first_seen.setdefault((seat["seat"], name, part["incarnation"]), time.monotonic())
                    oldest_s = max(oldest_s, time.monotonic() - since)
                    places.add((seat["seat"], name))
        return oldest_s < 20 * 60

    lost_host = seat["vaults"][0]["host"]
    with paused(lost), Attacker(cluster, "--seat", 3, "--persist", "bad-state") as attacker:
        attacker.seat()
        holds_for(42 * 60, "everything is younger than 20 minutes", is_young, interval_s=2)
        assert {(seat, name) for seat in range(4) for name in ("replica", "vault", ("door", 0))} <= places
        for place in places:
            assert sum(seen[:2] == place for seen in first_seen) >= 3, f"{place} was not rebuilt twice"
        print(f"oldest: {oldest_s:.0f} s; {len(first_seen)} incarnations; {load.finish()}")
        cluster.verify()


def test_kill_first_rebuilds_too(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, kill_first=True)
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.wait_for(range(4), 1)
    load.finish()
    cluster.verify()


def test_a_hung_replica_is_replaced_without_its_help(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.look()
    hung = cluster.replica(3)
    hung.pause()
    watch.wait_for([3], 1, parts=["replica"])
    assert not hung.alive()
    load.finish()
    cluster.verify()


def test_a_process_dies_with_its_lease_when_its_warden_is_gone(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    load = cluster.start_load()
    seat = cluster.seat(3)
    with paused([cluster.warden(3)]):
        # Frozen, they cannot even end themselves.
        doomed = [Process.of(seat["pid"]), Process.of(seat["vaults"][0]["pid"])]
        for process in doomed:
            process.pause()
        wait_until("the agents have killed them", lambda: not any(process.alive() for process in doomed),
                   patience_s=lease_s(cluster) + KILL_SLACK_S - min(process.age_s() for process in doomed))
        cluster.wait_for_progress()
    cluster.prove_that_it_votes(3)
    load.finish()
    cluster.verify()


def test_no_disk_is_wiped_while_no_handover_can_commit(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    load = cluster.start_load()
    stopped = cluster.seat_processes(0, 1)
    watch = RebuildWatch(cluster, ignored_processes=stopped)
    lease = lease_s(cluster)
    with paused_with_newcomers(stopped):
        before = cluster.seat(3)
        holds_for(lease + KILL_SLACK_S, "the disk is kept",
                  lambda: watch.look() and not disks.is_empty(before["data_dir"]))
        wait_until("an alarm shows", lambda: cluster.seat(3)["alarms"])
        assert cluster.seat(3)["rebuilds"] == before["rebuilds"], "a restart is not a rebuild"
    cluster.wait_until_whole()
    cluster.wait_for_progress()
    wait_until("rebuilds resume", lambda: cluster.seat(3)["rebuilds"] > before["rebuilds"])
    load.finish(all_answered=False)
    cluster.verify()


def test_everything_off_for_longer_than_a_lease(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    load = cluster.start_load()
    wait_until("a handover has passed", lambda: (cluster.status()["epoch"] or 0) > 0)
    lease = lease_s(cluster)
    cluster.kill_everything()
    time.sleep(lease + KILL_SLACK_S)
    cluster.up()
    cluster.wait_for_progress()
    RebuildWatch(cluster).wait_for(range(4), 1)
    load.finish(all_answered=False)
    cluster.verify()


def test_gateways_that_slept_while_every_replica_was_replaced(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    watch = RebuildWatch(cluster)
    load = cluster.start_load(rate=20)
    with paused(load.processes()):
        watch.wait_for(range(4), 2, parts=["replica"])
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()


def test_history_that_takes_longer_than_a_period_to_scrub(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, history="10MB", scrub_rate="200KB", segment_bits=10)
    watch = RebuildWatch(cluster)
    preloaded = stores.objects_in(stores.store_of(cluster, 0))
    assert len(preloaded) > 100
    load = cluster.start_load()
    scrubbed = {}

    def rebuilt_twice():
        for seat in watch.look():
            assert stores.holds_all(stores.store_of(cluster, seat["seat"]), preloaded), f"seat {seat['seat']} lost an object"
            scrubbed.update({(seat["seat"], one["incarnation"]): one["scrubbed"] for one in seat["vaults"] if one["scrubbed"]})
        return all(watch.completed[seat, part] >= 2 for seat in range(4) for part in ("replica", "vault"))

    wait_until("every vault and replica is rebuilt twice", rebuilt_twice, 2 * PATIENCE_S)
    assert {seat for seat, _ in scrubbed} == {0, 1, 2, 3}
    assert max(scrubbed.values()) < 100, "no vault has had the time for a whole pass"
    load.finish()
    cluster.verify()
