"""NACHA files, in and out, through the commands, HTTP and both clients."""

import subprocess

import keelhold
import pytest

from harness import Shape, wait_until
from harness.gateway import said
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import STRANGER, Entry, entries_in, nacha
from harness.programs import KEELHOLD, run
from test_clients import typescript  # noqa: F401
from test_readme import run_page  # noqa: F401

FUNDS = 100_000
ADA = Entry(ROUTING[1], "0012345", 300, addenda="05SALARY OF ADA BYRON", trace="121042880000001")
GRACE = Entry(ROUTING[1], "77-8", 400, 32, "GRACE HOPPER", "EMP-2", trace="121042880000002")
ALAN = Entry(STRANGER, "4711", 500, name="ALAN TURING", trace="121042880000003")


@pytest.fixture
def bank(new_cluster):
    cluster = new_cluster(shape=Shape(accounts=16, gateways=8, institutions=4, opening_balance=FUNDS))
    for member in (0, 1):
        list_member(cluster, member)
    return cluster


def pay(bank, text: str, *flags, debit: int = 4) -> dict:
    (bank.home / "file.ach").write_text(text)
    return bank.json("pay-file", bank.home / "file.ach", "--format", "nacha", "--debit", debit, *flags, check=False)


def counts(report: dict) -> dict[str, int]:
    assert "name" in report, report
    return {name: int(total["count"]) for name, total in report.items() if isinstance(total, dict) and total["count"] != "0"}


def gains(bank, *accounts: int) -> list[int]:
    return [bank.json("balance", account)["balance"] - FUNDS for account in accounts]


def export(bank, member: int, window: int):
    admin("close-window", "--dir", bank.dir, "--window", window)
    return bank.run("export", "--gateway", member, "--window", window, "--format", "nacha", check=False)


def test_a_payroll_goes_out_and_its_returns_come_back(bank):
    rest, returns = bank.home / "rest.ach", bank.home / "returns.ach"
    payroll = nacha([ADA, GRACE, ALAN], [ADA, Entry(ROUTING[0], "900", 1500, 27)])
    for text, cause in {payroll: "line 6 is for your ACH operator", payroll.replace("400EMP", "401EMP"): "line 7: the total credit",
                        nacha([ADA], effective="990101"): "2099-01-01", nacha([ADA, GRACE._replace(code=27)]): "collects no debits",
                        nacha([ADA._replace(amount=FUNDS + 1)]): "has 100000 available"}.items():
        assert cause in pay(bank, text)["error"]
    assert counts(pay(bank, payroll, "--rest", rest, "--dry-run")) == {"unpaid": 3, "rest": 1, "offset": 1}
    assert gains(bank, 4) == [0] and not rest.exists()

    assert counts(pay(bank, payroll, "--rest", rest)) == {"paid": 3, "rest": 1, "offset": 1}
    assert entries_in(rest.read_text()) == [ALAN]
    assert counts(pay(bank, payroll.replace("\n", "\r\n"), "--rest", rest, "--gateway", 0)) == {"already_paid": 3, "rest": 1, "offset": 1}
    assert "account number on line 5" in pay(bank, payroll.replace("77-8", "77-9"), "--rest", rest)["error"]
    assert "it has other entries" in pay(bank, nacha([GRACE]))["error"]
    too_long = bank.json("pay", 4, f"{ROUTING[1]}:{'1' * 18}", 7)
    incoming = export(bank, 1, 1)
    assert entries_in(incoming.stdout) == [ADA, GRACE, ADA]
    assert incoming.returncode == 3 and f"7 cents at journal position {too_long['position']}" in incoming.stderr
    assert gains(bank, 4, 1) == [-1007, 1007]

    # Ada was paid twice, so only a third return is declined. A return that names no payment is for the operator.
    for modifier, more in ("A", {"paid": 1}), ("A", {"already_paid": 1}), ("B", {"paid": 1}), ("C", {"declined": 1}):
        back = nacha([ADA.returned(), GRACE._replace(amount=399).returned()], bank=ROUTING[1], modifier=modifier)
        assert counts(pay(bank, back, "--rest", rest, debit=5)) == {"rest": 1} | more
    assert gains(bank, 4, 1, 5) == [-407, 1007, -600]
    assert [one._replace(trace="") for one in entries_in(export(bank, 0, 2).stdout)] == [ADA.returned()] * 2
    assert {line["code"] for line in bank.json("statement", 4)["transfers"][:2]} == {"R003"}

    # A decline has been returned to the originator, so it stays one.
    for state in "frozen", "active":
        bank.run("set-account-state", 1, state)
        report = pay(bank, nacha([GRACE], modifier="B"), "--returns", returns)
        assert report["declined_entries"][0]["reason"] == "credit_blocked" and "declined" in report["error"]
        assert [one._replace(trace="") for one in entries_in(returns.read_text())] == [GRACE.returned("R16")]

    bank.run("audit", "--save-copy", bank.home / "journal")
    journal = (bank.home / "journal").read_bytes()
    assert ADA.trace.encode() in journal and not [text for text in (b"BYRON", b"0012345", b"EMP-2", b"ACME") if text in journal]


def test_a_closed_windows_credit_is_no_room_for_a_file(bank):
    admin("set-limits", "--dir", bank.dir, "--institution", 0, "--net-debit-cap", 500)
    for window, (debit, credit, amount) in enumerate([(0, 1, 100), (1, 0, 1000), (0, 1, 200)], 1):
        bank.run("transfer", debit, credit, amount)
        admin("close-window", "--dir", bank.dir, "--window", window)
    # The debt is -700, and will be 200 once two windows are settled.
    assert "debt, of up to 200" in pay(bank, nacha([ADA, GRACE._replace(amount=1)]))["error"]
    assert gains(bank, 4) == [0]
    assert counts(pay(bank, nacha([ADA]))) == {"paid": 1}


def test_a_return_among_equal_payments_goes_to_its_own_originator(bank):
    def of_company(company: str, text: str) -> str:
        return text.replace("1234567890", company)

    saved = ADA._replace(code=32)
    for debit, company, entry, modifier in (4, "1" * 10, saved, "A"), (8, "1" * 10, ADA, "B"), (12, "2" * 10, saved, "C"):
        assert counts(pay(bank, of_company(company, nacha([entry], modifier=modifier)), debit=debit)) == {"paid": 1}
    back = nacha([saved.returned()], bank=ROUTING[1])
    assert counts(pay(bank, of_company("1" * 10, back), debit=1)) == {"paid": 1}
    assert gains(bank, 4, 8, 12) == [0, -300, -300]
    # A core system that writes its own identification there still returns a payment.
    assert counts(pay(bank, nacha([saved.returned()], bank=ROUTING[1], modifier="B"), debit=1)) == {"paid": 1}
    assert gains(bank, 4, 8, 12) == [0, -300, 0]


def test_no_return_guesses_whose_routing_number_it_names(bank):
    ada = ADA._replace(trace="999999990000001")

    def relist(member: int, routing: str) -> None:
        listed = next(one for one in bank.json("members", "--gateway", 0)["members"] if one["routing"] == ROUTING[member])
        admin("set-member", "--dir", bank.dir, "--institution", member, "--routing", routing, "--name", "Merged", "--inbox", member,
              "--envelope-key", listed["envelope_key"])

    def of_company(digit: str, *entries: Entry, **file: str) -> str:
        return nacha(list(entries), **file).replace("1234567890", digit * 10)

    def send_back(digit: str, entry: Entry) -> dict:
        return pay(bank, of_company(digit, entry, bank=ROUTING[1]), "--rest", bank.home / "rest.ach", debit=1)

    # Member 0's number passes to member 2, and each pays an equal entry under it.
    list_member(bank, 2)
    assert counts(pay(bank, of_company("1", ada))) == {"paid": 1}
    first = bank.json("statement", 4)["transfers"][0]["position"]
    relist(0, STRANGER)
    relist(2, ROUTING[0])
    doubt = f"line 3 may return the payment at journal position {first}, whose payer"
    assert doubt in send_back("1", ada.returned())["error"]
    assert counts(pay(bank, of_company("2", ada), debit=6)) == {"paid": 1}
    assert doubt in send_back("1", ada.returned())["error"] and doubt in send_back("3", ada.returned())["error"]
    assert gains(bank, 4, 6, 1) == [-300, -300, 600]
    assert counts(send_back("2", ada.returned())) == {"paid": 1}
    bank.run("return", first, "--amount", 300, "--code", "R003", "--gateway", 1)
    assert gains(bank, 4, 6, 1) == [0, 0, 0]


def test_a_return_waits_for_the_envelope_key_of_its_payment(bank):
    assert counts(pay(bank, nacha([ADA]))) == {"paid": 1}
    back, rest = nacha([ADA.returned()], bank=ROUTING[1]), bank.home / "rest.ach"
    (bank.dir / "envelope-keys").rename(bank.home / "away")
    assert "line 3 may return the payment" in pay(bank, back, "--rest", rest, debit=1)["error"] and not rest.exists()
    (bank.home / "away").rename(bank.dir / "envelope-keys")
    assert counts(pay(bank, back, "--rest", rest, debit=1)) == {"paid": 1}
    assert gains(bank, 4, 1) == [0, 0]

    # Nor does it take an equal payment whose envelope does open.
    (bank.dir / "envelope-keys" / "1-0").unlink()
    list_member(bank, 1, generation=1)
    assert counts(pay(bank, nacha([ADA], modifier="B"))) == {"paid": 1}
    (bank.dir / "envelope-keys" / "0-0").unlink()
    assert "does not open" in pay(bank, nacha([ADA.returned()], bank=ROUTING[1], modifier="B"), debit=1)["error"]


def test_a_file_pays_once_through_a_kill_rivals_and_a_bank_that_joins(bank):
    entries = [Entry(ROUTING[2 if 140 <= index < 300 else 1], str(index), 1 + index % 3) for index in range(6000)]
    path, rest = bank.home / "large.ach", bank.home / "rest.ach"
    path.write_text(nacha(entries))
    command = ["pay-file", "--dir", bank.dir, path, "--format", "nacha", "--debit", "4", "--rest", rest]
    with subprocess.Popen([KEELHOLD, *command], stdout=subprocess.DEVNULL) as killed:
        wait_until("the run has begun to pay", lambda: gains(bank, 4) != [0])
        killed.kill()
    rivals = [subprocess.Popen([KEELHOLD, *command, "--gateway", gateway], stdout=subprocess.DEVNULL) for gateway in "04"]
    assert [rival.wait() for rival in rivals] == [0, 0]
    first_rest = rest.read_text()
    assert [one.account for one in entries_in(first_rest)] == [one.account for one in entries[140:300]]

    list_member(bank, 2)
    assert counts(pay(bank, path.read_text(), "--rest", rest)) == {"already_paid": 5840, "rest": 160}
    assert rest.read_text() == first_rest
    paid = entries[:140] + entries[300:]
    assert gains(bank, 4, 2) == [-sum(one.amount for one in paid), 0]
    assert [one._replace(trace="") for one in entries_in(export(bank, 1, 1).stdout)] == paid


def test_files_over_http_and_in_both_clients(bank, new_gateway, typescript):  # noqa: F811
    (bank.home / "tokens").write_text(f"reader read {'r' * 32}\nowner read,pay {'o' * 32}\n")
    guarded = new_gateway(bank, "--token-file", bank.home / "tokens")
    payer, payee = (new_gateway(bank, "--gateway", number) for number in (0, 1))
    payroll = nacha([ADA, GRACE, ALAN]).encode()

    def post(body: bytes, query: str = "debit=4&rest=true", gateway=payer, media_type: str = "application/x-nacha"):
        return gateway.post(f"/v1/nacha?{query}", None, body, {"Content-Type": media_type})

    assert said(post(payroll, media_type="text/plain")) == "wrong-media-type"
    assert said(post(payroll, "debit=04")) == said(post(payroll, "debit=4&rest=yes")) == "bad-parameter"
    assert "line 7: the entry hash" in post(payroll.replace(b"82000000040", b"82000000041")).body["detail"]
    assert said(post(payroll, "debit=4")) == said(payee.get("/v1/windows/1/nacha")) == "bad-file"
    long = payroll + b"\n" * 600_000
    guarded.token = "r" * 32
    assert (said(post(payroll, gateway=guarded)), said(post(long, gateway=guarded))) == ("no-right", "too-large")
    guarded.token = "o" * 32
    assert counts(post(long, gateway=guarded).body) == {"paid": 2, "rest": 1}

    report = keelhold.Gateway(payer.url).pay_nacha(payroll, debit=4, rest=True)
    assert (report.paid.count, report.already_paid.sum, entries_in(report.rest_file)) == (0, 700, [ALAN])
    assert counts(pay(bank, payroll.decode(), "--rest", bank.home / "rest.ach")) == {"already_paid": 2, "rest": 1}
    exported = export(bank, 1, 1).stdout
    assert payee.get("/v1/windows/1/nacha").body["file"] == keelhold.Gateway(payee.url).export_nacha(1).file == exported
    (bank.home / "exported.ach").write_text(exported)
    run("node", [typescript / "test" / "nacha.js", payer.url, payee.url, bank.home / "file.ach", bank.home / "exported.ach"], check=True)
    assert gains(bank, 4) == [-700]


def test_the_page_on_nacha(run_page):  # noqa: F811
    printed = run_page("docs/developer/nacha.md")
    assert '"already_paid":{"count":"2","sum":"600"}' in printed
    assert "632231380104778              0000000290EMP-2          GRACE HOPPER            0121042880000002\n" in printed
