#!/usr/bin/python3
"""Runs one machine's share of a trial cluster without systemd, until it is told to end, and notes what the machine uses.

--deployed is what `keelhold deploy` wrote for a plan that names no keys. The first start copies it to --dir, and writes the
first disks. A machine that the plan does not name, such as one that offers load, only gets the copy and the notes.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

NOTE_EVERY_S = 2
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def configs_at(folder: Path, address: str) -> list[Path]:
    configs = [*folder.glob("hosts/*/agent.toml"), *folder.glob("wardens/*/warden.toml")]
    return [config for config in configs if tomllib.loads(config.read_text())["listen"].rpartition(":")[0] == address]


def install(keelhold: Path, deployed: Path, folder: Path, address: str) -> None:
    shutil.copytree(deployed, folder)
    os.sync()
    if hosts := [f"--host={config.parent.name}" for config in configs_at(folder, address) if config.stem == "agent"]:
        subprocess.run([keelhold, "provision", "--dir", folder, *hosts], check=True)


def processor_ticks() -> dict[tuple[str, str], int]:
    """By program and process id. `machine` is all that was busy, and `stolen` what its host gave to others."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {("machine", ""): user + nice + system + irq + softirq, ("stolen", ""): stolen}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program = Path((process / "cmdline").read_text(errors="replace").partition("\0")[0]).name
            ticks[program or "kernel", process.name] = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks


def note_use(folder: Path, path: Path, ending: threading.Event) -> None:
    before, then = processor_ticks(), time.time()
    with path.open("a") as notes:
        while not ending.wait(NOTE_EVERY_S):
            after, now = processor_ticks(), time.time()
            cores: dict[str, float] = defaultdict(float)
            for key, ticks in after.items():
                cores[key[0]] += (ticks - before.get(key, 0)) / TICKS_PER_S / (now - then)
            busy = {program: round(used, 2) for program, used in cores.items() if used >= 0.01}
            print(json.dumps({"time": now, "cores": busy, "free_mb": shutil.disk_usage(folder).free >> 20}), file=notes, flush=True)
            before, then = after, now


def keep_running(keelhold: Path, configs: list[Path], logs: Path, ending: threading.Event) -> None:
    running: dict[Path, subprocess.Popen[bytes]] = {}
    while not ending.wait(0.2):
        for config in configs:
            if config not in running or running[config].poll() is not None:
                with (logs / f"{config.parent.name}.log").open("a") as log:
                    running[config] = subprocess.Popen([keelhold, config.stem, "--config", config], stdout=log, stderr=log)
    for process in running.values():
        process.terminate()
    for process in running.values():
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--keelhold", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/keelhold")
    parser.add_argument("--deployed", type=Path, required=True)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--address", required=True, help="this machine's, as the plan has it")
    parser.add_argument("--out", type=Path, required=True, help="for logs, and use.jsonl")
    options = parser.parse_args()

    if not options.dir.exists():
        install(options.keelhold, options.deployed, options.dir, options.address)
    options.out.mkdir(parents=True, exist_ok=True)
    ending = threading.Event()
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: ending.set())
    threading.Thread(target=note_use, args=(options.dir, options.out / "use.jsonl", ending), daemon=True).start()
    keep_running(options.keelhold, configs_at(options.dir, options.address), options.out, ending)


if __name__ == "__main__":
    main()
