"""Statements and searches agree with the feed."""

import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from harness.gateway import payment
from harness.listings import list_member
from harness.machines import admin
from test_index import ADA, SHAPE, answer, found, positions
from test_payments import offered


def test_statements_that_follow_each_other_and_searches_miss_and_repeat_nothing(new_cluster, new_gateway):
    bank = new_cluster(shape=SHAPE, doors=0)
    for member in (0, 1):
        list_member(bank, member)
    payer, payee = new_gateway(bank), new_gateway(bank, "--gateway", 1, "--index", bank.home / "index")

    last = {"to": "2020-01-01", "closing_balance": str(SHAPE.opening_balance)}
    for number in range(5):
        paid = payer.insist("/v1/transfers", f"key-{number}", payment(0, 9, 10)).body
        statement = answer(payee, "/v1/accounts/9/statement", **{"from": last["to"]}).body
        assert positions(statement["entries"]) == positions([paid]) and statement["opening_balance"] == last["closing_balance"]
        last = statement
    payer.insist("/v1/transfers", "later", payment(0, 9, 10))
    assert answer(payee, "/v1/accounts/9/balance", at=last["to"]).body["balance"] == last["closing_balance"]

    with ThreadPoolExecutor() as pool:
        pool.submit(payer.insist, "/v1/payments", "offer",
                    {"debit": "0", "amount": "40", "creditor": ADA, "reference": "INV-17", "wait": "60"})
        offer = offered(payee, 40)
        payee.insist("/v1/answers", "accept", {"answers": [{"payment": offer, "credit": "9"}]})
    for text in {"reference": "INV-17"}, {"customer": ADA["account"]}:
        assert [positions(found(payee, account=account, **text)) for account in (9, 1, 5)] == [[offer], [offer], []]

    order = {"debit": "4", "amount": "7", "creditor": ADA, "end_to_end_id": "WAGE-1"}
    wage = payer.insist("/v1/payments", "wage", order).body["position"]
    payee.insist(f"/v1/entries/{wage}/returns", "wage-back", {"amount": "7", "code": "R003"})
    export = "export", "--account", 4, "--format", "camt.053", "--currency", "USD"
    back, day = (ElementTree.fromstring(bank.run(*export, *period).stdout.encode())
                 for period in (("--window", 1), ("--from", "2020-01-01", "--to", "2020-01-02")))
    paths = "{*}RtrInf/{*}Rsn/{*}Prtry", "{*}Refs/{*}EndToEndId", "{*}RltdPties/{*}CdtrAcct/{*}Id/{*}Othr/{*}Id"
    assert [back.findtext(".//{*}TxDtls[{*}RtrInf]/" + path) for path in paths] == ["R003", "WAGE-1", ADA["account"]]
    assert day.findall(".//{*}Bal/{*}Dt/{*}DtTm")[1].text == "2020-01-01T23:59:59Z"

    bank.run("set-account-state", 0, "frozen")
    declined = payee.insist(f"/v1/entries/{paid['position']}/returns", "back", {"amount": "4", "code": "AC04"}).body
    assert declined["status"] == "declined" and positions(found(payee, original=paid["position"])) == positions([declined])
    assert not [one for one in found(payee, account=9) if "returns" in one]

    # While the ledger is ahead, a fast clock here could call a period final that `set-time` brings back.
    admin("set-time", "--dir", bank.dir, "--not-before", time.strftime("%FT%TZ", time.gmtime(time.time() + 3600)))
    end = int(time.time())
    is_final = answer(payee, "/v1/accounts/9/balance", at=time.strftime("%FT%TZ", time.gmtime(end))).body["final"]
    assert not is_final or time.time() >= end + 4
