#!/usr/bin/python3
"""Offers load to a cluster that already runs, on any number of machines, while seats are attacked.

It only takes notes, into --out. summarise_long_run.py turns them into tables, and plot_long_run.py draws those.
Flags that this does not know go to `keelhold bench`.
"""

import argparse
import gzip
import json
import subprocess
import threading
import time
from pathlib import Path

LOOK_EVERY_S = 2


def note(file, **fields):
    print(json.dumps({"time": time.time(), **fields}), file=file, flush=True)


def watch(keelhold, path, done):
    with gzip.open(path, "wt") as notes:
        while not done.wait(LOOK_EVERY_S):
            status = subprocess.run(keelhold("status"), stdout=subprocess.PIPE, check=False)
            note(notes, **json.loads(status.stdout))


def attack(keelhold, seat, schedule, start_at, path, done):
    """Each kind for its seconds, and the last until the load ends."""
    if done.wait(start_at - time.time()):
        return
    with open(path, "w") as notes:
        for turn, (kind, seconds) in enumerate(schedule, start=1):
            started = time.time()
            command = keelhold("attack", "--seat", seat, "--persist", kind)
            with subprocess.Popen(command, stdout=subprocess.PIPE) as attacker:
                done.wait(seconds if turn < len(schedule) else None)
                attacker.terminate()
                note(notes, **{"started": started, "seat": seat, "kind": kind} | json.loads(attacker.stdout.read()))
            if done.is_set():
                return


def offer(keelhold, options, more_flags):
    command = keelhold("bench", "--rate", options.rate, "--seconds", options.seconds, "--start-at", options.start_at,
                       "--parts", options.parts, "--part", options.part, *more_flags,
                       "--timeline", options.out / "timeline.csv", *(["--record", options.record] if options.record else []))
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        with open(options.out / "progress.jsonl", "w") as notes:
            for line in bench.stderr:
                note(notes, line=line.strip())
        figures = bench.stdout.read()
    (options.out / "bench.json").write_text(figures)
    print(figures, end="")
    return bench.returncode


def parse_attacks(text):
    seat, turns = text.split("=")
    return int(seat), [(kind, float(seconds)) for kind, seconds in (turn.split(":") for turn in turns.split(","))]


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--keelhold", default=Path(__file__).resolve().parents[1] / "build/bin/keelhold")
    parser.add_argument("--dir", required=True, help="the cluster's public files and keys")
    parser.add_argument("--out", required=True, type=Path)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--seconds", type=int, default=3600)
    parser.add_argument("--start-at", type=int, default=int(time.time()) + 10, metavar="UNIX_TIME")
    parser.add_argument("--parts", type=int, default=1, help="machines that share the load")
    parser.add_argument("--part", type=int, default=0, help="part 0 also watches and attacks")
    parser.add_argument("--record", metavar="FILE", help="for keelhold-check; 8 GB an hour at peak")
    parser.add_argument("--attacks", type=parse_attacks, action="append", default=[], metavar="SEAT=KIND:SECONDS,...",
                        help="from when the load begins; repeat it for each hostile seat")
    options, more_flags = parser.parse_known_args()

    def keelhold(command, *flags):
        return [str(word) for word in (options.keelhold, command, "--dir", options.dir, "--json", *flags)]

    options.out.mkdir(parents=True, exist_ok=True)
    done = threading.Event()
    if options.part == 0:
        threading.Thread(target=watch, args=(keelhold, options.out / "status.jsonl.gz", done)).start()
        for seat, schedule in options.attacks:
            threading.Thread(target=attack,
                             args=(keelhold, seat, schedule, options.start_at, options.out / f"attacks{seat}.jsonl", done)).start()
    try:
        return offer(keelhold, options, more_flags)
    finally:
        done.set()


if __name__ == "__main__":
    raise SystemExit(main())
