"""Members' programs, which pay and read through HTTP gateways as the developer's guide says, and record it all."""

import http.client
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import PATIENCE_S, keelhold
from harness.gateway import payment

PROGRAMS_PER_GATEWAY = 3
THINKING_S = 0.05


def now_us():
    return time.monotonic_ns() // 1000


class Members:
    """A context in which they are at work. All rows are on one clock, so order is judged across gateways."""

    def __init__(self, cluster, gateways):
        self._cluster, self.gateways = cluster, gateways
        self._ending = threading.Event()
        self._rows = []
        self.counts = Counter()
        # When the newest transfer that has its verdict was first sent.
        self.newest_sent_us = 0

    def __enter__(self):
        self._pool = ThreadPoolExecutor(len(self.gateways) * PROGRAMS_PER_GATEWAY)
        self._programs = [self._pool.submit(self._work, number, f"{number}-{index}")
                          for number in self.gateways for index in range(PROGRAMS_PER_GATEWAY)]
        return self

    def __exit__(self, *_):
        self._ending.set()
        self._pool.shutdown()
        with (self._cluster.home / "members.record").open("w") as record:
            print(self._cluster.shape.header(), "first_position=0", file=record)
            for row in self._rows:
                print(row[0], *row, sep=",", file=record)
        for program in self._programs:
            program.result()

    def ordered_within(self, from_us, to_us):
        return [row for row in list(self._rows) if from_us < row[0] and row[1] < to_us and row[3] != "resend"]

    def _work(self, number, name):
        chance, paid = random.Random(name), []
        own = range(number % self._cluster.shape.institutions, 200, self._cluster.shape.institutions)
        while not self._ending.wait(THINKING_S):
            order = payment(chance.choice(own), chance.randrange(200), chance.randrange(1, 500))
            key = f"{name}-{len(paid)}"
            paid.append((key, order, self._pay(number, "transfer", key, order)))
            self._read(number, int(order["debit"]), chance.choice([0, 0, 1, 30]))
            key, order, first_answer = chance.choice(paid)
            if chance.random() < 0.2:
                assert self._pay(number, "resend", key, order) == first_answer
            if chance.random() < 0.1:
                self._prove(number, first_answer["id"], self._cluster.home / f"{name}.receipt")

    def _insist(self, ask):
        deadline = time.monotonic() + 2 * PATIENCE_S
        while time.monotonic() < deadline:
            with suppress(ConnectionError, http.client.HTTPException):
                if (reply := ask()).code == 200:
                    return reply.body
                assert reply.code in (202, 503), reply.body
            self.counts["retries"] += 1
            time.sleep(THINKING_S)
        raise AssertionError("a request never got an outcome")

    def _pay(self, number, op, key, order):
        sent_us = now_us()
        said = self._insist(lambda: self.gateways[number].post("/v1/transfers", key, order))
        assert said["status"] in ("settled", "declined") and said.items() >= order.items(), said
        self._rows.append([sent_us, now_us(), number, op, said["id"], *order.values(), said.get("reason", "ok"),
                           said["position"], ""])
        if op == "transfer":
            self.newest_sent_us = max(self.newest_sent_us, sent_us)
        return said

    def _read(self, number, account, lines):
        sent_us, what = now_us(), f"statement?limit={lines}" if lines else "balance"
        said = self._insist(lambda: self.gateways[number].get(f"/v1/accounts/{account}/{what}"))
        start = [sent_us, now_us(), number]
        self._rows.append([*start, "balance", 0, account, 0, 0, "ok", said["position"], said["balance"]])
        if lines:
            positions = ";".join(line["position"] for line in said["transfers"])
            self._rows.append([*start, "statement", 0, account, lines, 0, "ok", said["position"], positions])

    def _prove(self, number, id, file):
        """What a receipt proves is recorded as a resend, which must match the journal."""
        sent_us = now_us()
        file.write_text(self._insist(lambda: self.gateways[number].get(f"/v1/transfers/{id}/receipt")))
        said = json.loads(keelhold("receipt", "verify", "--genesis", self._cluster.dir / "genesis", file, "--json",
                                   check=False).stdout)
        # A lease may end between the two calls.
        if said.get("flaw") == "expired":
            self.counts["expired receipts"] += 1
            return
        assert said["proved"] and (said["gateway"], said["id"]) == (number, str(id)), said
        self.counts["receipts"] += 1
        self._rows.append([sent_us, now_us(), number, "resend", id,
                           *(said[field] for field in ("debit", "credit", "amount", "outcome", "position")), ""])
