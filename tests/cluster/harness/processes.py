"""What the operating system says about a cluster's processes, whatever the cluster itself says."""

import os
import signal
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path


def _read(pid, name):
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes().decode(errors="replace")
    except OSError:
        return ""


def _stat(pid):
    """The fields of /proc/PID/stat from the state onwards; none for a process that has ended."""
    fields = _read(pid, "stat").rpartition(")")[2].split()
    return [] if fields[:1] in (["Z"], ["X"]) else fields


_PARENT, _START_TICKS = 1, 19


@dataclass(frozen=True)
class Process:
    """A pid with its start time, so that a signal never reaches a stranger who inherited the number."""

    pid: int
    start_ticks: int

    @staticmethod
    def of(pid):
        """None if there is no such process."""
        fields = _stat(pid) if pid else []
        return Process(pid, int(fields[_START_TICKS])) if fields else None

    def alive(self):
        return Process.of(self.pid) == self

    def arguments(self):
        return _read(self.pid, "cmdline").split("\0")[:-1]

    def signal(self, number):
        if self.alive():
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)


def processes_in(directory):
    """Every process that names `directory` in its arguments, and their descendants, except our own children."""
    stats = {int(name): _stat(name) for name in os.listdir("/proc") if name.isdigit()}
    parents = {pid: int(fields[_PARENT]) for pid, fields in stats.items() if fields}
    found = {pid for pid in parents if str(directory) in _read(pid, "cmdline")}
    found = {pid for pid in found if _is_keelhold(pid)}
    while children := {pid for pid, parent in parents.items() if parent in found} - found:
        found |= children
    found -= {pid for pid, parent in parents.items() if parent == os.getpid()}
    return {Process(pid, int(stats[pid][_START_TICKS])) for pid in found}


def _is_keelhold(pid):
    """Spares somebody's `tail -f` on a log."""
    return _read(pid, "comm").startswith(("keelhold", "bwrap", "exe"))
