"""Handshakes and processor time during a run, as the kernel counts them."""

import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from harness import Process  # type: ignore[import]

from . import machine

# Titles, by the end of a program's name as the kernel keeps it.
PROGRAMS = {"lab": "gateways", "door": "doors", "replic": "replicas", "vault": "vaults", "delay": "network"}
HANDSHAKE_THREADS = ("handshake", "connector", "connect")
COLUMNS = ("gateways", "gateways_tls", "doors", "doors_tls", "replicas", "vaults", "network", "rest", "foreign", "stolen")


def accepted_connections() -> int:
    """In this thread's network namespace."""
    names, values = (line.split() for line in Path("/proc/thread-self/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


class Meter:
    """Of these processes and their descendants. `foreign` is what others used of the same cores."""

    def __init__(self, roots: list[Process], cores: list[int]) -> None:
        self._roots, self._cores = roots, {f"cpu{core}" for core in cores}
        self._ticks: dict[str, int] = {}  # by thread
        self._busy, self._accepted, self._machine = 0, 0, machine.read()
        self.read()

    def read(self) -> dict[str, float]:
        """`dials` a second, and the cores of each of COLUMNS, since the last reading."""
        used = self._ticks_of_programs()
        cores = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        busy = round(os.sysconf("SC_CLK_TCK") * sum(machine.busy_s(core[1:], time.monotonic()) for core in cores if core[0] in self._cores))
        used["foreign"] = max(0, busy - self._busy - used.total())
        accepted, now = accepted_connections(), machine.read()
        seconds = time.monotonic() - self._machine.at_s
        reading = {kind: used[kind] / os.sysconf("SC_CLK_TCK") / seconds for kind in COLUMNS}
        reading |= {"dials": (accepted - self._accepted) / seconds, "stolen": (now.stolen_s - self._machine.stolen_s) / seconds}
        self._busy, self._accepted, self._machine = busy, accepted, now
        return reading

    def _ticks_of_programs(self) -> Counter[str]:
        used: Counter[str] = Counter()
        for process in (one for root in self._roots for one in (root, *root.descendants())):
            with suppress(OSError):  # it has ended
                program = Path(f"/proc/{process.pid}/comm").read_text().strip()
                kind = next((title for end, title in PROGRAMS.items() if program.endswith(end)), "rest")
                for thread in Path(f"/proc/{process.pid}/task").iterdir():
                    name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                    ticks = sum(map(int, rest.split()[11:13]))
                    is_handshake = name in HANDSHAKE_THREADS and f"{kind}_tls" in COLUMNS
                    used[f"{kind}_tls" if is_handshake else kind] += ticks - self._ticks.get(thread.name, 0)
                    self._ticks[thread.name] = ticks
        return used
