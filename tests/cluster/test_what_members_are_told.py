"""A gateway's answers when a listing has changed, its keys cannot be read, or another member lies."""

import time

import pytest
from harness import wait_until
from harness.gateway import said
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import STRANGER
from harness.programs import ROOT, run

pytestmark = pytest.mark.soak
TEN_FALSE_RETURNS = """
const book = await execute(u64(0), join(u32(0), u32(1), [2], u32(0)), 1);
const lastId = book.subarray(8 + 8 + 4 + 4 + 1).subarray(0, 8);
const one = join([4], u64(0), u64(5), u64(1), Buffer.alloc(16), u64(%d), u64(500), u64((Date.now() - 60000) * 1000), "AC04", u32(0));
const call = join(u32(0), randomBytes(16), lastId, [0], u32(10), ...Array(10).fill(one));
assert.equal((await execute(book.subarray(0, 8), join(u32(1), call, u32(0)), 10))[8 + 8 + 4], 0);
socket.destroy();
"""


def test_a_routing_number_that_was_passed_on_can_be_paid(cluster, new_gateway):
    """W2818"""
    for member in range(3):
        list_member(cluster, member)
    gateway, order = new_gateway(cluster), {"debit": "4", "amount": "70", "creditor": {"routing": ROUTING[1], "account": "1"}}
    keys = {one["routing"]: one["envelope_key"] for one in cluster.json("members", "--gateway", 0)["members"]}
    assert said(gateway.insist("/v1/payments", "before", order)) == "settled"
    for member, routing in (1, STRANGER), (2, ROUTING[1]):
        admin("set-member", "--dir", cluster.dir, "--institution", member, "--routing", routing, "--name", "A Union", "--inbox", member,
              "--envelope-key", keys[ROUTING[member]])
    time.sleep(10)  # as the guide says to wait
    told = gateway.insist("/v1/payments", "after", order).body
    assert told["status"] == "settled", f"it is declined for good, as {told.get('reason')}"


def test_a_folder_of_keys_that_cannot_be_read_makes_no_envelope_unreadable(cluster, new_gateway):
    """W2509"""
    list_member(cluster, 0)
    payee, keys = new_gateway(cluster, "--gateway", 1), cluster.dir / "envelope-keys"
    list_member(cluster, 1)
    position = cluster.json("pay", 4, f"{ROUTING[1]}:0012345", 25)["position"]
    keys.rename(cluster.home / "away")
    keys.symlink_to(keys)
    shown = payee.get(f"/v1/entries/{position}").body
    assert shown["unchecked"] and "envelope" not in shown, "the guide says to return an unreadable one"
    keys.unlink()
    (cluster.home / "away").rename(keys)
    wait_until("it opens", lambda: payee.get(f"/v1/entries/{position}").body["creditor"].get("account") == "0012345")


def test_false_returns_hide_no_true_one_from_a_search(cluster, new_gateway):
    """W2825"""
    gateway = new_gateway(cluster, "--gateway", 1, "--index", cluster.home / "index")
    paid = cluster.transfer(5, 6, 250, "--reference", "INV-17")["position"]
    source = (ROOT / "tests/cluster/wire_client.mjs").read_text().partition("const book = ")[0]
    source = source.replace("(admissions, body)", "(admissions, body, count)").replace("[1, 0], u32(body", "[count, 0], u32(body")
    (client := cluster.home / "liar.mjs").write_text(source + TEN_FALSE_RETURNS % paid)
    run("node", [client, cluster.dir / "genesis", cluster.dir / "keys/gateways"], check=True)
    true = str(cluster.json("return", paid, "--gateway", 2, "--amount", 250, "--code", "AC04")["position"])
    [hit] = wait_until("the index answers", lambda: gateway.get("/v1/entries?reference=INV-17").body.get("entries"))
    listed, found = hit.get("returns", []), gateway.get(f"/v1/entries?original={paid}").body["entries"]
    assert [one["position"] for one in listed + found] == [true, true], f"the payment has {len(listed)} returns, and {len(found)} name it"
