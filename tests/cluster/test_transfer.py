"""`keelhold transfer` pays once, also if it is killed or gets no answer and is run again."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import pytest

from harness import PATIENCE_S, paused, wait_until
from harness.gateway import exported
from harness.programs import KEELHOLD, from_json

FLAGS = ["--gateway", 0, "--timeout", PATIENCE_S]


def spent(cluster):
    return cluster.shape.opening_balance - cluster.json("balance", 0, "--timeout", PATIENCE_S)["balance"]


def notes(cluster):
    return [path for path in (cluster.dir / "gateways").glob("untold-*") if not path.suffix]


@contextmanager
def about_to_send(cluster, amounts, timeout_s=PATIENCE_S):
    """Runs that have met the cluster and noted their keys, and are then stopped."""
    stop = ["strace", "-f", "-o", "/dev/null", "-e", "inject=renameat,renameat2:signal=STOP"]
    command = [*stop, KEELHOLD, "transfer", "--dir", cluster.dir, "--gateway", "0", "--timeout", str(timeout_s), "--json"]
    runs = [
        subprocess.Popen([*command, "0", "1", str(amount)], stdout=subprocess.PIPE, text=True, start_new_session=True)
        for amount in amounts
    ]
    try:
        wait_until("each has noted its key", lambda: len(notes(cluster)) == len(runs))
        yield runs
    finally:
        for run in runs:
            if run.poll() is None:
                os.killpg(run.pid, signal.SIGKILL)
            run.communicate()


def test_a_repeat_of_a_killed_run_pays_once_and_says_so(cluster):
    """W92."""
    cluster.run("transfer", 0, 1, 5, *FLAGS)
    with about_to_send(cluster, [70]):
        pass
    assert spent(cluster) == 5
    with paused(cluster.seat_processes(0, 1)):
        said = cluster.json("transfer", 0, 1, 70, "--gateway", 0, "--timeout", 0.5, check=False)
    assert said["earlier"]["outcome"] == "unknown"
    said = cluster.run("transfer", 0, 1, 70, *FLAGS, check=False)
    assert said.returncode != 0 and "nothing new was sent" in said.stderr and "id 2, which is ok" in said.stderr
    assert spent(cluster) == 75
    cluster.run("transfer", 0, 1, 70, *FLAGS)
    assert spent(cluster) == 145 and not notes(cluster)


def test_a_damaged_note_is_not_taken_for_another_key(cluster):
    with about_to_send(cluster, [70]):
        [note] = notes(cluster)
    text = note.read_text()
    note.write_text(text[:35] + ("0" if text[35] != "0" else "1") + text[36:])
    assert "damaged" in cluster.run("transfer", 0, 1, 70, *FLAGS, check=False).stderr
    assert spent(cluster) == 0


def test_a_uuid_of_the_callers_own_pays_once(cluster):
    def key(ahead_s):
        date = f"{int((time.time() + ahead_s) * 1000):012x}"
        return f"{date[:8]}-{date[8:]}-7000-8000-000000000001"

    named = ["--id", key(0), *FLAGS]
    assert cluster.json("transfer", 0, 1, 7, *named) == cluster.json("transfer", 0, 1, 7, *named)
    assert cluster.json("transfer", 0, 1, 8, *named, check=False)["outcome"] == "id_conflict"
    assert "minute ahead" in cluster.run("transfer", 0, 1, 9, "--id", key(3600), *FLAGS, check=False).stderr
    assert spent(cluster) == 7


@pytest.mark.parametrize("replicas", [4, 7])
@pytest.mark.parametrize("with_leader", [False, True], ids=["followers", "with-leader"])
@pytest.mark.parametrize("count", [5, pytest.param(20, marks=pytest.mark.soak)])
def test_an_unknown_outcome_can_be_asked_about_later(new_cluster, replicas, with_leader, count):
    cluster = new_cluster(replicas=replicas)
    seats = ([cluster.leader()] if with_leader else []) + cluster.followers()
    amounts = [*range(1, count), 10**9]

    def has_ended(run):
        with suppress(ProcessLookupError):
            os.killpg(run.pid, signal.SIGCONT)
        return run.poll() is not None

    with about_to_send(cluster, amounts, 10) as runs, paused(cluster.seat_processes(*seats[: (replicas + 2) // 3])):
        waiting = set(runs)
        wait_until("they give up", lambda: waiting.difference_update([*filter(has_ended, waiting)]) or not waiting)
        unknown = [from_json(run.stdout.read()) for run in runs]
    assert {said["outcome"] for said in unknown} == {"unknown"}
    wait_until("one that was in a lane executes", lambda: spent(cluster) > 0)

    def ask_again(amount, name):
        return cluster.json("transfer", 0, 1, amount, "--id", name, *FLAGS, check=False)

    told = []
    for said in unknown:
        verdict = ask_again(said["amount"], said["id"])
        told.append(list(map(str, (verdict["position"], 0, verdict["id"], 0, 1, said["amount"], verdict["outcome"]))))
        assert verdict["outcome"] == ("ok" if said["amount"] < 10**9 else "insufficient_funds")
        assert verdict == ask_again(said["amount"], said["id"]) == ask_again(said["amount"], verdict["id"])
        assert {ask_again(count, name)["outcome"] for name in (said["id"], verdict["id"])} == {"id_conflict"}
    assert spent(cluster) == sum(range(count)) and not notes(cluster)
    assert sorted(exported(cluster)) == sorted(told)
