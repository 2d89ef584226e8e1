#!/usr/bin/python3
"""How long the clearing house waits for a stop order, and to close and read a window, beside a load from 1,000 members.

Each time is that of a whole command, from its start to its verified answer. Flags that this does not know go to `keelhold up`.
For an overload, give a --rate above what the machine carries. It prints one JSON object, in milliseconds.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

KEELHOLD = Path(os.environ.get("KEELHOLD_BUILD", Path(__file__).resolve().parents[1] / "build")) / "bin" / "keelhold"
# Lets an overload's backlog build up first.
LEAD_S = 3


class House:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.waits_ms: dict[str, list[float]] = defaultdict(list)

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (KEELHOLD, *words, "--dir", self.directory, "--json")]

    def run(self, *words: object) -> Any:
        return json.loads(subprocess.run(self.command(*words), stdout=subprocess.PIPE, check=True).stdout)

    def sign(self, motion: Path, *order: object) -> None:
        self.run("admin", *order, "--propose", motion)
        for operator in (0, 1):
            self.run("admin", "sign", motion, "--key", self.directory / "keys" / f"operator-{operator}")

    def timed(self, name: str, *words: object) -> Any:
        start = time.monotonic()
        said = self.run("admin", *words)
        self.waits_ms[name].append(1000 * (time.monotonic() - start))
        return said


def play_round(house: House, home: Path, number: int, members: int) -> None:
    for kind in ("suspend", "revoke"):
        assert house.timed(kind, "submit", home / f"{kind}-{number}")["outcome"] == "ok"
    assert house.timed("close_window", "close-window", "--window", number + 1)["outcome"] == "ok"
    for name, window in ("show_closed_window", number + 1), ("show_open_window", number + 2):
        nets = [int(member["net"]) for member in house.timed(name, "show-window", "--window", window)["members"]]
        assert len(nets) == members and sum(nets) == 0


def measure(house: House, home: Path, options: argparse.Namespace) -> dict[str, float]:
    for number in range(options.rounds):
        house.sign(home / f"suspend-{number}", "suspend-member", "--institution", options.members - 1 - number)
        house.sign(home / f"revoke-{number}", "revoke-gateway", "--gateway", options.gateways + number)
    timeline = home / "timeline"
    load = ["--rate", options.rate, "--seconds", options.seconds, "--gateways", options.gateways, "--timeline", timeline]
    with subprocess.Popen(house.command("bench", *load), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        while bench.poll() is None and not (timeline.exists() and timeline.stat().st_size):
            time.sleep(0.01)
        began = time.monotonic()
        for number in range(options.rounds):
            time.sleep(max(0, began + LEAD_S + number * (options.seconds - LEAD_S) / options.rounds - time.monotonic()))
            if time.monotonic() < began + options.seconds:
                play_round(house, home, number, options.members)
        report = json.loads(bench.communicate()[0])
    figures = {"rounds": len(house.waits_ms["suspend"])} | {f"load_{name}": report[name] for name in ("per_second", "p99_ms", "unknown")}
    for name, waits in house.waits_ms.items():
        figures |= {f"{name}_p50_ms": round(statistics.median(waits)), f"{name}_max_ms": round(max(waits))}
    return dict(figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    defaults = {"rate": 30_000, "seconds": 25, "rounds": 10, "members": 1000, "gateways": 6000, "accounts": 2_000_000}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options, for_up = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="keelhold-house-") as home:
        house = House(Path(home) / "cluster")
        house.run("up", "--detach", "--accounts", options.accounts, "--gateways", options.gateways + options.rounds,
                  "--institutions", options.members, *for_up)
        try:
            print(json.dumps(measure(house, Path(home), options)), flush=True)
        finally:
            house.run("down")


if __name__ == "__main__":
    main()
