"""The results as one Markdown page."""

from .results import median, values, worst
from .sections import SECTIONS
from .targets import verdicts

COLUMNS = {
    "unknown": "Unanswered", "per_second": "Answers/s", "p50_ms": "p50, ms", "p99_ms": "p99, ms",
    "p999_ms": "p99.9, ms", "max_ms": "Max, ms", "worst_gateway_p99_ms": "Worst gateway's p99, ms",
    "longest_gap_ms": "Longest gap, ms", "sends_per_request": "Sends a request", "backlog_s": "Backlog gone, s",
    "settled_in_surge": "Answers/s in the surge", "view_changes": "Leader changes", "slowest_rebuild_s": "Rebuild, s",
    "replica_mb": "Honest replica, MB", "replica_cores": "Replicas' cores", "bench_cores": "Load's cores",
    "hostile_acts": "Hostile acts",
}
WITH_WORST = {"unknown", "p99_ms", "p999_ms", "max_ms", "worst_gateway_p99_ms", "longest_gap_ms", "backlog_s"}

INTRODUCTION = """\
# Measurements

`bench/measure.py` writes this page, from the JSON files beside it. [What the cases are](../internals/benchmarks.md).
Each cell is the median of the runs, with the worst in brackets where that differs.
"""


def _number(value):
    if value is None:
        return ""
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def _cell(runs, figure):
    middle, extreme = _number(median(runs, figure)), _number(worst(runs, figure))
    return f"{middle} ({extreme})" if figure in WITH_WORST and middle != extreme else middle


def _table(heads, rows):
    lines = [heads, ["---"] + ["--:"] * (len(heads) - 1), *rows]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def _run_count(runs):
    failed = runs.count({})
    return f"{len(runs)}, **{failed} failed**" if failed else str(len(runs))


def section_table(cases):
    figures = [figure for figure in COLUMNS if any(values(runs, figure) for runs in cases.values())]
    return _table(["Case", "Runs", *(COLUMNS[figure] for figure in figures)],
                  ([case, _run_count(runs), *(_cell(runs, figure) for figure in figures)]
                   for case, runs in cases.items()))


def target_table(results):
    return _table(["", "Target", "Median", "Worst run", "Worst case", ""],
                  ([one.what, one.target, _number(one.median), _number(one.worst), one.worst_case,
                    "met" if one.is_met else "not measured" if one.median is None else "**missed**"]
                   for one in verdicts(results)))


def page(results):
    parts = [INTRODUCTION]
    if (machine := results.folder / "machine.txt").exists():
        parts.append(machine.read_text())
    parts.append(f"## Targets\n{target_table(results)}")
    for name, section in SECTIONS.items():
        if results[name]:
            plot = f"\n![]({name}.png)\n" if (results.folder / f"{name}.png").exists() else ""
            parts.append(f"## {section.title}\n{section_table(results[name])}{plot}")
    return "\n".join(parts)
