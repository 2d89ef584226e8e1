#!/usr/bin/python3
"""Latency at peak through rebuilds: one run of trial.py for each case, and one line for each run.

A case is SEATS[:ATTACK[:WHO]], such as `4`, `7:flood-carefully` or `4:slow-leader:leader`. An attack takes f seats, which
are followers at first unless WHO is `leader`. Flags that this does not know go to trial.py, and come last.
To compare releases, run it for each in turn, with KEELHOLD_BUILD naming that release's build directory.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

TRIAL = Path(__file__).with_name("trial.py")
COLUMNS = {
    "p50": "p50_ms",
    "p99": "p99_ms",
    "worst_p99": "worst_gateway_p99_ms",
    "max": "max_ms",
    "unknown": "unknown",
    "deposed": "view_changes",
    "cores": "machine_cores",
    "stolen": "stolen_cores",
    "MB/s": "disk_mb_per_s",
}


def flags_of(case: str) -> list[str]:
    seats, _, attack = case.partition(":")
    if not seats.isdigit():
        sys.exit(f"`{case}` is not SEATS[:ATTACK[:WHO]]")
    kind, _, who = attack.partition(":")
    return ["--replicas", seats, *(["--before", f"attack:{kind}:{who or 'follower'}"] if kind else [])]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--seconds", default="40")
    parser.add_argument("--rebuild-period", default="40s")
    options, for_trial = parser.parse_known_args()
    common = ["--seconds", options.seconds, "--rebuild-period", options.rebuild_period, *for_trial]
    commands = [(case, [str(TRIAL), *flags_of(case), *common]) for case in options.cases]
    print("case", *COLUMNS, flush=True)
    has_failed = False
    for case, command in commands:
        trial = subprocess.run(command, capture_output=True, text=True, check=False)
        if trial.stdout:
            figures = json.loads(trial.stdout)
            print(case, *(f"{round(figures[name], 1):g}" for name in COLUMNS.values()), flush=True)
        if trial.returncode != 0:
            has_failed = True
            print(trial.stderr, file=sys.stderr)
            print(case, "FAILED", flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
