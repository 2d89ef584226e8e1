"""Killing and pausing processes under load may cost time, never a right answer."""

import pytest

from harness import PATIENCE_S, holds_for, paused, wait_until

both_sizes = pytest.mark.parametrize("replicas", [4, 7])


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
    with paused(cluster.seat_processes(seat)):
        cluster.wait_for_progress(1000)
        for n in range(epochs):
            cluster.rebuild(others[n % 3])
    cluster.prove_that_it_votes(seat)
    assert replica.alive(), "it was replaced instead of catching up"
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


@both_sizes
@pytest.mark.parametrize("with_leader", [False, True], ids=["followers", "with-leader"])
def test_more_than_f_stopped_answers_nothing_then_resumes(new_cluster, replicas, with_leader):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    stopped = ([cluster.leader()] * with_leader + cluster.followers())[:cluster.f + 1]
    gateway = ["--gateway", cluster.shape.spare_gateway(0)]
    with paused(cluster.seat_processes(*stopped)):
        unknown = cluster.transfer(0, 1, 1, *gateway, "--timeout", 5)
        assert unknown["outcome"] == "unknown"
        holds_for(5, "no read is answered",
                  lambda: cluster.run("balance", 0, *gateway, "--timeout", 2, check=False).returncode != 0)
    cluster.wait_for_progress()
    assert "position" in cluster.transfer(0, 1, 1, *gateway, "--id", unknown["id"], "--timeout", PATIENCE_S)
    load.finish(all_answered=False)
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
