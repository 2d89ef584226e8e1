"""Killing and pausing processes under load may cost time, never a right answer."""

import time

import pytest

from harness import PATIENCE_S, paused, wait_until

pytestmark = pytest.mark.any_version

both_sizes = pytest.mark.parametrize("replicas", [4, 7])
with_and_without_leader = pytest.mark.parametrize("with_leader", [False, True], ids=["followers", "with-leader"])


@both_sizes
def test_no_faults(new_cluster, replicas):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    cluster.wait_for_progress(600)
    load.finish()
    outcomes = {(row.op, row.outcome) for row in load.rows()}
    assert outcomes >= {("transfer", "ok"), ("transfer", "invalid"), ("transfer", "forbidden"), ("resend", "ok"),
                        ("transfer", "insufficient_funds"), ("balance", "ok"), ("statement", "ok")}
    cluster.verify()


@both_sizes
def test_leader_killed_again_and_again(new_cluster, replicas):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    for _ in range(3):
        seat = cluster.leader()
        rebuilds = cluster.seat(seat)["rebuilds"]
        cluster.replica(seat).kill()
        cluster.wait_for_progress()
        wait_until("the crash has brought a rebuild forward", lambda: cluster.seat(seat)["rebuilds"] > rebuilds)
        cluster.wait_until_whole()
    cluster.prove_that_it_votes(seat)
    load.finish()
    cluster.verify()


@both_sizes
def test_leader_paused_with_those_next_in_line(new_cluster, replicas):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    leader = cluster.leader()
    with paused(cluster.seat_processes(*[(leader + n) % replicas for n in range(cluster.f)])):
        cluster.wait_for_progress(200)
    cluster.prove_that_it_votes(leader)
    load.finish()
    cluster.verify()


def test_every_request_is_answered_while_a_seat_stays_away(cluster):
    load = cluster.start_load()
    with paused(cluster.seat_processes(cluster.leader())):
        cluster.wait_for_progress(600)
        load.finish()
        cluster.verify()


@pytest.mark.parametrize("epochs", [0, 2, pytest.param(15, marks=pytest.mark.soak)])
def test_follower_paused_for_long_catches_up(cluster, epochs):
    load = cluster.start_load()
    seat = cluster.followers()[0]
    replica = cluster.replica(seat)
    others = [other for other in range(4) if other != seat]
    # Its warden stays paused throughout, so that it cannot be replaced instead of catching up.
    with paused(processes := cluster.seat_processes(seat)):
        cluster.wait_for_progress(1000)
        for n in range(epochs):
            cluster.rebuild(others[n % 3])
        for process in [replica, *(one for one in processes if "\0witness\0" in one.command())]:
            process.resume()
        with paused(cluster.seat_processes(others[0])):
            cluster.wait_for_progress()
    cluster.prove_that_it_votes(seat)
    assert replica.alive(), "it was replaced instead of catching up"
    load.finish()
    cluster.verify()


def test_a_replica_without_its_agent_outlasts_a_stall_of_its_witnesses(cluster):
    load = cluster.start_load()
    seat, other, _ = cluster.followers()
    processes, others = cluster.seat_processes(seat), cluster.seat_processes(other)
    witnesses = {one for one in processes if "\0witness\0" in one.command()}
    with paused(processes - witnesses - {cluster.replica(seat)}):
        with paused(witnesses):
            time.sleep(3)  # longer than a replica waits before it dials a witness again
        with paused(others):
            cluster.wait_for_progress()
    load.finish()
    cluster.verify()


@both_sizes
def test_everything_killed_at_once(new_cluster, replicas):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    for _ in range(3):
        cluster.kill_everything()
        cluster.up()
        cluster.wait_for_progress(100)
    cluster.wait_until_whole()
    load.finish(all_answered=False)
    cluster.verify()


@pytest.mark.parametrize("count", [2, 4])
def test_more_than_f_replicas_killed_come_back_unaided(cluster, count):
    load = cluster.start_load()
    for replica in [cluster.replica(seat) for seat in range(count)]:
        replica.kill()
    cluster.wait_until_whole()
    cluster.wait_for_progress()
    load.finish(all_answered=False)
    cluster.verify()


def more_than_f(cluster, with_leader):
    return cluster.seat_processes(*([cluster.leader()] * with_leader + cluster.followers())[:cluster.f + 1])


@both_sizes
@with_and_without_leader
def test_more_than_f_stopped_answers_nothing_then_resumes(new_cluster, replicas, with_leader):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    gateway = ["--gateway", cluster.shape.spare_gateway(0)]
    with paused(more_than_f(cluster, with_leader)):
        began = time.monotonic()
        said = cluster.transfer(0, 1, 1, *gateway, "--timeout", 5)
        assert "position" not in said and "never will be" in said["error"]
        assert "position" not in cluster.json("balance", 0, *gateway, "--timeout", 5, check=False)
        paused_s = time.monotonic() - began
    cluster.wait_for_progress()
    # The first second may still see answers that were on their way.
    load.finish(all_answered=False)
    # A resend is answered from the journal, with no ordering. It may only repeat what was sent before the stop.
    answered = [row for row in load.rows() if row.outcome != "unknown"]
    times = sorted(int(row.done_us) for row in answered if row.op != "resend")
    stopped, resumed = max(zip(times, times[1:]), key=lambda gap: gap[1] - gap[0])
    assert (resumed - stopped) / 1000 > max(5000, (paused_s - 1) * 1000)
    sent_later = {(row.gateway, row.id) for row in answered if row.op == "transfer" and int(row.sent_us) > stopped}
    assert not any((row.gateway, row.id) in sent_later for row in answered if stopped + 1e6 < int(row.done_us) < resumed)
    cluster.verify()


@both_sizes
@with_and_without_leader
def test_what_bench_gave_up_on_is_paid_at_most_once(new_cluster, replicas, with_leader):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    with paused(more_than_f(cluster, with_leader)):
        cluster.run("balance", 0, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 1, check=False)
        load.finish(all_answered=False)
    unknown = [row for row in load.rows() if row.op == "transfer" and row.outcome == "unknown"]
    assert len(unknown) >= 20
    cluster.verify()


@pytest.mark.soak
@both_sizes
def test_one_fault_after_another(new_cluster, replicas):
    cluster = new_cluster(replicas=replicas, rebuild_period="20s")
    load = cluster.start_load()
    for round_number in range(40):
        seat = cluster.leader() if round_number % 3 else cluster.followers()[-1]
        if round_number % 2:
            cluster.replica(seat).kill()
        else:
            with paused(cluster.seat_processes(seat)):
                cluster.wait_for_progress(200)
        cluster.wait_for_progress(100)
        cluster.wait_until_whole()
    load.finish()
    cluster.verify()
