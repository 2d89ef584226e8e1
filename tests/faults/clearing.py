"""The clearing house of a fault run. It admits the members of traders.py, caps and suspends them, and closes and settles windows.

Those members pay only each other, so the judges that know only transfers can still judge all the others.
"""

import collections
import csv
import json
import random
import shutil
import subprocess
import threading
import time
from unittest import mock

from follower import Follower
from offers import ROUTING, ListedTrader, judge_offers
from traders import Employer, Trader

TRADERS = 3
LONGEST_BRIEF_HOLD_S = 2
ENTRY_OF = {"fund": "funding", "defund": "defunding", "set-limits": "limits", "suspend-member": "suspension",
            "resume-member": "resumption", "close-window": "window_closed", "settle-window": "window_settled"}


class ClearingHouse:
    """`serve(book, home)` starts gateways that the run's faults reach, and returns a function that makes their callers."""

    def __init__(self, run, seed, first_member, serve, is_routed=False):
        self.run, self.chance = run, random.Random(f"{seed}/clearing")
        self.orders, self.windows, self.traders, self.followers = [], [], [], []
        self.keys = []  # the files of the gateways that were admitted, by their numbers
        self.is_routed = is_routed
        for index in range(TRADERS):
            member, book = first_member + index, run.gateways + index
            self.traders.append(trader := (ListedTrader if is_routed else Trader)(run, member, book, serve(book, self.admit(member, book))))
            self.followers.append(Follower(run, trader.new_caller("feed"), member))
            for account, amount in zip(trader.accounts, (10**9, 10**9, 5000), strict=True):
                self.insist("fund", "--account", account, "--amount", amount)
            if is_routed:
                trader.routing, trader.follower = ROUTING[index], self.followers[-1]
                self.insist(*self.listing(trader))
        member, book = first_member + TRADERS, run.gateways + TRADERS
        home = self.admit(member, book)
        self.insist("open-accounts", "--institution", member, "--count", 2)
        self.employer = Employer(run, book, home, self.traders[-1].accounts[-1] + 1, random.Random(f"{seed}/payrolls"))
        self.insist("fund", "--account", self.employer.account, "--amount", 10**15)
        jobs = [(self.operate, ()), (self.employer.pay, ())] + [(one.trade, (k, self.traders)) for one in self.traders for k in range(2)]
        self.threads = [threading.Thread(target=job, args=arguments, daemon=True) for job, arguments in jobs]

    def admit(self, member, book):
        (home := self.run.out / f"member{member}").mkdir()
        shutil.copy(self.run.dir / "genesis", home)
        key = self.public_key("make-key", home / "key")
        self.insist("add-member", "--institution", member)
        self.insist("admit-gateway", "--gateway", book, "--institution", member, "--public-key", key)
        self.keys.append(home / "key")
        return home

    def public_key(self, verb, file):
        return json.loads(subprocess.check_output(["keelhold", "admin", verb, "--json", file]))["public_key"]

    def listing(self, trader):
        """The order that gives it a new envelope key, and perhaps another inbox."""
        (keys := self.run.dir / "envelope-keys").mkdir(exist_ok=True)
        return ("set-member", "--institution", trader.member, "--name", "Trader", "--routing", trader.routing, "--inbox",
                self.chance.choice(trader.accounts[:2]), "--envelope-key", self.public_key("make-key", keys / str(len(self.orders))))

    def list_again(self, trader):
        self.order(*self.listing(trader))

    def limit_key(self, trader):
        self.order("admit-gateway", "--gateway", trader.book, "--institution", trader.member, "--rights", "read,pay,answer,accounts",
                   "--public-key", self.public_key("show", self.keys[trader.book - self.run.gateways]),
                   "--max-paid", self.chance.choice([30_000, 10**9]))

    def order(self, verb, *flags, timeout=5):
        command = ["keelhold", "admin", verb, "--dir", self.run.dir, "--json", "--timeout", timeout, *flags]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if done.returncode < 0:
            self.run.broke("crash", f"{verb} {flags}: {done.stderr[-300:]}")
        self.orders.append((verb, dict(zip(flags[::2], map(str, flags[1::2]))), said := json.loads(done.stdout or "{}")))
        return said

    def insist(self, *words):
        if (said := self.order(*words, timeout=60)).get("outcome") != "ok":
            raise RuntimeError(f"{words}: {said}")

    def until(self, is_done, *words):
        while not is_done(said := self.order(*words)) and not self.run.abandoned:
            time.sleep(0.3)
        return said

    def suspend(self, trader):
        self.until(lambda said: said.get("outcome") in ("ok", "already"), "suspend-member", "--institution", trader.member)
        time.sleep(self.chance.random() * 2)
        self.until(lambda said: said.get("outcome") in ("ok", "invalid"), "resume-member", "--institution", trader.member)

    def cap(self, trader):
        self.order("set-limits", "--institution", trader.member, "--net-debit-cap", self.chance.choice([20_000, 200_000, "none"]))

    def fund(self, trader):
        self.order(self.chance.choice(["fund", "defund"]), "--account", trader.accounts[0], "--amount", len(self.orders))

    def close_window(self, _):
        window = "--window", len(self.windows) + 1
        self.until(lambda said: said.get("outcome") in ("ok", "already"), "close-window", *window)
        self.windows.append(self.until(lambda said: "members" in said, "show-window", *window))
        self.until(lambda said: said.get("outcome") in ("ok", "invalid"), "settle-window", *window, "--reference", "paid")

    def operate(self):
        while not self.run.ending:
            orders = [self.suspend, self.cap, self.fund, self.close_window] + [self.list_again, self.limit_key] * self.is_routed
            self.run.draw("order", orders, self.chance)(self.chance.choice(self.traders))
            time.sleep(self.chance.random() * 2)

    def start(self):
        for thread in self.threads + self.followers:
            thread.start()

    def join(self, deadline):
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                self.run.broke("unanswered", f"{thread.name} of the clearing house; its last order was {self.orders[-1]}")
        time.sleep(LONGEST_BRIEF_HOLD_S + 1)  # so that no feed grows after its last reading

    # ---- Judging

    def read(self, export):
        """The entries that are no transfers of the first members, and every member's net in each window."""
        entries, nets = [], collections.defaultdict(collections.Counter)
        with open(export, newline="", encoding="utf-8") as text:
            names = next(rows := csv.reader(text))
            for row in rows:
                _, _, window, _, kind, outcome, _, book, _, _, _, amount, payer, payee = row[:14]
                if outcome == "ok" and kind in ("transfer", "capture", "return") and window:
                    nets[window][payer] -= int(amount)
                    nets[window][payee] += int(amount)
                if kind != "transfer" or int(book) >= self.run.gateways:
                    entries.append(dict(zip(names, row, strict=True)))
        return entries, nets

    def judge_orders(self, entries):
        at = {int(entry["position"]): entry for entry in entries}
        for verb, flags, said in self.orders:
            told = int(said.get("position") or 0)
            if said.get("outcome") == "ok" and verb in ENTRY_OF:
                wanted = {"type": ENTRY_OF[verb], "outcome": "ok", "member": flags.get("--institution"), "amount": flags.get("--amount")}
                if any(value and at.get(told, {}).get(name) != value for name, value in wanted.items()):
                    self.run.broke("an order was lost", f"{verb} {flags} {said}, but the journal has {at.get(told)}")
            elif said.get("outcome") == "already" and verb == "suspend-member":
                stops = [entry["type"] for position, entry in at.items() if position < told
                         and entry["member"] == flags["--institution"] and entry["type"] in ("suspension", "resumption")]
                if stops[-1:] != ["suspension"]:
                    self.run.broke("an order was lost", f"{verb} {flags} {said}, after {stops[-2:]}")
        moved = collections.Counter((entry["debit"], entry["credit"], entry["amount"]) for entry in entries if "funding" in entry["type"])
        if max(moved.values()) > 1:
            self.run.broke("an order was carried out twice", str(moved.most_common(1)))

    def judge_windows(self, nets):
        for number, window in enumerate(self.windows, 1):
            shown = collections.Counter({str(member["institution"]): int(member["net"]) for member in window.get("members", [])})
            if window.get("state") != "closed" or shown != nets[str(number)]:
                self.run.broke("a window's nets", f"{window}, but the journal gives {nets[str(number)]}")

    def judge_feeds(self, entries, rows):
        answered_us = {str(row[9]): row[1] for row in rows if row[3] != "balance" and row[1]}
        for follower in self.followers:
            due = [(entry["position"], entry["type"], entry["outcome"]) for entry in entries
                   if str(follower.member) in (entry["member"], entry["debit_member"], entry["credit_member"])]
            follower.compare([(event["position"], event["type"], event.get("reason", "ok")) for event in follower.events], due, answered_us)

    def judge_real_time(self, rows):
        """As the checker does for transfers. A read at a position comes before the entry there."""
        placed = [row for row in rows if row[1] is not None and row[3] != "resend"]
        place = lambda row: (int(row[9]), row[3] not in ("balance", "statement"), row[0])  # noqa: E731
        sent_last = None
        for row in sorted(placed, key=place):
            if sent_last and row[1] < sent_last[0]:
                self.run.broke("not linearizable", f"{row} was answered before {sent_last} was sent")
            sent_last = row if not sent_last or row[0] > sent_last[0] else sent_last

    def judge_books(self, entries):
        return [row for one in (*self.traders, self.employer)
                for row in one.judge([entry for entry in entries if entry["gateway"] == str(one.book)])]

    def plant_lies(self, entries, nets, rows):
        """Each judge must fail a false journal."""
        def changed(change, **fields):
            index = next(index for index, entry in enumerate(entries) if entry == entry | fields | {"outcome": "ok"})
            return entries[:index] + change(entries[index]) + entries[index + 1:]

        def twice(entry):
            return [entry, entry | {"position": "-1"}]

        lies = {"a lost hold": (self.judge_books, changed(lambda _: [], type="hold")),
                "a second capture": (self.judge_books, changed(twice, type="capture")),
                "another amount": (self.judge_books, changed(lambda entry: [entry | {"amount": "1"}], type="return")),
                "a row paid twice": (self.judge_books, changed(twice, gateway=str(self.employer.book))),
                "an unpaid row": (self.judge_books, changed(lambda _: [], gateway=str(self.employer.book))),
                "a lost funding": (self.judge_orders, changed(lambda _: [], type="funding")),
                "a second funding": (self.judge_orders, changed(twice, type="funding")),
                "another net": (self.judge_windows, nets | {"1": nets["1"] + collections.Counter("0")}),
                "a lost expiry": (self.judge_feeds, changed(lambda _: [], type="expiry"), rows),
                "an early answer": (self.judge_real_time, [(0, 0, *row[2:]) if row[3] == "void" else row for row in rows])}
        if self.is_routed:
            lies["an offer that ended twice"] = (judge_offers, self.run, self.traders, [
                copy for entry in entries for copy in (twice(entry) if "accepted_into" in entry["details"] else [entry])])
        for name, (judge, *arguments) in lies.items():
            with mock.patch.object(self.run, "broke") as noticed:
                judge(*arguments)
            if not noticed.called:
                self.run.broke("the driver", f"{name} went unnoticed")

    def judge(self, export, other_rows):
        """Returns rows for the checker, which replays every verdict, and counts of what was played."""
        entries, nets = self.read(export)
        rows = self.judge_books(entries)
        self.judge_orders(entries)
        self.judge_windows(nets)
        self.judge_feeds(entries, rows)
        self.judge_real_time(rows + other_rows)
        if self.is_routed:
            judge_offers(self.run, self.traders, entries)
        counts = collections.Counter(entry["type"] if entry["outcome"] == "ok" else entry["outcome"] for entry in entries)
        counts.update(f"offers {call.said['status']}" for one in self.traders if self.is_routed
                      for call in one.payments if call.kind == "hold")
        if missing := {"hold", "capture", "void", "expiry", "return", "account_state", "suspension", "window_closed"} - counts.keys():
            self.run.broke("the driver", f"the journal has no {sorted(missing)}")
        else:
            self.plant_lies(entries, nets, rows)
        return [row for row in rows if row[3] in ("transfer", "balance")], counts + self.employer.counts
