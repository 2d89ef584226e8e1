#!/usr/bin/env python3
"""third_judge.py DIR: holds bench.record and banks.jsonl of a run of banks.py against its detailed export.

It is written from the guides, and shares no code with the other judges. Each check is named by its number in docs/promises.md.
"""
import collections
import csv
import json
import sys
from pathlib import Path

PAYMENTS = "transfer", "capture", "return"


class Verdict:
    def __init__(self, folder: Path) -> None:
        self.broken: list[tuple[str, str]] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.asked = collections.defaultdict(list)
        for row in map(json.loads, (folder / "banks.jsonl").read_text().splitlines()):
            self.asked[row["kind"]].append(row)
            if "code" in row:
                self.hold("P42 status", row["code"] in ((200, 403) if row["kind"] == "payment" else (200,)), row)
        self.payer, self.payee = (str(self.asked[kind][0]["book"]) for kind in ("payment", "file"))
        self.bank_entries: list[dict] = []
        self.read_bench(folder / "bench.record")
        self.replay(folder / "detailed")
        self.judge_payments()
        self.judge_refusals()
        self.judge_files()
        self.judge_index()

    def hold(self, promise: str, is_kept: bool, *evidence: object) -> None:
        self.counts[promise] += 1
        if not is_kept and sum(name == promise for name, _ in self.broken) < 3:
            self.broken.append((promise, str(evidence)[:1500]))

    def answered(self, kind: str) -> list[dict]:
        rows = [row for row in self.asked[kind] if row["code"] == 200]
        self.hold("each kind of request is answered", bool(rows), kind)
        return rows

    def read_bench(self, record: Path) -> None:
        self.told, self.reads, places = collections.defaultdict(list), collections.defaultdict(list), []
        with open(record) as lines:
            self.shape = {name: int(value) for name, value in (word.split("=") for word in next(lines).split()[3:])}
            for line in lines:
                _, sent, done, book, op, number, a, b, amount, outcome, position, value = line.rstrip("\n").split(",")
                self.hold("P16 answered", bool(done), line)
                if done and op in ("transfer", "resend"):
                    self.told[int(position)].append(f"{book},{number},{a},{b},{amount},{outcome}")
                elif done and op == "balance" and outcome == "ok":
                    self.reads[int(position)].append((a, int(value)))
                if done and op != "resend":
                    places.append((2 * int(position) + (op == "transfer"), int(sent), int(done)))
        latest_send = 0
        for place, sent, done in sorted(places):
            self.hold("P3, P4 real time", done >= latest_send, place // 2, done, latest_send)
            latest_send = max(latest_send, sent)

    def replay(self, export: Path) -> None:
        balances = collections.Counter({str(account): self.shape["opening_balance"] for account in range(self.shape["accounts"])})
        ids, rights, spent = collections.defaultdict(set), {}, collections.Counter()
        with open(export, newline="", encoding="utf-8") as text:
            for entry in csv.DictReader(text):
                position, kind, book, amount = int(entry["position"]), entry["type"], entry["gateway"], int(entry["amount"] or 0)
                for account, balance in self.reads.pop(position, ()):
                    self.hold("P5 balance", balances[account] == balance, position, account, balance)
                for told in self.told.pop(position, ()):
                    written = ",".join(entry[name] for name in ("gateway", "id", "debit", "credit", "amount", "outcome"))
                    self.hold("P1 saved", told == written, told, entry)
                if kind == "transfer":
                    self.hold("P7 one verdict", int(entry["id"]) not in ids[book], entry)
                    ids[book].add(int(entry["id"]))
                    self.bank_entries += [entry] * (book in (self.payer, self.payee))
                if entry["outcome"] == "ok" and kind in (*PAYMENTS, "funding", "defunding"):
                    balances[entry["credit"]] += amount
                    balances[entry["debit"]] -= amount
                    self.hold("P9 no overdraft", kind == "funding" or balances[entry["debit"]] >= 0, entry)
                if kind == "admission" and entry["outcome"] == "ok" and f"gateway={self.payer} " in entry["details"]:
                    rights = dict(detail.split("=") for detail in entry["details"].split())
                elif book == self.payer:
                    is_within = spent[entry["window"]] + amount <= int(rights["max_paid"])
                    self.hold("P123 right", "pay" in rights["rights"], entry, rights)
                    due = "ok" if is_within else "exceeds_quota"
                    self.hold(f"P123 limit, {due}", entry["outcome"] == due, entry, rights)
                    spent[entry["window"]] += amount * is_within
        for account, balance in self.reads.pop(position + 1, ()):
            self.hold("P5 balance", balances[account] == balance, "at the end", account, balance)
        self.hold("P1 saved", not self.told and not self.reads, "beyond the journal", list(self.told)[:3], list(self.reads)[:3])

    def judge_payments(self) -> None:
        unclaimed = {entry["position"]: entry for entry in self.bank_entries if entry["gateway"] == self.payer}
        for row in self.answered("payment"):
            said, entry = row["said"], unclaimed.pop(row["said"]["position"], {})
            wanted = {name: row["body"][name] for name in ("debit", "amount", "reference")} | {"outcome": said.get("reason", "ok")}
            self.hold("P40 payment", entry == entry | wanted and said == said | row["body"], row, entry)
        self.hold("P42 a refused payment is never made", not unclaimed, list(unclaimed.values())[:2])

    def judge_refusals(self) -> None:
        """The key has the right from the answer to a grant until the next order is sent."""
        orders = self.asked["rights"]
        granted = [(one["done_us"], after["sent_us"]) for one, after in zip(orders[1:], orders[2:]) if "pay" in one["rights"]]
        refusals = [row for row in self.asked["payment"] if row["code"] == 403]
        self.hold("each kind of request is answered", bool(refusals), "403")
        for row in refusals:
            self.hold("P123 refusal", not any(begin < row["sent_us"] and row["done_us"] < end for begin, end in granted), row)

    def credits(self, row: dict, windows: range) -> list[dict]:
        return [entry for entry in self.bank_entries
                if (entry["outcome"], entry["credit"]) == ("ok", str(row["account"])) and int(entry["window"]) in windows]

    def judge_files(self) -> None:
        paid = sorted((int(entry["amount"]), entry["outcome"]) for entry in self.bank_entries if entry["gateway"] == self.payee)
        due = sorted({(amount, "ok") for row in self.answered("file") for amount in row["amounts"]})
        self.hold("P124 paid once", paid == due, len(paid), len(due), set(paid) ^ set(due))
        for row in self.answered("file"):
            total = sum(int(row["said"][status]["sum"]) for status in ("paid", "already_paid"))
            self.hold("P124 report", total == sum(row["amounts"]), row["said"])
        for row in self.answered("export"):
            amounts = [int(entry["amount"]) for entry in self.credits(row, range(row["window"], row["window"] + 1))]
            self.hold("P135 export", sorted(row["credits"]) == sorted([f"e{amount}", amount] for amount in amounts), row, amounts)

    def judge_index(self) -> None:
        position_of = {entry["reference"]: entry["position"] for entry in self.bank_entries}
        for row in self.answered("search"):
            found = [(event["position"], event.get("creditor", {}).get("account")) for event in row["said"]["entries"]]
            self.hold("P125 search", found == [(position_of.get(row["reference"]), row["reference"])], row)
        for row in self.answered("statement"):
            said, window = row["said"], row["window"]
            before, within = (self.credits(row, windows) for windows in (range(window), range(window, window + 1)))
            balances = [str(sum(int(entry["amount"]) for entry in entries)) for entries in (before, before + within)]
            lines = [line["position"] for line in said["entries"]]
            self.hold("P126 statement", [said["opening_balance"], said["closing_balance"]] == balances
                      and lines == [entry["position"] for entry in within][:len(lines) if "next_cursor" in said else None], row)


if __name__ == "__main__":
    verdict = Verdict(Path(sys.argv[1]))
    print(json.dumps({"broken": verdict.broken, "checked": verdict.counts}))
    sys.exit(bool(verdict.broken))
