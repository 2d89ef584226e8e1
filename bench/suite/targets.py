"""Each target for one machine, and how the results compare."""

from dataclasses import dataclass

from .results import median, worst

ATTACKS = ("leader4", "follower4", "leader7", "follower7", "stolen")
# Nobody waits at a counter for a file.
WAIT_FOR_FILES_MS = 1000


@dataclass
class Verdict:
    what: str
    target: str
    median: float
    worst: float
    is_met: bool
    worst_case: str = ""


def _limit(results, what, places, figure, limit):
    """Of the case that does worst among the places, each a section or a section/case."""
    cases = {f"{section}/{case}": runs for place in places for section, _, wanted in [place.partition("/")]
             for case, runs in results[section].items() if wanted in ("", case) and case != "none"}
    measured = {name: runs for name, runs in cases.items() if median(runs, figure) is not None}
    if not measured:
        return Verdict(what, f"<= {limit:,}", None, None, False)
    name = max(measured, key=lambda one: median(measured[one], figure))
    middle = median(measured[name], figure)
    is_met = middle <= limit and all(all(runs) for runs in cases.values())
    return Verdict(what, f"<= {limit:,}", middle, max(worst(runs, figure) for runs in measured.values()), is_met,
                   f"{name}, of {len(cases)}")


def _waits(results, what, places, p99_ms):
    for name, figure, limit in [("p99, ms", "p99_ms", p99_ms), ("p99.9, ms", "p999_ms", 250),
                                ("max, ms", "max_ms", 2000), ("unanswered", "unknown", 0)]:
        yield _limit(results, f"{what}: {name}", places, figure, limit)


def _at_least(what, least, middle, lowest):
    return Verdict(what, f">= {least:,}", middle, lowest, middle is not None and middle >= least)


def _overload(results):
    for rate, runs in results["overload"].items():
        shares = [judge(runs, "settled_in_surge") for judge in (median, worst)]
        yield _at_least(f"Twice {int(rate):,} a second for 10 s: % of that rate which settles", 80,
                        *(share and 100 * share / int(rate) for share in shares))
    yield _limit(results, "Overload: unanswered afterwards", ["overload"], "unknown", 0)


def verdicts(results):
    yield from _waits(results, "Peak through rebuilds, 4 replicas", ["peak/4"], 25)
    yield from _waits(results, "Peak through rebuilds, 7 replicas", ["peak/7"], 25)
    yield from _waits(results, "Under the worst attack", ATTACKS, 50)
    lost = ["failover/killed", "failover/paused", "failover/cut-off"]
    storm = ["failover/killed-in-handover"]
    for limit in [
        ("Under the worst attack: worst gateway's p99, ms", ATTACKS, "worst_gateway_p99_ms", 100),
        ("Scheduled handover: longest gap, ms", ["failover/handover"], "longest_gap_ms", 50),
        ("Leader killed, paused or cut off: longest gap, ms", lost, "longest_gap_ms", 500),
        ("Leader lost during a handover: sends a request", storm, "sends_per_request", 1.5),
        ("Leader lost during a handover: backlog gone after, s", storm, "backlog_s", 2),
        ("From a successor's start to its first vote, s", ["peak", "growth"], "slowest_rebuild_s", 10),
        ("A replica's memory at peak, MB", ["peak"], "replica_mb", 1000),
        ("A replica's memory under any flood, MB", [*ATTACKS, "overload"], "replica_mb", 1500),
        ("Growth: unanswered", ["growth"], "unknown", 0),
    ]:
        yield _limit(results, *limit)
    yield from _overload(results)
    yield _at_least("Highest rate at p99 <= 50 ms, one transfer a request", 120_000,
                    *(results.highest_rate("rate", judge) for judge in (median, worst)))
    yield _at_least("Highest rate in batches, at p99 <= 1 s", 500_000,
                    *(results.highest_rate("files", judge, WAIT_FOR_FILES_MS) for judge in (median, worst)))
