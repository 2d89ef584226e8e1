"""What a gateway says of NACHA files. docs/developer/nacha.md is the guide."""

from dataclasses import dataclass

from .readings import Total


@dataclass(frozen=True, kw_only=True)
class DeclinedEntry:
    line: int
    trace: str
    amount: int
    reason: str
    position: int


@dataclass(frozen=True, kw_only=True)
class NachaReport:
    """Each entry is in one of the six totals. Every run gets the same two files, so hand each on once."""
    name: str
    gateway: int
    paid: Total
    already_paid: Total
    declined: Total
    rest: Total
    offset: Total
    unpaid: Total
    declined_entries: list[DeclinedEntry]  # the first 1,000
    rest_file: str | None = None
    returns_file: str | None = None


@dataclass(frozen=True, kw_only=True)
class LeftOut:
    """Money that has come, and that NACHA cannot tell of. Post it from the feed, or return it."""
    position: int
    amount: int
    detail: str


@dataclass(frozen=True, kw_only=True)
class NachaExport:
    window: int
    entries: Total
    left_out: list[LeftOut]
    file: str
