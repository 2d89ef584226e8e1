"""What a member learns through HTTP of the payments that it makes and receives."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE_S, Shape, keelhold
from harness.gateway import payment, said
from harness.machines import admin, make_key

TEXTS = {"end_to_end_id": 'INV "17"', "remittance": "Miete für Mai\n\\ \U0001F3E0 \0"}


def feed_of(gateway, limit=1000):
    events, after = [], "0"
    while True:
        page = gateway.get(f"/v1/events?after={after}&limit={limit}").body
        events, after = events + page["events"], page["next_after"]
        if len(page["events"]) < limit:
            assert gateway.get(f"/v1/events?after={after}").body == {"events": [], "next_after": after}
            return events


def test_both_parties_see_a_payment_and_only_the_payer_sees_its_id_or_a_decline(cluster, new_gateway):
    payer, payee, third = (new_gateway(cluster, "--gateway", number) for number in range(3))
    assert payer.pay("typo", 0, 2, 25, credit_member=1).body["reason"] == "wrong_member"
    paid = payer.pay("rent", 0, 1, 25, credit_member=1, **TEXTS).body
    assert paid.items() >= TEXTS.items() and payer.get("/v1/transfers/2").body == paid

    shared = {**paid, "type": "transfer", "debit_member": 0}
    del shared["id"]
    assert feed_of(payee) == [{**shared, "sequence": "1"}] == [payee.get("/v1/entries/1").body]
    declined, own = feed_of(payer)
    assert own == {**shared, "sequence": "2", "gateway": 0, "id": "2", "signer": 0}
    assert declined["status"] == "declined" and "debit_member" not in declined
    assert feed_of(third) == []
    [line] = payee.get("/v1/accounts/1/statement").body["transfers"]
    assert line.items() >= TEXTS.items() and not line.keys() & {"gateway", "id"}
    assert payer.get("/v1/accounts/0/statement").body["transfers"] == [{**line, "gateway": 0, "id": "2"}]

    for gateway in payer, payee:
        (cluster.home / "receipt").write_text(gateway.get("/v1/entries/1/receipt").body)
        proved = keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", cluster.home / "receipt").stdout
        assert "Settled: 25" in proved and "id 2" not in proved
    hidden = [gateway.get(f"/v1/entries/{position}{tail}").body
              for gateway, position in ((payee, 0), (third, 1), (third, 2), (payer, 2**64 - 1)) for tail in ("", "/receipt")]
    assert hidden[0]["status"] == 404 and hidden == [hidden[0]] * 8


def test_an_atomic_batch_moves_all_or_nothing(cluster, new_gateway):
    gateway = new_gateway(cluster)
    batch = {"transfers": [payment(0, 2, 1), payment(0, 1, 1000)], "atomic": True}
    told = gateway.post("/v1/batches", "with-fee", batch).body["transfers"]
    assert [one["reason"] for one in told] == ["linked_failed", "insufficient_funds"]
    assert said(gateway.post("/v1/batches", "with-fee", {**batch, "atomic": False})) == "idempotency-key-reused"
    assert gateway.balance(0) == 1000


def test_a_long_feed_has_no_gap_and_is_the_same_at_each_gateway(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10**6))
    payer, *payees = (new_gateway(cluster, "--gateway", number, "--timeout", PATIENCE_S) for number in (0, 1, 5))
    # Each is as large as a batch may be.
    for count, remittance in (1000, "xx"), (100, "\U0001F3E0" * 140):
        batch = {"transfers": [payment(0, 1, 1, credit_member=1, remittance=remittance)] * count}
        assert payer.post("/v1/batches", f"file-{count}", batch).code == 200
    events = feed_of(payees[0])
    assert [(event["sequence"], event["position"]) for event in events] == [(str(n + 1), str(n)) for n in range(1100)]
    assert feed_of(payees[1], limit=333) == events
    assert payees[1].get("/v1/events?after=1099").body["events"] == events[-1:]
    for after in "1101", "5-" + "0" * 16:
        assert said(payees[0].get(f"/v1/events?after={after}")) == "cursor-lost"


def test_a_wait_ends_with_the_first_event_or_with_an_empty_page(cluster, new_gateway):
    payer, payee = (new_gateway(cluster, "--gateway", number) for number in range(2))
    with ThreadPoolExecutor() as pool:
        began = time.monotonic()
        waiting = pool.submit(payee.get, "/v1/events?wait=30")
        assert payee.get("/v1/events?wait=1").body == {"events": [], "next_after": "0"}
        assert time.monotonic() - began >= 1
        payer.pay("rent", 0, 1, 25)
        assert [event["amount"] for event in waiting.result().body["events"]] == ["25"]
        assert time.monotonic() - began < 30


def test_the_operators_orders_about_a_member_are_in_its_feed(cluster, new_gateway):
    gateway, number, key = new_gateway(cluster), cluster.shape.gateways, make_key(cluster.home / "key")
    for order in (["fund", "--account", 4, "--amount", 7], ["open-accounts", "--institution", 0, "--count", 2],
                  ["admit-gateway", "--gateway", number, "--institution", 0, "--public-key", key], ["revoke-gateway", "--gateway", number]):
        admin(*order, "--dir", cluster.dir)
    expected = [{"type": "funding", "account": "4", "amount": "7"},
                {"type": "opening", "account": str(cluster.shape.accounts), "count": "2"},
                {"type": "admission", "gateway": number, "public_key": key}, {"type": "revocation", "gateway": number}]
    for event, fields in zip(feed_of(gateway), expected, strict=True):
        assert event.items() >= {**fields, "status": "done"}.items()
