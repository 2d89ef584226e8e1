"""A run as one short line of text, which can be copied from a terminal and loses nothing that is published.

    @ section/case FIGURE... [~STEP_S TOP RATES WAITS EVENT...] CHECKSUM

The figures come in the order of FIGURES, to three digits, with `-` for one that is missing. RATES and WAITS have
a character for each step: answers a second in 63rds of TOP, and p99 in quarter doublings from a millisecond.
"""

import math
import re
import string
import zlib

FIGURES = ["unknown", "per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms", "worst_gateway_p99_ms",
           "longest_gap_ms", "sends_per_request", "replica_mb", "slowest_rebuild_s", "view_changes",
           "replica_cores", "bench_cores", "hostile_acts", "backlog_s", "settled_in_surge"]
LEVELS = string.digits + string.ascii_letters + "+="
NO_ANSWER = "."
STEPS_PER_DOUBLING = 4


def _number(value):
    if value is None:
        return "-"
    if value >= 10_000:
        return f"{float(f'{value / 1000:.3g}'):g}k"
    return f"{float(f'{value:.3g}'):g}"


def _value(text):
    return None if text == "-" else round(float(text[:-1]) * 1000) if text.endswith("k") else float(text)


def _level(value):
    return LEVELS[max(0, min(len(LEVELS) - 1, round(value)))]


def _checksum(text):
    return f"{zlib.crc32(text.encode()) & 0xfff:03x}"


def _curve_words(curve):
    top = max(1, *curve["per_second"])
    rates = "".join(_level(rate / top * (len(LEVELS) - 1)) for rate in curve["per_second"])
    waits = "".join(NO_ANSWER if wait is None else _level(STEPS_PER_DOUBLING * math.log2(max(wait, 1)))
                    for wait in curve["p99_ms"])
    return [f"~{curve['step_s']:g}", _number(top), rates, waits, *(f"{what}:{at:g}" for at, what in curve["events"])]


def _curve_from(step, top, rates, waits, *events):
    return {"step_s": float(step),
            "per_second": [round(LEVELS.index(rate) * _value(top) / (len(LEVELS) - 1)) for rate in rates],
            "p99_ms": [None if wait == NO_ANSWER else round(2 ** (LEVELS.index(wait) / STEPS_PER_DOUBLING), 1)
                       for wait in waits],
            "events": [[float(at), what] for what, at in (event.split(":") for event in events)]}


def to_line(section, case, run):
    """A run that failed has no figures."""
    text = " ".join([f"{section}/{case}", *(_number(run.get(name)) for name in FIGURES)])
    text = re.sub(r"( -)+$", "", text)
    if "curve" in run:
        text = " ".join([text, *_curve_words(run["curve"])])
    return f"@ {text} {_checksum(text)}"


def from_text(text):
    """Yields (section, case, run) for each line, whatever stands around them. A line that was altered is an error."""
    for found in re.finditer(r"@ ([\w-]+/[^\n\\\"]*) ([0-9a-f]{3})(?=$|[\n\\\"])", text):
        if _checksum(found[1]) != found[2]:
            raise ValueError(f"this line is damaged: {found[0]}")
        figures, _, curve = found[1].partition(" ~")
        name, *numbers = figures.split()
        run = {figure: _value(number) for figure, number in zip(FIGURES, numbers) if number != "-"}
        yield *name.split("/"), run | ({"curve": _curve_from(*curve.split())} if curve else {})
