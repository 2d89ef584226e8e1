"""Members that join after the start: some trade with every kind of call, and one pays payrolls with `keelhold pay-file`."""

import collections
import itertools
import subprocess
import time
from contextlib import suppress

Call = collections.namedtuple("Call", "kind sent_us done_us asked said")
ACCOUNTS = 3


class Trader:
    """`new_caller` makes a Member that is never started, which lends its way of asking."""

    def __init__(self, run, member, book, new_caller):
        self.run, self.member, self.book, self.new_caller = run, member, book, new_caller
        self.calls, self.reads, self.keys = [], [], itertools.count()
        self.received = collections.deque(maxlen=20)  # other traders put their holds and payments here
        first = int(self.call(new_caller("opening"), "opening", "/v1/accounts", {"count": str(ACCOUNTS)})[0]["account"])
        self.calls[0] = self.calls[0]._replace(sent_us=0, done_us=0)  # the run's clock has not started yet
        self.accounts, self.spare = list(range(first, first + ACCOUNTS)), first + ACCOUNTS - 1

    def call(self, caller, kind, path, body, **named_in_path):
        key = f"t{next(self.keys)}"
        sent_us, done_us, answer = caller.ask(path, key, body)
        verdicts = answer.get("transfers", [answer])
        for asked, said in zip(body.get("transfers", [body]), verdicts, strict=True):
            self.calls.append(Call("hold" if asked.get("pending") else kind, sent_us, done_us, asked | named_in_path, said))
        caller.paid.append((path, key, body, answer))
        return verdicts

    def pay(self, caller, traders):
        chance, payee = caller.chance, caller.chance.choice(traders)
        payments = [{"debit": str(chance.choice(self.accounts)), "credit": str(chance.choice(payee.accounts * 3 + [payee.spare])),
                     "amount": str(chance.randrange(10, 3000))}
                    | chance.choice([{}, {}, *({"pending": True, "timeout": timeout} for timeout in ("1", "2", "86400"))])
                    for _ in range(chance.choice([1, 1, 1, 4]))]
        batch = {"transfers": payments, "atomic": chance.random() < 0.5}
        for said in self.call(caller, "transfer", *(("/v1/batches", batch) if payments[1:] else ("/v1/transfers", payments[0]))):
            if said["status"] != "declined":
                payee.received.append(said)

    def answer(self, caller, _):
        """The same hold or payment is often drawn twice, and by two threads at once."""
        if not self.received:
            return
        earlier = caller.chance.choice(list(self.received))
        position, part = earlier["position"], str(int(earlier["amount"]) // 2 + 1)
        if earlier["status"] == "settled":
            self.call(caller, "return", f"/v1/entries/{position}/returns", {"amount": part, "code": "AC04"}, original=position)
        else:
            kind, body = caller.chance.choice([("void", {}), ("capture", {}), ("capture", {"amount": part})])
            self.call(caller, kind, f"/v1/entries/{position}/{kind}", body, hold=position)

    def open_account(self, caller, _):
        self.spare = int(self.call(caller, "opening", "/v1/accounts", {"count": "1"})[0].get("account", self.spare))

    def set_state(self, caller, _):
        state, account = caller.chance.choice(["active", "active", "debits_blocked", "frozen", "closed"]), str(self.spare)
        self.call(caller, "account_state", f"/v1/accounts/{account}/state", {"state": state}, account=account)

    def repeat(self, caller, _):
        for *request, answer in caller.chance.sample(caller.paid, bool(caller.paid)):
            if (again := caller.ask(*request)[2]) != answer:
                self.run.broke("clearing", f"{request} got {answer}, and then {again}")

    def read_balance(self, caller, _):
        account = caller.chance.choice(self.accounts)
        sent_us, done_us, said = caller.ask(f"/v1/accounts/{account}/balance")
        self.reads.append((sent_us, done_us, self.book, "balance", 0, account, 0, 0, "ok", said["position"], said["balance"]))

    def acts(self):
        return [self.pay, self.answer] * 8 + [self.repeat, self.read_balance] * 3 + [self.open_account, self.set_state]

    def trade(self, index, traders):
        caller, acts = self.new_caller(index), self.acts()
        while not self.run.ending:
            with suppress(TimeoutError):
                caller.chance.choice(acts)(caller, traders)
            time.sleep(caller.chance.random() * 0.1)

    def judge(self, entries):
        """`entries` are the detailed export's rows of this book. Each call has one, which says what was asked and what was told."""
        unclaimed = {entry["position"]: entry for entry in entries}
        for kind, _, _, asked, said in self.calls:
            entry = unclaimed.pop(said["position"], None)
            if not entry or (entry["type"], entry["outcome"]) != (kind, said.get("reason", "ok")):
                self.run.broke("a call was lost, or has another verdict", f"{kind} {said}, but the journal has {entry}")
                continue
            written = entry | dict(detail.split("=") for detail in entry["details"].split())
            written |= {"hold": entry["related"], "original": entry["related"], "account": entry["credit"], "count": entry["amount"]}
            written["credit"] = written.get("accepted_into", entry["credit"])
            compared = ("id", "debit", "credit", "amount", "hold", "original", "account", "count", "code", "state")
            if any(said.get(name) != asked[name] for name in asked) or any(said[n] != written.get(n) for n in compared if n in said):
                self.run.broke("a call was altered", f"asked {asked}, told {said}, and the journal has {entry}")
        if unclaimed:
            self.run.broke("an entry has no call", f"{len(unclaimed)} like {next(iter(unclaimed.values()))}")
        return self.reads + [(sent_us, done_us, self.book, kind, *(said.get(name) for name in ("id", "debit", "credit", "amount")),
                              said.get("reason", "ok"), said["position"], "") for kind, sent_us, done_us, _, said in self.calls]


class Employer:
    """Runs each payroll until a run says that all is paid, and then once more. Runs overlap, and most are killed.
    No two rows have the same amount."""

    ROWS = 1500

    def __init__(self, run, book, home, account, chance):
        self.run, self.book, self.home, self.account, self.chance = run, book, home, account, chance
        self.started_us, self.finished, self.counts = [], 0, collections.Counter()

    def attempt(self, name, seconds):
        command = ["timeout", "-sKILL", seconds, "keelhold", "pay-file", "--dir", self.home, "--gateway", self.book,
                   "--key", self.home / "key", "--name", name, "--debit", self.account, "--timeout", 5,
                   "--expect-count", self.ROWS, self.home / "payroll.csv"]
        with open(self.home / "log", "a") as log:
            runs = [subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) for _ in range(self.chance.choice([1, 2]))]
        codes = [one.wait() for one in runs]
        self.counts.update(f"pay-file ended with {code}" for code in codes)
        if set(codes) - {0, 1, -9}:
            self.run.broke("crash", f"pay-file ended with {codes}")
        return 0 in codes

    def pay(self):
        while not self.run.ending:
            name, first = f"payroll-{self.finished}", 1 + self.finished * self.ROWS
            rows = "".join(f"{self.account + 1},{amount}\n" for amount in range(first, first + self.ROWS))
            (self.home / "payroll.csv").write_text("credit,amount\n" + rows)
            self.started_us.append(self.run.now_us())
            seconds = 0.05
            while not self.attempt(name, seconds):
                if self.run.abandoned:
                    return
                seconds = min(seconds * self.chance.uniform(1, 1.6), 15)
            self.finished += 1
            self.attempt(name, 15)
            time.sleep(3)

    def judge(self, entries):
        paid = collections.Counter(int(entry["amount"]) for entry in entries)
        twice, unpaid = [amount for amount in paid if paid[amount] > 1], set(range(1, 1 + self.finished * self.ROWS)) - paid.keys()
        wanted, most = (str(self.account), str(self.account + 1), "ok"), len(self.started_us) * self.ROWS
        strange = [entry for entry in entries
                   if (entry["debit"], entry["credit"], entry["outcome"]) != wanted or int(entry["amount"]) > most]
        if twice or unpaid or strange:
            self.run.broke("pay-file", f"{len(twice)} rows were paid twice, {len(unpaid)} never, and these are no rows: {strange[:2]}")
            return []
        self.counts["payrolls"] = self.finished
        return [(self.started_us[(int(entry["amount"]) - 1) // self.ROWS], None, self.book, "transfer",
                 *(entry[name] for name in ("id", "debit", "credit", "amount")), "unknown", "", "") for entry in entries]
