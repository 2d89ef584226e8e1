#!/usr/bin/env python3
"""faults.py under version 3 of the ledger, with two more members and a third judge. It takes that script's flags.

The payer pays by routing number, under a key whose rights and limit keep changing. The payee searches its index for each payment,
asks for its statements, and pays NACHA files back. banks.jsonl has each request with its last answer, and third_judge.py checks it.

    banks.py --out r1 --twins 2 --hostile persist --power-cuts
"""
import argparse
import http.client
import itertools
import json
import random
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import faults
import third_judge
from clearing import TRADERS, ClearingHouse

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))
from harness.nacha import Entry, entries_in, nacha  # noqa: E402

FILE_ENTRIES = 30


class Bank:
    def __init__(self, house: "HouseWithBanks", member: int, book: int, routing: str, serve: Callable) -> None:
        self.run, self.record, self.member, self.book, self.routing = house.run, house.record, member, book, routing
        self.port = serve(book, house.admit(member, book))("bank").port
        self.inbox = int(house.until_done("open-accounts", "--institution", member, "--count", 2)["first_account"])
        self.account = self.inbox + 1
        house.insist("fund", "--account", self.account, "--amount", 10**15)
        house.insist("set-member", "--institution", member, "--name", "Bank", "--routing", routing, "--inbox", self.inbox,
                     "--envelope-key", house.public_key("make-key", self.run.dir / "envelope-keys" / routing))

    def ask(self, kind: str, path: str, body: dict | str | None = None, key: str = "", **notes: object) -> dict:
        """Repeats until the answer is a 200 or a 4xx. `doubted` says that an earlier attempt may have paid."""
        headers = {"Content-Type": "application/x-nacha" if isinstance(body, str) else "application/json"} if body else {}
        headers |= {"Idempotency-Key": key} if key else {}
        row = {"kind": kind, "book": self.book, "path": path, "key": key, "body": body, "sent_us": self.run.now_us(), **notes}
        for attempt in itertools.count():
            if self.run.abandoned:
                raise TimeoutError
            port, timeout = self.port + faults.TWIN_PORTS * random.randrange(faults.args.twins), random.choice([0.01, *[5] * 7])
            with suppress(OSError, http.client.HTTPException), closing(http.client.HTTPConnection("127.0.0.1", port, timeout)) as link:
                link.request("POST" if body else "GET", path, json.dumps(body) if isinstance(body, dict) else body, headers)
                if (reply := link.getresponse()).status not in (202, 503):
                    row |= {"code": reply.status, "said": json.loads(reply.read()), "done_us": self.run.now_us(), "doubted": attempt > 0}
                    break
            time.sleep(0.1)
        self.record.append(row)
        return row


class HouseWithBanks(ClearingHouse):
    def __init__(self, run: faults.Run, seed: str, first_member: int, serve: Callable, _: bool) -> None:
        super().__init__(run, seed, first_member, serve, is_routed=True)
        self.record: list[dict] = []
        self.told: list[dict] = []
        self.numbers = itertools.count(1)
        self.payer, self.payee = (Bank(self, first_member + TRADERS + 1 + n, run.gateways + TRADERS + 1 + n, routing, serve)
                                  for n, routing in enumerate(("061000146", "091000019")))
        self.set_rights("read,pay")
        jobs = self.pay, self.pay, self.change_rights, self.search, self.pay_file, self.read_window
        self.threads += [threading.Thread(target=self.repeat, args=(job,), name=job.__name__, daemon=True) for job in jobs]

    def until_done(self, *words: object) -> dict:
        return self.until(lambda said: said.get("outcome") == "ok", *words)

    def repeat(self, job: Callable[[], None]) -> None:
        while not self.run.ending:
            with suppress(TimeoutError):
                job()
            time.sleep(random.random() * 0.2)

    def set_rights(self, rights: str) -> None:
        sent_us, key = self.run.now_us(), self.public_key("show", self.keys[self.payer.book - self.run.gateways])
        self.until_done("admit-gateway", "--gateway", self.payer.book, "--institution", self.payer.member, "--public-key", key,
                        "--rights", rights, "--max-paid", random.choice([20_000, 10**9]))
        self.record.append({"kind": "rights", "rights": rights, "sent_us": sent_us, "done_us": self.run.now_us()})

    def change_rights(self) -> None:
        for rights, seconds in ("read", 1), ("read,pay", 4):
            self.set_rights(rights)
            time.sleep(random.random() * seconds)

    def pay(self) -> None:
        """A key that was refused at its first attempt is given up, or used for another payment. Any other is repeated."""
        key, body, may_have_paid = f"key-{next(self.numbers)}", {}, False
        while True:
            if not may_have_paid:
                customer = f"c{next(self.numbers)}"
                body = {"debit": str(self.payer.account), "amount": str(random.randrange(1, 3000)), "reference": customer,
                        "creditor": {"routing": self.payee.routing, "account": customer}}
            row = self.payer.ask("payment", "/v1/payments", body, key)
            may_have_paid |= row["doubted"]
            if row["code"] != 403 or not may_have_paid and (self.run.ending or random.random() < 0.5):
                break
            time.sleep(0.2)
        if row["said"].get("status") == "settled":
            self.told.append(body)

    def search(self) -> None:
        if self.told:
            customer = random.choice([self.told[-1], random.choice(self.told)])["reference"]
            self.payee.ask("search", f"/v1/entries?{random.choice(['reference', 'customer'])}={customer}", reference=customer)

    def pay_file(self) -> None:
        """No two entries have the same amount. A file's name is its day and its modifier."""
        number = sum(row["kind"] == "file" for row in self.record) // 2
        amounts = list(range(1 + number * FILE_ENTRIES, 1 + (number + 1) * FILE_ENTRIES))
        text = nacha([Entry(self.payer.routing, f"e{amount}", amount) for amount in amounts], bank=self.payee.routing,
                     created=f"2501{1 + number // 26:02}", modifier=chr(ord("A") + number % 26))
        for _ in range(2):
            self.payee.ask("file", f"/v1/nacha?debit={self.payee.account}", text, amounts=amounts)
        time.sleep(2)

    def read_window(self) -> None:
        if self.windows:
            window = random.choice([len(self.windows), random.randint(1, len(self.windows))])
            row = self.payer.ask("export", f"/v1/windows/{window}/nacha", window=window, account=self.payer.inbox)
            if row["code"] == 200:
                row["credits"] = [[entry.account, entry.amount] for entry in entries_in(row["said"]["file"])]
            path = f"/v1/accounts/{self.payee.inbox}/statement?window={window}&limit=1000"
            self.payee.ask("statement", path, window=window, account=self.payee.inbox)
        time.sleep(1)

    def judge(self, export: Path, other_rows: list[tuple]) -> tuple[list[tuple], dict]:
        rows, counts = super().judge(export, other_rows)
        (self.run.out / "banks.jsonl").write_text("".join(json.dumps(row) + "\n" for row in self.record))
        verdict = third_judge.Verdict(self.run.out)
        for promise, detail in verdict.broken:
            self.run.broke(promise, detail)
        # The third judge has found each of these entries' senders, so the checker need only replay their verdicts.
        rows += [(0, None, entry["gateway"], "transfer", entry["id"], entry["debit"], entry["credit"] or 0, entry["amount"],
                  "unknown", "", "") for entry in verdict.bank_entries]
        return rows, {**counts, "third judge": verdict.counts}


class RunWithBanks(faults.Run):
    House = HouseWithBanks

    def serve_new_member(self, book: int, home: Path) -> Callable:
        with self.lock:
            new_caller = super().serve_new_member(book, home)
            for unit in self.units[-faults.args.twins:] if book > self.gateways + TRADERS + 1 else ():
                unit.command += ["--index", str(self.out / unit.name / "gateways" / "index")]
        return new_caller


if __name__ == "__main__":
    faults.main(RunWithBanks, argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter))
