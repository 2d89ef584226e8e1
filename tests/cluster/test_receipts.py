"""`keelhold receipt` on a running cluster. Forged receipts are in clients/receipt-vectors.json."""

import json
import subprocess
import time

import pytest

from harness import KEELHOLD, keelhold, wait_until
from harness.programs import ROOT, from_json


def fetch(cluster, name, *arguments):
    file = cluster.home / name
    file.write_text(keelhold("receipt", "fetch", "--dir", cluster.dir, *arguments).stdout)
    return file


def verify(cluster, file, *arguments):
    result = keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", file, "--json", *arguments, check=False)
    said = from_json(result.stdout)
    assert said["proved"] == (result.returncode == 0)
    return said


def test_a_receipt_says_what_it_proves_with_the_cluster_down(cluster):
    paid = cluster.transfer(0, 1, 25, "--reference", "rent")
    declined = cluster.transfer(0, 1, 10**9)
    by_id = fetch(cluster, "by-id", "--gateway", paid["gateway"], "--id", paid["id"])
    by_position = fetch(cluster, "by-position", "--position", declined["position"])
    for wanted in (["--gateway", paid["gateway"], "--id", declined["id"] + 1], ["--position", 10**9], []):
        assert keelhold("receipt", "fetch", "--dir", cluster.dir, *wanted, check=False).returncode == 1
    by_payee = fetch(cluster, "by-payee", "--gateway", 1, "--position", paid["position"])
    for gateway, entry in (2, paid), (1, declined):
        refused = keelhold("receipt", "fetch", "--dir", cluster.dir, "--gateway", gateway, "--position", entry["position"], check=False)
        assert "no such entry" in refused.stderr
    cluster.down()
    # A receipt by position may be handed on, so it does not show how many payments the payer has made.
    del declined["error"], declined["gateway"], declined["id"]
    assert verify(cluster, by_payee).keys() & paid.keys() == paid.keys() - {"gateway", "id"}

    assert verify(cluster, by_id).items() >= {**paid, "reference": "rent", "proved": True}.items()
    assert verify(cluster, by_position).items() >= {**declined, "proved": True}.items()
    in_words = keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", by_position).stdout
    assert "nothing moved" in in_words and "as of" in in_words

    command = [KEELHOLD, "receipt", "verify", "--genesis", cluster.dir / "genesis", "/dev/stdin", "--json"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as kept_waiting:
        time.sleep(2)
        handed_over = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
        assert json.loads(kept_waiting.communicate(by_id.read_text())[0])["as_of"] >= handed_over

    amounts = [amount.to_bytes(8, "little").hex() + b"rent".hex() for amount in (25, 2500)]
    by_id.write_text(by_id.read_text().replace(*amounts, 1))
    assert verify(cluster, by_id)["flaw"] == "not_in_journal"


def test_an_old_receipt_is_believed_only_as_of_when_its_holder_got_it(scratch):
    vectors = json.loads((ROOT / "clients" / "receipt-vectors.json").read_text())
    good = vectors["receipts"][0]
    (scratch / "genesis").write_bytes(bytes.fromhex(vectors["genesis"][good["genesis"]]))
    (scratch / "receipt").write_text(good["receipt"])
    command = ["receipt", "verify", "--genesis", scratch / "genesis", scratch / "receipt"]
    refused = keelhold(*command, check=False)
    assert refused.returncode == 1 and "expired" in refused.stderr and refused.stdout == ""
    assert f"as of    {good['at']}" in keelhold(*command, "--held-since", good["at"]).stdout


@pytest.mark.soak
def test_a_receipt_expires_with_its_leases_and_is_fetched_afresh_from_the_vaults(new_cluster):
    cluster = new_cluster(rebuild_period="20s", history="1MB", segment_bits=8)
    old = fetch(cluster, "old", "--position", 3)
    fetched_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    entry = verify(cluster, old)
    wait_until("the receipt expires", lambda: verify(cluster, old).get("flaw") == "expired", interval_s=1)

    assert verify(cluster, old, "--held-since", fetched_at)["as_of"] == fetched_at
    fresh = verify(cluster, fetch(cluster, "fresh", "--gateway", entry["gateway"], "--id", entry["id"]))
    assert (fresh["position"], fresh["amount"]) == (3, entry["amount"])
