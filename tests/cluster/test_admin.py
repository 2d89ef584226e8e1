"""Operators' orders, and the audit's view of them."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KEELHOLD, Row, machines
from harness.programs import run

# RFC 8032, test 1.
SEED = bytes.fromhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
PUBLIC_KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def admin(cluster, action, *arguments, check=True):
    return machines.admin(action, "--dir", cluster.dir, *arguments, check=check)


def test_a_new_institution_is_opened_funded_admitted_and_revoked(new_cluster):
    cluster = new_cluster(version=2)  # where an audit reads balances with the members' keys
    shape = cluster.shape
    institution, gateway = shape.institutions, shape.gateways
    admin(cluster, "add-member", "--institution", institution)
    account = admin(cluster, "open-accounts", "--institution", institution, "--count", 3)["first_account"]
    assert account == shape.accounts
    admin(cluster, "fund", "--account", account, "--amount", 700)
    admin(cluster, "admit-gateway", "--gateway", gateway, "--institution", institution, "--public-key", PUBLIC_KEY)
    with open(cluster.dir / "keys" / "gateways", "ab") as seeds:
        seeds.write(SEED)

    cluster.run("transfer", account, 0, 200, "--gateway", gateway)
    assert cluster.json("balance", account, "--gateway", gateway)["balance"] == 500
    report = cluster.json("audit")
    assert report["money"] == shape.accounts * shape.opening_balance + 700
    assert report["accounts_compared"] == shape.accounts + 3

    admin(cluster, "revoke-gateway", "--gateway", gateway)
    assert cluster.run("transfer", account, 0, 1, "--gateway", gateway, "--timeout", 2, check=False).returncode != 0
    report = cluster.json("audit")
    assert (report["settled"], report["operator_orders"], report["stop_orders"]) == (1, 4, 1)
    assert report["accounts_compared"] == shape.accounts


def test_an_order_that_is_asked_about_again_executes_once(cluster):
    order = ["--account", 0, "--amount", 50, "--reference", "ab" * 16]
    first = admin(cluster, "fund", *order)
    admin(cluster, "fund", "--account", 1, "--amount", 1)
    assert admin(cluster, "fund", *order, "--serial", first["serial"]) == first
    other = admin(cluster, "revoke-gateway", "--gateway", 0, "--serial", first["serial"], check=False)
    assert "went to another order" in other["error"]
    assert cluster.json("audit")["funded"] == 51


def test_an_order_under_a_spent_serial_is_not_reported_as_in_force_once_it_is_undone(cluster):
    revoked = admin(cluster, "revoke-gateway", "--gateway", 0, "--serial", 1)
    again = ["--gateway", 0, "--serial", revoked["serial"]]
    assert admin(cluster, "revoke-gateway", *again) == revoked
    admin(cluster, "admit-gateway", "--gateway", 0, "--institution", 0, "--public-key", PUBLIC_KEY)
    undone = admin(cluster, "revoke-gateway", *again, check=False)
    assert undone["outcome"] == "undone" and "not in force" in undone["error"]


def test_nothing_that_was_signed_before_a_stop_order_undoes_it(cluster):
    def signed(name, *order):
        admin(cluster, *order, "--propose", cluster.home / name)
        admin(cluster, "sign", cluster.home / name, "--key", cluster.dir / "keys/operator-0", "--key", cluster.dir / "keys/operator-1")
        return cluster.home / name

    def outcome(*order):
        return admin(cluster, *order, check=False)["outcome"]

    admit = ["admit-gateway", "--gateway", 0, "--institution", 0, "--public-key", PUBLIC_KEY]
    next_in_turn, later = signed("next", *admit), signed("later", *admit, "--serial", 3)
    admin(cluster, "revoke-gateway", "--gateway", 0)
    refused = admin(cluster, "submit", next_in_turn, check=False)
    assert refused["outcome"] == "invalid" and "stop order" in refused["error"]
    stop = admin(cluster, "revoke-gateway", "--gateway", 0)
    assert stop["outcome"] == "already"
    assert [outcome(*admit), outcome(*admit, "--serial", 2), outcome("submit", later)] == ["ok", "ok", "invalid"]
    assert outcome("submit", signed("offline", *admit, "--serial", 4, "--stop", stop["position"])) == "ok"

    suspend, resume = (["suspend-member", "--institution", 1], ["resume-member", "--institution", 1])
    assert outcome(*suspend) == "ok"
    spare = signed("spare", *resume, "--serial", 6)
    assert [outcome(*resume), outcome(*suspend), outcome("submit", spare), outcome(*suspend)] == ["ok", "ok", "invalid", "already"]
    assert cluster.json("audit")["stop_orders"] == 5


def test_an_admission_of_nearly_the_same_key_is_not_reported_as_done(cluster):
    slip = PUBLIC_KEY[:-1] + ("1" if PUBLIC_KEY.endswith("0") else "0")
    admit = ["admit-gateway", "--gateway", 0, "--institution", 0, "--public-key"]
    serial = admin(cluster, *admit, slip)["serial"]
    assert "error" not in admin(cluster, *admit, slip, "--serial", serial)
    assert "error" in admin(cluster, *admit, PUBLIC_KEY, "--serial", serial, check=False)


def test_operators_who_race_are_each_told_the_truth(cluster):
    def fund(_):
        return admin(cluster, "fund", "--account", 0, "--amount", 1, check=False)

    with ThreadPoolExecutor(6) as pool:
        done = [answer for answer in pool.map(fund, range(12)) if "error" not in answer]
    assert cluster.json("audit")["funded"] == len(done) > 0


def test_bad_orders_say_what_is_wrong_and_create_nothing(cluster, scratch):
    def complaint(*arguments):
        return admin(cluster, "fund", "--amount", 5, *arguments, check=False)["error"]

    assert "there is no account" in complaint("--account", cluster.shape.accounts)
    one_key = ["--key", cluster.dir / "keys" / "operator-0"]
    assert "and has 1" in complaint("--account", 0, *one_key, *one_key)
    (scratch / "stranger").write_bytes(SEED)
    assert "not an operator's key" in complaint("--account", 0, *one_key, "--key", scratch / "stranger")
    assert cluster.json("audit")["funded"] == 0


@pytest.mark.soak
def test_an_admission_reads_no_more_as_the_journal_grows(cluster):
    def bytes_received():
        run("strace", ["-f", "-yy", "-o", cluster.home / "trace", "-e", "trace=read,recvfrom,recvmsg", "-e", "status=successful", KEELHOLD,
                       "admin", "admit-gateway", "--dir", cluster.dir, "--gateway", cluster.shape.gateways, "--institution", 0,
                       "--public-key", PUBLIC_KEY], check=True)
        return sum(map(int, re.findall(r"(?m)<TCP.* = (\d+)$", (cluster.home / "trace").read_text())))

    at_first = bytes_received()
    cluster.start([Row(turn * 200, 3, "transfer", 3, 7, 1) for turn in range(30_000)]).wait()
    assert bytes_received() < at_first + 1_000_000
