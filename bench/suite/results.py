"""The runs so far, as one JSON file for each section: {case: [run, ...]}. A failed run is empty."""

import json
import statistics

from .sections import SECTIONS, WAIT_AT_HIGHEST_RATE_MS

MORE_IS_BETTER = {"per_second", "settled_in_surge", "hostile_acts"}


def values(runs, figure):
    return [run[figure] for run in runs if figure in run]


def median(runs, figure):
    return statistics.median(found) if (found := values(runs, figure)) else None


def worst(runs, figure):
    return (min if figure in MORE_IS_BETTER else max)(values(runs, figure), default=None)


def typical(runs):
    """The run with the median p99."""
    finished = sorted((run for run in runs if run), key=lambda run: run["p99_ms"])
    return finished[len(finished) // 2] if finished else None


class Results:
    def __init__(self, folder):
        self.folder = folder
        self._sections = {name: json.loads(self._file(name).read_text())
                          for name in SECTIONS if self._file(name).exists()}

    def _file(self, section):
        return self.folder / f"{section}.json"

    def __getitem__(self, section):
        return self._sections.get(section, {})

    def forget(self, section, case):
        self[section].get(case, []).clear()

    def add(self, section, case, run):
        cases = self._sections.setdefault(section, {})
        if not run or run not in cases.get(case, []):
            cases.setdefault(case, []).append(run)
        entries = (f"{json.dumps(name)}: [\n  " + ",\n  ".join(map(json.dumps, runs)) + "]"
                   for name, runs in cases.items())
        self.folder.mkdir(parents=True, exist_ok=True)
        self._file(section).write_text("{" + ",\n".join(entries) + "}\n")

    def highest_rate(self, section, judge=median, wait_ms=WAIT_AT_HIGHEST_RATE_MS):
        """The highest rung of a ladder that was all answered within the wait."""
        return max((int(rate) for rate, runs in self[section].items()
                    if runs and all(runs) and worst(runs, "unknown") == 0 and judge(runs, "p99_ms") <= wait_ms),
                   default=None)
