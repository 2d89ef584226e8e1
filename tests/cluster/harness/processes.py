"""What the operating system says about a cluster's processes, whatever the cluster itself says."""

import os
import signal
import socket
import struct
import time
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from .waiting import wait_until


def _read(pid, name):
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes().decode(errors="replace")
    except OSError:
        return ""


def _fields(pid, name):
    return _read(pid, name).rpartition(")")[2].split()


def _stat(pid):
    """The fields of /proc/PID/stat from the state onwards; none for a process that has ended."""
    fields = _fields(pid, "stat")
    return [] if fields[:1] in (["Z"], ["X"]) else fields


def _tasks(pid):
    with suppress(OSError):
        return os.listdir(f"/proc/{pid}/task")
    return []


_PARENT, _START_TICKS = 1, 19
_LISTENING = "0A"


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

    def thread_states(self):
        states = {state for task in _tasks(self.pid) for state in _fields(self.pid, f"task/{task}/stat")[:1]}
        is_same = _fields(self.pid, "stat")[_START_TICKS:_START_TICKS + 1] == [str(self.start_ticks)]
        return states if is_same else set()

    def alive(self):
        """Its first thread may end long before its last, which holds its locks and ports until then."""
        return bool(self.thread_states() - {"Z", "X"})

    def command(self):
        return _read(self.pid, "cmdline")

    def program(self):
        return Path(self.command().partition("\0")[0]).name

    def is_watchdog(self):
        """An agent's watchdog is a fork of it, and so has the same command line."""
        return _read(self.pid, "comm") == "keelhold-watch\n"

    def is_checker(self):
        """A vault's checker runs the vault's program."""
        return "--checker" in self.command().split("\0")

    def children(self):
        """Much quicker than families(), which looks at every process of the machine."""
        pids = [pid for task in _tasks(self.pid) for pid in _read(self.pid, f"task/{task}/children").split()]
        return [child for pid in pids if (child := Process.of(int(pid)))]

    def descendants(self):
        return [process for child in self.children() for process in (child, *child.descendants())]

    def age_s(self):
        return time.clock_gettime(time.CLOCK_BOOTTIME) - self.start_ticks / os.sysconf("SC_CLK_TCK")

    def sockets(self):
        """One name for each descriptor."""
        opened = []
        with suppress(OSError):
            for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
                with suppress(FileNotFoundError):
                    opened.append(os.readlink(descriptor))
        return [name for name in opened if name.startswith("socket:")]

    def tcp_table(self):
        """The local end, remote end and state of every socket in its network, by name."""
        rows = (line.split() for line in _read(self.pid, "net/tcp").splitlines()[1:])
        return {f"socket:[{row[9]}]": tuple(row[1:4]) for row in rows}

    def listening_addresses(self):
        opened, addresses = self.sockets(), set()
        for name, (local, _, state) in self.tcp_table().items():
            if state == _LISTENING and name in opened:
                host, port = (int(part, 16) for part in local.split(":"))
                addresses.add((socket.inet_ntoa(struct.pack("=I", host)), port))
        return addresses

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
    """Every process that names `directory` in its arguments, and their descendants, but not our own commands."""
    parents = _parents()
    named = {pid for pid in parents if _is_keelhold(pid) and str(directory) in _read(pid, "cmdline")}
    ours = {pid for pid in named if _descends_from(os.getpid(), pid, parents)}
    return families(named - ours)


def families(pids):
    """These processes and all their descendants."""
    parents, found = _parents(), set(pids)
    while children := {pid for pid, parent in parents.items() if parent in found} - found:
        found |= children
    return {process for pid in found if (process := Process.of(pid))}


@contextmanager
def paused(processes):
    processes = list(processes)
    for process in processes:
        process.pause()
    try:
        # Other threads run on until the one that got the signal has had the processor.
        wait_until("they have stopped", lambda: not any(one.thread_states() & {"R", "S"} for one in processes),
                   interval_s=0.002)
        yield
    finally:
        for process in processes:
            process.resume()


@contextmanager
def paused_with_newcomers(processes):
    """Also pauses what they have started since the set was made, and adds that to it."""
    with ExitStack() as stack:
        fresh = set(processes)
        while fresh:
            stack.enter_context(paused(fresh))
            processes |= fresh
            fresh = families(process.pid for process in processes if process.alive()) - processes
        yield


def _parents():
    stats = {int(name): _stat(name) for name in os.listdir("/proc") if name.isdigit()}
    return {pid: int(fields[_PARENT]) for pid, fields in stats.items() if fields}


def _descends_from(ancestor, pid, parents):
    while pid in parents and pid != ancestor:
        pid = parents[pid]
    return pid == ancestor


def _is_keelhold(pid):
    """Spares somebody's `tail -f` on a log."""
    return _read(pid, "comm").startswith(("keelhold", "bwrap"))
