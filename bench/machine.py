#!/usr/bin/python3
"""Runs one machine's share of a trial cluster without systemd, until it is told to end, and notes what the machine uses.

--deployed is what `keelhold deploy` wrote for a plan that names no keys. The first start copies it to --dir, and writes the
first disks. A machine that the plan does not name, such as one that offers load, only gets the copy and the notes.
"""

import argparse
import os
import shutil
import signal
import subprocess
import threading
import tomllib
from pathlib import Path

from machine_use import note_stalls, note_use


def configs_at(folder: Path, address: str) -> list[Path]:
    configs = [*folder.glob("hosts/*/agent.toml"), *folder.glob("wardens/*/warden.toml")]
    return [config for config in configs if tomllib.loads(config.read_text())["listen"].rpartition(":")[0] == address]


def install(keelhold: Path, deployed: Path, folder: Path, address: str) -> None:
    shutil.copytree(deployed, folder)
    os.sync()
    if hosts := [f"--host={config.parent.name}" for config in configs_at(folder, address) if config.stem == "agent"]:
        subprocess.run([keelhold, "provision", "--dir", folder, *hosts], check=True)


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
    parser.add_argument("--out", type=Path, required=True, help="for logs, use.jsonl and stalls.jsonl")
    parser.add_argument("--stalls", action="store_true", help="also note when a processor stalls, which needs root")
    options = parser.parse_args()

    if not options.dir.exists():
        install(options.keelhold, options.deployed, options.dir, options.address)
    options.out.mkdir(parents=True, exist_ok=True)
    if options.stalls:
        note_stalls(options.out / "stalls.jsonl")
    ending = threading.Event()
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: ending.set())
    threading.Thread(target=note_use, args=(options.dir, options.out / "use.jsonl", ending), daemon=True).start()
    keep_running(options.keelhold, configs_at(options.dir, options.address), options.out, ending)


if __name__ == "__main__":
    main()
