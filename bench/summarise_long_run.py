#!/usr/bin/python3
"""Turns the notes of long_run.py, one folder for each part of the load, into the tables that are kept.

Percentiles cannot be added up, so a wait is always that of the part which waited longest.
"""

import argparse
import csv
import gzip
import json
from collections import defaultdict
from pathlib import Path
from statistics import mean, median

SUMS = ("offered", "answered", "unknown", "sends", "doors_blamed", "false_answers_caught")
WORST = ("p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_gateway_p99_ms", "longest_gap_ms", "longest_lag_ms")


def read_notes(path):
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as notes:
        yield from map(json.loads, notes)


def write_table(path, rows):
    if not rows:
        return
    with open(path, "w", newline="") as file:
        table = csv.DictWriter(file, rows[0], lineterminator="\n")
        table.writeheader()
        table.writerows(rows)


def waits(parts):
    """From bench's lines of progress: `12 s 7500 answers/s p50 9.5 ms p99 14.8 ms waiting 70`."""
    lines = [[note["line"].split() for note in read_notes(part / "progress.jsonl")] for part in parts]
    return [{"second": second, "answers": sum(int(words[2]) for words in row),
             "p50_ms": max(float(words[5]) for words in row), "p99_ms": max(float(words[8]) for words in row)}
            for second, row in enumerate(zip(*lines), start=1)]


def attacks(part, start, seconds):
    rows = []
    for note in (note for path in sorted(part.glob("attacks*.jsonl")) for note in read_notes(path)):
        first, end = max(0, round(note["started"] - start)), min(len(seconds), round(note["time"] - start))
        p99s = [second["p99_ms"] for second in seconds[first:end]]
        rows.append({"seat": note["seat"], "kind": note["kind"], "from_s": first, "to_s": end, "replicas_taken": note["replicas"],
                     "vaults_taken": note["vaults"], "acts": note["acts"],
                     "median_second_p99_ms": round(median(p99s), 1), "worst_second_p99_ms": max(p99s)})
    return rows


def disks_of(seat):
    successor = (seat["rebuild"] or {}).get("successor")
    replicas = [("replica", disk) for disk in (seat, successor, *seat["kept"]) if disk]
    return replicas + [("vault", disk) for disk in seat["vaults"]]


def follow_disks(part, start):
    """Every disk that the wardens named, until the first look at which it had been wiped; and their alarms."""
    disks, alarms = {}, defaultdict(int)
    for look in read_notes(part / "status.jsonl.gz"):
        now = look["time"] - start
        for seat in look.get("seats", []):
            for name in {alarm["name"] for alarm in seat["alarms"]}:
                alarms[f"seat {seat['seat']}: {name}"] += 1
            if seat["next_rebuild_s"] is None:
                continue
            present = {(seat["seat"], what, disk["incarnation"]): disk for what, disk in disks_of(seat)}
            for key, disk in present.items():
                disks.setdefault(key, dict(zip(("seat", "what", "incarnation"), key)) | {
                    "host": disk["host"], "variant": disk["variant"], "started_s": round(now - disk["age_s"], 1),
                    "first_vote_after_s": None, "wiped_by_s": None})
            if seat["voting"] and seat["last_rebuild_s"] is not None:
                disks[seat["seat"], "replica", seat["incarnation"]]["first_vote_after_s"] = round(seat["last_rebuild_s"], 2)
            for key, disk in disks.items():
                if key[0] == seat["seat"] and key not in present and disk["wiped_by_s"] is None:
                    disk["wiped_by_s"] = round(now, 1)
    return [disks[key] for key in sorted(disks)], dict(alarms)


def rebuild_figures(disks, end_s):
    pairs = [(old, new) for old, new in zip(disks, disks[1:])
             if (old["seat"], old["what"]) == (new["seat"], new["what"]) and old["wiped_by_s"] and new["started_s"] >= 0]
    # A replica that is replaced between two looks is never seen, so its neighbours may share a host.
    seen = [(old, new) for old, new in pairs if old["what"] != "replica" or new["incarnation"] == old["incarnation"] + 1]
    took = [old["wiped_by_s"] - new["started_s"] for old, new in seen]
    return {"rebuilds_seen": len(seen),
            "on_the_same_host": sum(old["host"] == new["host"] for old, new in seen),
            "with_the_same_variant": sum(old["variant"] == new["variant"] for old, new in seen),
            "start_to_old_disk_wiped_s": {"median": round(median(took), 1), "longest": round(max(took), 1)} if took else None,
            "longest_life_of_a_disk_s": round(max((disk["wiped_by_s"] or end_s) - disk["started_s"] for disk in disks), 1)}


def cores(machines, start, end):
    """From machine.py's notes: what each program took on each machine while the load ran."""
    rows = []
    for machine in machines:
        looks = [note["cores"] for note in read_notes(machine / "use.jsonl") if start < note["time"] <= end]
        for program in sorted({program for look in looks for program in look}):
            used = [look.get(program, 0) for look in looks]
            if mean(used) >= 0.01:
                rows.append({"machine": machine.name, "program": program, "mean": round(mean(used), 2), "most": max(used)})
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", type=Path, help="part 0 first")
    parser.add_argument("--machines", nargs="+", type=Path, default=[], help="the folders of machine.py's notes")
    parser.add_argument("--out", required=True, type=Path)
    options = parser.parse_args()

    start = next(read_notes(options.parts[0] / "progress.jsonl"))["time"] - 1
    seconds = waits(options.parts)
    disks, alarms = follow_disks(options.parts[0], start)
    figures = [json.loads((part / "bench.json").read_text()) for part in options.parts]
    summary = {name: sum(one[name] for one in figures) for name in SUMS}
    summary |= {name: max(one[name] for one in figures) for name in WORST}
    summary |= {"replicas": rebuild_figures([disk for disk in disks if disk["what"] == "replica"], len(seconds)),
                "vaults": rebuild_figures([disk for disk in disks if disk["what"] != "replica"], len(seconds)),
                "looks_with_an_alarm": alarms, "parts": figures}

    options.out.mkdir(parents=True, exist_ok=True)
    write_table(options.out / "waits.csv", seconds)
    write_table(options.out / "attacks.csv", attacks(options.parts[0], start, seconds))
    write_table(options.out / "disks.csv", disks)
    write_table(options.out / "cores.csv", cores(options.machines, start, start + len(seconds)))
    (options.out / "summary.json").write_text(json.dumps(summary, indent=1) + "\n")


if __name__ == "__main__":
    main()
