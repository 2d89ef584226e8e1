#!/usr/bin/python3
"""Measures the rows of docs/performance.md, or the drills. It prints a line for each run, and writes a table for each section.

Flags that it does not know go to the cases that trial.py runs, and come last. See docs/internals/benchmarks.md.
"""

import argparse
import sys
from collections import defaultdict
from fnmatch import fnmatch
from importlib.util import find_spec
from itertools import product
from pathlib import Path

from suite import ROOT, tables
from suite.running import Run, run_case
from suite.sections import DRILLS, SECTIONS, TARGETS, Case


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Sections: {', '.join(SECTIONS)}.", allow_abbrev=False)
    parser.add_argument("names", nargs="*", metavar="SECTION[/CASE]",
                        help="`*` matches anything, and `drills` the three drills (default: all but those)")
    parser.add_argument("--runs", type=int, default=3, help="of each case (default: 3)")
    parser.add_argument("--build", type=Path, action="append", metavar="DIR",
                        help="a release's build directory (default: this checkout's); several take turns")
    # Shows the commands and runs none. Off, because this is there to measure; turn it on to run one case by hand. No gain
    # was measured, and no journal entry is about it.
    parser.add_argument("--list", action="store_true", help="print each case's command instead")
    parser.add_argument("--results", type=Path, default=ROOT / "build" / "measured", metavar="DIR")
    options, for_trial = parser.parse_known_args()
    options.for_trial = for_trial
    options.build = options.build or [ROOT / "build"]
    options.sections = defaultdict(dict)
    for name in (one for name in options.names or TARGETS for one in (DRILLS if name == "drills" else [name])):
        found = [(section, case) for section, cases in SECTIONS.items() for case in cases
                 if fnmatch(f"{section}/{case}", name if "/" in name else f"{name}/*")]
        if not found:
            parser.error(f"no case matches {name}: see --list")
        for section, case in found:
            options.sections[section][case] = SECTIONS[section][case]
    if options.runs < 1:
        parser.error("--runs must be at least 1")
    if not options.list:
        if options.sections.keys() & DRILLS.keys() and not find_spec("matplotlib"):
            parser.error("the plots need python3-matplotlib, which `make drills` installs")
        for build in options.build:
            if not (build / "bin" / "keelhold-check").exists():
                parser.error(f"there is no {build}/bin/keelhold-check: run `make all test-programs` in that checkout first")
    return options


def measure(section: str, cases: dict[str, Case], options: argparse.Namespace) -> dict[str, list[Run]]:
    """Cases and builds take turns, so that a bad spell of the machine is shared."""
    runs = defaultdict(list)
    for _, name, build in product(range(options.runs), cases, options.build):
        label = f"{name} {build}" if len(options.build) > 1 else name
        run = run_case(cases[name], build, options.for_trial)
        runs[label].append(run)
        print(f"{section}/{label}", tables.line(run), flush=True)
    return runs


def save(section: str, cases: dict[str, list[Run]], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{section}.md").write_text(tables.table(cases))
    if section in DRILLS:
        from suite import plots  # only here, since nothing else needs matplotlib

        plots.draw({case: runs[0] for case, runs in cases.items()}, folder / f"{section}.png")


def main() -> int:
    options = parse_options()
    if options.list:
        for section, cases in options.sections.items():
            print(*(f"{section}/{name}: bench/{case.command}" for name, case in cases.items()), sep="\n")
        return 0
    has_failed = False
    for section, cases in options.sections.items():
        measured = measure(section, cases, options)
        save(section, measured, options.results)
        has_failed |= any(run.failure for runs in measured.values() for run in runs)
    print(f"The tables are in {options.results}", file=sys.stderr)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
