"""What the seats' logs say of rebuilds, leases and leaders."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

# Each ends with the event that the next begins with. `replay` includes the predecessor's drain, and `commit` ends when the
# first replica has executed the handover. In `to_vote` the seat has no voter.
PHASES = ("start", "fetch", "replay", "commit", "to_vote")


@dataclass(frozen=True)
class Line:
    at_s: float  # from the start of the load
    seat: int
    process: str
    incarnation: int | None
    message: str


@dataclass(frozen=True)
class Rebuild:
    seat: int
    incarnation: int
    began_s: float
    fetches: int
    phases_s: dict[str, float]  # those that it finished
    total_s: float | None  # to its first vote


class SeatLogs:
    def __init__(self, logs: Path, load_began: float) -> None:
        """`load_began` is a Unix time. Earlier lines are left out."""
        said = (json.loads(line) for log in logs.glob("seat*.log*") for line in log.open(errors="replace") if line.startswith('{"time"'))
        lines = (Line(datetime.fromisoformat(one["time"]).timestamp() - load_began, one["seat"], one["process"], one.get("incarnation"),
                      one["message"]) for one in said if "seat" in one)
        self._lines = sorted((line for line in lines if line.at_s >= 0), key=lambda line: line.at_s)

    def matching(self, process: str, pattern: str) -> Iterator[tuple[Line, re.Match[str]]]:
        return ((line, found) for line in self._lines if line.process == process and (found := re.match(pattern, line.message)))

    def rebuilds(self) -> list[Rebuild]:
        return [self._rebuild(line, int(found[1])) for line, found in self.matching("warden", r"starting incarnation (\d+): ")]

    def ended_leases(self, seats: list[int]) -> int:
        """Of replicas, doors and vaults. A process ends by itself then, so its agent may say nothing."""
        return sum(line.seat in seats for line, _ in self.matching("warden", r".*: its lease ended$"))

    def deposed_leaders(self, seats: list[int]) -> Counter[str]:
        """The views, led by one of these seats, that they left for a later one in the same epoch: by the first reason given."""
        entered = {(int(found[1]), int(found[2])) for _, found in self.matching("replica", r"epoch (\d+): view (\d+)")}
        reasons: dict[tuple[int, int], str] = {}
        for line, found in self.matching("replica", r"suspects seat (\d+), which leads view (\d+) of epoch (\d+): (\w+)"):
            epoch, view = int(found[3]), int(found[2])
            if line.seat in seats and int(found[1]) in seats and any(one == epoch and later > view for one, later in entered):
                reasons.setdefault((epoch, view), found[4])
        return Counter(reasons.values())

    def _rebuild(self, start: Line, incarnation: int) -> Rebuild:
        def own(pattern: str) -> list[tuple[Line, re.Match[str]]]:
            return [one for one in self.matching("replica", pattern) if (one[0].seat, one[0].incarnation) == (start.seat, incarnation)]

        voted = [line.at_s for line, _ in own("votes from block")]
        handed = [line.at_s for line, _ in self.matching("warden", rf"handing over from incarnation \d+ to {incarnation}$")
                  if line.seat == start.seat]
        fetches, installed = ([line.at_s for line, _ in own(pattern) if not handed or line.at_s < handed[0]]
                              for pattern in ("fetches checkpoint", "installed checkpoint"))
        epochs = [found[0] for line, found in own(r"epoch \d+ begins") if voted and line.at_s <= voted[0]]
        committed = [line.at_s for line, _ in self.matching("replica", epochs[-1])] if epochs else []
        ends = [start.at_s, *fetches[:1], *installed[-1:], *handed[:1], *committed[:1], *voted[:1]]
        return Rebuild(start.seat, incarnation, start.at_s, len(fetches),
                       {phase: end - begin for phase, begin, end in zip(PHASES, ends, ends[1:])}, voted[0] - start.at_s if voted else None)
