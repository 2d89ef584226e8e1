"""W1310: a member that signs its own calls cannot pass a payment off as a return."""

import re
import time

from harness import PATIENCE_S
from harness.gateway import dated_key, payment
from harness.programs import ROOT, run


def test_it_is_shown_as_a_transfer_in_every_interface(cluster, new_gateway):
    cluster.wait_until_whole()
    liar, payer = (new_gateway(cluster, "--gateway", number, "--timeout", PATIENCE_S) for number in (0, 1))
    original = payer.insist("/v1/transfers", dated_key(), payment(1, 0, 5)).body["position"]
    assert liar.insist(f"/v1/entries/{original}/returns", dated_key(), {"amount": "5", "code": "AC04"}).body["status"] == "settled"

    claim = f'u64({original}), u64(500), u64({int(time.time() - 60) * 10**6}), "AC04", u32(0)'
    client = cluster.home / "liar.mjs"
    client.write_text(re.sub("const transfer = .*", f"const transfer = join([4], u64(0), u64(1), u64(25), Buffer.alloc(16), {claim});",
                             (ROOT / "tests" / "cluster" / "wire_client.mjs").read_text()))
    run("node", [client, cluster.dir / "genesis", cluster.dir / "keys" / "gateways"], check=True)

    def command(*words):
        return cluster.json(*words, "--gateway", 1, "--timeout", PATIENCE_S)

    events = payer.get("/v1/events").body["events"]
    shown = [events[:0:-1], command("events")["events"][:0:-1],
             payer.get("/v1/accounts/1/statement").body["transfers"][:2], command("statement", 1)["transfers"][:2],
             [payer.get(f"/v1/entries/{one['position']}").body for one in events[:0:-1]],
             [command("entry", one["position"]) for one in events[:0:-1]]]
    for false, true in shown:
        assert (false["type"], str(false["amount"]), str(false["false_original"])) == ("transfer", "25", original)
        assert true["type"] == "return" and "original" not in false and not true.keys() & {"false_original", "unchecked"}
    assert f"Its claim to return position {original} is false" in cluster.run("events", "--gateway", 1, "--timeout", PATIENCE_S).stdout
