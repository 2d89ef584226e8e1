#!/usr/bin/python3
"""One measured run on a fresh cluster of Marrowgate's size, perhaps with faults or attacks.

Prints one JSON object: bench's figures, what the processes used, and what the rebuilds did. Flags that it
does not know go to `keelhold up`, such as --rebuild-period 20s or --history 5GB.
KEELHOLD_BUILD names another build directory, such as an earlier release's.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from suite.observer import Observer
from suite.script import ACTIONS, Script, needs_drill

from harness import KEELHOLD, Cluster, Shape
from harness.programs import CHECKER

# Of one institution. The cluster admits as many more for each.
STOLEN_GATEWAYS = 150
# For connecting, and for the last answers. A load generator that is itself overloaded would go on without end.
OVERTIME_S = 90


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Actions: {ACTIONS}", allow_abbrev=False)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--gateways", type=int, default=6000)
    parser.add_argument("--institutions", type=int, default=40)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--batch", type=int, default=1)
    parser.add_argument("--ledger-version", type=int, help="by default the newest")
    parser.add_argument("--bench-flag", action="append", default=[], metavar="FLAG", help="as in --bench-flag=--x=y")
    parser.add_argument("--before", action="append", default=[], metavar="ACTION", help="before the load begins")
    parser.add_argument("--at", action="append", default=[], nargs=2, metavar=("SECONDS", "ACTION"))
    parser.add_argument("--fault", metavar="ACTION", help="again and again")
    parser.add_argument("--fault-every", type=int, default=12, metavar="SECONDS")
    parser.add_argument("--attack", metavar="KIND", help="from the start, and on every successor in its seats")
    parser.add_argument("--attack-seats", default="1", metavar="N,N")
    # Shows that the answers were right, as well as quick. Off, because recording and auditing take time; turn it on for any
    # run with faults. That time was not measured here. See journal/checking-records.md.
    parser.add_argument("--check", action="store_true", help="audit, and check every answer against the model")
    # Shows what the disk that all seats share costs. Off, because syncs then do nothing; turn it on only beside a run
    # without it. See journal/sockets-on-the-voting-thread.md.
    parser.add_argument("--in-memory", action="store_true", help="put every seat's disk in /dev/shm")
    parser.add_argument("--timeline", type=Path, metavar="FILE")
    parser.add_argument("--logs", type=Path, metavar="DIR", help="keep the cluster's logs here")
    # Shows the run as it goes. Off, because scripts read the output; turn it on when watching. No gain was measured, and no
    # journal entry is about it.
    parser.add_argument("--progress", action="store_true")
    parser.add_argument("--only", metavar="NAME,NAME", help="print just these figures")
    options, options_of_up = parser.parse_known_args()
    options.up = options_of_up
    options.steps = [(float(at_s), action) for at_s, action in options.at]
    if options.fault:
        every = options.fault_every
        options.steps += [(at_s, options.fault) for at_s in range(every, options.seconds, every)]
    if options.attack:
        options.before.append(f"attack:{options.attack}:{options.attack_seats.replace(',', '+')}")
    return options


def measure(cluster, script, options, record):
    timeline = options.timeline or cluster.home / "timeline"
    timeline.unlink(missing_ok=True)
    command = [KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--timeline", timeline, *options.bench_flag]
    command += [f"--{name}={getattr(options, name)}" for name in ("rate", "seconds", "batch", "gateways")]
    command += ["--record", record] if options.check else []
    started = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE,
                          stderr=None if options.progress else subprocess.DEVNULL) as bench:
        observer = Observer(cluster, bench, script)
        observer.start()
        overtime = threading.Timer(options.seconds + OVERTIME_S, bench.kill)
        overtime.start()
        try:
            script.play(options.steps, bench, timeline)
            said = bench.communicate()[0]
        finally:
            overtime.cancel()
            bench.kill()
    observer.join()
    assert b'"offered"' in said, f"bench ended with {bench.returncode}: {said}"
    return json.loads(said) | observer.report(time.monotonic() - started) | {"events": sorted(script.events)}


def check(cluster, record):
    journal = cluster.home / "journal"
    audit = subprocess.run([KEELHOLD, "audit", "--dir", cluster.dir, "--export", journal], stdout=subprocess.PIPE, text=True)
    assert audit.returncode == 0, audit.stdout
    subprocess.run([CHECKER, "--journal", journal, record], check=True, stdout=sys.stderr)


def main():
    options = parse_options()
    actions = options.before + [action for _, action in options.steps]
    institutions = options.institutions
    spare = STOLEN_GATEWAYS * institutions if any(action.startswith("steal:") for action in actions) else 0
    shape = Shape(options.accounts, options.gateways + spare, institutions, opening_balance=1_000_000)
    with tempfile.TemporaryDirectory(prefix="keelhold-trial-", dir="/dev/shm" if options.in_memory else None) as home:
        cluster = Cluster(Path(home), shape, options.replicas, version=options.ledger_version)
        script = Script(cluster, options.gateways)
        try:
            # The textbook designs are those of a replica that serves gateways itself.
            is_textbook = any(action.startswith("without:") for action in actions)
            cluster.up(*options.up, *(["--doors", "0"] if is_textbook else []),
                       *(["--drill"] if any(map(needs_drill, actions)) else []))
            for action in options.before:
                script.do(action)
            record = cluster.home / "record"
            figures = measure(cluster, script, options, record)
            figures["hostile_acts"] = script.stop()
            if options.only:
                figures = {name: figures[name] for name in options.only.split(",")}
            print(json.dumps(figures), flush=True)
            if options.check:
                if is_textbook:
                    # Fresh processes have their defences again. The audit would crawl without.
                    cluster.down()
                    cluster.up()
                check(cluster, record)
        finally:
            cluster.destroy()
            if options.logs:
                shutil.copytree(cluster.dir / "logs", options.logs, dirs_exist_ok=True)
            script.stop()


if __name__ == "__main__":
    main()
