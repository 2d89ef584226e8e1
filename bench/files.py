#!/usr/bin/python3
"""Times `pay-file` and `export` on four seats of this machine: a large NACHA file, and then small files in the book that it leaves."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "cluster"))

from harness import Cluster, Shape  # type: ignore[import]  # noqa: E402
from harness.listings import ROUTING, list_member  # type: ignore[import]  # noqa: E402
from harness.machines import admin  # type: ignore[import]  # noqa: E402
from harness.nacha import Entry, nacha  # type: ignore[import]  # noqa: E402
from harness.programs import KEELHOLD  # type: ignore[import]  # noqa: E402


def timed(what: str, *arguments: object) -> None:
    began = time.monotonic()
    child = subprocess.Popen([KEELHOLD, *map(str, arguments)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, what
    cpu = usage.ru_utime + usage.ru_stime
    print(f"{what:40} {time.monotonic() - began:6.2f} s {cpu:6.2f} s of CPU {usage.ru_maxrss // 1024:5} MB", flush=True)


def write_nacha(path: Path, count: int, modifier: str) -> None:
    """In a process of its own, since a child's peak memory counts its parent's."""
    if os.fork() == 0:
        entries = [Entry(ROUTING[1 + (index % 7 == 0)], str(index * 7919), 1 + index % 9973) for index in range(count)]
        path.write_text(nacha(*(entries[first:first + 50_000] for first in range(0, count, 50_000)), modifier=modifier))
        os._exit(0)
    os.wait()


def measure(cluster: Cluster, entries: int) -> None:
    for member in range(3):
        list_member(cluster, member)
    large, small, rows = (cluster.home / name for name in ("large.ach", "small.ach", "rows.csv"))
    write_nacha(large, entries, "A")
    rows.write_text("credit,amount\n" + "1,5\n" * 1000)
    pay = "pay-file", "--dir", cluster.dir, "--debit", 4, "--timeout", 60
    timed(f"a NACHA file of {entries} entries", *pay, large, "--format", "nacha")
    for turn, cache in zip("BC", ("stored keys", "no stored keys"), strict=True):
        write_nacha(small, 1000, turn)
        for name, *flags in ("NACHA", small, "--format", "nacha"), ("CSV", rows, "--name", turn, "--expect-count", 1000):
            if turn == "C":
                shutil.rmtree(cluster.dir / "gateways" / "keys")
            timed(f"1000 more in {name}, with {cache}", *pay, *flags)
    timed("the large file again", *pay, large, "--format", "nacha")
    admin("close-window", "--dir", cluster.dir, "--window", 1)
    timed("the export of six sevenths of it", "export", "--dir", cluster.dir, "--gateway", 1, "--window", 1, "--format", "nacha")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=1_000_000)
    entries = parser.parse_args().entries
    with tempfile.TemporaryDirectory() as home:
        cluster = Cluster(Path(home), shape=Shape(accounts=16, gateways=8, institutions=4, opening_balance=10**12))
        try:
            cluster.up()
            measure(cluster, entries)
        finally:
            cluster.destroy()


main()
