"""Reads a mutant's file, and applies its diff by content, so that it survives code that moves or is formatted anew."""

import dataclasses
import functools
import pathlib
import re

HERE = pathlib.Path(__file__).resolve().parent
FIELDS = ("Killed-by", "Seeds", "Covered-by")
# Where code may have moved to. The frozen copy repeats old checks, so a mutant would follow a check there that is gone.
SEARCHED, NOT_SEARCHED = ("src", "attack", "bench", "clients"), ("src/format1",)
# A shorter piece, such as `return false;`, is no sign that another file has the same check.
MIN_TOKENS_TO_FOLLOW = 8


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

        def text_of(path):
            return files[path] if path in files else _read(root / path)

        for hunk in self.hunks:
            if (text := _apply(hunk, text_of(hunk.path))) is not None:
                files[hunk.path] = text
            else:
                path, text = _follow(hunk, {path: files.get(path, text) for path, text in _sources(root).items()})
                files[path] = text
        return files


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


def _read(path):
    return path.read_text() if path.is_file() else ""


@functools.cache
def _sources(root):
    paths = (path.relative_to(root) for folder in SEARCHED for suffix in ("cpp", "hpp", "ts")
             for path in (root / folder).rglob(f"*.{suffix}"))
    return {str(path): _read(root / path) for path in paths
            if "dist" not in path.parts and not any(map(path.is_relative_to, NOT_SEARCHED))}


def _bodies(hunk):
    """The old and the new lines, with all the context, then with one side's, then with none."""
    changed = [index for index, (mark, _) in enumerate(hunk.body) if mark != " "]
    if not changed:
        raise Stale(f"a hunk of {hunk.path} changes nothing")
    first, end = changed[0], changed[-1] + 1
    for body in (hunk.body, hunk.body[:end], hunk.body[first:], hunk.body[first:end]):
        old, new = ([text for mark, text in body if mark != absent] for absent in "+-")
        if "".join(old).strip():
            yield old, new, body is hunk.body


def _tokens(lines):
    return re.findall(r"\w+|\S", "\n".join(lines))


def _by_tokens(old, new, text):
    """The mutated text for each run of whole lines that has the old tokens, however they are spaced."""
    pattern = r"^[ \t]*" + r"\s*".join(map(re.escape, _tokens(old))) + r"[ \t]*$"
    return [text[:found.start()] + "\n".join(new) + text[found.end():] for found in re.finditer(pattern, text, re.MULTILINE)]


def _apply(hunk, text):
    """The mutated text, or None if the file has the code nowhere. A mutant that lands on the wrong check would test
    nothing. So with all its context the nearest match is taken, as patch does, and otherwise only one that is unique."""
    lines = text.split("\n")
    for old, new, is_whole in _bodies(hunk):
        places = [at for at in range(len(lines)) if lines[at] == old[0] and lines[at:at + len(old)] == old]
        if len(places) == 1 or (places and is_whole):
            at = min(places, key=lambda place: abs(place + 1 - hunk.line))
            return "\n".join(lines[:at] + new + lines[at + len(old):])
    found = []
    for old, new, _ in _bodies(hunk):
        if len(found := _by_tokens(old, new, text)) == 1:
            return found[0]
    if found:
        raise Stale(f"the lines that it changes are in {hunk.path} {len(found)} times, and none has their context")
    return None


def _follow(hunk, sources):
    """The one other file that has the code, and its mutated text."""
    for old, new, _ in _bodies(hunk):
        tokens = _tokens(old)
        if len(tokens) < MIN_TOKENS_TO_FOLLOW:
            continue
        found = [(path, mutated) for path, text in sources.items() if all(token in text for token in tokens)
                 for mutated in _by_tokens(old, new, text)]
        if len(found) == 1:
            return found[0]
    raise Stale(f"the lines that it changes, near {hunk.path}:{hunk.line}, are gone")
