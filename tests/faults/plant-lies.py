#!/usr/bin/env python3
"""Shows that the judges of faults.py can fail: plants one lie at a time in a copy of a good run's files.
Run after `faults.py --out DIR --keep`:  plant-lies.py DIR     Exits with 1 if a lie goes unnoticed."""
import subprocess, sys, tempfile
from pathlib import Path

run, judge = Path(sys.argv[1]), [Path(__file__).resolve().with_name("second-judge.py")]
load = lambda name: [line.split(",") for line in (run / name).read_text().splitlines()]
last = lambda rows, op, keep=lambda row: True: next(r for r in reversed(rows[1:]) if r[4] == op and r[9] == "ok" and keep(r))

def wrong_balance(bench, http, journal): row = last(http, "balance"); row[11] = str(int(row[11]) + 1)
def stale_read(bench, http, journal): last(bench, "balance")[10:12] = "0", "500000"
def short_statement(bench, http, journal): row = last(http, "statement", lambda r: ";" in r[11]); row[11] = row[11].partition(";")[2]
def lost_transfer(bench, http, journal): journal.pop()
def paid_twice(bench, http, journal): journal.append([str(int(journal[-1][0]) + 1), *journal[-1][1:]])
def key_paid_under_two_ids(bench, http, journal): r = last(http, "transfer"); journal.append([str(int(journal[-1][0]) + 1), r[3], "99999999", *r[6:10]])
def other_verdict_on_retry(bench, http, journal): last(http, "resend")[9] = "insufficient_funds"
def answered_before_its_turn(bench, http, journal): last(bench, "transfer")[:3] = "1", "1", "2"

missed = 0
for lie in None, wrong_balance, stale_read, short_statement, lost_transfer, paid_twice, key_paid_under_two_ids, other_verdict_on_retry, answered_before_its_turn:
    bench, http, journal = load("bench.record"), load("http.record"), load("journal")
    if lie:
        lie(bench, http, journal)
    merged = http[:1] + [[t and str(int(t) + d) for t, d in zip(r, (-100_000, -100_000, 100_000))] + r[3:] for r in http[1:]] + bench[1:]
    with tempfile.TemporaryDirectory() as here:
        for name, rows in dict(bench=bench, http=http, journal=journal, merged=merged).items():
            Path(here, name).write_text("".join(",".join(row) + "\n" for row in rows))
        for command in ["keelhold-check", "--whole-journal", "--journal", "journal", "bench", "http"], [*judge, "merged", "journal"]:
            done = subprocess.run(command, cwd=here, capture_output=True, text=True)
            missed += done.returncode != bool(lie)
            print(f"{lie.__name__ if lie else 'no lie':26} {Path(command[0]).name:15} {done.returncode} {(done.stdout + done.stderr)[:70].splitlines()[0]}")
sys.exit(bool(missed))
