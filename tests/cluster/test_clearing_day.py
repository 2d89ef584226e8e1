"""A whole clearing day on real processes, beside a seat that lies, while replicas, doors, gateways and followers are killed."""

import csv
import itertools
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from keelhold import Gateway, Hold, Payment, new_key

from harness import PATIENCE_S, Process, Shape, check_records, wait_until
from harness.attacker import Attacker
from harness.bookkeeper import Bookkeeper
from harness.guides import reserved_port, run_script
from harness.machines import admin
from harness.programs import ROOT
from test_clearing_house import House

# Enough gateways that some ask the hostile seat first.
SHAPE = Shape(gateways=100, opening_balance=100_000)
HOSTILE, TROUBLED = 1, 2  # a seat, and a member


class Member:
    """Its gateway, its bookkeeper, and a back office that writes down every answer."""

    def __init__(self, cluster, number, new_gateway, stack):
        self.number, self.book = number, SHAPE.spare_gateway(number)
        port = stack.enter_context(reserved_port())
        self.process = new_gateway(cluster, "--gateway", self.book, "--listen", f"127.0.0.1:{port}")
        self.api = stack.enter_context(Gateway(self.process.url, book=self.book, patience=PATIENCE_S))
        self.keeper = Bookkeeper(cluster, number, self.process.url)
        stack.callback(self.keeper.kill)
        self.answers = []  # (type, sent_us, done_us, outcome)
        self.account = self.call("opening", self.api.open_accounts, 2).account

    def call(self, kind, method, *arguments, **options):
        sent_us = time.monotonic_ns() // 1000
        answer = method(new_key(), *arguments, **options)
        for outcome in answer if isinstance(answer, list) else [answer]:
            assert outcome.status != "unknown", outcome
            self.answers.append((kind, sent_us, time.monotonic_ns() // 1000, outcome))
        return answer

    def pay(self, debit, credit, amount):
        outcome = self.call("transfer", self.api.transfer, Payment(debit, credit, amount, remittance='=SUM(1,2)\n"é"'))
        return getattr(outcome, "reason", outcome.status)

    def trade(self, members, is_over):
        """Each round has every kind of payment. The payee's side of it runs on this thread too."""
        chance = random.Random(self.number)
        while not is_over.wait(0.2):
            payee = chance.choice(members)
            terms = self.account, payee.account + 1, chance.randrange(10, 100)
            paid = self.call("transfer", self.api.transfer, Payment(*terms, credit_member=payee.number))
            for _ in range(2 if paid.status == "settled" else 0):
                payee.call("return", payee.api.return_payment, paid.position, paid.amount // 2 + 1, "AC04")
            holds = self.call("hold", self.api.batch, [Hold(*terms, timeout=timeout) for timeout in (3600, 3600, 3600, 1)], atomic=True)
            if holds[0].status == "pending":
                payee.call("capture", payee.api.capture, holds[0].position, chance.choice([None, 5]))
                payee.call("void", payee.api.void_hold, holds[1].position)

    def crash(self):
        self.process.kill()
        self.process.start()


def wait_for_trade(members):
    """Every bookkeeper posts some more, and is then killed."""
    for member, posted in [(member, len(member.keeper.books()["feed"])) for member in members]:
        wait_until("a bookkeeper posts", lambda keeper=member.keeper, posted=posted: len(keeper.books()["feed"]) > posted + 30)
        member.keeper.kill()
        member.keeper.start()


def wait_for_lies(cluster, attacker, members):
    gateways = itertools.cycle(range(SHAPE.gateways))

    def has_lied():
        gateway = next(gateways)
        events = cluster.json("events", "--gateway", gateway, "--count", 30, "--timeout", PATIENCE_S)["events"]
        assert [[int(one["sequence"]), one["position"]] for one in events] == members[gateway % 4].keeper.books()["feed"][:30]
        return all(attacker.has_said(act) for act in ("hid an event", "repeated an event", "reordered events"))

    wait_until("the hostile seat has told each lie about a feed", has_lied, interval_s=0)


def carry_out(house, member, kind, *order):
    """The hostile door may have it executed and spoil the answer, so that a copy says `already`. The feed shows what happened."""
    after = member.api.member().sequence
    said = admin(*order, "--dir", house.office)
    events = []
    while len((page := member.api.events(after, limit=1000)).events) == 1000:
        events, after = events + page.events, page.next_after
    [position] = [event.position for event in events + page.events if event.type == kind]
    last = position + (SHAPE.institutions - member.number if kind == "window" else 0)
    assert said["position"] == last if said["outcome"] == "ok" else said["outcome"] == "already" and said["position"] > last


def play(cluster, house, attacker, members):
    troubled, other = members[TROUBLED], members[0]
    whom = ["--institution", TROUBLED]
    stop = house.signed("suspend-member", *whom, shows="SUSPEND")
    wait_for_trade(members)
    wait_for_lies(cluster, attacker, members)
    wait_until("every member has made every call", lambda: all(len({one[0] for one in member.answers}) == 6 for member in members))

    cluster.replica(0).kill()
    other.crash()
    spare = other.call("opening", other.api.open_accounts).account
    for state, reason in ("frozen", "credit_blocked"), ("closed", "credit_closed"):
        assert other.call("account_state", other.api.set_account_state, spare, state).status == "done"
        assert troubled.pay(troubled.account, spare, 1) == reason
    assert house.outcome("defund", "--account", other.account, "--amount", 777) == "ok"
    wait_for_trade(members)

    cluster.wait_until_whole()
    wait_until("seat 2 has a door", lambda: Process.of(cluster.seat(2)["doors"][0]["pid"])).kill()
    troubled.crash()
    # Far more than the other load can move its debt by.
    assert troubled.pay(troubled.account, other.account, 10**9) == "settled"
    assert house.outcome("set-limits", *whom, "--net-debit-cap", 15 * 10**8) == "ok"
    assert [troubled.pay(troubled.account, other.account, amount) for amount in (10**9, 10**8)] == ["exceeds_net_debit_cap", "settled"]

    cluster.rebuild(3)
    carry_out(house, troubled, "suspension", "submit", stop)
    assert troubled.pay(troubled.account, other.account, 1) == "member_suspended"
    assert other.pay(other.account, troubled.account, 1) == "credit_blocked"
    wait_for_trade(members)

    cluster.wait_until_whole()
    cluster.replica(2).kill()
    carry_out(house, troubled, "window", "close-window", "--window", 1)
    wait_for_trade(members)
    assert house.outcome("settle-window", "--window", 1, "--reference", "CB-1") == house.outcome("resume-member", *whom) == "ok"
    assert troubled.pay(troubled.account, other.account, 10**9) == "settled"


def check_books(member, windows, rows):
    status = member.api.member()
    books = wait_until("the books are up to date", lambda: len((kept := member.keeper.books())["feed"]) >= status.sequence and kept)
    named = [int(row["position"]) for row in rows if str(member.number) in (row["member"], row["debit_member"], row["credit_member"])]
    assert books["feed"] == [[sequence, position] for sequence, position in enumerate(named, 1)]
    for account, kept in books["accounts"].items():
        read = member.api.balance(int(account))
        assert kept == {"balance": read.balance, "reserved": read.reserved, "state": read.state}, account
    nets = [totals["received"][1] - totals["paid"][1] for totals in books["windows"]]
    for number, (totals, window) in enumerate(zip(books["windows"], windows, strict=True), 1):
        shown = window["members"][member.number]
        sides = {side: [int(shown[side]["count"]), int(shown[side]["sum"])] for side in ("paid", "received")}
        assert totals == sides | {"funded": shown["funded"], "defunded": int(shown["defunded"])}
        assert nets[number - 1] == int(shown["net"]) == member.api.window(number).net
    held = sum(amount for amount, payee in books["holds"].values() if payee != member.number)
    assert (books["nets_told"], books["cap"], books["status"]) == (nets[:1], status.net_debit_cap, status.status)
    assert status.debt == held - nets[1]
    return sum(account["balance"] for account in books["accounts"].values())


def check_answers(cluster, members, rows):
    """Each call has one entry, which says what its caller was told. The checker then judges every entry and transfer."""
    with (cluster.home / "members.record").open("w") as record:
        print(SHAPE.header(), "first_position=0", file=record)
        for member in members:
            told = sorted((one.position, one.id, kind, getattr(one, "reason", "ok")) for kind, _, _, one in member.answers)
            own = [row for row in rows if row["gateway"] == str(member.book)]
            assert told == [(int(row["position"]), int(row["id"]), row["type"], row["outcome"]) for row in own]
            for kind, sent_us, done_us, one in member.answers:
                if kind == "transfer":
                    print(sent_us, sent_us, done_us, member.book, kind, one.id, one.debit, one.credit, one.amount,
                          getattr(one, "reason", "ok"), one.position, "", sep=",", file=record)
    check_records(cluster.home / "journal", sorted(cluster.home.glob("*.record")), "--whole-journal")


def test_books_kept_from_feeds_equal_the_ledger_after_a_day_of_faults(new_cluster, new_gateway):
    cluster = new_cluster(drill=True, shape=SHAPE)
    house, is_over = House(cluster), threading.Event()
    with ExitStack() as stack:
        attacker = stack.enter_context(Attacker(cluster, "--seat", HOSTILE, "--persist", "lie"))
        assert attacker.seat() == HOSTILE
        load = cluster.start_load()
        members = [Member(cluster, number, new_gateway, stack) for number in range(SHAPE.institutions)]
        assert {house.outcome("fund", "--account", member.account, "--amount", 10**10) for member in members} == {"ok"}
        with ThreadPoolExecutor(len(members)) as pool:
            trading = pool.map(lambda member: member.trade(members, is_over), members)
            try:
                play(cluster, house, attacker, members)
            finally:
                is_over.set()
            list(trading)
        load.finish()
        brief = {str(one.position) for member in members for _, _, _, one in member.answers if getattr(one, "timeout", 0) == 1}
        wait_until("the brief holds have expired", lambda: all(
            len((books := member.keeper.books())["feed"]) == member.api.member().sequence and not brief & books["holds"].keys()
            for member in members))

        report = cluster.json("audit", "--export", cluster.home / "journal", "--detailed")
        with (cluster.home / "journal").open(newline="", encoding="utf-8") as text:
            rows = list(csv.DictReader(text))
        windows = [house.window(1), house.window(2)]
        assert [(window["state"], sum(int(one["net"]) for one in window["members"])) for window in windows] == [("settled", 0), ("open", 0)]
        money = sum(check_books(member, windows, rows) for member in members)
        assert report["complete"] and money == report["money"] == SHAPE.accounts * SHAPE.opening_balance + 4 * 10**10 - 777
        check_answers(cluster, members, rows)
    done = Counter(row["type"] for row in rows if row["outcome"] == "ok")
    print(done)
    assert all(done[kind] >= 4 for kind in ("transfer", "hold", "capture", "void", "expiry", "return", "opening", "window"))


def test_the_guides_day_prints_what_the_guide_shows(scratch):
    page = (ROOT / "docs/operator/clearing-day.md").read_text()
    said = run_script("".join(re.findall(r"(?<=\n\n)(?:    .*\n)+", page)), scratch)
    shown = re.findall(r"```\n(.*?)```", page, re.DOTALL)
    assert len(shown) == 4 and [block for block in shown if block not in said] == [], said


def test_the_guides_move_cash_only_for_nets():
    house, day = ((ROOT / "docs" / "operator" / page).read_text() for page in ("clearing.md", "clearing-day.md"))
    assert "The house holds no cash" in house and "must not have the nets paid as well" in house
    assert "Pay it out" not in house and "RTGS" not in day
