"""Traces for `keelhold bench`."""

from collections import Counter
from dataclasses import dataclass, replace
from typing import NamedTuple

BATCH_ROWS = 8


@dataclass(frozen=True)
class Shape:
    """The test ledger. Few accounts with little money, so that order decides verdicts and balances."""

    accounts: int = 200
    gateways: int = 16
    institutions: int = 4
    opening_balance: int = 1000

    def header(self):
        return (f"# keelhold-trace v1 accounts={self.accounts} gateways={self.gateways} "
                f"institutions={self.institutions} opening_balance={self.opening_balance}")

    def without_spare_gateways(self):
        """bench takes every gateway that its trace's first line counts."""
        return replace(self, gateways=self.gateways - self.institutions)

    def spare_gateway(self, account):
        """A gateway of the account's institution that the background load leaves alone."""
        spares = range(self.gateways - self.institutions, self.gateways)
        return next(g for g in spares if (g - account) % self.institutions == 0)


class Row(NamedTuple):
    at_us: int
    gateway: int
    op: str
    a: int
    b: int = 0
    amount: int = 0

    def line(self):
        return ",".join(map(str, self)) + "\n"


def mixed_rows(shape, rate, random):
    """Endless rows of every kind, with every outcome, a hot account, batches and resends of any depth."""
    sent = Counter()
    at_us = 0
    while True:
        at_us += 1 + int(random.expovariate(rate) * 1e6)
        gateway = random.randrange(shape.gateways)
        for _ in range(BATCH_ROWS if random.random() < 0.01 else 1):
            row = Row(at_us, gateway, *_request(shape, gateway, sent[gateway], random))
            sent[gateway] += row.op == "transfer"
            yield row


def _request(shape, gateway, transfers_sent, random):
    own = range(gateway % shape.institutions, shape.accounts, shape.institutions)
    account = own[0] if random.random() < 0.2 else random.choice(own)
    if random.random() < 0.04:
        account = random.choice([random.randrange(shape.accounts), shape.accounts])
    kind = random.random()
    if kind < 0.20:
        return "balance", account
    if kind < 0.25:
        return "statement", account, random.choice([1, 5, 20, 150])
    if kind < 0.30 and transfers_sent:
        return "resend", random.choice([1, random.randint(1, transfers_sent)])
    credit = random.randrange(shape.institutions if random.random() < 0.2 else shape.accounts + 1)
    return "transfer", account, credit, random.randrange(shape.opening_balance // 2)
