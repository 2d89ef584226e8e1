#!/usr/bin/python3
"""Runs trial.py under each attack, and prints a Markdown table.

Flags that it does not know go to trial.py, such as --rate 5000, --seconds 60 or --rebuild-period 60s. With
rebuilds every seat leads in turn, so a run of one period meets the attacker in both roles.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from trial import KEELHOLD

TRIAL = Path(__file__).with_name("trial.py")
FIRST_LEADER, A_FOLLOWER = 0, 2

COLUMNS = {
    "Hostile acts": lambda run: f"{run['hostile_acts']:,}",
    "Unanswered": lambda run: run["unknown"],
    "Answered/s": lambda run: f"{run['per_second']:,.0f}",
    "p50 ms": lambda run: f"{run['p50_ms']:.1f}",
    "p99 ms": lambda run: f"{run['p99_ms']:.0f}",
    "p99.9 ms": lambda run: f"{run['p999_ms']:.0f}",
    "Max ms": lambda run: f"{run['max_ms']:.0f}",
    "Worst gateway's p99 ms": lambda run: f"{run['worst_gateway_p99_ms']:.0f}",
    "Longest gap ms": lambda run: f"{run['longest_gap_ms']:.0f}",
    "Sends a request": lambda run: f"{run['sends'] / run['offered']:.2f}",
    "Honest replica MB": lambda run: run["replica_mb"],
}


def listed(flag):
    return subprocess.run([KEELHOLD, "attack", flag], capture_output=True, text=True, check=True).stdout.split()


def cases(replicas, places):
    """Each is a kind, who attacks, and the flags for that."""
    yield "none", "", ["--check"]
    for kind in listed("--list"):
        for place in places:
            first = FIRST_LEADER if place == "leader" else A_FOLLOWER
            seats = ",".join(str(first + step) for step in range((replicas - 1) // 3))
            yield kind, place, ["--check", "--attack", kind, "--attack-seats", seats]
    # A thief keeps no record, so the checker could not account for the journal.
    for kind in listed("--list-gateways"):
        yield kind, "gateways", ["--attack-gateways", kind]


def print_row(cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--kinds", metavar="KIND,KIND", help="only these; `none` is the run without an attack")
    parser.add_argument("--places", default="leader,follower,gateways", metavar="PLACE,PLACE")
    parser.add_argument("--runs", type=int, default=1, help="of each case; the one with the median p99 is shown")
    options, trial_flags = parser.parse_known_args()
    places = options.places.split(",")

    print_row(["Attack", "By", *COLUMNS])
    print_row(["---", "---", *["--:"] * len(COLUMNS)])
    failures = 0
    for kind, place, flags in cases(options.replicas, [place for place in places if place != "gateways"]):
        if (options.kinds and kind not in options.kinds.split(",")) or (place and place not in places):
            continue
        command = [sys.executable, TRIAL, "--replicas", str(options.replicas), *flags, *trial_flags]
        trials = [subprocess.run(command, capture_output=True, text=True) for _ in range(options.runs)]
        if failed := next((trial for trial in trials if trial.returncode != 0), None):
            failures += 1
            print(failed.stderr, file=sys.stderr)
            print_row([kind, place, "FAILED"])
            continue
        runs = sorted((json.loads(trial.stdout) for trial in trials), key=lambda run: run["p99_ms"])
        failures += any(run["unknown"] > 0 or (place and run["hostile_acts"] == 0) for run in runs)
        print_row([kind, place, *(cell(runs[len(runs) // 2]) for cell in COLUMNS.values())])
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
