"""A loopback network of the test's own, on which packets can be dropped without harm to anyone else."""

import ctypes
import os
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.programs import BUILD

CLONE_NEWNET = 0x40000000
REDIAL_WATCH_S = 0.05


@contextmanager
def own_network():
    """Moves this thread, and all that it starts. Raises PermissionError without the right to."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as usual:
        if libc.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(usual.fileno(), CLONE_NEWNET) == 0


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def delaying_device(name, milliseconds, table, build=BUILD, *tick_us):
    """What a rule sends to that routing table arrives so much later. Yields the program that holds the packets."""
    ip(f"tuntap add {name} mode tun", f"link set {name} up mtu 60000 txqueuelen 20000")
    for device in "all", name:
        for setting, value in ("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{setting}").write_text(str(value))
    with subprocess.Popen([build / "bin" / "keelhold-delay", name, str(milliseconds), *map(str, tick_us)], stdin=subprocess.PIPE) as relay:
        ip(f"route add 127.0.0.0/8 dev {name} table {table} src 127.0.0.1")
        yield relay


@contextmanager
def round_trip(milliseconds, except_for):
    """Sends all loopback traffic, but that address's, through a device that delays it. For an own_network()."""
    with delaying_device("slow", milliseconds // 2, 100):
        ip(f"rule add pref 1 from {except_for} lookup local", f"rule add pref 2 to {except_for} lookup local",
           "rule add pref 3 iif lo lookup 100", "rule add pref 4 lookup local", "rule del pref 0")
        yield


def _nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


@contextmanager
def _table(rules):
    name = f"storm{os.urandom(4).hex()}"
    _nft(f"table ip {name} {{ set dialed {{ type inet_service . ipv4_addr . inet_service; }}\n"
         f"chain arriving {{ type filter hook input priority 0; {rules} }}\n}}")
    try:
        yield name
    finally:
        _nft(f"delete table ip {name}")


def lossy(percent):
    return _table(f"ip daddr != 127.0.0.1 numgen random mod 100 < {percent} drop;")


@contextmanager
def cut_off(addresses, find_processes):
    """Nothing reaches these addresses. What the processes dial comes from 127.0.0.1, so that is cut as it appears."""
    listed, healed = ", ".join(addresses), threading.Event()
    with _table(f"ip daddr {{ {listed} }} drop; ip saddr {{ {listed} }} drop; "
                "tcp sport . ip daddr . tcp dport @dialed drop; tcp dport . ip saddr . tcp sport @dialed drop;") as table:

        def watch():
            while not healed.is_set():
                if dialed := ", ".join(_dialed_by(find_processes())):
                    _nft(f"add element ip {table} dialed {{ {dialed} }}")
                healed.wait(REDIAL_WATCH_S)

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield
        finally:
            healed.set()
            watcher.join()


def _dialed_by(processes):
    opened = set()
    for process in processes:
        with suppress(OSError):
            for descriptor in list(os.scandir(f"/proc/{process.pid}/fd")):
                with suppress(OSError):
                    opened.add(os.readlink(descriptor))
    for line in Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]:
        _, local, remote, *_, inode = line.split()[:10]
        if local.startswith("0100007F") and f"socket:[{inode}]" in opened:
            host = socket.inet_ntoa(bytes.fromhex(remote[:8])[::-1])
            yield f"{int(local[9:], 16)} . {host} . {int(remote[9:], 16)}"
