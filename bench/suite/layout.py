"""Seats at sites that are some milliseconds away, in a network namespace of the caller's own."""

import argparse
import os
import re
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from storm.network import delaying_device, ip  # type: ignore[import]

from . import ROOT

FIRST_TABLE = 1000  # clear of the kernel's own
# The ports after a host's own that are delayed: the mesh's, and for a door also its callers'.
PORTS = {"door": 2, "replica": 1, "vault": 1}


@dataclass(frozen=True)
class Layout:
    sites: list[range]  # of seats
    one_way_ms: list[int]  # by seat

    @staticmethod
    def parse(text: str) -> "Layout":
        sites: list[range] = []
        delays: list[int] = []
        for site in text.split(","):
            if not (found := re.fullmatch(r"([1-9]\d?):(\d{1,3})", site.strip())):
                raise argparse.ArgumentTypeError(f"`{site}` is not SEATS:MILLISECONDS")
            sites.append(range(len(delays), len(delays) + int(found[1])))
            delays += [int(found[2])] * int(found[1])
        return Layout(sites, delays)


@contextmanager
def laid_out(layout: Layout, plan: Path) -> Iterator[list[int]]:
    """Delays both directions of every connection to a seat by that seat's delay, whoever made it. Yields the relays' pids."""
    with ExitStack() as relays:
        pids, rules = [], []
        for delay in sorted(set(layout.one_way_ms) - {0}):
            pids.append(relays.enter_context(delaying_device(f"far{delay}", delay, FIRST_TABLE + delay, ROOT / "build")).pid)
            # Or an overload would lengthen the distances.
            os.sched_setscheduler(pids[-1], os.SCHED_FIFO, os.sched_param(1))
            rules.append(f"rule add pref 1 iif far{delay} lookup local")
        for seat, delay in zip(tomllib.loads(plan.read_text())["seat"], layout.one_way_ms, strict=True):
            for role, ports in PORTS.items() if delay else ():
                for host in seat[f"{role}_hosts"]:
                    address, port = host.split(":")
                    span = f"{int(port) + 1}-{int(port) + ports}"
                    rules += [f"rule add pref 2 {end} {address} iif lo ipproto tcp {side} {span} lookup {FIRST_TABLE + delay}"
                              for end, side in (("to", "dport"), ("from", "sport"))]
        ip(*rules, "rule add pref 4 lookup local", "rule del pref 0")
        # Clear of the ports that the rules name.
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("30000 65000")
        try:
            yield pids
        finally:
            ip("rule add pref 0 lookup local")
