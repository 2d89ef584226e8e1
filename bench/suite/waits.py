"""The waits in a record of `keelhold bench`, second by second."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

LONG_WAIT_MS = 10_000
CALM_BACKLOG_S = 0.5


@dataclass(frozen=True)
class Span:
    """The times are in ms, of the rows that were due in it. One that was never answered has waited without end."""

    answered_per_s: float
    waiting: int  # at its end
    p50: float
    p99: float
    longest: float


class Waits:
    def __init__(self, record: Path) -> None:
        self._due_in: dict[int, list[float]] = defaultdict(list)
        self._answered_in: Counter[int] = Counter()
        self.long_ones: Counter[str] = Counter()  # by kind of row
        with record.open() as lines:
            fields = (line.split(",", 5) for line in lines if line[0].isdigit())
            rows = [(int(due), int(done) if done else None, kind) for due, _, done, _, kind, _ in fields]
        start = min(due for due, _, _ in rows)
        for due, done, kind in rows:
            wait_ms = math.inf if done is None else (done - due) / 1000
            self._due_in[(due - start) // 1_000_000].append(wait_ms)
            if done is not None:
                self._answered_in[(done - start) // 1_000_000] += 1
            if wait_ms > LONG_WAIT_MS:
                self.long_ones[kind] += 1

    def span(self, start_s: int, end_s: int) -> Span:
        waits = sorted(wait for second in range(start_s, end_s) for wait in self._due_in[second]) or [0]
        return Span(sum(self._answered_in[second] for second in range(start_s, end_s)) / max(1, end_s - start_s),
                    sum(len(self._due_in[second]) - self._answered_in[second] for second in range(end_s)),
                    waits[len(waits) // 2], waits[len(waits) * 99 // 100], waits[-1])

    def calm_from(self, start_s: int, end_s: int, p99_ms: float, rate: int) -> int:
        """The end of the last second in which p99 was higher than this, or more than half a second of load waited."""
        seconds = ((second + 1, self.span(second, second + 1)) for second in range(start_s, end_s))
        return max((end for end, one in seconds if one.p99 > p99_ms or one.waiting > CALM_BACKLOG_S * rate), default=start_s)
