"""W131, W132: what a command prints arrives whole and exact, or the command fails and nothing is forgotten."""

import json
import os
import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, Shape, keelhold
from harness.programs import run


def to_full_disk(*words):
    with open("/dev/full", "w") as full:
        return subprocess.run([KEELHOLD, *map(str, words)], stdout=full, stderr=subprocess.PIPE, text=True)


def to_nobody(*words):
    """As when an ssh connection has dropped."""
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as pipe:
        return subprocess.run([KEELHOLD, *map(str, words)], stdout=pipe, stderr=pipe)


def to_closed_descriptors(*words):
    return run("sh", ["-c", 'exec "$@" <&- >&- 2>&-', "sh", KEELHOLD, *words], check=False)


@pytest.mark.parametrize("words", ["--help", "--version", "admin make-key {}/key", "admin make-key {}/key --json"])
def test_a_command_without_a_cluster_fails_on_a_full_disk(words, tmp_path):
    said = to_full_disk(*words.format(tmp_path).split())
    assert said.returncode == 1 and "cannot write to standard output: No space left" in said.stderr
    assert said.stderr.count("\n") == 1


def test_a_report_that_was_lost_is_a_failure(cluster):
    cluster.run("transfer", 0, 1, 5)
    for words in ("receipt fetch --position 0", "audit", "statement 0", "balance 0", "status"):
        for flags in ([], ["--json"]):
            said = to_full_disk(*words.split(), "--dir", cluster.dir, *flags)
            assert said.returncode == 1 and "cannot write to standard output" in said.stderr, words
    for words in ("audit --export", "bench --rate 10 --seconds 0.3 --record", "bench --rate 10 --seconds 0.3 --timeline"):
        assert cluster.run(*words.split(), "/dev/full", check=False).returncode == 1, words

    # An order whose serial cannot be told is not sent. With --json it is sent, and standard error has the outcome.
    fund = ["admin", "fund", "--dir", cluster.dir, "--account", 3, "--amount", 7]
    assert "the order was not sent" in to_full_disk(*fund).stderr
    assert cluster.json("audit")["funded"] == 0
    said = to_full_disk(*fund, "--json")
    assert said.returncode == 1 and 'did its work' in said.stderr and '"serial":"1","outcome":"ok"' in said.stderr


def test_an_order_with_json_says_how_to_ask_again_before_it_is_sent(cluster):
    fund = ["admin", "fund", "--dir", cluster.dir, "--account", 3, "--amount", 7, "--json"]
    advice = keelhold(*fund).stderr.partition("ask again by adding ")[2].rstrip(".\n").split()
    keelhold(*fund, *advice)
    assert cluster.json("audit")["funded"] == 7


def test_a_report_replaces_no_pipe_or_link(cluster):
    payroll, pipe, link = (cluster.home / name for name in ("may.csv", "pipe", "link"))
    payroll.write_text("credit,amount\n1,5\n")
    os.mkfifo(pipe)
    link.symlink_to(pipe)
    for report in pipe, link:
        said = cluster.run("pay-file", payroll, "--debit", 0, "--name", "may", "--report", report, check=False)
        assert said.returncode == 1 and "name a plain file" in said.stderr
    assert pipe.is_fifo() and link.is_symlink() and cluster.json("audit")["entries"] == 0


def test_a_payment_whose_verdict_was_lost_is_not_repeated(cluster, new_gateway):
    def spent():
        return cluster.shape.opening_balance - int(json.loads(cluster.run("balance", 0, "--json").stdout)["balance"])

    def pay(amount, *flags):
        return ["transfer", "--dir", cluster.dir, "--gateway", 0, "--timeout", PATIENCE_S, 0, 1, amount, *flags]

    def repeat(amount):
        return run(KEELHOLD, pay(amount), check=False)

    for turn, (lose, flags) in enumerate([(to_nobody, []), (to_full_disk, ["--json"]), (to_closed_descriptors, [])]):
        assert lose(*pay(10, *flags)).returncode == 1 and spent() == 10 * (turn + 1)
        # The refusal is lost too, and then it arrives.
        assert lose(*pay(10, *flags)).returncode == 1
        assert f"id {turn + 1}, which is ok" in repeat(10).stderr and spent() == 10 * (turn + 1)

    # Other processes of that gateway come and go before the repeat.
    to_nobody(*pay(100))
    assert repeat(1).returncode == 0
    gateway = new_gateway(cluster)
    assert gateway.pay("rent", 0, 1, 2).body["status"] == "settled"
    gateway.stop()
    assert "id 4, which is ok" in repeat(100).stderr and spent() == 133

    # Once the caller has heard, in either way, an equal payment is a new one.
    assert repeat(100).returncode == 0
    to_nobody(*pay(20))
    run(KEELHOLD, pay(20, "--id", 8), check=True)
    said = repeat(20)
    assert (said.returncode, said.stderr) == (0, "")
    assert spent() == 273


def test_json_has_64_bit_numbers_as_strings_and_counts_as_numbers(new_cluster):
    cluster = new_cluster(shape=Shape(accounts=8, opening_balance=0))
    large = str(2**53 + 1)

    def said(*words):
        return json.loads(run(KEELHOLD, [*words, "--json"], check=True).stdout)

    here = ["--dir", cluster.dir]
    assert said("admin", "fund", *here, "--account", 0, "--amount", large) == {"serial": "1", "outcome": "ok", "position": "0"}
    contents = {"gateway": 0, "id": "1", "debit": "0", "credit": "1", "amount": large, "position": "1"}
    paid = said("transfer", *here, "--gateway", 0, 0, 1, large)
    assert paid == {**contents, "outcome": "ok", "status": "settled", "reference": "", "time": paid["time"]}
    assert said("balance", *here, 1) == {"account": "1", "outcome": "ok", "position": "2", "balance": large,
                                         "reserved": "0", "available": large, "state": "active"}
    [debit], [credit] = (said("statement", *here, account)["transfers"] for account in (0, 1))
    assert debit.items() >= contents.items()
    assert credit == {name: value for name, value in debit.items() if name not in ("gateway", "id")}
    (cluster.home / "receipt").write_text(said("receipt", "fetch", *here, "--gateway", 0, "--id", 1)["receipt"])
    proved = said("receipt", "verify", "--genesis", cluster.dir / "genesis", cluster.home / "receipt")
    assert proved.items() >= {**contents, "journal_size": 2}.items()
    audited = said("audit", *here)
    assert audited.items() >= {"money": large, "funded": large, "entries": 2, "settled": 1, "accounts": 8}.items()
    assert (audited["net_positions"]["from"], audited["net_positions"]["to"]) == ("0", "2")
    assert said("admin", "open-accounts", *here, "--institution", 0, "--count", 1)["first_account"] == "8"
