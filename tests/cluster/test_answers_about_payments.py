"""An answer is about the caller's payment, and is never surer than the facts."""

import json
import sqlite3
import struct
import subprocess
from contextlib import closing

from harness import PATIENCE_S
from harness.gateway import dated_key, exported, said
from harness.machines import admin
from harness.programs import KEELHOLD
from test_old_keys import identity, retry, saved_key, start
from test_transfer import FLAGS, about_to_send, notes, spent
from test_transfer_after_an_upgrade import Outbox


def test_a_key_in_a_second_form_is_refused(cluster, new_gateway):
    """W661."""
    gateway, sibling, uuid = new_gateway(cluster), new_gateway(cluster), dated_key()[:-1] + "a"
    body = {"debit": "0", "credit": "1", "amount": "5"}
    for first, second in ("rent", '"rent"'), ('"fees"', "fees"), (uuid, uuid.upper()):
        assert said(gateway.insist("/v1/transfers", first, body)) == "settled"
        for at in gateway, sibling:
            assert said(at.insist("/v1/transfers", second, body)) == "bad-idempotency-key"
            assert said(at.insist("/v1/cancellations", second, {})) == "bad-idempotency-key"
    assert cluster.json("transfer", 0, 1, 5, "--id", uuid.upper(), *FLAGS, check=False)["outcome"] == "unknown"
    assert spent(cluster) == 15


def test_a_payment_that_the_old_release_released_is_neither_denied_nor_repeated(network, old_cluster, new_gateway):
    """W661, W662 and W663."""
    old = old_cluster("stopped")
    home, flags = identity(old, 5)
    with closing(sqlite3.connect(home / "gateways" / "outbox-5.sqlite")) as database, database:
        void_id, *contents, _, origin = Outbox(database).rename(b"released", None)
    old.upgrade()
    old.start()
    rows = exported(old.cluster)

    def run(*words):
        command = [KEELHOLD, *words, "--dir", home, *flags, "--json"]
        return json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False).stdout)

    for name in void_id, f"{void_id}-{origin}":
        assert "may have been made under another" in run("receipt", "fetch", "--id", name).get("error", "it gave a receipt")
        assert run("transfer", *contents, "--id", name)["outcome"] == "unknown"
    earlier = run("transfer", *contents)["earlier"]
    assert earlier["outcome"] == "ok" and "receipt" in run("receipt", "fetch", "--id", earlier["id"])
    quoted = {**saved_key(old, 5, "settled"), "key": '"settled"'}
    assert said(retry(start(old, new_gateway, 5), quoted)) == "bad-idempotency-key"
    assert exported(old.cluster) == rows


def test_an_id_that_paid_other_contents_is_not_called_discarded(cluster):
    """W663."""
    with about_to_send(cluster, [70]):
        key = notes(cluster)[0].read_text().split()[0]
    cluster.run("transfer", 0, 1, 70, "--remittance", "Rent", "--id", key, *FLAGS)
    told = cluster.json("transfer", 0, 1, 70, *FLAGS, check=False)
    assert told["earlier"]["outcome"] == "id_conflict" and "may have paid" in told["error"]


def test_a_transfer_that_cannot_sync_or_print_pays_once_and_says_so(cluster):
    """W662."""
    cluster.run("transfer", 0, 1, 1, *FLAGS)
    command = list(map(str, [KEELHOLD, "transfer", 0, 1, 10, "--dir", cluster.dir, *FLAGS, "--json"]))
    for sync in "fdatasync", "fsync":
        before = spent(cluster)
        faulty = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={sync}:error=EIO"]
        failed = subprocess.run([*faulty, *command], stdout=subprocess.PIPE, check=False)
        assert failed.returncode == 1 and "error" in json.loads(failed.stdout) and spent(cluster) == before
        again = cluster.json("transfer", 0, 1, 10, *FLAGS, check=False)
        assert again.get("earlier", again)["outcome"] == "ok" and spent(cluster) == before + 10
    with open("/dev/full", "w") as full:
        assert subprocess.run(command, stdout=full, stderr=full, check=False).returncode == 1
    assert cluster.json("transfer", 0, 1, 10, *FLAGS, check=False)["earlier"]["outcome"] == "ok"
    assert spent(cluster) == 31


def test_a_declined_transfer_of_nothing_has_one_verdict_and_one_time(cluster, new_gateway, monkeypatch):
    """W668 and W669."""
    told = cluster.json("transfer", 0, 1, 0, *FLAGS, check=False)
    found = new_gateway(cluster, "--timeout", PATIENCE_S).get(f"/v1/transfers/{told['id']}").body
    assert (found["status"], found["reason"]) == ("declined", "invalid")
    # A zone in the form of RFC 8536, with one leap second in 1972.
    zone = cluster.home / "zone"
    zone.write_bytes(struct.pack(">4s16x6I iBB 4s ii", b"TZif", 0, 0, 1, 0, 1, 4, 0, 0, 0, b"UTC", 78796800, 1))
    monkeypatch.setenv("TZ", str(zone))
    there = cluster.json("transfer", 0, 1, 0, "--id", told["id"], *FLAGS, check=False)
    assert there["time"] == told["time"] == found["time"]


def test_commands_act_for_the_member_of_an_account_that_was_opened_later(cluster):
    """G670."""
    first = admin("open-accounts", "--dir", cluster.dir, "--institution", 3, "--count", 2)["first_account"]
    for account in first, first + 1:
        assert cluster.json("balance", account, "--timeout", PATIENCE_S)["balance"] == 0
        assert cluster.json("transfer", account, 0, 1, "--timeout", PATIENCE_S, check=False)["outcome"] == "insufficient_funds"
