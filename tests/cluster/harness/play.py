"""Plays trouble in phases under bench's built-in load, and measures each phase."""

import csv
import json
import re
import subprocess
import time
from array import array
from collections import defaultdict
from dataclasses import dataclass

from .programs import KEELHOLD, check_records
from .waiting import PATIENCE_S, wait_until

CRASH = re.compile(r"ended by itself|invariant|killed by signal (?!9\b)")
NEW_VIEW = re.compile(r"epoch \d+: view \d+, led by")


@dataclass
class Phase:
    """The waits are those of the rows that were due in it. All but the first four fields are known once the play has ended."""

    name: str
    begin_s: int
    end_s: int
    leader_changes: int
    offered_per_s: int = 0
    answered_per_s: int = 0
    waiting_at_end: int = 0
    p50_ms: int = 0
    p99_ms: int = 0
    max_ms: int = 0


class Play:
    """Begins once every gateway has connected. The load ends by itself after `seconds`, which the phases must add up to."""

    def __init__(self, cluster, rate, seconds, *bench_flags):
        self.cluster, self.phases, self.report = cluster, [], None
        self._seconds, self._record, self._timeline = seconds, cluster.home / "play.record", cluster.home / "timeline"
        command = [KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--record", self._record, "--timeline", self._timeline,
                   "--rate", rate, "--seconds", seconds, *bench_flags]
        with (cluster.home / "bench.log").open("w") as log:
            self.bench = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=log, text=True)
        ticks = wait_until("the load begins", self._ticks, interval_s=0.02)
        self._began = time.monotonic() - int(ticks[-1]["at_ms"]) / 1000
        self._views = self._views_logged()

    def phase(self, name, seconds):
        begin_s = self.phases[-1].end_s if self.phases else 0
        time.sleep(max(0, self._began + begin_s + seconds - time.monotonic()))
        earlier, self._views = self._views, self._views_logged()
        self.phases.append(Phase(name, begin_s, begin_s + seconds, len(self._views - earlier)))
        return self.phases[-1]

    def end(self):
        """Measures the phases, and prints them."""
        assert self.phases[-1].end_s == self._seconds
        self.report = json.loads(self.bench.communicate(timeout=PATIENCE_S)[0])
        waits_us = defaultdict(lambda: array("q"))
        with self._record.open() as rows:
            next(rows)
            for row in rows:
                due_us, _, done_us, _ = row.split(",", 3)
                waits_us[int(due_us) // 10**6].append(int(done_us) - int(due_us) if done_us else PATIENCE_S * 10**6)
        all_ticks = self._ticks()
        print("\n| Phase | From, s | To | Leader changes | Offered/s | Answered/s | Waiting | p50, ms | p99 | Longest |")
        for phase in self.phases:
            seconds = range(phase.begin_s, phase.end_s)
            ticks = [tick for tick in all_ticks if (int(tick["at_ms"]) - 1) // 1000 in seconds]
            phase.offered_per_s, phase.answered_per_s = (sum(int(tick[column]) for tick in ticks) // len(seconds)
                                                         for column in ("offered", "answered"))
            phase.waiting_at_end = int(ticks[-1]["waiting"])
            waits = sorted(wait for second in seconds for wait in waits_us[second])
            phase.p50_ms, phase.p99_ms, phase.max_ms = (waits[int(share * (len(waits) - 1))] // 1000 for share in (0.5, 0.99, 1))
            print("", *vars(phase).values(), "", sep=" | ")
        print({name: self.report[name] for name in ("offered", "unknown", "sends", "signed_requests", "lag_p99_ms")}, flush=True)

    def judge(self):
        """Ends it. Every row was answered, every answer is true to the audited journal, and nothing crashed."""
        self.end()
        assert self.report["unknown"] == 0 and self.bench.returncode == 0
        self.check_answers()

    def check_answers(self):
        journal = self.cluster.home / "journal"
        self.cluster.run("audit", "--export", journal)
        check_records(journal, sorted(self.cluster.home.glob("*.record")), "--whole-journal")
        assert not [line for log in self._logs() for line in log.splitlines() if CRASH.search(line)]

    def _ticks(self):
        assert self.report or self.bench.poll() is None, (self.cluster.home / "bench.log").read_text()[-2000:]
        return list(csv.DictReader(self._timeline.read_text().splitlines())) if self._timeline.exists() else []

    def _logs(self):
        return map(self.cluster.log, range(self.cluster.replicas))

    def _views_logged(self):
        return {view for log in self._logs() for view in NEW_VIEW.findall(log)}
