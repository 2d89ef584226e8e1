"""Runs of `keelhold bench`, each recorded for the checker."""

import json
import subprocess
import threading
import time
from collections import namedtuple
from contextlib import suppress
from pathlib import Path

from .processes import families
from .programs import KEELHOLD
from .trace import Row
from .waiting import PATIENCE_S

# How far the trace is written ahead of the clock: a load goes on for about this long after it is told to end.
LOOKAHEAD_S = 1.0

RecordRow = namedtuple("RecordRow", "due_us sent_us done_us gateway op id a b amount outcome position value")


class Load:
    """Streams rows to bench in real time, until they run out or finish() is called."""

    def __init__(self, directory, name, shape, rows, program=KEELHOLD):
        self.record = Path(f"{name}.record")
        self._log = Path(f"{name}.log")
        self._ending = threading.Event()
        self._last_read_s = 0
        with self._log.open("w") as log:
            self._bench = subprocess.Popen(
                [program, "bench", "--dir", directory, "--trace", "-", "--record", self.record, "--json"],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        self._feeder = threading.Thread(target=self._feed, args=(shape, rows), daemon=True)
        self._feeder.start()

    def _feed(self, shape, rows):
        start = time.monotonic()
        with suppress(BrokenPipeError), self._bench.stdin as trace:
            trace.write(shape.header() + "\n")
            for row in rows:
                early_s = row.at_us / 1e6 - LOOKAHEAD_S - (time.monotonic() - start)
                if early_s > 0:
                    trace.flush()
                    if self._ending.wait(early_s + 0.02):
                        break
                elif self._ending.is_set() and row.at_us / 1e6 > LOOKAHEAD_S:
                    break  # a heavy load fills the pipe, and so is never early
                trace.write(row.line())
            if self._last_read_s:
                trace.write(Row(row.at_us + self._last_read_s * 10**6, 0, "balance", 0).line())

    def processes(self):
        return families([self._bench.pid])

    def finish(self, all_answered=True, last_read_s=0):
        """Ends the trace and returns bench's report. It waits 30 s for answers, after one more read if that is given a time."""
        self._last_read_s = last_read_s
        self._ending.set()
        return self.wait(all_answered)

    def wait(self, all_answered=True):
        """Lets the trace run out and returns bench's report."""
        self._bench.wait(2 * PATIENCE_S)
        output = self._bench.stdout.read()
        assert '"offered"' in output, f"bench exited with {self._bench.returncode}:\n{self._log.read_text()[-2000:]}"
        report = json.loads(output)
        outcomes = [row.outcome for row in self.rows()]
        assert report["offered"] == len(outcomes) > 0
        assert report["unknown"] == outcomes.count("unknown") == report["offered"] - report["answered"]
        if all_answered:
            assert report["unknown"] == 0, f"requests went unanswered: {report}"
            assert self._bench.returncode == 0
        return report

    def rows(self):
        """The record, in the order in which its rows were due. Empty fields are None."""
        lines = self.record.read_text().splitlines()[1:]
        return sorted((_parse(line) for line in lines), key=lambda row: row.due_us)

    def abandon(self):
        self._ending.set()
        if self._bench.poll() is None:
            for process in self.processes():
                process.kill()
        self._bench.wait()
        self._bench.stdout.close()


def _parse(line):
    *fields, value = line.split(",")
    return RecordRow(*(int(field) if field.isdigit() else field or None for field in fields), value or None)
