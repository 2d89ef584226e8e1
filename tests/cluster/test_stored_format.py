"""This release opens what 0.3.0 and 0.4.0 stored. See tests/fixtures/format-3/README.md."""

import json
import tarfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from harness.clocks import run_clocks_from
from harness.cluster import Cluster
from harness.gateway import HttpGateway, said
from harness.images import copy_images
from harness.machines import admin
from harness.programs import BUILD, ROOT, from_json, keelhold
from harness.waiting import PATIENCE_S, wait_until

PATIENTLY = "--timeout", PATIENCE_S
VERSION_3_STOPPED = datetime(2027, 1, 10, 13, 56, tzinfo=UTC)


def start(name: str, home: Path, request: pytest.FixtureRequest) -> Cluster:
    with tarfile.open(ROOT / f"tests/fixtures/format-3/{name}.tar.xz") as archive:
        archive.extractall(home)
    cluster = Cluster(home)
    request.addfinalizer(cluster.destroy)
    copy_images(BUILD / "images", home / "images", "new-")
    keelhold("admin", "approve-images", "--dir", cluster.dir, "--images", home / "images")
    cluster.up()
    return cluster


def test_a_stopped_cluster_of_format_3_goes_on_where_it_was(network, scratch, request):
    cluster = start("stopped", scratch, request)
    again = cluster.json("pay-file", scratch / "payroll.csv", "--debit", 0, "--name", "first", "--expect-count", 200, *PATIENTLY)
    assert again["already_paid"]["count"] == 200
    assert cluster.json("audit", "--export", scratch / "export", "--detailed", *PATIENTLY)["accounts_compared"] == 24
    assert (scratch / "export").read_text() == (scratch / "journal.csv").read_text()
    assert "member_suspended" in cluster.run("transfer", 3, 1, 5, "--json", *PATIENTLY, check=False).stdout
    cluster.run("transfer", 0, 1, 5, *PATIENTLY)
    assert int(cluster.json("balance", 1, *PATIENTLY)["balance"]) == 100_000 + 200 * 7 - 400 + 5


def holds(whole: object, part: object) -> bool:
    """A later release may add fields to an answer."""
    if isinstance(part, dict):
        return all(name in whole and holds(whole[name], one) for name, one in part.items())
    if isinstance(part, list):
        return len(whole) == len(part) and all(map(holds, whole, part))
    return whole == part


def read(gateway: HttpGateway, target: str) -> dict:
    return wait_until(f"{target} is answered", lambda: (reply := gateway.get(target)).code != 503 and reply).body


def test_a_stopped_cluster_of_ledger_version_3_goes_on_where_it_was(network, mounts, scratch, request, new_gateway):
    # HTTP forgets a key after 31 days.
    run_clocks_from(VERSION_3_STOPPED + timedelta(days=20), scratch)
    cluster = start("version-3", scratch, request)
    stored = json.loads((scratch / "answers.json").read_text())
    homes = [scratch / f"member{number}" for number in (0, 1)]
    gateways = payer, payee = [new_gateway(cluster, "--gateway", number, "--key", home / "key", "--index", home / "index", directory=home)
                               for number, home in enumerate(homes)]

    offer = stored["open"]
    for _ in range(2):
        assert said(payer.insist("/v1/payments", "open", offer["body"])) == "expired"
    for call in stored["calls"]:
        assert holds(gateways[call["member"]].insist(call["target"], call["key"], call["body"]).body, call["answer"]), call["key"]
    again = keelhold("pay-file", scratch / "payroll.ach", "--format", "nacha", "--debit", 8, "--dir", homes[0], "--gateway", 0,
                     "--key", homes[0] / "key", "--json", *PATIENTLY)
    assert from_json(again.stdout)["already_paid"]["count"] == "70"
    for one in stored["reads"]:
        assert holds(read(gateways[one["member"]], one["target"]), one["answer"]), one["target"]

    assert cluster.json("audit", "--export", scratch / "export", "--detailed", *PATIENTLY)["accounts_compared"] == 24
    *before, end = (scratch / "export").read_text().splitlines()
    assert before == (scratch / "journal.csv").read_text().splitlines() and ",expiry," in end and ",2027-01-30T" in end
    now = [cluster.json("balance", account, *PATIENTLY) for account in range(24)]
    assert [one["balance"] for one in now] == stored["balances"] and not any(int(one["reserved"]) for one in now)

    late = payee.insist("/v1/answers", "late", {"answers": [{"payment": offer["position"], "credit": "5"}]})
    assert late.body["answers"][0]["reason"] == "no_open_hold"
    assert said(payer.insist("/v1/payments", "new", {name: value for name, value in offer["body"].items() if name != "wait"})) == "settled"
    as_teller = "--gateway", 16, "--key", scratch / "teller", *PATIENTLY
    assert cluster.json("transfer", 0, 1, 41, *as_teller, check=False)["outcome"] == "exceeds_quota"
    cluster.run("transfer", 0, 1, 40, *as_teller)
    assert admin("show-officers", "--dir", cluster.dir, *PATIENTLY)["officers"] == stored["officers"]
    assert admin("settle-window", "--window", 1, "--reference", "ab" * 16, "--dir", cluster.dir, *PATIENTLY)["outcome"] == "ok"
    wait_until("every host has the list of addresses", lambda: all(seat["address_list"] == 1 for seat in cluster.seats()))

    cluster.raise_version()
    cluster.rebuild(0)
    cluster.run("transfer", 0, 1, 1, *PATIENTLY)
    assert cluster.json("audit", *PATIENTLY)["accounts_compared"] == 24
