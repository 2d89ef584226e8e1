"""Searches, past balances and statements, through HTTP, the commands and both clients, and with an index that cannot be trusted."""

import csv
import io
import json
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import date
from decimal import Decimal
from urllib.parse import urlencode
from xml.etree import ElementTree

import keelhold
import pytest

from harness import Shape, wait_until
from harness.gateway import payment, said
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.programs import ROOT, run
from test_clients import typescript  # noqa: F401
from test_payments import offered
from test_readme import run_page  # noqa: F401

SHAPE = Shape(accounts=16, gateways=8, institutions=4, opening_balance=10_000)
FORMULA = '=HYPERLINK("x"),;@a\n</Ustrd>]]>&\x01\uffff'
ADA = {"routing": ROUTING[1], "account": "0012345", "name": "-Ada <Bÿron>"}


def answer(gateway, path: str, **query):
    """The first that is not a 503, which only says that the index is behind."""
    return wait_until("the index answers", lambda: (reply := gateway.get(f"{path}?{urlencode(query)}")).code != 503 and reply)


def pages(gateway, path: str, **query) -> list[dict]:
    read = [answer(gateway, path, **query).body]
    while "next_cursor" in read[-1]:
        read.append(answer(gateway, path, **query, cursor=read[-1]["next_cursor"]).body)
    return read


def found(gateway, **query) -> list[dict]:
    return [entry for page in pages(gateway, "/v1/entries", **query) for entry in page["entries"]]


def positions(events) -> list[str]:
    return [str(event["position"]) for event in events]


def camt_sums(file) -> tuple[list[Decimal], Decimal, list[str]]:
    """The two balances, what the entries add up to, and the remittances."""
    run("xmllint", ["--nonet", "--noout", "--schema", ROOT / "tests/fixtures/iso20022/camt.053.001.08.xsd", file], check=True)
    root = ElementTree.parse(file)
    signs = {"CRDT": 1, "DBIT": -1}
    return ([Decimal(one.text) for one in root.iterfind(".//{*}Bal/{*}Amt")],
            sum(Decimal(one.findtext("{*}Amt")) * signs[one.findtext("{*}CdtDbtInd")] for one in root.iterfind(".//{*}Ntry")),
            [one.text for one in root.iterfind(".//{*}Ustrd")])


def test_a_members_day_is_found_and_adds_up(new_cluster, new_gateway, typescript):  # noqa: F811
    bank = new_cluster(shape=SHAPE)
    for member in (0, 1):
        list_member(bank, member)
    (tokens := bank.home / "tokens").write_text(f"office read,pay,answer,accounts {'o' * 32}\npayroll pay {'p' * 32}\n")
    payer, payee = new_gateway(bank), new_gateway(bank, "--gateway", 1, "--index", bank.home / "index")
    guarded = new_gateway(bank, "--gateway", 5, "--index", bank.home / "index", "--token-file", tokens)

    def paid(gateway, path: str, body: dict) -> dict:
        return gateway.insist(path, f"key-{next(keys)}", body).body

    keys = iter(range(100))
    admin("fund", "--dir", bank.dir, "--account", 1, "--amount", 700, "--reference", "float")
    wage = paid(payer, "/v1/payments", {"debit": "0", "amount": "250", "creditor": ADA, "reference": "wage", "remittance": FORMULA})
    with ThreadPoolExecutor() as pool:
        offer = {"debit": "0", "amount": "40", "creditor": ADA, "end_to_end_id": "offer A+1", "wait": "60"}
        ending = pool.submit(paid, payer, "/v1/payments", offer)
        paid(payee, "/v1/answers", {"answers": [{"payment": offered(payee, 40), "credit": "1"}]})
        accepted = ending.result()
    back = paid(payee, f"/v1/entries/{accepted['end_position']}/returns", {"amount": "5", "code": "AM09"})
    held, voided = (paid(payer, "/v1/transfers", payment(0, 1, amount, pending=True, timeout="3600")) for amount in (7, 8))
    paid(payee, f"/v1/entries/{voided['position']}/void", {})
    declined = paid(payee, "/v1/transfers", payment(1, 0, 10**9))
    opened = [int(paid(payee, "/v1/accounts", {"count": "2"})["account"]) for _ in range(3)]
    paid(payee, "/v1/batches", {"transfers": [payment(1, 5, 2, end_to_end_id=f"row-{row}") for row in range(600)]})
    admin("defund", "--dir", bank.dir, "--account", 1, "--amount", 30)
    admin("close-window", "--dir", bank.dir, "--window", 1)
    late = paid(payer, "/v1/transfers", payment(0, 1, 250))
    closing_balance = 10_000 + 700 + 250 + 40 - 5 - 1200 - 30

    assert positions(found(payee, amount=250)) == positions([late, wage])
    assert positions(found(payee, amount=250, window=1)) == positions(found(payee, reference="wage")) == positions([wage])
    assert positions(found(payee, customer=ADA["account"], limit=1)) == positions([accepted, wage])
    assert positions(found(payee, open="true")) == positions([held])
    assert positions(found(payee, signer=1, account=0, amount=10**9)) == positions([declined])
    assert positions(found(payee, original=accepted["end_position"])) == positions([back])
    [hit] = found(payee, end_to_end_id="offer A+1")
    assert (hit["end"]["position"], positions(hit["returns"])) == (accepted["end_position"], positions([back]))
    assert found(payee, amount=8)[1]["end"]["type"] == "void"
    assert found(payee, reference="wag") == found(payee, to="2001-01-01") == found(payee, account=2) == []
    assert positions(found(payee, limit=250)) == positions(payee.get("/v1/events?limit=1000").body["events"])[::-1]

    listed, after = [], {}
    while after is not None:
        page = answer(payee, "/v1/accounts", limit=3, **after).body
        listed += [int(one["account"]) for one in page["accounts"]]
        after = {"after": page["next_after"]} if "next_after" in page else None
    assert listed == [1, 5, 9, 13, *(first + one for first in opened for one in (0, 1))]

    first_window = pages(payee, "/v1/accounts/1/statement", window=1, limit=250)
    heads = {(page["opening_balance"], page["credits"]["sum"], page["debits"]["sum"], page["closing_balance"]) for page in first_window}
    assert heads == {("10000", "990", "1235", str(closing_balance))} and len(first_window) == 3
    balance = 10_000
    for line in (line for page in first_window for line in page["entries"]):
        assert (balance := balance + int(line["change"])) == int(line["balance"])
    assert balance == closing_balance
    now = answer(payee, "/v1/accounts/1/statement", window=2).body
    assert (now["final"], now["opening_balance"], int(now["closing_balance"])) == (False, str(closing_balance), payee.balance(1))
    # Whichever events share that second, the two periods meet.
    before, since = (answer(payee, "/v1/accounts/1/statement", **{name: back["time"]}).body for name in ("to", "from"))
    then = answer(payee, "/v1/accounts/1/balance", at=back["time"]).body["balance"]
    assert before["closing_balance"] == since["opening_balance"] == then and since["closing_balance"] == now["closing_balance"]

    text = answer(payee, "/v1/accounts/1/statement", window=1, format="csv").body
    opening, *rows, last = csv.DictReader(io.StringIO(text, newline=""))
    moved = sum(int(row["paid_in"] or 0) - int(row["paid_out"] or 0) for row in rows)
    assert int(opening["balance"]) + moved == int(last["balance"]) == closing_balance
    assert (rows[1]["remittance"], rows[1]["creditor_name"]) == ("'" + FORMULA.replace(";", ";'"), "'" + ADA["name"])
    assert bank.run("export", "--account", 1, "--window", 1).stdout == text
    as_camt = "--format", "camt.053", "--currency", "USD"
    report = bank.json("export", "--account", 1, "--window", 1, *as_camt, "--output", bank.home / "1.xml")
    assert report["closing_balance"] == str(closing_balance)
    assert camt_sums(bank.home / "1.xml") == ([100, Decimal(closing_balance) / 100], Decimal(moved) / 100, [FORMULA[:-2] + "\ufffd\ufffd"])
    (bank.home / "9.xml").write_text(answer(payee, "/v1/accounts/9/statement", window=2, format="camt.053", currency="JPY").body)
    assert camt_sums(bank.home / "9.xml") == ([10_000, 10_000], 0, [])

    assert json.loads(bank.run("find", "--gateway", 1, "--end-to-end-id", "offer A+1", "--json").stdout)["entries"] == [hit]
    assert bank.json("balance", 1, "--at", back["time"])["balance"] == int(then)
    assert [int(one["account"]) for one in bank.json("accounts", "--gateway", 1)["accounts"]] == listed
    assert "--amount" in bank.json("find", "--gateway", 1, "--amount", "2.50", check=False)["error"]

    client = keelhold.Gateway(payee.url)
    [by_python] = client.find(end_to_end_id="offer A+1", start=date(2001, 1, 1)).hits
    assert (by_python.end.type, by_python.returns[0].amount) == ("capture", 5)
    statement = client.period_statement(1, window=1)
    assert statement.opening_balance + sum(entry.change for entry in statement.entries) == statement.closing_balance == closing_balance
    assert (client.balance_at(1, date(2001, 1, 1)).balance, [one.account for one in client.accounts()]) == (10_000, listed)
    assert client.statement_file(1, "csv", window=1) == text
    run("node", [typescript / "test" / "past.js", payee.url], check=True)

    paths = "/v1/entries", "/v1/accounts", "/v1/accounts/1/balance?at=2001-01-01", "/v1/accounts/1/statement?window=1"
    guarded.token = "p" * 32
    assert {said(guarded.get(path)) for path in paths} == {"no-right"} and {said(payer.get(path)) for path in paths} == {"no-index"}
    guarded.token = "o" * 32
    assert found(guarded, end_to_end_id="offer A+1") == [hit]
    refused = [answer(payee, "/v1/accounts/0/statement", window=1), answer(payee, "/v1/accounts/1/statement", window=3),
               answer(payee, "/v1/accounts/1/statement", window=2, cursor=first_window[0]["next_cursor"])]
    assert [said(reply) for reply in refused] == ["forbidden", "not-found", "bad-parameter"]

    # An index that was made without the envelope key still finds a customer once the key is there.
    shutil.move(bank.dir / "envelope-keys", bank.home / "away")
    by_customer = "find", "--gateway", 1, "--customer", ADA["account"], "--index", bank.home / "keyless"
    assert bank.json(*by_customer).items() >= {"entries": [], "unreadable": 2}.items()
    shutil.move(bank.home / "away", bank.dir / "envelope-keys")
    assert positions(bank.json(*by_customer)["entries"]) == positions([accepted, wage])


def test_an_index_that_is_behind_damaged_deleted_or_foreign_changes_no_answer(new_cluster, new_gateway):
    bank = new_cluster(shape=SHAPE)
    gateway = new_gateway(bank, "--index", bank.home / "index")
    file = bank.home / "index" / "member-0.sqlite"

    def pay(batch: str, count: int) -> None:
        gateway.insist("/v1/batches", batch, {"transfers": [payment(0, 1, 1, end_to_end_id=f"row-{row}") for row in range(count)]})

    def check(batches: int, balance: int) -> None:
        assert len(found(gateway, end_to_end_id="row-300")) == batches
        statement = answer(gateway, "/v1/accounts/0/statement", window=1, limit=1).body
        assert (statement["opening_balance"], statement["closing_balance"]) == ("10000", str(balance))

    def restart_after(change) -> None:
        gateway.stop()
        change()
        gateway.start()

    def drop_a_block() -> None:
        with closing(sqlite3.connect(file)) as database, database:
            assert database.execute("DELETE FROM records WHERE number = 2").rowcount == 1

    pay("first", 600)
    check(1, 9400)
    restart_after(lambda: shutil.copy(file, bank.home / "behind"))
    bank.down()
    shutil.copytree(bank.dir, bank.home / "backup", symlinks=True)
    bank.up()
    pay("second", 600)
    check(2, 8800)
    restart_after(lambda: shutil.copy(file, bank.home / "ahead"))
    bank.run("find", "--gateway", 1, "--index", bank.home / "index")
    for change in (lambda: shutil.copy(bank.home / "behind", file), drop_a_block, file.unlink, lambda: file.write_bytes(b"rubbish" * 999),
                   lambda: shutil.copy(file.with_name("member-1.sqlite"), file)):
        restart_after(change)
        check(2, 8800)

    # A recovery from the backup loses the second batch.
    gateway.stop()
    bank.down()
    shutil.rmtree(bank.dir)
    shutil.move(bank.home / "backup", bank.dir)
    bank.run("recover")
    bank.up()
    shutil.copy(bank.home / "ahead", file)
    gateway.start()
    check(1, 9400)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_what_came_before_the_feed_is_not_guessed(is_upgraded, network, new_cluster, old_cluster, new_gateway):
    if is_upgraded:
        (old := old_cluster("stopped")).upgrade()
        old.start()
    bank = old.cluster if is_upgraded else new_cluster(shape=SHAPE, history="1MB")
    gateway = new_gateway(bank, "--index", bank.home / "index")
    began = answer(gateway, "/v1/entries").body["feed_began"]
    refused = answer(gateway, "/v1/accounts/0/balance", at="2020-01-01")
    assert said(refused) == "bad-parameter" and began in refused.body["detail"]
    assert answer(gateway, "/v1/accounts/0/balance", at=began).body["balance"] == str(gateway.balance(0))
    listed = [int(one["account"]) for one in answer(gateway, "/v1/accounts", limit=1000).body["accounts"]]
    assert [one for one in listed if one < 100] == [one for one in range(100) if gateway.get(f"/v1/accounts/{one}/balance").code == 200]


def test_no_period_is_final_by_a_ledger_clock_that_is_ahead(new_cluster):
    bank = new_cluster(shape=SHAPE)
    admin("set-time", "--dir", bank.dir, "--not-before", "2100-01-01")
    bank.run("transfer", 0, 1, 5)
    assert [bank.json("balance", 1, "--at", day)["final"] for day in ("2001-01-01", "2099-01-01")] == [True, False]


def test_the_page_on_statements(run_page, scratch):  # noqa: F811
    printed = run_page("docs/developer/statements.md")
    assert "It was returned at position 1" in printed and '"closing_balance"' in printed and ",transfer,,25.00," in printed
    (opening, closing_balance), moved, _ = camt_sums(scratch / "window-1.xml")
    assert opening + moved == closing_balance and moved == -20
