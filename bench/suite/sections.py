"""Everything that measure.py runs: the rows of docs/performance.md, and the drills."""

from dataclasses import dataclass

from latency import COLUMNS, flags_of

# Each maps a column's name to its figure in the program's JSON, with dots between nested names.
WAITS = {"p50": "p50_ms", "p99": "p99_ms", "max": "max_ms", "unknown": "unknown", "per_s": "per_second"}
LOAD = WAITS | {name: COLUMNS[name] for name in ("deposed", "cores", "stolen")}
STATE = LOAD | {"replica_MB": "replica_mb", "first_vote_s": "slowest_rebuild_s", "processes": "processes"}
DRILL = LOAD | {"gap": "longest_gap_ms", "offered": "offered", "sends": "sends"}

REBUILDS = "--seconds 20 --rebuild-period 20s"
SURGE_FROM_S, SURGE_S = 2, 30
PEAK_ACROSS = "--cores 32 --rate 30000 --gateways 6000 --rebuild-period 60s --segment-bits 16 --at 5"


@dataclass(frozen=True)
class Case:
    command: str  # a program in bench/, and its flags
    columns: dict[str, str]
    timeout_s: int = 120


def named(*figures: str) -> dict[str, str]:
    return {figure: figure for figure in figures}


def trial(flags: str, columns: dict[str, str] = LOAD, timeout_s: int = 120) -> Case:
    return Case(f"trial.py {flags}", columns, timeout_s)


def across(flags: str) -> Case:
    columns = {"p50": "p50_ms", "p99": "p99_ms", "max": "max_ms", "stolen": "stolen_cores"}
    return Case(f"across_sites.py {flags}", columns | named("unknown", "sends_per_row", "dials"), 360)


def http(cases: str, columns: dict[str, str]) -> Case:
    return Case(f"http_trial.py --seconds 4 --cases {cases}", columns)


def http_rates(case: str) -> dict[str, str]:
    return {"per_s": f"{case}.paid.per_second", "p99": f"{case}.paid.p99_ms", "unknown": f"{case}.paid.unanswered",
            "retried_per_s": f"{case}.retried.per_second", "retried_unknown": f"{case}.retried.unanswered"}


def drill(flags: str, undefended: dict[str, str]) -> dict[str, Case]:
    return {name: trial(f"{flags} --check {more}", DRILL, 300) for name, more in ({"keelhold": ""} | undefended).items()}


TARGETS = {
    "latency": {
        **{case: trial(f"{' '.join(flags_of(case))} {REBUILDS} --check", COLUMNS)
           for case in "4 7 4:silent 7:silent 4:flood 7:flood 4:flood-carefully 7:flood-carefully".split()},
        # The shortest period in which so many seats can take turns.
        "13": trial("--replicas 13 --seconds 26 --rebuild-period 26s --check", COLUMNS),
        "quiet": trial(f"--rate 700 {REBUILDS} --check", COLUMNS),
        "leader-killed": trial("--seconds 10 --at 3 kill-leader --check", LOAD | {"gap": "longest_gap_ms"}),
    },
    "rate": {f"{seats}:{thousands}k": trial(f"--replicas {seats} --rate {thousands}000 {REBUILDS} --check")
             for seats, rates in {4: (45, 60, 75, 90, 105, 120, 150), 7: (20, 45, 50, 60, 75, 90)}.items() for thousands in rates},
    "capacity": {
        "three-doors": trial("--seconds 15 --doors 3 --check", COLUMNS),
        "gateways": trial("--seconds 15 --doors 3 --gateways 60000 --institutions 1000 --check"),
        "gateways-rebuilt": trial(f"{REBUILDS} --gateways 60000 --institutions 1000 --check", COLUMNS, 180),
        "few-large": trial("--seconds 10 --rate 120000 --bench-flag=--traffic=few-large --check"),
        "batches": trial("--seconds 5 --rate 800000 --batch 500 --gateways 400"),
        "payout": trial("--seconds 10 --bench-flag=--payout-rate=400000", LOAD | {"singles_p99": "kinds.transfer.p99_ms"}),
        # Long enough for the seats to write a checkpoint.
        "accounts": trial("--seconds 145 --accounts 100000000 --at 75 rebuild:follower", STATE, 300),
        "overload": trial(f"--seconds {SURGE_FROM_S + SURGE_S + 30} --bench-flag=--surge-rate=400000 "
                          f"--bench-flag=--surge-from={SURGE_FROM_S} --bench-flag=--surge-seconds={SURGE_S}",
                          LOAD | named("surge_per_s", "worst_second", "clearing_per_s", "backlog_s"), 180),
    },
    "sites": {
        "far": Case("sites.py --seconds 10 --round-trip-ms 20", WAITS),
        "lossy": Case("sites.py --seconds 15 --round-trip-ms 30 --loss 0.01", WAITS),
        **{name: across(f"{PEAK_ACROSS} --trigger {trigger}") for name, trigger in
           {"across": "none", "silent": "attack:silent", "flood-carefully": "attack:flood-carefully"}.items()},
        "stalls": across(f"{PEAK_ACROSS} --trigger attack:silent --stall-gap 5"),
        "stalls-nine": across(f"{PEAK_ACROSS} --trigger attack:silent --stall-gap 5 --layout 3:5,2:10,2:15,2:10"),
        **{f"lost-{seats}": across(f"{PEAK_ACROSS} --seconds 30 --trigger lose-site:0@15 --layout {layout}") for seats, layout in
           {6: "2:5,2:10,2:15", 8: "2:5,2:10,2:15,2:10", 9: "3:5,3:10,3:15"}.items()},
        "storm": across("--trigger attack:silent"),
        "history-storm": across("--rate 12000 --gateways 8000 --history-percent 12 --trigger attack:silent+surge:3:4"),
    },
    "http": {
        "latency": http("bench,latency", {"bench_p50": "bench.p50_ms", "bench_p99": "bench.p99_ms",
                                          "p50": "latency.paid.p50_ms", "p99": "latency.paid.p99_ms"}),
        "singles": http("singles", http_rates("singles")),
        "batches": http("batches", http_rates("batches")),
        "feed": http("batches,feed", http_rates("batches") | {"events_per_s": "feed.per_second"}),
        "failover": http("failover", {"ms": "failover.ms"}),
    },
    "clearing": {
        "feed": trial(f"{REBUILDS} --bench-flag=--followers=40 --check", LOAD | {"event_p99": "event_p99_ms"}),
        "feed-and-holds": trial(f"{REBUILDS} --bench-flag=--followers=40 --bench-flag=--holds=10", LOAD | {"event_p99": "event_p99_ms"}),
        "house": Case("clearing_house.py --seconds 12 --rounds 5",
                      named("rounds", "suspend_max_ms", "revoke_max_ms", "close_window_max_ms", "load_p99_ms", "load_unknown")),
    },
    "stores": {
        **{size: trial(f"{REBUILDS} --history {size}", STATE, 240) for size in ("30MB", "3GB")},
        "size": Case("history.py size --seconds 8", named("entry_bytes", "stored_bytes")),
        "refill": Case("history.py refill --history 1500MB --seconds 25", named("lost_mb", "refill_mb_s", "p99_ms", "unknown"), 180),
    },
    "peers": {
        "postgres-peak": Case("peers/postgres.py --seconds 10 --rate 30000", WAITS),
        "postgres": Case("peers/postgres.py --seconds 10", WAITS),
        "postgres-even": Case("peers/postgres.py --seconds 10 --clients 256 --even", WAITS),
        "etcd-peak": Case("peers/etcd.py --seconds 10 --clients 256 --rate 30000", WAITS),
        "etcd": Case("peers/etcd.py --seconds 10", WAITS),
        "etcd-puts": Case("peers/etcd.py --seconds 10 --clients 2000 --puts", WAITS),
    },
}

DRILLS = {
    # A gigabyte at 50 MB/s takes 20 s, and a seat's turn comes every 10.
    "history": drill("--seconds 50 --history 1GB --rebuild-period 40s --before attack:silent:3",
                     {"history-first": "--at 8 without:early-votes"}),
    "slow-leader": drill("--seconds 20 --at 8 attack:slow-leader:leader",
                         {"fixed-timeout": "--before without:leader-watch", "plain-pbft": "--before without:lanes"}),
    # `fixed-timeout` has the long stall of `impatient`, but Keelhold's gateways and doors.
    "storm": drill("--seconds 20 --at 2 kill-leader-in-handover",
                   {"fixed-timeout": "--before without:leader-watch", "impatient": "--before without:shedding --bench-flag=--impatient"}),
}

SECTIONS = TARGETS | DRILLS
