"""Seats at sites that are some milliseconds away, in a network namespace of the caller's own."""

import argparse
import os
import re
import shutil
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Network, collapse_addresses
from itertools import combinations_with_replacement
from pathlib import Path

from harness import keelhold  # type: ignore[import]
from harness.trouble import TroubledCluster  # type: ignore[import]
from storm.network import delaying_device, ip  # type: ignore[import]

from . import ROOT

FIRST_TABLE = 1000  # clear of the kernel's own
TICK_US = 250
DOOR_PORTS = 2  # after its host's own


@dataclass(frozen=True)
class Layout:
    sites: list[range]  # of seats
    one_way_ms: list[int]  # from the gateways, by seat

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

    def between_ms(self, one: int, other: int) -> float:
        """One way, between two seats."""
        if any(one in site and other in site for site in self.sites):
            return 0
        return (self.one_way_ms[one] + self.one_way_ms[other]) / 2

    def floor_ms(self, voters: list[int], leader: int, door: int) -> float:
        """A transfer's eight messages, from a gateway through that seat's door and back, with no time for anything else."""
        f = (len(self.one_way_ms) - 1) // 3
        quorum = (len(self.one_way_ms) + f) // 2 + 1

        def gathered(sent: dict[int, float], count: int, at: int) -> float:
            return sorted(time + self.between_ms(seat, at) for seat, time in sent.items())[count - 1]

        held = {seat: self.between_ms(door, seat) for seat in voters}
        proposed = max(held[leader], gathered(held, f + 1, leader))
        prepared = {seat: max(held[seat], proposed + self.between_ms(leader, seat)) for seat in voters}
        locked = {seat: max(prepared[seat], gathered(prepared, quorum, seat)) for seat in voters}
        decided = {seat: gathered(locked, quorum, seat) for seat in voters}
        return gathered(decided, f + 1, door) + 2 * self.one_way_ms[door]


class FreshCluster(TroubledCluster):  # type: ignore[misc]
    """Its machines dial from their own addresses, and have never run. A restart would change the leader."""

    def create(self, *more_flags: str) -> None:
        super().create(*more_flags)
        plan = shutil.move(self.dir / "cluster.toml", self.home)
        shutil.rmtree(self.dir)
        keelhold("deploy", "--dir", self.dir, "--plan", plan, *(["--images", self.images] if self.spares else []))
        self.run("provision", *(f"--host={host.name}" for host in (self.dir / "hosts").iterdir()))
        (self.dir / "logs").mkdir()


@contextmanager
def laid_out(layout: Layout, plan: Path) -> Iterator[list[int]]:
    """For a FreshCluster. Yields the relays' pids."""
    seats = tomllib.loads(plan.read_text())["seat"]
    addresses = [re.findall(r"127[\d.]+(?=:)", str([seats[seat] for seat in site])) for site in layout.sites]
    networks = [list(collapse_addresses(map(IPv4Network, of_site))) for of_site in addresses]
    # A relay is one thread, which also does the receiver's TCP. With more than this to carry, it would make a queue of its own.
    ways: list[tuple[float, list[str]]] = []
    for (site, ones), (other, others) in combinations_with_replacement(zip(layout.sites, networks), 2):
        pairs = {pair for one in ones for two in others for pair in ((one, two), (two, one))}
        ways.append((layout.between_ms(site[0], other[0]), [f"pref 2 from {source} to {destination}" for source, destination in pairs]))
    for seat, one_way_ms in zip(seats, layout.one_way_ms, strict=True):
        ways += [(one_way_ms, [f"pref 3 {end} {address} ipproto tcp {side} {int(port) + 1}-{int(port) + DOOR_PORTS}"
                               for address, port in (host.split(":") for host in seat["door_hosts"])])
                 for end, side in (("to", "dport"), ("from", "sport"))]
    with ExitStack() as relays:
        pids, rules = [], []
        for table, (delay, selectors) in enumerate(ways, FIRST_TABLE):
            rules += [f"rule add {selector} iif lo lookup {table if delay else 'local'}" for selector in selectors]
            if delay:
                pids.append(relays.enter_context(delaying_device(f"far{table}", delay, table, ROOT / "build", TICK_US)).pid)
                # Or an overload would lengthen the distances.
                os.sched_setscheduler(pids[-1], os.SCHED_FIFO, os.sched_param(1))
                rules.append(f"rule add pref 1 iif far{table} lookup local")
        ip(*rules, "rule add pref 4 lookup local", "rule del pref 0")
        # Clear of the ports that the rules name.
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("30000 65000")
        try:
            yield pids
        finally:
            ip("rule add pref 0 lookup local")
