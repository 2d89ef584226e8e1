"""W133 to W135: what is not understood is refused, and a report claims no more than was checked."""

import gzip
import json
import shutil

from harness import keelhold
from harness.gateway import payment
from harness.machines import admin, make_key


def test_no_part_of_a_request_is_ignored(cluster, new_gateway):
    gateway = new_gateway(cluster)
    good = payment(0, 1, 5)

    def pay(query="", body=good, **headers):
        return gateway.post("/v1/transfers" + query, "k", body, {name.replace("_", "-"): value for name, value in headers.items()})

    refusals = [
        (pay("?dry_run=true"), "bad-parameter", "`dry_run`"),
        (pay("?dry_run"), "bad-parameter", "`dry_run`"),
        (gateway.post("/v1/batches?atomic=true", "k", {"transfers": [good]}), "bad-parameter", "`atomic`"),
        (gateway.get("/v1/accounts/0/balance?as_of=0"), "bad-parameter", "`as_of`"),
        (gateway.get("/v1/health?deep=1"), "bad-parameter", "`deep`"),
        (gateway.get("/metrics?name=x"), "bad-parameter", "`name`"),
        (gateway.get("/v1/accounts/0/statement?limit=1&limit=2"), "bad-parameter", "once"),
        (gateway.get("/v1/accounts/0/statement?cursor="), "bad-parameter", "with a value"),
        (gateway.send("GET", "/v1/accounts/0/balance", '{"at": "0"}'), "bad-field", "body"),
        (pay(Keelhold_Dry_Run="true"), "bad-header", "keelhold-dry-run"),
        (pay(If_Match='"17"'), "bad-header", "if-match"),
        (pay(If_None_Match="*"), "bad-header", "if-none-match"),
        (pay(X_HTTP_Method_Override="GET"), "bad-header", "override"),
        (pay(Keelhold_Gateway=""), "wrong-gateway", "an earlier attempt may have paid"),
        (pay(body=gzip.compress(json.dumps(good).encode()), Content_Encoding="gzip"), "wrong-media-type", "uncompressed"),
    ]
    for reply, kind, advice in refusals:
        assert reply.code >= 400 and reply.body["type"].endswith(":" + kind) and advice in reply.body["detail"], reply.body
    assert gateway.balance(0) == cluster.shape.opening_balance


def test_a_slip_makes_no_member_and_shares_no_key(cluster):
    def refusal(*words):
        return admin(*words, "--dir", cluster.dir, check=False).get("error", "")

    def admit(gateway, member, key):
        return ["admit-gateway", "--gateway", gateway, "--institution", member, "--public-key", key]

    key, other = make_key(cluster.home / "key"), make_key(cluster.home / "other")
    first = cluster.shape.gateways
    open_400 = ["open-accounts", "--institution", 400, "--count", 1]
    for order in (open_400, admit(first, 400, key), [*open_400, "--propose", cluster.home / "slip"]):
        assert "there is no institution 400" in refusal(*order)
    assert "a member already" in refusal("add-member", "--institution", 3)

    # Proposed offline, so only `submit` can tell.
    def signed(serial):
        motion = cluster.home / f"motion-{serial}"
        assert not refusal(*open_400, "--serial", serial, "--propose", motion)
        admin("sign", motion, *(word for index in (0, 1) for word in ("--key", cluster.dir / "keys" / f"operator-{index}")))
        return motion

    assert "there is no institution 400" in refusal("submit", signed(1))
    assert not refusal("add-member", "--institution", 400)
    motion = signed(2)
    assert not refusal("submit", motion) and not refusal("submit", motion)
    assert not refusal(*open_400) and not refusal(*admit(first, 400, key))

    (cluster.home / "first").write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[:32])
    of_member_0, clerks = (admin("show", file)["public_key"] for file in (cluster.home / "first", cluster.dir / "keys" / "clerk"))
    assert f"gateway {first} of institution 400" in refusal(*admit(first + 1, 1, key))
    assert "gateway 0 of institution 0" in refusal(*admit(1, 1, of_member_0))
    assert "the clerk's" in refusal(*admit(1, 1, clerks))
    assert not refusal(*admit(first + 1, 400, key)), "one member may use its key twice"
    assert not refusal(*admit(first, 400, other)) and not refusal("revoke-gateway", "--gateway", first + 1)
    assert "of institution 400" in refusal(*admit(1, 1, key)), "its holder still knows it"
    assert cluster.json("audit").items() >= {"operator_orders": 6, "stop_orders": 1}.items()


def test_an_audit_takes_no_date_for_a_position_and_says_what_it_did_not_compare(new_cluster):
    cluster = new_cluster(version=2)  # where the clerk reads no balances
    cluster.run("transfer", 0, 1, 5)
    for flag in ("--from", "--to"):
        assert "write 2027-01-08 for the date" in cluster.run("audit", flag, "20270108", check=False).stderr
    assert "past the end of the journal" in cluster.run("audit", "--from", 1799366400, check=False).stderr
    assert cluster.json("audit", "--from", 1)["net_positions"]["institutions"] == []
    assert cluster.json("audit", "--to", "+20270108")["net_positions"]["institutions"][0]["paid"] == "5"

    assert cluster.json("audit")["complete"] and "The audit is clean" in cluster.run("audit").stdout
    office = cluster.home / "office"
    (office / "keys").mkdir(parents=True)
    shutil.copy(cluster.dir / "genesis", office)
    for gateways, missed in ((0, 200), (1, 150)):
        (office / "keys" / "gateways").write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[:32 * gateways])
        audit = ["audit", "--dir", office, "--key", cluster.dir / "keys" / "clerk"]
        assert keelhold(*audit).returncode == keelhold(*audit, "--json").returncode == 3
        said = keelhold(*audit).stdout
        assert "clean" not in said and f"INCOMPLETE: {missed} of 200 balances were not compared" in said
        assert json.loads(keelhold(*audit, "--json").stdout)["complete"] is False
