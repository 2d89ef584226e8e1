#!/usr/bin/python3
"""Measures a store at peak: how fast it refills, how much its scrub proves, or how many bytes an entry takes.

Prints one JSON object. Flags that it does not know go to `keelhold up`, such as --history 4GB or --scrub-rate 400MB.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

KEELHOLD = Path(os.environ.get("KEELHOLD_BUILD", Path(__file__).resolve().parents[1] / "build")) / "bin" / "keelhold"
MARROWGATE = ["--accounts=2000000", "--gateways=6000", "--institutions=40", "--opening-balance=1000000"]
SEAT = 1
SEGMENT_ENTRIES = 65_536
WARM_UP_S = 3

Figures = dict[str, Any]


def keelhold(command: str, directory: Path, *flags: str) -> Any:
    return json.loads(subprocess.check_output([KEELHOLD, command, "--dir", directory, "--json", *flags]))


def seat_of(directory: Path) -> Any:
    return keelhold("status", directory)["seats"][SEAT]


def store_of(directory: Path) -> Path:
    return directory / "stores" / f"seat{SEAT}"


def refill(directory: Path, bench: "subprocess.Popen[bytes]") -> Figures:
    """From the loss to a complete history, so it includes the time that the vault takes to notice."""
    lost = seat_of(directory)["history_bytes"]
    for folder in list(store_of(directory).iterdir()):
        shutil.move(folder, directory.parent)
    started = time.monotonic()
    for is_complete in False, True:
        while seat_of(directory)["history_complete"] != is_complete:
            assert bench.poll() is None, "the load ended first: raise --seconds"
            time.sleep(0.25)
    seconds = time.monotonic() - started
    return {"lost_mb": lost // 10**6, "refill_s": round(seconds, 1), "refill_mb_s": round(lost / 1e6 / seconds)}


def scrub(directory: Path, bench: "subprocess.Popen[bytes]") -> Figures:
    """Needs a rebuild period that is shorter than the run, since the scrub makes at most one pass in a period."""
    first: dict[int, int] = {}
    last: dict[int, int] = {}
    started = time.monotonic()
    while bench.poll() is None:
        last |= {vault["incarnation"]: vault["scrubbed"] for vault in seat_of(directory)["vaults"] if vault["serving"]}
        first = first or dict(last)
        time.sleep(0.25)
    vault = seat_of(directory)["vaults"][0]
    proved = (sum(last.values()) - sum(first.values())) * vault["bytes"] / vault["stored"]
    return {"scrub_mb_s": round(proved / 1e6 / (time.monotonic() - started)), "sealed": vault["sealed"],
            "scrubbed_by_each_vault": list(last.values())}


def size(directory: Path, bench: "subprocess.Popen[bytes]") -> Figures:
    bench.wait()
    vault = seat_of(directory)["vaults"][0]
    files = [file for kind in ("segment", "page", "index") for file in store_of(directory).glob(f"{kind}/*/*/*/*")]
    entries = vault["stored"] * SEGMENT_ENTRIES
    return {"entry_bytes": round(vault["bytes"] / entries, 1),
            "stored_bytes": round(sum(file.stat().st_size for file in files) / entries, 1)}


def main() -> None:
    cases = {"refill": refill, "scrub": scrub, "size": size}
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--rate", default="30000")
    parser.add_argument("--seconds", default="40")
    options, flags_of_up = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="keelhold-history-") as home:
        directory, timeline = Path(home, "cluster"), Path(home, "timeline")
        try:
            keelhold("up", directory, "--detach", *MARROWGATE, *flags_of_up)
            with subprocess.Popen([KEELHOLD, "bench", "--dir", directory, "--json", "--timeline", timeline, "--rate", options.rate,
                                   "--seconds", options.seconds], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
                while bench.poll() is None and not (timeline.exists() and timeline.stat().st_size):
                    time.sleep(0.1)
                time.sleep(WARM_UP_S)
                figures = cases[options.case](directory, bench)
                load = json.loads(bench.communicate()[0])
            print(json.dumps(figures | {name: load[name] for name in ("p50_ms", "p99_ms", "offered", "unknown")}))
        finally:
            keelhold("down", directory)


if __name__ == "__main__":
    main()
