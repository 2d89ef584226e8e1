"""Everything that is measured: sections, each a list of cases that one command can run in a quarter of an hour."""

import subprocess
from dataclasses import dataclass, field
from typing import Callable

from harness import KEELHOLD

from . import ROOT

PEAK = 30_000
WAIT_AT_HIGHEST_RATE_MS = 50
SURGE_FROM_S, SURGE_S = 4, 10


@dataclass
class Case:
    name: str
    flags: list = field(default_factory=list)
    seconds: int = 20
    rate: int = PEAK
    program: str = "trial.py"
    is_quick: bool = True  # is among the few that --quick runs

    def is_at_peak(self):
        """And not named for its rate."""
        return self.rate == PEAK and not self.name.endswith(str(PEAK))

    def command(self):
        flags = ["--rate", self.rate, "--seconds", self.seconds, *self.flags]
        return [ROOT / "bench" / self.program, *map(str, flags)]


@dataclass
class Section:
    title: str
    cases: Callable  # of the highest rate, as far as it is known
    has_curves: bool = False
    is_ladder: bool = False  # there is no point in going on once a case is overloaded


def at(seconds, action):
    return ["--at", seconds, action]


def rebuilds(*times):
    return [flag for seconds in times for flag in at(seconds, "rebuild:follower")]


def each_seat_in(seconds):
    return ["--rebuild-period", f"{seconds}s"]


def without(defence):
    return ["--before", f"without:{defence}"]


def listed(flag):
    return subprocess.run([KEELHOLD, "attack", flag], capture_output=True, text=True, check=True).stdout.split()


def peak(_):
    return [Case("4", [*each_seat_in(40), "--check"], seconds=40),
            Case("7", ["--replicas", 7, *each_seat_in(40), "--check"], seconds=40),
            Case("4-for-long", each_seat_in(120), seconds=240, is_quick=False)]


def failover(_):
    def thrice(action):
        return [*at(2, action), *at(8, action), *at(14, action), "--check"]

    return [Case("handover", [*at(1, "rebuild:leader"), *rebuilds(7), *at(13, "rebuild:leader"), "--check"]),
            Case("killed", thrice("kill-leader")),
            Case("paused", thrice("pause-leader")),
            Case("cut-off", [*at(4, "cut-off-leader"), "--check"], seconds=10),
            # The load ends ten seconds after the kill, so `sends` is of those, and of four quiet ones.
            Case("killed-in-handover", [*at(0, "kill-leader-in-handover"), "--check"], seconds=14),
            Case("quorum-stopped", [*at(4, "stop-quorum"), "--check"], is_quick=False)]


def single_transfers(_):
    return [Case(str(rate), seconds=8, rate=rate)
            for rate in (30_000, 45_000, 60_000, 75_000, 90_000, 120_000, 150_000, 200_000, 250_000, 300_000)]


def files(_):
    return [Case(str(rate), ["--batch", 500], seconds=8, rate=rate)
            for rate in (250_000, 500_000, 750_000, 1_000_000, 1_500_000)]


def overload(highest_rate):
    surge = {"rate": 2 * highest_rate, "from": SURGE_FROM_S, "seconds": SURGE_S}
    flags = [f"--bench-flag=--surge-{name}={value}" for name, value in surge.items()]
    return [Case(str(highest_rate), flags, seconds=36)]


def growth(_):
    def case(name, *flags, is_quick=False):
        return Case(name, [*flags, *rebuilds(2, 10)], is_quick=is_quick)

    return [*(case(f"replicas-{count}", "--replicas", count, is_quick=count == 13) for count in (4, 7, 10, 13)),
            case("accounts-20M", "--accounts", 20_000_000, is_quick=True),
            # Two connections each, and a process may hold 20,000.
            case("gateways-60k", "--gateways", 60_000, "--replicas", 10),
            *(case(f"history-{size}", "--history", size) for size in ("1GB", "5GB"))]


def shapes(_):
    return [Case(shape, [f"--bench-flag=--traffic={shape}", *rebuilds(2, 10), "--check"], is_quick=False)
            for shape in ("hot-account", "reads", "payroll", "bursts")] + [
        Case("night", rebuilds(2, 10), rate=100, is_quick=False)]


def attacks(replicas, place):
    """A leader keeps its seat while the others are rebuilt. On the schedule, every seat leads in turn."""
    if place == "leader":
        common = ["--replicas", replicas, *rebuilds(3, 10)]
    else:
        common = ["--replicas", replicas, *each_seat_in(20)]

    def cases(_):
        return [Case("none", common, is_quick=False),
                *(Case(kind, [*common, *at(1, f"attack:{kind}:{place}"), "--check"],
                       is_quick=(replicas, place) == (4, "leader")) for kind in listed("--list"))]

    return cases


def stolen_gateways(_):
    """A thief keeps no record, so the checker could not account for the journal."""
    return [Case(kind, [*at(1, f"steal:{kind}"), *rebuilds(3, 10)], is_quick=kind == "flood")
            for kind in listed("--list-gateways")]


def history_drill(_):
    """A gigabyte at 50 MB/s takes 20 s, and a seat's turn comes every 10."""
    flags = ["--history", "1GB", *each_seat_in(40), "--before", "attack:silent:3", "--check"]
    return [Case("keelhold", flags, seconds=50),
            Case("history-first", [*flags, *at(8, "without:early-votes")], seconds=50)]


def slow_leader_drill(_):
    flags = [*at(8, "attack:slow-leader:leader"), "--check"]
    return [Case("keelhold", flags),
            Case("fixed-timeout", [*flags, *without("leader-watch")]),
            Case("plain-pbft", [*flags, *without("lanes")])]


def storm_drill(_):
    """The second case has the third's long stall, but Keelhold's gateways and doors."""
    flags = [*at(2, "kill-leader-in-handover"), "--check"]
    return [Case("keelhold", flags),
            Case("fixed-timeout", [*flags, *without("leader-watch")]),
            Case("impatient", [*flags, *without("shedding"), "--bench-flag=--impatient"])]


def lanes_or_leader(_):
    """No attack. Both go without the leader watch, so that only the way of the requests differs."""
    return [Case(f"{name}-{rate}", without(defence), seconds=8, rate=rate, is_quick=False)
            for rate in (1000, 30_000, 60_000, 120_000)
            for name, defence in (("lanes", "leader-watch"), ("leader", "lanes"))]


def peers(_):
    """A rate of 0 is a closed loop."""
    def postgres(name, clients, *flags, rate=0, is_quick=False):
        return Case(f"postgres-{name}", ["--clients", clients, *flags], 15, rate, "peers/postgres.py", is_quick)

    def etcd(name, clients, *flags, rate=0, is_quick=False):
        return Case(f"etcd-{name}", ["--clients", clients, *flags], 15, rate, "peers/etcd.py", is_quick)

    return [Case("keelhold-peak", seconds=15),
            postgres("peak", 64, rate=PEAK, is_quick=True),
            *(postgres(f"{clients}", clients) for clients in (32, 64, 256)),
            postgres("even-256", 256, "--even"),
            etcd("peak", 256, rate=PEAK, is_quick=True),
            *(etcd(f"{clients}", clients) for clients in (64, 256)),
            etcd("puts-peak", 6000, "--puts", rate=PEAK),
            etcd("puts-2000", 2000, "--puts")]


SECTIONS = {
    "peak": Section("At peak, every seat being rebuilt", peak, has_curves=True),
    "failover": Section("Handovers and lost leaders", failover),
    "rate": Section("One transfer a request", single_transfers, is_ladder=True),
    "files": Section("Files, in batches of 500", files, is_ladder=True),
    "overload": Section("Twice the highest rate for 10 s", overload, has_curves=True),
    "growth": Section("Growth, one axis at a time", growth),
    "shapes": Section("Other shapes of traffic", shapes),
    "leader4": Section("The leader is hostile, 4 replicas", attacks(4, "leader")),
    "follower4": Section("Another seat is hostile, 4 replicas, each rebuilt every 20 s", attacks(4, "follower")),
    "leader7": Section("The leader and the next seat collude, 7 replicas", attacks(7, "leader")),
    "follower7": Section("Two other seats collude, 7 replicas, each rebuilt every 20 s", attacks(7, "follower")),
    "stolen": Section("An institution's gateways are hostile", stolen_gateways),
    "history": Section("Drill: history that cannot be fetched in time, while a seat is silent", history_drill, True),
    "slow-leader": Section("Drill: the leader stays just under its timeout", slow_leader_drill, has_curves=True),
    "storm": Section("Drill: the leader is killed during a handover", storm_drill, has_curves=True),
    "lanes": Section("Through lanes, or through the leader", lanes_or_leader),
    "peers": Section("PostgreSQL and etcd", peers),
}
DRILLS = ["history", "slow-leader", "storm"]
