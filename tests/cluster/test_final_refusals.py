"""A gateway calls a refusal final only if no copy of the request can ever execute."""

from concurrent.futures import ThreadPoolExecutor

import keelhold
import pytest

from harness import Shape, wait_until
from harness.gateway import dated_key, said
from harness.listings import ROUTING, list_member


def test_what_a_later_state_lets_pay_is_unknown_and_the_rest_raises(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(accounts=8, gateways=2, institutions=2, opening_balance=1000))
    payer, payee = (keelhold.Gateway(new_gateway(cluster, "--gateway", number).url) for number in (0, 1))
    original = payer.transfer(dated_key(), keelhold.Payment(0, 1, 5)).position + 1
    early = payee.return_payment("back", original, 5, "AC04")
    assert early.status == "unknown" and "did nothing" not in early.detail
    assert payer.transfer(dated_key(), keelhold.Payment(0, 1, 5)).position == original
    assert payee.return_payment("back", original, 5, "AC04").status == "settled"

    # The payer's gateway has not yet heard of this entry.
    of_another = payee.transfer(dated_key(), keelhold.Payment(1, 3, 5)).position
    for position in original, of_another:
        assert pytest.raises(keelhold.ProblemError, payer.return_payment, "wrong", position, 5, "AC04").value.kind == "not-found"

    unlisted = payer.pay("routed", keelhold.RoutedPayment(debit=0, amount=5, creditor=keelhold.Party(routing=ROUTING[1], account="7")))
    assert unlisted.status == "unknown" and "list this member" in unlisted.detail


def test_waiting_offers_leave_a_small_gateway_a_connection(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(accounts=6, gateways=3, institutions=3, opening_balance=1000))
    for member in range(3):
        list_member(cluster, member, cluster.dir)
    gateway = new_gateway(cluster, "--gateway", 0, "--connections", 2)

    def offer(member):
        return gateway.post("/v1/payments", f"to-{member}",
                            {"debit": "0", "amount": "5", "wait": "60", "creditor": {"routing": ROUTING[member], "account": "7"}})

    with ThreadPoolExecutor() as pool:
        offers = [pool.submit(offer, member) for member in (1, 2)]
        turned_away = wait_until("one offer is answered", lambda: [one.result() for one in offers if one.done()])
        assert [said(reply) for reply in turned_away] == ["unknown"] and "too many requests wait" in turned_away[0].body["detail"]
        assert gateway.get("/v1/health").code == 200
        gateway.kill()
