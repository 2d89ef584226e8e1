"""Holds records to the promises. It was written from the documents alone, apart from tests/checker and src/audit."""

from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate


class Broken(AssertionError):
    pass


def require(holds, promise, evidence):
    if not holds:
        raise Broken(f"{promise}: {evidence}")


class Journal:
    """The export, replayed. An entry is kept as its line, since a run at peak has millions."""

    def __init__(self, shape, lines):
        self.shape = shape
        self.line_of = {}
        self._positions, self._balances = defaultdict(list), defaultdict(list)
        self.end = 0
        for line in lines:
            *numbers, outcome = line.rstrip().split(",")
            position, gateway, id, debit, credit, amount = map(int, numbers)
            require(position >= self.end, "one order", line)
            require(self.line_of.setdefault(f"{gateway},{id}", line) is line, "no duplicate", line)
            require(outcome == self._verdict(gateway, debit, credit, amount), "right verdict", line)
            self.end = position + 1
            if outcome == "ok":
                self._move(debit, -amount, position)
                self._move(credit, amount, position)

    def access(self, gateway, account):
        if account >= self.shape.accounts:
            return "invalid"
        return "forbidden" if (account - gateway) % self.shape.institutions else "ok"

    def balance(self, account, position):
        seen = bisect_left(self._positions[account], position)
        return self._balances[account][seen - 1] if seen else self.shape.opening_balance

    def statement(self, account, position, count):
        seen = bisect_left(self._positions[account], position)
        return ";".join(map(str, reversed(self._positions[account][max(0, seen - count):seen])))

    def _verdict(self, gateway, debit, credit, amount):
        if credit >= self.shape.accounts or amount == 0 or debit == credit:
            return "invalid"
        if (access := self.access(gateway, debit)) != "ok":
            return access
        return "ok" if self.balance(debit, self.end) >= amount else "insufficient_funds"

    def _move(self, account, amount, position):
        self._balances[account].append(self.balance(account, position) + amount)
        self._positions[account].append(position)


class Timeline:
    """Whatever is sent after an answer came must take effect after all that this answer showed."""

    def __init__(self):
        self._shown_by = {}
        self._sent_us, self._took_effect = array("q"), array("q")

    def answered(self, done_us, entries_shown):
        self._shown_by[done_us] = max(entries_shown, self._shown_by.get(done_us, 0))

    def sent(self, sent_us, position):
        self._sent_us.append(sent_us)
        self._took_effect.append(position)

    def check(self):
        moments = sorted(self._shown_by)
        known = [0, *accumulate(map(self._shown_by.get, moments), max)]
        for sent_us, position in zip(self._sent_us, self._took_effect):
            require(position >= known[bisect_left(moments, sent_us)], "real-time order", (sent_us, position))


def judge(shape, journal_lines, records, stolen):
    """Each record is lines on one clock. The `stolen` gateways keep none. Returns counts of what it judged."""
    journal, senders, counts = Journal(shape, journal_lines), set(), Counter()
    for record in records:
        timeline = Timeline()
        for line in record:
            if not line.startswith("#"):
                counts[_judge_row(line, journal, timeline, senders)] += 1
        timeline.check()
    for key in journal.line_of.keys() - senders:
        require(int(key.split(",")[0]) in stolen, "no invented transfer", journal.line_of[key])
        counts["stolen"] += 1
    return counts


def _judge_row(line, journal, timeline, senders):
    _, sent_us, done_us, gateway, op, id, a, b, amount, outcome, position, value = line.rstrip().split(",")
    is_write = op in ("transfer", "resend")
    if is_write:
        key = f"{int(gateway)},{int(id)}"
        entry = journal.line_of.get(key, "").rstrip().split(",")
        if outcome != "unknown":
            require(entry == [position, gateway, id, a, b, amount, outcome], "saved as told", (line, entry))
        # With too many waiting, bench sends no more, and gives them no id.
        if op == "transfer" and id != "0":
            require(key not in senders, "no id reused", line)
            senders.add(key)
            if entry[0]:
                require(entry[3:6] == [a, b, amount], "saved as sent", (line, entry))
                timeline.sent(int(sent_us), int(entry[0]))
    elif outcome != "unknown":
        _judge_read(line, journal, op, int(gateway), int(a), int(b), outcome, int(position), value)
        timeline.sent(int(sent_us), int(position))
    if outcome == "unknown":
        return outcome
    timeline.answered(int(done_us), int(position) + is_write)
    return op


def _judge_read(line, journal, op, gateway, account, count, outcome, position, value):
    require(outcome == journal.access(gateway, account), "right to read", line)
    if outcome != "ok":
        require(not value, "right to read", line)
    elif op == "balance":
        require(int(value) == journal.balance(account, position), "right balance", line)
    else:
        require(value == journal.statement(account, position, count), "right statement", line)
