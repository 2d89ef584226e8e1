"""`keelhold pay-file` pays each row once."""

import csv
import json
import os
import pty
import random
import re
import subprocess
from collections import Counter
from datetime import date, timedelta

from harness import PATIENCE_S, Shape
from harness.gateway import exported, own_machine
from harness.programs import KEELHOLD

OPENING = 10**9


class Office:
    def __init__(self, cluster):
        self.cluster, self.files = cluster, 0
        self.here = ["--dir", cluster.dir]
        other = own_machine(cluster, "other", 4)
        self.elsewhere = ["--dir", other, "--gateway", 4, "--key", other / "key"]

    def start(self, text, *flags, where=None, stderr=subprocess.DEVNULL):
        self.files += 1
        file = self.cluster.home / f"payroll-{self.files}.csv"
        file.write_bytes(text if isinstance(text, bytes) else text.encode())
        command = [KEELHOLD, "pay-file", *(where or self.here), "--timeout", PATIENCE_S, "--json", *flags, file]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=stderr)

    def pay(self, *arguments, **options):
        return report_of(self.start(*arguments, **options))

    def paid(self):
        return Counter((int(row[3]), int(row[4]), int(row[5])) for row in exported(self.cluster) if row[6] == "ok")


def report_of(process):
    report = json.loads(process.communicate()[0])
    assert process.returncode == ("error" in report)
    return report


def counts(report):
    return {name: report[name]["count"] for name in ("already_paid", "paid", "declined", "unknown", "unpaid") if report[name]["count"]}


def as_csv(rows):
    return "debit,credit,amount\n" + "".join(f"{debit},{credit},{amount}\n" for debit, credit, amount in rows)


def test_a_payroll_is_checked_paid_mended_and_saved_again(new_cluster):
    office = Office(new_cluster(shape=Shape(opening_balance=OPENING)))
    name, rows = ["--name", "May"], [(0, 1, 123450), (0, 1, 123450), (0, 99999999, 7), (4, 2, OPENING + 1)]
    assert [bad["row"] for bad in office.pay(as_csv(rows) + '0,1,"1,234.50"\n0,1,1.2E+11\n', *name)["bad_rows"]] == [6, 7]
    for flags, why in [([], "--name"), ([*name, "--expect-count", 3], "4 payments"), ([*name, "--expect-total", 1], "adds up"),
                       (["--name", date.today() + timedelta(days=10)], "cannot be paid before"), ([*name, "--book", 1], "no open book")]:
        assert why in office.pay(as_csv(rows), *flags)["error"]
    summed = "Name,Credit,Amount\nAda,1,100\nGrace,2,250\nSumme,3,350\n"
    assert "row 4 is the sum" in office.pay(summed, "--debit", 0, *name).get("error", "it was paid")
    rounded = summed.replace("Summe,3,350", ",3,351")
    assert "row 4 is nearly the sum" in office.pay(rounded, "--debit", 0, *name).get("error", "it was paid")
    grouped = "Name,Credit,Amount\nAda,1,1000\nGrace,2,2000\nNord,7,3000\nAlan,5,400\n"
    assert "row 4 is the sum of rows 2 to 3" in office.pay(grouped, "--debit", 0, *name).get("error", "it was paid")
    assert "error" not in office.pay(as_csv(rows[:2]), "--dry-run", "--expect-total", 246900)
    dry = office.pay(as_csv(rows), *name, "--dry-run")
    assert dry["total"] == {"count": 4, "sum": str(OPENING + 246908)} and [one["account"] for one in dry["short_accounts"]] == ["4"]
    assert not office.paid()

    first = office.pay(as_csv(rows), *name, "--expect-count", 4, "--expect-total", OPENING + 246908)
    assert [(one["row"], one["reason"]) for one in first["declined_rows"]] == [(4, "invalid"), (5, "insufficient_funds")]
    assert counts(first) == {"paid": 2, "declined": 2} and "error" in first
    changed = office.pay(as_csv([(0, 1, 123451), *rows[1:]]), *name)
    assert counts(changed) == {"already_paid": 1, "unpaid": 3} and "held back" in changed["error"]

    office.cluster.transfer(0, 4, 1)
    mended = "Mai;;;\r\nNetto;Credit;Debit;Remittance\r\n10.000.000,01;2;4;Für Mai\r\n1.234,50;1;0;\r\n0,07;3;0;\r\n1234,5;1;0;\r\n"
    report = office.cluster.home / "report.csv"
    flags = ["--name", "may", "--amount-format", "1.234,56", "--report", report, "--column", "amount=Netto"]
    second = office.pay(mended.encode("cp1252"), "--encoding", "windows-1252", *flags, where=office.elsewhere)
    assert counts(second) == {"already_paid": 2, "paid": 2} and "error" not in second
    lines = list(csv.DictReader(report.read_text().splitlines()))
    assert [line["status"] for line in lines] == ["paid", "already_paid"] * 2
    assert office.cluster.json("entry", lines[0]["position"], "--gateway", 2)["remittance"] == "Für Mai"
    assert counts(office.pay(mended.encode("utf-16"), "--encoding", "utf-16", *flags)) == {"already_paid": 4}
    assert office.paid() == Counter([*rows[:2], (0, 3, 7), rows[3], (0, 4, 1)])
    assert counts(office.pay(as_csv(rows[:2]), "--name", "June", "--expect-count", 2)) == {"paid": 2}


def test_runs_that_are_killed_or_race_beside_a_dying_replica_pay_each_row_once(new_cluster):
    office = Office(new_cluster(shape=Shape(opening_balance=OPENING), segment_bits=12))
    rows = [(0, 1 + index % 7, 1 + index % 5000) for index in range(40_000)]
    name = ["--name", f"{date.today()}-salaries", "--expect-count", len(rows)]

    def start(seed, **options):
        return office.start(as_csv(random.Random(seed).sample(rows, len(rows))), *name, **options)

    for seed in range(3):
        screen, terminal = pty.openpty()
        with start(seed, stderr=terminal) as run:
            os.close(terminal)
            shown = b""
            while not any(int(done) >= 2000 * (seed + 1) for done in re.findall(rb" (\d+) of 40000 rows", shown)):
                shown += os.read(screen, 4096)
            run.kill()
        os.close(screen)
    racing = [start(3), start(4, where=office.elsewhere), start(4)]
    office.cluster.replica(0).kill()
    for report in map(report_of, racing):
        assert "error" not in report and report["paid"]["count"] + report["already_paid"]["count"] == len(rows)
    assert office.paid() == Counter(rows)
