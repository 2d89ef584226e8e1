"""An order that is submitted again is compared with the ledger as it is now."""

from harness.motions import attempt, new_key, outcome, signed


def test_rights_are_the_keys_whichever_gateway_an_order_names(cluster):
    admit = ["admit-gateway", "--institution", 0, "--public-key", new_key(cluster)[1], "--gateway"]
    first = cluster.shape.gateways
    narrowing = signed(cluster, *admit, first, "--rights", "read")
    assert outcome(cluster, "submit", narrowing) == outcome(cluster, *admit, first) == "ok"
    assert outcome(cluster, "submit", narrowing) == "ok"
    assert outcome(cluster, *admit, first + 1, "--rights", "read,pay") == "ok"
    again = attempt(cluster, "submit", narrowing)
    assert again["outcome"] == "undone" and "other rights" in again["error"]
    assert outcome(cluster, *admit, first + 1, "--rights", "read") == outcome(cluster, "submit", narrowing) == "ok"


def test_another_keys_stop_keeps_no_key_from_being_narrowed(cluster):
    admit, first = ["admit-gateway", "--institution", 0, "--public-key"], cluster.shape.gateways
    shared, own = new_key(cluster)[1], new_key(cluster)[1]
    for key, gateway in (shared, first), (shared, first + 1), (own, first):
        assert outcome(cluster, *admit, key, "--gateway", gateway) == "ok"
    assert outcome(cluster, "revoke-gateway", "--gateway", first) == "ok"
    assert outcome(cluster, *admit, shared, "--gateway", first + 1, "--rights", "read") == "ok"
    assert "may be stolen" in attempt(cluster, *admit, own, "--gateway", first + 1, "--rights", "read")["error"]


def test_a_stop_is_in_force_after_its_signers_have_gone(cluster):
    used = [signed(cluster, "suspend-member", "--institution", 1), signed(cluster, "revoke-gateway", "--gateway", 2)]
    unused = signed(cluster, "revoke-gateway", "--gateway", 3)
    assert [outcome(cluster, "submit", stop) for stop in used] == ["ok", "ok"]
    assert outcome(cluster, "delegate", "--appoint", new_key(cluster)[1]) == "ok"
    assert [outcome(cluster, "submit", stop) for stop in (*used, unused)] == ["already", "already", "not_admitted"]
    assert outcome(cluster, "withdraw", unused) == "already"
