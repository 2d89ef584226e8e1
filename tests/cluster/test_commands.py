"""The command line does what it says, and says clearly when it cannot."""

import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KEELHOLD, PATIENCE_S, Cluster, Row, Shape, keelhold, wait_until

COMMANDS = ["up", "down", "status", "rebuild", "transfer", "balance", "statement", "bench", "audit", "attack"]
HEADER = Shape().header() + "\n"


def assert_refused(result):
    """One clear line and an exit code; not a crash."""
    assert 0 < result.returncode < 126, result
    assert len(result.stderr.splitlines()) == 1, result
    if "--json" in result.args:
        assert isinstance(json.loads(result.stdout), dict), result


def assert_no_verdicts(cluster):
    report = cluster.json("audit")
    assert report["settled"] == report["declined"] == 0


@pytest.mark.parametrize("command", COMMANDS)
def test_help_and_unknown_flags(command, tmp_path):
    assert "--dir" in keelhold(command, "--help").stdout
    assert_refused(keelhold(command, "--dir", tmp_path, "--nonsense", check=False))


@pytest.mark.parametrize("arguments", [
    "status", "audit", "balance 0", "statement 0", "transfer 0 1 5", "rebuild --seat 0", "bench --rate 1 --seconds 1",
])
@pytest.mark.parametrize("genesis", [None, b"", b"\xff" * 300], ids=["missing", "empty", "garbage"])
def test_a_directory_that_is_no_cluster(arguments, genesis, tmp_path):
    if genesis is not None:
        (tmp_path / "genesis").write_bytes(genesis)
    assert_refused(keelhold(*arguments.split(), "--dir", tmp_path, "--json", check=False))


@pytest.mark.parametrize("flags", [
    "--replicas 0", "--replicas 3", "--replicas 5", "--replicas -4", "--replicas four", "--accounts 0",
    f"--accounts {2**63}",
    "--institutions 0", "--opening-balance -1", f"--accounts 4 --opening-balance {2**62}", "--history lots",
    "--rebuild-period soon", "--rebuild-period 0s", "--rebuild-period 1s", "--rebuild-period 20m",
])
def test_up_refuses_settings_that_cannot_work(flags, scratch, request):
    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)
    assert_refused(cluster.run("up", "--detach", *flags.split(), check=False))
    assert not cluster.processes()
    assert not (cluster.dir / "genesis").exists()


def test_bad_requests_move_nothing(cluster):
    for arguments in ["transfer 0 1 -5", "transfer 0 1 1.5", f"transfer 0 1 {2**64}", "transfer 0 1",
                      "transfer 0 1 5 --gateway 16", "transfer 0 1 5 --reference " + "x" * 40, "balance x",
                      "rebuild --seat 4", "bench", "bench --rate 10", "bench --trace /nowhere",
                      "bench --rate 10 --seconds 1 --record /nowhere/record", "audit --export /nowhere/journal"]:
        assert_refused(cluster.run(*arguments.split(), "--json", check=False))
    assert_no_verdicts(cluster)


def test_bad_traces_move_nothing(cluster):
    for trace in ["", "0,0,transfer,0,1,5\n", HEADER.replace("v1", "v2"),
                  HEADER + "0,0,steal,0,1,5\n", HEADER + "0,0,transfer,0\n", HEADER + "0,16,transfer,0,1,5\n",
                  HEADER + "0,0,transfer,0,1,-5\n", HEADER + f"0,0,transfer,0,1,{2**64}\n",
                  HEADER + "0,0,resend,1,0,0\n", HEADER + "9,0,balance,0,0,0\n8,0,balance,0,0,0\n",
                  HEADER + "\0" * 100_000]:
        assert_refused(cluster.run("bench", "--trace", "-", "--json", input=trace, check=False))
    assert_no_verdicts(cluster)


def test_a_trace_of_another_ledger_moves_nothing(cluster):
    for other in Shape(accounts=7), Shape(gateways=17), Shape(institutions=3), Shape(opening_balance=5):
        trace = other.header() + "\n0,0,transfer,0,1,5\n"
        assert_refused(cluster.run("bench", "--trace", "-", input=trace, check=False))
    assert_no_verdicts(cluster)


def test_status_has_the_promised_fields(cluster):
    cluster.wait_until_whole()
    status = cluster.status()
    assert status["epoch"] == 0 and status["leader"] in range(4)
    assert [seat["seat"] for seat in status["seats"]] == [0, 1, 2, 3]
    for seat in status["seats"]:
        assert {"incarnation", "pid", "variant", "host", "data_dir", "age_s", "voting", "rebuilds",
                "last_rebuild_s", "history_bytes", "history_complete"} <= seat.keys()
        assert cluster.replica(seat["seat"]).program() == "keelhold-replica"
        assert seat["next_rebuild_s"] < seat["lease_left_s"] <= 20 * 60
    assert len({seat["variant"] for seat in status["seats"]}) == 4


def test_transfer_balance_and_statement(cluster):
    first, second = cluster.transfer(0, 1, 300), cluster.transfer(1, 0, 50)
    assert (first["outcome"], second["outcome"]) == ("ok", "ok")
    assert cluster.transfer(0, 1, 751)["outcome"] == "insufficient_funds"
    assert cluster.transfer(0, 1, 1, "--gateway", 1)["outcome"] == "forbidden"
    assert cluster.json("balance", 0)["balance"] == 750
    listed = cluster.json("statement", 0)["transfers"]
    assert [(t["position"], t["amount"]) for t in listed] == [(second["position"], 50), (first["position"], 300)]
    assert_refused(cluster.run("balance", 0, "--gateway", 1, check=False))
    assert_refused(cluster.run("balance", 200, check=False))
    cluster.verify()


def test_the_first_outcome_that_applies(cluster):
    most = 2**64 - 1
    cases = {(200, 1, 5): "invalid", (0, most, 5): "invalid", (1, 2, 0): "invalid", (1, 1, 5): "invalid",
             (1, 2, most): "forbidden", (0, 1, most): "insufficient_funds", (0, 1, 2**63): "insufficient_funds",
             (0, 1, 1001): "insufficient_funds", (4, 1, 1000): "ok"}
    rows = cluster.ask([Row(0, 0, "transfer", *case) for case in cases])
    assert {(row.a, row.b, row.amount): row.outcome for row in rows} == cases
    cluster.verify()


def test_an_id_has_one_verdict_for_ever(cluster):
    paid, declined = cluster.transfer(0, 1, 600), cluster.transfer(0, 1, 600)
    assert (paid["outcome"], declined["outcome"]) == ("ok", "insufficient_funds")
    cluster.transfer(1, 0, 1500)
    # Far enough back that only the vaults know, and from before a restart.
    cluster.ask([Row(n * 500, 2, "transfer", 2, 6, 1) for n in range(3000)])
    cluster.down()
    cluster.up()
    for first in paid, declined:
        again = cluster.transfer(0, 1, 600, "--gateway", first["gateway"], "--id", first["id"])
        assert (again["outcome"], again["position"]) == (first["outcome"], first["position"])
        assert_refused(cluster.run("transfer", 0, 1, 7, "--gateway", first["gateway"], "--id", first["id"],
                                   check=False))
    assert cluster.json("balance", 0)["balance"] == 1900
    cluster.verify()


def test_a_payroll_file_of_many_calls(new_cluster):
    cluster = new_cluster(shape=Shape(opening_balance=15_000))
    payroll = [Row(0, 0, "transfer", 0, 1 + n % 199, 1) for n in range(20_000)]
    rows = cluster.ask(payroll + [Row(1, 0, "resend", depth) for depth in (1, 10_000, 20_000)])
    assert sum(row.op == "transfer" and row.outcome == "ok" for row in rows) == 15_000
    [statement] = cluster.ask([Row(0, 0, "statement", 0, 1000)])
    assert len(statement.value.split(";")) == 1000
    cluster.verify()


def test_parts_of_one_load_add_up_to_it(cluster):
    def offer(part):
        # A directory of its own, as on another machine.
        directory = cluster.home / f"machine{part}"
        shutil.copytree(cluster.dir / "keys", directory / "keys")
        shutil.copy(cluster.dir / "genesis", directory)
        return keelhold("bench", "--dir", directory, "--json", "--rate", 100, "--seconds", 2, "--start-at", start,
                        "--parts", 3, "--part", part, "--record", cluster.home / f"part{part}.record")

    start = int(time.time()) + 8
    with ThreadPoolExecutor(3) as pool:
        reports = [json.loads(result.stdout) for result in pool.map(offer, range(3))]
    assert all(report["answered"] > 0 for report in reports)
    assert sum(report["answered"] for report in reports) == 200
    cluster.verify()


def test_the_built_in_workload(cluster):
    report = cluster.json("bench", "--rate", 100, "--seconds", 3, "--record", cluster.home / "built-in.record")
    assert {"seconds", "per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_gateway_p99_ms",
            "longest_gap_ms"} <= report.keys()
    assert report["sends"] >= report["answered"] == report["offered"] > 0 == report["unknown"]
    cluster.verify()


def test_bench_accounts_for_every_row_and_for_the_sampled_waits(cluster):
    rows = [f"{at_ms * 1000},{at_ms % 2},transfer,{at_ms % 2},7,1" for at_ms in range(300)]
    rows += ["300000,2,balance,2,0,0"] + 5 * ["300000,3,transfer,3,7,1"]
    report = json.loads(cluster.run("bench", "--trace", "-", "--json", input=HEADER + "\n".join(rows) + "\n").stdout)
    assert {member["member"]: member["rows"] for member in report["members"]} == {0: 150, 1: 150, 2: 1, 3: 5}
    assert {kind: waits["rows"] for kind, waits in report["kinds"].items()} == {"transfer": 300, "balance": 1, "batch": 5}
    assert report["lag_p50_ms"] <= report["lag_p99_ms"] <= report["longest_lag_ms"] <= report["max_ms"]

    report = cluster.json("bench", "--rate", 300, "--seconds", 3)
    stages = {stage["stage"]: stage for stage in report["stages"]}
    assert 0 < report["traced"] < report["answered"] and stages["batch_sync"]["mean_ms"] > 0
    means, slowest = (sum(stage[name] for stage in stages.values()) for name in ("mean_ms", "slowest_mean_ms"))
    assert means <= slowest + 0.1 and slowest <= report["max_ms"] + 0.1


def test_down_leaves_nothing_and_up_loses_nothing(cluster):
    cluster.start_load().finish()
    started = cluster.processes()
    cluster.down()
    assert not cluster.processes() and not any(process.alive() for process in started)
    assert_refused(cluster.run("status", "--json", check=False))
    cluster.up()
    cluster.start_load().finish()
    cluster.verify()


def test_up_twice_harms_nothing(cluster):
    cluster.transfer(0, 1, 5)
    started = cluster.processes()
    cluster.run("up", "--detach", check=False)
    assert cluster.processes() == started
    cluster.down()
    assert_refused(cluster.run("up", "--detach", "--accounts", 999, check=False))
    cluster.up()
    cluster.verify()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM], ids=lambda ending: ending.name)
def test_ending_up_in_the_foreground_leaves_nothing(ending, cluster):
    cluster.down()
    with subprocess.Popen([KEELHOLD, "up", "--dir", cluster.dir], stdin=subprocess.DEVNULL) as up:
        try:
            wait_until("it serves", lambda: cluster.run("balance", 0, check=False).returncode == 0)
            up.send_signal(ending)
            up.wait(PATIENCE_S)
        finally:
            up.kill()
    assert not cluster.processes()


def test_two_clusters_side_by_side(new_cluster):
    one, other = new_cluster(), new_cluster()
    first, second = one.start_load(), other.start_load()
    first.finish()
    one.verify()
    one.down()
    other.wait_for_progress()
    second.finish()
    other.verify()
