"""Killing and pausing processes under load may cost time, never a right answer."""

import pytest

from harness import PATIENCE_S, paused, wait_until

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
    # Its warden stays paused throughout, so that it cannot be replaced instead of catching up.
    with paused(cluster.seat_processes(seat)):
        cluster.wait_for_progress(1000)
        for n in range(epochs):
            cluster.rebuild(others[n % 3])
        replica.resume()
        with paused(cluster.seat_processes(others[0])):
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


@both_sizes
@pytest.mark.parametrize("with_leader", [False, True], ids=["followers", "with-leader"])
def test_more_than_f_stopped_answers_nothing_then_resumes(new_cluster, replicas, with_leader):
    cluster = new_cluster(replicas=replicas)
    load = cluster.start_load()
    stopped = ([cluster.leader()] * with_leader + cluster.followers())[:cluster.f + 1]
    gateway = ["--gateway", cluster.shape.spare_gateway(0)]
    with paused(cluster.seat_processes(*stopped)):
        assert "position" not in cluster.transfer(0, 1, 1, *gateway, "--timeout", 5)
        assert "position" not in cluster.json("balance", 0, *gateway, "--timeout", 5, check=False)
    cluster.wait_for_progress()
    # Of those ten seconds, the first may still see answers that were on their way.
    assert load.finish(all_answered=False)["longest_gap_ms"] > 5000
    cluster.verify()


def test_an_unknown_outcome_can_be_asked_about_later(cluster):
    load = cluster.start_load()
    with paused(cluster.seat_processes(0, 1)):
        cluster.run("balance", 0, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 1, check=False)
        load.finish(all_answered=False)
    unknown = [row for row in load.rows() if row.op == "transfer" and row.outcome == "unknown"]
    assert unknown
    # A record leaves out the reference, so an id that did settle answers with a conflict, and its position.
    told = {(row.gateway, row.id): cluster.json("transfer", row.a, row.b, row.amount, "--gateway", row.gateway,
                                                "--id", row.id, "--timeout", PATIENCE_S, check=False)
            for row in unknown[:5] + unknown[-5:]}
    cluster.verify()
    entries = [line.split(",") for line in (cluster.home / "journal").read_text().splitlines()]
    positions = {(int(gateway), int(id)): int(position) for position, gateway, id, *_ in entries}
    for transfer, said in told.items():
        if said["outcome"] == "void_id":
            assert transfer not in positions
        else:
            assert said["position"] == positions[transfer]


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
