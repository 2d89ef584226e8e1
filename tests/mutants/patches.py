"""Reads a mutant's file, and applies its diff by content, so that it survives lines that move."""

import dataclasses
import pathlib
import re

HERE = pathlib.Path(__file__).resolve().parent
FIELDS = ("Killed-by", "Seeds", "Covered-by")


class Stale(Exception):
    """The mutant's file is malformed, or the code that it changes is no longer there."""


@dataclasses.dataclass
class Hunk:
    path: str
    line: int
    body: list  # of (mark, text), where the mark is " ", "-" or "+"


@dataclasses.dataclass
class Mutant:
    name: str
    killer: str | None
    seeds: range | None
    covered_by: str | None
    hunks: list

    def changed_files(self, root):
        """Returns the mutated text of each file that it touches, by path."""
        files = {}
        for hunk in self.hunks:
            if hunk.path not in files:
                if not (root / hunk.path).is_file():
                    raise Stale(f"there is no {hunk.path}")
                files[hunk.path] = (root / hunk.path).read_text().split("\n")
            files[hunk.path] = _apply(hunk, files[hunk.path])
        return {path: "\n".join(lines) for path, lines in files.items()}


def names():
    return sorted(path.stem for path in HERE.glob("*.patch"))


def read(name):
    head, _, diff = (HERE / f"{name}.patch").read_text().partition("\n\n")
    fields = dict(re.findall(rf"^({'|'.join(FIELDS)}): *(.+)$", head, re.MULTILINE))
    if not fields:
        raise Stale(f"its head has none of {', '.join(FIELDS)}")
    if "Covered-by" in fields and len(fields) > 1:
        raise Stale("a mutant that is killed needs no Covered-by")
    seeds = None
    if "Seeds" in fields:
        ends = re.fullmatch(r"(\d+)\.\.(\d+)", fields["Seeds"].strip())
        if not ends:
            raise Stale("Seeds takes a range such as 1..10000")
        seeds = range(int(ends[1]), int(ends[2]) + 1)
    hunks = _hunks(diff)
    if not hunks:
        raise Stale("it changes nothing")
    return Mutant(name, fields.get("Killed-by"), seeds, fields.get("Covered-by"), hunks)


def _hunks(diff):
    hunks, path, hunk = [], None, None
    for line in diff.rstrip("\n").split("\n"):
        if line.startswith(("diff --git ", "--- a/")):
            hunk = None
        elif line.startswith("+++ b/"):
            path = line[len("+++ b/"):].strip()
        elif start := re.match(r"@@ -(\d+)", line):
            hunk = Hunk(path, int(start[1]), [])
            hunks.append(hunk)
        elif hunk and not line.startswith("\\"):
            hunk.body.append((line[:1] or " ", line[1:]))
    return hunks


def _apply(hunk, lines):
    changed = [index for index, (mark, _) in enumerate(hunk.body) if mark != " "]
    if not changed:
        raise Stale(f"a hunk of {hunk.path} changes nothing")
    first, end = changed[0], changed[-1] + 1
    # With all its context the nearest match is taken, as patch does. With less, only a match that is unique:
    # a mutant that lands on the wrong check would test nothing.
    for body in (hunk.body, hunk.body[:end], hunk.body[first:], hunk.body[first:end]):
        old = [text for mark, text in body if mark != "+"]
        if not "".join(old).strip():
            continue
        places = [at for at in range(len(lines)) if lines[at] == old[0] and lines[at:at + len(old)] == old]
        if len(places) == 1 or (places and body is hunk.body):
            at = min(places, key=lambda place: abs(place + 1 - hunk.line))
            return lines[:at] + [text for mark, text in body if mark != "-"] + lines[at + len(old):]
    raise Stale(f"the lines that it changes, near {hunk.path}:{hunk.line}, are gone")
