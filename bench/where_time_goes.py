#!/usr/bin/python3
"""Prints where the time of a run on separate machines went: by stage, by load machine, by kind of machine and by thread.

It reads the notes of long_run.py, one folder for each part of the load, and those of `machine.py --stalls`.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterable
from operator import itemgetter
from pathlib import Path
from statistics import mean, median
from typing import Any

Note = dict[str, Any]
# A machine's kind is that of the first of these that it runs.
KINDS = {"keelhold-replica": "replica", "keelhold-vault": "door and vault", "keelhold-door": "door", "keelhold-lab": "load"}
THREADS_SHOWN = 4
STALLS_MS = 5, 20, 50, 100


def read_notes(path: Path, start: float = 0, end: float = float("inf")) -> list[Note]:
    return [note for note in map(json.loads, path.read_text().splitlines()) if start < note["time"] <= end]


def text_of(cell: object) -> str:
    return f"{cell:.{0 if abs(cell) >= 100 else 1}f}" if isinstance(cell, float) else str(cell)


def table(heads: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    heads = list(heads)
    print("\n| " + " | ".join(heads) + " |\n" + "|---" * len(heads) + "|")
    for row in rows:
        print("| " + " | ".join(map(text_of, row)) + " |")


def half_most_last(values: Iterable[float]) -> list[float]:
    ordered = sorted(values)
    return [median(ordered), ordered[(len(ordered) * 9 - 1) // 10], ordered[-1]]


def show_waits(parts: list[Note]) -> None:
    print(", ".join(f"{name} {sum(part[name] for part in parts):,}" for name in ("offered", "answered", "sends")))
    table(["ms", "Half of the load machines", "90%", "The last"],
          ([name, *half_most_last(float(part[f"{name}_ms"]) for part in parts)] for name in ("p50", "p99", "p999", "max", "lag_p99")))
    stages = zip(*(part["stages"] for part in parts if part["stages"]))
    table(["Stage, ms", "Mean", "Mean of the slowest 1%"],
          ([rows[0]["stage"], *(mean(float(row[name]) for row in rows) for name in ("mean_ms", "slowest_mean_ms"))] for rows in stages))


def show_use(kinds: dict[str, dict[Path, list[Note]]], tunnel: str | None) -> None:
    def shares(notes: list[Note]) -> list[float]:
        rate = {name: mean(note["rates"][name] for note in notes) for name in notes[0]["rates"]}
        busy = mean(note["cores"].get("machine", 0) for note in notes)
        kernel = mean(sum(thread[5] for thread in note["threads"] if thread[0] != tunnel) for note in notes)
        tunnels = mean(note["cores"].get(tunnel, 0) for note in notes)
        processors = notes[0]["processors"]
        used = [busy - kernel - tunnels, kernel, tunnels, rate["stolen"], processors - busy - rate["stolen"]]
        percents = [100 * cores / processors for cores in used]
        return [*percents, 100 * rate["disk_busy"], rate["disk_mb"], rate["segments"], rate["resent_segments"]]

    table(["Mean machine", "Machines", "Computing, %", "In the kernel", "In the tunnel", "Withheld", "Idle", "Disk busy", "MB/s written",
           "Segments/s", "Resent"],
          ([kind, len(machines), *(mean(map(float, column)) for column in zip(*map(shares, machines.values())))]
           for kind, machines in kinds.items()))


def show_threads(kinds: dict[str, dict[Path, list[Note]]]) -> None:
    rows = []
    for kind, machines in kinds.items():
        # Of each name, a machine's busiest thread at each look.
        looks: dict[str, dict[Path, list[tuple[float, float]]]] = defaultdict(lambda: defaultdict(list))
        for machine, notes in machines.items():
            for note in notes:
                by_use = sorted(note["threads"], key=itemgetter(3))
                busiest = {f"{program}: {name}": (ran, waited) for program, name, _, ran, waited, _ in by_use}
                for name, look in busiest.items():
                    looks[name][machine].append(look)
        found = []
        for name, by_machine in looks.items():
            ran, waited = ([100 * sum(look[which] for look in seen) / len(machines[machine]) for machine, seen in by_machine.items()]
                           for which in (0, 1))
            found.append((median(ran), max(ran), 100.0 * max(look[0] for seen in by_machine.values() for look in seen), max(waited), name))
        rows += [[kind, name, *figures] for *figures, name in sorted(found, reverse=True)[:THREADS_SHOWN]]
    table(["Machine", "Thread", "% of a core: median machine", "Busiest machine", "Busiest 2 s", "Waiting for a core, at most"], rows)


def show_stalls(machines: list[Path], start: float, end: float) -> None:
    """Stalls of a machine's processors that overlap count as one."""
    lengths = []
    for machine in machines:
        merged: list[list[float]] = []
        notes = read_notes(machine / "stalls.jsonl", start, end)
        for began, ended in sorted((note["time"] - note["ms"] / 1e3, note["time"]) for note in notes):
            if merged and began <= merged[-1][1]:
                merged[-1][1] = max(merged[-1][1], ended)
            else:
                merged.append([began, ended])
        lengths.append([1e3 * (ended - began) for began, ended in merged])
    table(["Stalls a minute, of at least", "Half of the machines", "90%", "The worst"],
          ([f"{least} ms", *half_most_last(sum(ms >= least for ms in one) * 60 / (end - start) for one in lengths)] for least in STALLS_MS))
    print(f"\nThe longest stall took {max(max(one, default=0) for one in lengths):.0f} ms.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", type=Path, help="part 0 first")
    parser.add_argument("--machines", nargs="+", type=Path, required=True, help="the folders of machine.py's notes")
    parser.add_argument("--tunnel", metavar="PROGRAM", help="one that carries the machines' traffic")
    options = parser.parse_args()

    progress = read_notes(options.parts[0] / "progress.jsonl")
    start, end = progress[0]["time"], progress[-1]["time"]
    kinds: dict[str, dict[Path, list[Note]]] = {kind: {} for kind in KINDS.values()}
    for machine in options.machines:
        notes = read_notes(machine / "use.jsonl", start, end)
        for program, kind in KINDS.items():
            if any(program in note["cores"] for note in notes):
                kinds[kind][machine] = notes
                break
    kinds = {kind: machines for kind, machines in kinds.items() if machines}
    show_waits([json.loads((part / "bench.json").read_text()) for part in options.parts])
    show_use(kinds, options.tunnel)
    show_threads(kinds)
    show_stalls(options.machines, start, end)


if __name__ == "__main__":
    main()
