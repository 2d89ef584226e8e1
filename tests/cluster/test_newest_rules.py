"""A new cluster has the newest rules from its first entry, and an older one says what it lacks."""

from concurrent.futures import ThreadPoolExecutor

from harness import Shape, check_records, keelhold, wait_until
from harness.cluster import NEWEST_VERSION
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.motions import attempt

BANK = Shape(accounts=16, gateways=8, institutions=4, opening_balance=1_000_000)


def audit_and_check(cluster):
    cluster.run("audit", "--detailed", "--export", cluster.home / "journal")
    end = cluster.json("balance", 1, "--gateway", 1)["position"]
    (cluster.home / "empty").write_text(f"{cluster.shape.header()} first_position={end}\n")
    check_records(cluster.home / "journal", [cluster.home / "empty"], "--gateway-keys", cluster.dir / "gateway-public-keys")


def test_a_new_ledger_holds_a_cap_through_a_settlement_and_needs_no_raise(new_cluster):
    """W1460."""
    cluster = new_cluster(shape=BANK)

    def order(*words):
        return admin(*words, "--dir", cluster.dir)["outcome"]

    assert order("set-limits", "--institution", 1, "--net-debit-cap", 1000) == "ok"
    assert cluster.transfer(0, 1, 750_000)["outcome"] == "ok"
    assert order("close-window", "--window", 1) == "ok"
    assert cluster.transfer(1, 2, 751_000)["outcome"] == "exceeds_net_debit_cap"
    assert [order("raise-version", "--to", version) for version in (3, NEWEST_VERSION)] == ["already", "already"]
    assert f"opened at version {NEWEST_VERSION}" in keelhold("admin", "show", cluster.dir / "genesis").stdout
    assert "raise-version" not in cluster.run("status").stdout
    audit_and_check(cluster)


def test_status_names_what_an_old_version_costs(new_cluster):
    cluster = new_cluster(shape=BANK, version=2)
    wait_until("a raise by two is sent", lambda: attempt(cluster, "raise-version", "--to", 4)["outcome"] == "invalid")
    for version, costs in (3, ["above its cap", "revoked key's holds"]), (4, ["revoked key's holds"]):
        shown = f"ledger version {version - 1},"
        said = wait_until("status has the version", lambda: shown in (text := cluster.run("status").stdout) and text)
        assert [cost for cost in ("above its cap", "revoked key's holds") if cost in said] == costs
        cluster.raise_version(version)
        wait_until("status has the next", lambda: (cluster.status()["ledger"] or {}).get("version") == version)
        wait_until("a second raise changes nothing", lambda: attempt(cluster, "raise-version", "--to", version)["outcome"] == "already")
    cluster.down()
    assert "made with --ledger-version 2" in cluster.run("up", "--detach", "--ledger-version", 4, check=False).stderr


def test_a_revoked_keys_hold_and_offer_pay_nothing(new_cluster, new_gateway):
    """W2600."""
    cluster = new_cluster(shape=BANK)
    for member in 0, 1:
        list_member(cluster, member)
    stolen, payee = new_gateway(cluster, "--gateway", 4), new_gateway(cluster, "--gateway", 1)
    hold = stolen.insist("/v1/transfers", "hold", {"debit": "4", "credit": "5", "amount": "600000", "pending": True, "timeout": "2592000"})
    offer = {"debit": "4", "amount": "400000", "wait": "60", "creditor": {"routing": ROUTING[1], "account": "0012345"}}
    with ThreadPoolExecutor() as pool:
        pool.submit(stolen.post, "/v1/payments", "offer", offer)
        (offered,) = wait_until("the offer comes", lambda: [event for event in payee.get("/v1/events").body["events"] if "wait" in event])
        assert admin("revoke-gateway", "--gateway", 4, "--dir", cluster.dir)["outcome"] == "ok"
        stolen.kill()
    assert payee.insist(f"/v1/entries/{hold.body['position']}/capture", "capture", {}).body["reason"] == "no_open_hold"
    accepted = payee.insist("/v1/answers", "accept", {"answers": [{"payment": offered["position"], "credit": "5"}]})
    assert accepted.body["answers"][0]["reason"] == "no_open_hold"
    left = cluster.json("balance", 4, "--gateway", 0)
    assert (left["balance"], int(left["reserved"])) == (1_000_000, 0)
    audit_and_check(cluster)
