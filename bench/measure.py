#!/usr/bin/python3
"""Measures sections of the suite, and makes tables and plots of all results so far. See docs/internals/benchmarks.md.

Its last lines of output hold the runs that it made. `--absorb` reads such lines on another machine.
"""

import argparse
import os
import re
import sys
from dataclasses import replace
from fnmatch import fnmatch
from importlib.util import find_spec
from pathlib import Path

from suite import ROOT, lines, tables
from suite.results import Results
from suite.running import run_case
from suite.sections import DRILLS, SECTIONS

from harness import KEELHOLD

HIGHEST_RATE_AIMED_AT = 120_000
OVERLOADED_MS = 1000


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Sections: {', '.join(SECTIONS)}.")
    parser.add_argument("names", nargs="*", metavar="SECTION[/CASE]",
                        help="`*` matches anything, and `drills` the three drills (default: all)")
    parser.add_argument("--runs", type=int, help="of each case (3, or 1 with --quick)")
    # Saves time. Off, because the documents' figures need every case; turn it on for a first look. How much it saves was not
    # measured, and no journal entry is about it.
    parser.add_argument("--quick", action="store_true", help="only the most telling cases")
    # Shows the commands and runs none. Off, because this is there to measure; turn it on to run one case by hand. No gain
    # was measured, and no journal entry is about it.
    parser.add_argument("--list", action="store_true", help="print each case's command instead")
    parser.add_argument("--rate", type=int, help="instead of the peak, for a smaller machine")
    parser.add_argument("--highest-rate", type=int, help="for `overload` to double (default: what `rate` found)")
    parser.add_argument("--results", type=Path, default=ROOT / "build" / "measured", metavar="DIR")
    parser.add_argument("--absorb", type=argparse.FileType(), metavar="FILE",
                        help="run nothing, and add the runs that this output holds; - is standard input")
    options = parser.parse_args()
    options.runs = options.runs or (1 if options.quick else 3)
    names = [one for name in options.names or ["*"] for one in (DRILLS if name == "drills" else [name])]
    options.patterns = [name if "/" in name else f"{name}/*" for name in names]
    for pattern in options.patterns:
        if not any(fnmatch(section, pattern.partition("/")[0]) for section in SECTIONS):
            parser.error(f"there is no section {pattern.partition('/')[0]}")
    if not options.list and not find_spec("matplotlib"):
        parser.error("the plots need python3-matplotlib, which `make bench` installs")
    if not options.absorb and not KEELHOLD.exists():
        parser.error(f"there is no {KEELHOLD}: run `make` first")
    return options


def chosen_cases(name, options, results):
    highest_rate = options.highest_rate or results.highest_rate("rate") or HIGHEST_RATE_AIMED_AT
    cases = SECTIONS[name].cases(highest_rate)
    if options.rate:
        cases = [replace(case, rate=options.rate) if case.is_at_peak() else case for case in cases]
    return [case for case in cases
            if (case.is_quick or not options.quick)
            and any(fnmatch(f"{name}/{case.name}", pattern) for pattern in options.patterns)]


def measure(name, cases, runs, results):
    """Yields a line for each run. The cases take turns, so that a bad spell of the machine is shared."""
    section = SECTIONS[name]
    for case in cases:
        results.forget(name, case.name)
    for _ in range(runs):
        for case in cases:
            run = run_case(case, section.has_curves)
            line = lines.to_line(name, case.name, run)
            results.add(*next(lines.from_text(line)))
            summary = "{per_second:,.0f} a second, p99 {p99_ms:.0f} ms".format(**run) if run else "FAILED"
            print(f"{name}/{case.name}: {summary}", file=sys.stderr, flush=True)
            yield line, bool(run)
            if section.is_ladder and (not run or run["p99_ms"] > OVERLOADED_MS):
                break


def describe_machine():
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return (f"Measured on {len(os.sched_getaffinity(0))} cores ({model[1] if model else 'unknown'}), "
            "the load generator included.\n")


def list_cases(options, results):
    for name in SECTIONS:
        for case in chosen_cases(name, options, results):
            program, *flags = case.command()
            print(f"{name}/{case.name}:", program.relative_to(ROOT), *flags)


def write_page(directory, results):
    from suite import plots  # only here, since --list needs no matplotlib

    plots.draw_all(results)
    (directory / "README.md").write_text(tables.page(results))


def main():
    options = parse_options()
    results = Results(options.results)
    if options.list:
        list_cases(options, results)
        return 0
    made = []
    if options.absorb:
        for run in list(lines.from_text(options.absorb.read())):
            results.add(*run)
    else:
        for name in SECTIONS:
            made += measure(name, chosen_cases(name, options, results), options.runs, results)
    options.results.mkdir(parents=True, exist_ok=True)
    if made:
        (options.results / "machine.txt").write_text(describe_machine())
    write_page(options.results, results)
    print(f"Tables and plots: {options.results / 'README.md'}", *(line for line, _ in made), sep="\n")
    return 0 if all(is_good for _, is_good in made) else 1


if __name__ == "__main__":
    sys.exit(main())
