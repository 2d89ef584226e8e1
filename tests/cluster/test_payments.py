"""Payments by routing number, offers, and rights, through HTTP, the commands and both clients."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import keelhold
import pytest

from harness import Shape, wait_until
from harness.gateway import dated_key, own_machine, said
from harness.listings import ROUTING, list_member
from harness.machines import admin, make_key
from harness.programs import run
from test_clients import typescript  # noqa: F401
from test_readme import run_page  # noqa: F401

ADA = {"routing": ROUTING[1], "account": "0012345-X", "name": "Ada Bÿron"}
GRACE = {"account": "0099887766", "name": "Grace Höpper"}
BANK = Shape(accounts=16, gateways=8, institutions=4, opening_balance=10_000)


def payment(amount: int, **more) -> dict:
    return {"debit": "4", "amount": str(amount), "creditor": ADA, "debtor": GRACE, "end_to_end_id": f"invoice-{amount}", **more}


def offered(gateway, amount: int) -> str:
    """The position of the offer of that amount, once it is in the feed."""
    return wait_until("the offer comes", lambda: next((event["position"] for event in gateway.get("/v1/events?limit=1000").body["events"]
                                                       if event["type"] == "hold" and event["amount"] == str(amount)), None))


@pytest.fixture
def bank(new_cluster):
    return new_cluster(shape=BANK)


def test_payments_and_offers_over_http(new_cluster, new_gateway):
    bank = new_cluster(shape=BANK, version=2)
    homes = [own_machine(bank, f"member{number}", number) for number in (0, 1)]
    payer, payee = (new_gateway(bank, "--gateway", number, "--key", home / "key", directory=home) for number, home in enumerate(homes))
    answer = {"answers": [{"payment": "0", "credit": "5"}]}
    assert said(payer.post("/v1/payments", "a", payment(1))) == said(payer.get("/v1/members")) == "ledger-version"
    assert said(payee.post("/v1/answers", "a", answer)) == "ledger-version"
    assert "version 3" in list_member(bank, 2, check=False)["error"]
    bank.raise_version()
    assert said(payer.post("/v1/payments", "a", payment(1))) == "not-listed"
    for member, home in enumerate(homes):
        list_member(bank, member, home)
    assert [one["routing"] for one in payer.get("/v1/members").body["members"]] == list(ROUTING[:2])

    for pointer, change in {"#/creditor/routing": {"creditor": ADA | {"routing": "231380105"}}, "#/creditor": {"creditor": None},
                            "#/creditor/account": {"creditor": {"routing": ROUTING[1]}}, "#/debtor/name": {"debtor": {"name": "é" * 36}},
                            "#/wait": {"wait": "61"}, "#/remittance": {"remittance": "😀" * 106}}.items():
        assert payer.post("/v1/payments", "a", payment(1) | change).body["pointer"] == pointer
    assert payee.post("/v1/answers", "a", {"answers": [{"payment": "0"}]}).body["pointer"] == "#/answers/0/credit"
    assert payer.post("/v1/payments", "nobody", payment(1, creditor=ADA | {"routing": ROUTING[2]})).body["reason"] == "wrong_member"

    paid = payer.insist("/v1/payments", "a", payment(1)).body
    assert paid.items() >= (payment(1) | {"status": "settled"}).items()
    assert payer.get(f"/v1/transfers/{paid['id']}").body == paid
    assert payee.get(f"/v1/entries/{paid['position']}").body.items() >= (payment(1) | {"type": "transfer", "credit": "1"}).items()
    assert said(payer.post("/v1/payments", "a", payment(1, creditor=ADA | {"account": "0012346"}))) == "idempotency-key-reused"

    with ThreadPoolExecutor() as pool:
        offers = {amount: pool.submit(payer.insist, "/v1/payments", f"o{amount}", payment(amount, wait=wait))
                  for amount, wait in {20: "60", 30: "60", 40: "1"}.items()}
        answers = [{"payment": offered(payee, 20), "credit": "5"}, {"payment": offered(payee, 30), "reject": "AC01"}]
        assert payer.post(f"/v1/entries/{answers[0]['payment']}/capture", "grab", {}).body["reason"] == "forbidden"
        assert [one["status"] for one in payee.insist("/v1/answers", "a", {"answers": answers}).body["answers"]] == ["settled", "done"]
        ends = {amount: future.result().body for amount, future in offers.items()}
    assert [(end["status"], end.get("code")) for end in ends.values()] == [("settled", None), ("rejected", "AC01"), ("expired", None)]
    assert (payer.balance(4), payee.balance(1), payee.balance(5)) == (9979, 10_001, 10_020)

    # The payer loses its envelope key, and both get new ones. Retries still get their first answers, at a gateway that knows nothing.
    payer.kill()
    payee.kill()
    shutil.rmtree(homes[0] / "envelope-keys")
    payer.start()
    assert said(payer.post("/v1/payments", "b", payment(2))) == "no-envelope-key"
    assert payer.insist("/v1/payments", "a", payment(1)).body["id"] == paid["id"]
    for member, home in enumerate(homes):
        list_member(bank, member, home, generation=1)
    payee.start()
    for amount, end in ends.items():
        again = payer.insist("/v1/payments", f"o{amount}", payment(amount, wait=end["wait"])).body
        assert (again["status"], again["id"], again["envelope"]) == (end["status"], end["id"], "unreadable")
    line = payee.get("/v1/accounts/5/statement").body["transfers"][0]
    assert line.items() >= {"type": "capture", "creditor": ADA, "debtor": GRACE, "end_to_end_id": "invoice-20"}.items()
    assert payer.balance(4) == 9979

    bank.run("audit", "--save-copy", bank.home / "journal")
    written = (bank.home / "journal").read_bytes()
    assert b"invoice-20" in written
    assert not [text for text in (ADA["account"], ADA["name"], *GRACE.values()) if text.encode() in written]


def test_rights_of_keys_and_tokens(bank, new_gateway):
    key = make_key(bank.home / "teller")

    def admit(*flags) -> dict:
        return admin("admit-gateway", "--dir", bank.dir, "--gateway", 8, "--institution", 0, "--public-key", key, *flags, check=False)

    assert admit("--rights", "read,pay", "--max-paid", 100)["outcome"] == "ok"
    tokens = {name: name[0] * 32 for name in ("reader", "payer", "owner")}
    lines = ["\ufeff# name, rights, token", f"reader read {tokens['reader']}", "", f"payer,\tpay,\t{tokens['payer']}",
             f"owner, read, pay, answer, accounts, {tokens['owner']}"]
    (bank.home / "tokens").write_text("\r\n".join(lines))
    gateway = new_gateway(bank, "--gateway", 8, "--key", bank.home / "teller", "--token-file", bank.home / "tokens")

    gateway.token = tokens["reader"]
    assert said(gateway.pay("a", 0, 1, 60)) == said(gateway.post("/v1/cancellations", "a", {})) == "no-right"
    gateway.token = tokens["payer"]
    assert said(gateway.pay("a", 0, 1, 60)) == "settled"
    assert gateway.pay("b", 0, 1, 41).body["reason"] == "exceeds_quota"
    assert said(gateway.get("/v1/accounts/0/balance")) == said(gateway.get("/v1/events")) == "no-right"
    assert gateway.get("/v1/rights").body == {"gateway": 8, "rights": ["read", "pay"], "max_paid": "100", "paid_in_window": "60",
                                              "token": {"name": "payer", "rights": ["pay"]}}
    gateway.token = tokens["owner"]
    # The gateway has signed the first before it knows better, so a door could still have that executed.
    assert gateway.post("/v1/accounts", "signed", {}).code == 202
    assert "`accounts`" in gateway.post("/v1/accounts", "c", {}).body["detail"]
    assert said(gateway.pay("c", 0, 1, 40)) == "settled"
    admission, *calls = gateway.get("/v1/events").body["events"]
    assert (admission["rights"], [call["signer"] for call in calls]) == (["read", "pay"], [8, 8, 8])

    # The first call under a new right gets its answer.
    assert admit("--rights", "read,pay,accounts")["outcome"] == "ok"
    assert said(gateway.post("/v1/accounts", "d", {})) == "done"
    assert admit("--rights", "read")["outcome"] == "ok"
    # It is signed unless the gateway has been idle for long enough to read its rights again.
    assert gateway.pay("e", 0, 1, 1).code in (202, 403)
    assert said(gateway.pay("e", 0, 1, 1)) == "no-right"
    assert said(gateway.pay("c", 0, 1, 40)) == "settled"

    narrowed, unchanged = admit("--rights", "read"), admit()
    assert narrowed["outcome"] == unchanged["outcome"] == "ok"
    assert "warning" not in narrowed and "no net debit cap" in unchanged["warning"]
    as_teller = "--gateway", 8, "--key", bank.home / "teller"
    first, again = (bank.json("transfer", 0, 1, 1, *as_teller, check=False) for _ in range(2))
    assert "lacks the right `pay`" in first["error"] and first["outcome"] == "unknown" and again == first
    assert bank.json("balance", 0, *as_teller)["balance"] == 9900
    wait_until("a gateway that only reads is well", lambda: gateway.get("/v1/health").code == 200)

    slip = admin("fund", "--dir", bank.dir, "--institution", 1, "--account", 0, "--amount", 5, check=False)
    assert "is not institution 1's" in slip["error"]
    admin("set-limits", "--dir", bank.dir, "--institution", 0, "--net-debit-cap", 400)
    first = admin("show-members", "--dir", bank.dir)["members"][0]
    assert (first["debt"], first["cap_used_percent"]) == ("100", 25)
    bank.run("audit")


def test_offers_through_the_commands_and_both_clients(bank, new_gateway, typescript):  # noqa: F811
    for member in (0, 1):
        list_member(bank, member)
    gateways = [new_gateway(bank, "--gateway", number) for number in (0, 1)]
    payer, payee = (keelhold.Gateway(gateway.url) for gateway in gateways)
    to_ada = f"{ROUTING[1]}:{ADA['account']}"

    with ThreadPoolExecutor() as pool:
        command = "pay", 4, to_ada, 10, "--wait", 60, "--name", ADA["name"], "--gateway", 0, "--id", dated_key()
        by_command = pool.submit(bank.json, *command, check=False)
        bank.run("reject", offered(gateways[1], 10), "--code", "AC04", "--gateway", 1)
        assert by_command.result().items() >= {"outcome": "rejected", "code": "AC04", "creditor": ADA}.items()
        assert bank.json(*command, check=False) == by_command.result()

        order = keelhold.RoutedPayment(debit=4, amount=20, creditor=keelhold.Party(**ADA), debtor=keelhold.Party(**GRACE), wait=60)
        by_python = pool.submit(payer.pay, "python", order)
        offer = payee.entry(int(offered(gateways[1], 20)))
        assert offer.is_offer_to(1) and (offer.creditor, offer.debtor) == (order.creditor, order.debtor)
        assert bank.json("accept", offer.position, "--credit", 5)["status"] == "settled"
        assert by_python.result().status == "settled"
    assert payee.answer("late", [keelhold.Accept(offer.position, 5), keelhold.Reject(offer.position, "AC01")])[1].reason == "no_open_hold"
    assert keelhold.verify_receipt((bank.dir / "genesis").read_bytes(), payee.entry_receipt(offer.position)).entry.routing == ROUTING[1]
    assert [one.name for one in payer.members()] == [one["name"] for one in bank.json("members", "--gateway", 2)["members"]]
    assert payee.return_payment("back", by_python.result().end_position, 20, "AC04").status == "settled"

    urls = [gateway.url for gateway in gateways]
    run("node", [typescript / "test" / "payments.js", *urls, bank.dir / "genesis", json.dumps(ADA)], check=True)
    assert sum(sum(event.balance_changes(1).values()) for event in payee.events().events) == 30 + 50


def test_the_page_on_payments(run_page):  # noqa: F811
    printed = run_page("docs/developer/payments.md")
    assert re.search(r'"status":"settled".*"name":"Ada Byron"', printed) and '"status":"expired"' in printed
