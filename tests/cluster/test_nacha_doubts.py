"""Where a NACHA run or an export cannot know, it waits or refuses: after a restore, in the payer's trouble, and among equal payments."""

import shutil
import subprocess

import pytest

from harness import Process, Shape, paused, wait_until
from harness.gateway import dated_key, said
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import Entry, entries_in, nacha
from harness.programs import KEELHOLD
from harness.stores import lose_disks
from test_nacha import ADA, FUNDS, GRACE, counts, export, gains, pay

SHAPE = Shape(accounts=16, gateways=8, institutions=4, opening_balance=FUNDS)
PART = 140


def listed(cluster):
    for member in (0, 1):
        list_member(cluster, member)
    return cluster


@pytest.fixture
def bank(new_cluster):
    return listed(new_cluster(shape=SHAPE, doors=0))


def returns(*entries: Entry, **file: str) -> str:
    return nacha([one.returned() for one in entries], bank=ROUTING[1], **file)


def test_what_was_handed_on_before_a_restore_is_not_paid_after_it(bank, new_gateway):
    bank.wait_until_logged_by(0)
    bank.down()
    backup = shutil.copytree(bank.dir, bank.home / "backup", symlinks=True)
    bank.up()
    own, joiner = GRACE._replace(routing=ROUTING[0]), Entry(ROUTING[2], "4711", 500)
    payroll = nacha([ADA, own, joiner])
    first_rest, first_returns, rest, back = (bank.home / name for name in ("first-rest", "first-returns", "rest", "returns"))
    order = "pay", 8, f"{ROUTING[1]}:555", 70, "--id", dated_key(), "--book", 0
    bank.run(*order)
    bank.run("set-account-state", 0, "frozen")
    assert counts(pay(bank, payroll, "--rest", first_rest, "--returns", first_returns)) == {"paid": 1, "declined": 1, "rest": 1}
    posted = entries_in(export(bank, 1, 1).stdout)

    bank.down()
    shutil.rmtree(bank.dir)
    backup.rename(bank.dir)
    lose_disks(bank, 1, 2, 3)
    bank.run("recover", "--trust-seat", 0)
    bank.up()
    assert "may have lost. Pay this file once" in pay(bank, returns(*posted), "--rest", rest, debit=1)["error"]
    assert "line 6 is in no earlier file" in pay(bank, payroll, "--rest", rest, "--earlier", first_returns)["error"]
    list_member(bank, 2)
    assert "`--earlier`" in pay(bank, payroll, "--rest", rest)["error"]
    earlier = "--earlier", first_rest, "--earlier", first_returns
    assert "not of this file" in pay(bank, nacha([ADA, own, joiner], modifier="B"), "--rest", rest, *earlier)["error"]
    assert gains(bank, 4) == [0] and not rest.exists()

    assert counts(pay(bank, payroll, "--rest", rest, "--returns", back, *earlier)) == {"paid": 1, "declined": 1, "rest": 1}
    assert rest.read_text() == first_rest.read_text() and entries_in(back.read_text()) == []
    assert counts(pay(bank, payroll, "--rest", rest, "--returns", back)) == {"already_paid": 1, "declined": 1, "rest": 1}
    assert entries_in(back.read_text()) == []
    assert gains(bank, 4, 0, 1, 2) == [-300, 0, 300, 0]
    bank.run(*order)
    assert counts(pay(bank, returns(*posted), debit=1)) == {"paid": 2}
    assert gains(bank, 4, 8, 1) == [0, 0, 0]

    gateway, new = new_gateway(bank), nacha([ADA], modifier="C").encode()
    replies = [gateway.post(f"/v1/nacha?debit=4{more}", None, new, {"Content-Type": "application/x-nacha"})
               for more in ("", "&earlier=none")]
    assert said(replies[0]) == "bad-file" and counts(replies[1].body) == {"paid": 1}


def test_the_payers_trouble_declines_one_part_and_leaves_the_others_open(bank):
    def set_limit(member: int, *limit) -> None:
        admin("set-limits", "--dir", bank.dir, "--institution", member, *limit)

    # The payroll lives on the open window's credit, and the window closes at some moment.
    entries = [Entry(ROUTING[1], str(index), 1, trace=f"{ROUTING[0][:8]}{index + 1:07}") for index in range(10_000)]
    set_limit(0, "--net-debit-cap", 0)
    bank.run("transfer", 1, 4, len(entries))
    (path := bank.home / "large.ach").write_text(nacha(entries))
    with subprocess.Popen([KEELHOLD, "pay-file", "--dir", bank.dir, path, "--format", "nacha", "--debit", "4"],
                          stdout=subprocess.DEVNULL) as run:
        wait_until("the run has begun to pay", lambda: gains(bank, 4) != [len(entries)] or run.poll() is not None)
        admin("close-window", "--dir", bank.dir, "--window", 1)
    set_limit(0, "--net-debit-cap", FUNDS)
    declined = counts(pay(bank, path.read_text())).get("declined", 0)
    assert declined <= PART and gains(bank, 4) == [declined]

    # No check before sending knows of this limit.
    few = [one._replace(amount=2) for one in entries[:3 * PART]]
    assert counts(pay(bank, nacha(few, modifier="B"))) == {"paid": 3 * PART}
    set_limit(1, "--max-returns", 100)
    stopped = pay(bank, returns(*few), "--rest", rest := bank.home / "rest", debit=1)
    assert counts(stopped) == {"paid": 100, "declined": 40, "unpaid": 2 * PART} and not rest.exists()
    assert "exceeds_quota" in stopped["error"] and "280 were not sent" in stopped["error"]
    set_limit(1, "--max-returns", 1000)
    assert counts(pay(bank, returns(*few), debit=1)) == {"already_paid": 100, "declined": 40, "paid": 2 * PART}

    bank.run("set-account-state", 0, "frozen")
    assert counts(pay(bank, nacha([ADA._replace(routing=ROUTING[0]), *few], modifier="C"))) == {"declined": 1, "paid": 3 * PART}


def test_a_limit_on_returns_declines_one_part_and_is_not_repeated(bank, new_gateway):
    entries = [Entry(ROUTING[1], str(index), 1, trace=f"{ROUTING[0][:8]}{index + 1:07}") for index in range(4 * PART)]
    assert counts(pay(bank, nacha(entries))) == {"paid": 4 * PART}
    admin("set-limits", "--dir", bank.dir, "--institution", 1, "--max-returns", 2 * PART - 1)
    gateway = new_gateway(bank, "--gateway", 1)
    stopped = gateway.insist("/v1/nacha", None, returns(*entries).encode(), {"Content-Type": "application/x-nacha"})
    assert said(stopped) == "bad-file" and "1 are declined for good, and 280 were not sent" in stopped.body["detail"]


def test_a_closed_window_keeps_its_inbox(bank):
    def relist(inbox: int, key: str) -> None:
        admin("set-member", "--dir", bank.dir, "--institution", 1, "--routing", ROUTING[1], "--name", "Moved", "--inbox", inbox,
              "--envelope-key", key)

    def left_out(window: int) -> list[int]:
        told = bank.json("export", "--gateway", 1, "--window", window, "--format", "nacha", check=False)
        return [int(one["amount"]) for one in told["left_out"]]

    key = next(one for one in bank.json("members", "--gateway", 1)["members"] if one["routing"] == ROUTING[1])["envelope_key"]
    for window in 1, 2:
        bank.run("transfer", 4, 1, 700)
        bank.run("transfer", 4, 5, 2500)
        admin("close-window", "--dir", bank.dir, "--window", window)
    assert left_out(1) == left_out(2) == [700]
    bank.run("transfer", 4, 5, 1)
    relist(5, key)
    bank.run("transfer", 4, 5, 2)
    bank.run("transfer", 4, 1, 3)
    admin("close-window", "--dir", bank.dir, "--window", 3)
    assert left_out(1) == left_out(2) == [700] and left_out(3) == [2]


def test_a_return_is_not_sent_to_be_declined_or_on_a_guess(bank, new_gateway):
    def from_the_inbox(text: str, gateway: int = 1) -> dict:
        (bank.home / "back.ach").write_text(text)
        return bank.json("pay-file", bank.home / "back.ach", "--format", "nacha", "--gateway", gateway, check=False)

    own = GRACE._replace(routing=ROUTING[0])
    assert counts(pay(bank, nacha([ADA, GRACE], [ADA, own]))) == {"paid": 4}
    assert "own account 4" in pay(bank, nacha([own.returned()], modifier="B"), "--dry-run")["error"]
    assert counts(from_the_inbox(nacha([own.returned()], modifier="B"), gateway=0)) == {"paid": 1}

    second, first = (one["position"] for one in bank.json("find", "--gateway", 1, "--amount", ADA.amount)["entries"])
    bank.run("return", second, "--gateway", 1, "--amount", 1, "--code", "AM09")
    key = next(one for one in bank.json("members", "--gateway", 1)["members"] if one["routing"] == ROUTING[1])["envelope_key"]
    admin("set-member", "--dir", bank.dir, "--institution", 1, "--routing", ROUTING[1], "--name", "Moved", "--inbox", 5,
          "--envelope-key", key)
    assert counts(from_the_inbox(returns(ADA))) == {"paid": 1}
    assert [one["debit"] for one in bank.json("find", "--gateway", 1, "--original", first)["entries"]] == [5]

    assert counts(pay(bank, nacha([GRACE], modifier="C"), debit=8)) == {"paid": 1}
    assert "whose originators differ" in from_the_inbox(returns(GRACE, modifier="B"))["error"]
    assert counts(from_the_inbox(returns(GRACE, GRACE, modifier="B"))) == {"paid": 2}
    assert gains(bank, 4, 8) == [-299, 0]

    (bank.home / "tokens").write_text(f"payroll pay {'p' * 32}\n")
    gateway = new_gateway(bank, "--token-file", bank.home / "tokens")
    gateway.token = "p" * 32
    refused = gateway.post("/v1/nacha?debit=4", None, nacha([ADA._replace(amount=2 * FUNDS)], modifier="D").encode(),
                           {"Content-Type": "application/x-nacha"})
    assert "available" in refused.body["detail"] and str(FUNDS - 299) not in refused.body["detail"]


def test_a_window_keeps_its_form_and_both_members_see_one_trace(new_cluster):
    bank = listed(new_cluster(shape=SHAPE, version=3, doors=0))

    def again(window: int):
        return bank.run("export", "--gateway", 1, "--window", window, "--format", "nacha", check=False)

    bank.run("transfer", 4, 8, 1)
    bank.run("pay", 4, f"{ROUTING[1]}:555", 70)
    first = export(bank, 1, 1).stdout
    [old] = entries_in(first)
    assert (old.name, old.trace) == ("", f"{ROUTING[0][:8]}0000002")
    bank.raise_version()
    for amount in range(1, 6):
        bank.run("pay", 4, f"{ROUTING[1]}:555", amount, "--end-to-end-id", "202701100000417")
    plain = bank.json("transfer", 4, 1, 9)
    second = export(bank, 1, 2)
    new = entries_in(second.stdout)
    assert again(1).stdout == first and second.stdout.count("\n5220") == len(new) - len({one.trace for one in new}) + 1
    assert all(one.name == "UNKNOWN" and one.trace > f"{ROUTING[0][:8]}2999999" and one.trace.startswith(ROUTING[0][:8]) for one in new)
    assert second.returncode == 3 and f"9 cents at journal position {plain['position']}" in second.stderr

    assert counts(pay(bank, returns(old, *new), debit=1)) == {"paid": 6}
    named = {one.amount: one.addenda[5:20] for one in entries_in(export(bank, 0, 3).stdout) if one.amount != old.amount}
    assert named == {one.amount: one.trace for one in new}

    (bank.dir / "envelope-keys").rename(bank.home / "away")
    assert (again(2).returncode, again(2).stdout) == (1, "") and "lacks the envelope key" in again(2).stderr


@pytest.mark.soak
def test_an_export_fails_while_an_original_cannot_be_read(new_cluster):
    bank = listed(new_cluster(shape=SHAPE, segment_bits=6))
    assert counts(pay(bank, nacha([ADA]))) == {"paid": 1}
    (rows := bank.home / "rows.csv").write_text("credit,amount\n" + "3,1\n" * 3000)
    bank.run("pay-file", rows, "--debit", 2, "--name", "filler", "--expect-count", 3000)
    admin("close-window", "--dir", bank.dir, "--window", 1)
    assert counts(pay(bank, returns(ADA), debit=1)) == {"paid": 1}
    whole = export(bank, 0, 2).stdout

    def fails_without_vaults() -> bool:
        with paused([Process.of(vault["pid"]) for seat in bank.seats() for vault in seat["vaults"]]):
            again = bank.run("export", "--gateway", 0, "--window", 2, "--format", "nacha", "--timeout", 3, check=False)
        assert (again.returncode, again.stdout) in ((0, whole), (1, ""))
        return again.returncode == 1

    wait_until("only the vaults have the original", fails_without_vaults)
