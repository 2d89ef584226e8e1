"""Reads a receipt's entry, in either format, and computes its leaf. See docs/auditor/entries.md."""

import re
from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple

from .wire import DIGEST, Malformed, Reader, digest, to_datetime

OLD_KINDS = "transfer", "void_ids", "funding", "opening", "admission", "revocation", "set_time"
OLD_OUTCOMES = "ok", "invalid", "forbidden", "insufficient_funds", "decided_earlier", "too_early", "not_admitted", "fenced"
KINDS = dict(enumerate([
    "transfer", "hold", "capture", "void", "expiry", "return", "opening", "account_state", "cancellation", "void_ids", "funding",
    "defunding", "admission", "revocation", "member_added", "limits", "suspension", "resumption", "window", "window_closed",
    "window_settled", "set_time", "version", "recovery", "listing", "delegation"]))
OUTCOMES = dict(enumerate([
    "ok", "invalid", "forbidden", "insufficient_funds", "member_suspended", "debit_blocked", "exceeds_net_debit_cap", "exceeds_quota",
    "wrong_member", "credit_closed", "credit_blocked", "no_open_hold", "exceeds_pending_amount", "too_late", "exceeds_returnable_amount",
    "not_empty", "linked_failed"]))

FORMAT_3 = 130, 131
HEAD_BYTES = 62
SALT_BYTES = 16
BYTES_BEFORE_TAIL = 147
MAX_ENTRY_BYTES = 1024


@dataclass(frozen=True)
class Entry:
    """`kind` or `outcome` is "unknown" if only a later release knows it. A receipt fetched by position hides `gateway` and `id`."""
    kind: str
    outcome: str
    debit: int
    credit: int
    amount: int
    reference: str
    time: datetime
    gateway: int | None
    id: int | None
    end_to_end_id: str | None = None
    remittance: str | None = None
    routing: str | None = None  # of a payment by routing number, whose `credit` is the inbox. Its envelope stays shut

    @property
    def is_settled(self) -> bool:
        """Whether `amount` moved from `debit` to `credit`. A hold or a decline has a receipt too."""
        return self.outcome == "ok" and self.kind in ("transfer", "capture", "return")


class Leaf(NamedTuple):
    entry: Entry
    digest: bytes | None  # None if no journal can hold such an entry


def _reference(raw: bytes) -> str:
    text = raw.rstrip(b"\0")
    return text.decode() if re.fullmatch(b"[ -~]*", text) else raw.hex()


def read_old_entry(reader: Reader) -> Leaf:
    start = reader.offset
    kind, outcome = reader.one_of(OLD_KINDS), reader.one_of(OLD_OUTCOMES)
    gateway, id, debit, credit, amount, reference, time, _previous_entries, _origin = reader.unpack("I Q Q Q Q 16s q 16s Q")
    entry = Entry(kind, outcome, debit, credit, amount, _reference(reference), to_datetime(time), gateway, id)
    return Leaf(entry, reader.digest_since(start, "keelhold/entry"))


def _read_side(reader: Reader, domain: str, size: int) -> tuple[bytes, bytes | None]:
    """Its seal, and its contents if it is open."""
    if not reader.flag():
        return reader.take(DIGEST), None
    salted = reader.take(SALT_BYTES + size)
    return digest(domain, salted), salted[SALT_BYTES:]


def _read_texts(kind: str, tail: bytes) -> tuple[str | None, str | None, str | None]:
    """A tail is stored without its trailing zeros. One that cannot be read has no texts, and will fail its proof."""
    reader = Reader(tail + bytes(MAX_ENTRY_BYTES))

    def text() -> str | None:
        return reader.sized().decode(errors="replace") or None

    try:
        if kind == "return":
            reader.unpack("Q Q q 4s")  # the original's position, amount and time; the code
            return None, text(), None
        if kind not in ("transfer", "hold"):
            return None, None, None
        if kind == "hold":
            reader.unpack("I q")  # timeout, expiry
        if reader.flag():
            reader.number("I")  # credit_member
        return text(), text(), f"{reader.number('I'):09}" if reader.flag() else None
    except Malformed:
        return None, None, None


def read_view(reader: Reader) -> Leaf:
    head = reader.take(HEAD_BYTES)
    first_seal, first_side = _read_side(reader, "keelhold/first-side", 53)
    second_seal, _ = _read_side(reader, "keelhold/second-side", 16)
    tail = reader.sized()

    format, length, type, verdict, _flags, _members, time, debit, credit, amount, reference = Reader(head).unpack("B H 3B 8s q 3Q 16s")
    book, id = Reader(first_side).unpack("16x I 4x Q") if first_side else (None, None)
    kind = KINDS.get(type, "unknown")
    entry = Entry(kind, OUTCOMES.get(verdict, "unknown"), debit, credit, amount, _reference(reference), to_datetime(time), book, id,
                  *_read_texts(kind, tail))
    if format not in FORMAT_3 or length != BYTES_BEFORE_TAIL + len(tail) or length > MAX_ENTRY_BYTES:
        return Leaf(entry, None)
    return Leaf(entry, digest("keelhold/entry", head + first_seal + second_seal + tail))
