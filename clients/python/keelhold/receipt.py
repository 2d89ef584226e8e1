"""Verifies a receipt offline. ../../receipt-vectors.json keeps it in step with the verifiers in C++ and TypeScript."""

import hashlib
import re
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from typing import Literal, NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import wire
from .entry import Entry, Leaf, read_old_entry, read_view
from .wire import Appointment, Endorsement, Genesis, Header, Malformed, Reader, WardenList

Flaw = Literal["malformed", "other_cluster", "not_in_journal", "not_attested", "expired", "premature"]

ADVICE: dict[Flaw, str] = {
    "malformed": "This is not a receipt, or not a whole one.",
    "other_cluster": "This receipt is not from the cluster of that genesis file.",
    "not_in_journal": "This receipt is false: its entry is not in the journal that it shows.",
    "not_attested": "Too few seats have signed this receipt, or the warden of one has been replaced.",
    "expired": "This receipt had expired, and a retired key may have been stolen: fetch it again.",
    "premature": "This receipt cannot have existed yet at that time: check the clock.",
}
CLOCK_SKEW_US = 2_000_000
INCARNATIONS_PER_TERM = 1_000_000_000
MAX_WARDEN_LIST_BYTES = 768
NOBODY = bytes(wire.KEY)


class ReceiptError(Exception):
    def __init__(self, flaw: Flaw) -> None:
        super().__init__(flaw)
        self.flaw = flaw

    def __str__(self) -> str:
        return ADVICE[self.flaw]


@dataclass(frozen=True)
class Proof:
    entry: Entry
    position: int
    invented: bool  # the genesis file says that this entry was made up for a trial, and no gateway signed it
    journal_size: int
    journal_root: str
    seats: list[int]
    expires: datetime  # it convinces only those who had it before this time


class Receipt(NamedTuple):
    cluster: bytes
    position: int
    leaf: Leaf
    path: list[bytes]
    header: Header
    endorsements: list[Endorsement]


def verify_receipt(genesis_file: bytes, text: str, *, held_since: datetime | None = None, warden_list: bytes | None = None) -> Proof:
    """Says what the journal holds, or raises a ReceiptError.

    The caller must still see whether `entry` is the payment that it expects, whether it settled, and that it has not counted that
    `position` before. `held_since` is when you yourself got this text, with its time zone, and now by default. Never take it from the
    bearer: a thief keeps stolen keys, and can date a forgery as it likes. `warden_list` is the operators' file of that name, if they have
    published one.
    """
    genesis, known = _read_trusted(genesis_file, warden_list)
    receipt = _parse(text)
    if receipt.cluster != genesis.digest:
        raise ReceiptError("other_cluster")
    if not _is_in_journal(receipt):
        raise ReceiptError("not_in_journal")
    if not _is_attested(genesis, known, receipt):
        raise ReceiptError("not_attested")

    at = ((held_since or datetime.now(UTC)) - wire.to_datetime(0)) // timedelta(microseconds=1)
    expires = min(one.expires for one in receipt.endorsements)
    if expires <= at:
        raise ReceiptError("expired")
    if any(one.expires > one.starts + genesis.max_lease or one.starts > at + 2 * CLOCK_SKEW_US for one in receipt.endorsements):
        raise ReceiptError("premature")
    return Proof(receipt.leaf.entry, genesis.position_of(receipt.position), receipt.position < genesis.invented_entries,
                 receipt.header.journal_size, receipt.header.journal_root.hex(), [one.seat for one in receipt.endorsements],
                 wire.to_datetime(expires))


def _read_trusted(genesis_file: bytes, warden_list: bytes | None) -> tuple[Genesis, list[WardenList]]:
    try:
        genesis = wire.decode(genesis_file, wire.read_genesis)
        known = [] if warden_list is None else [wire.decode(warden_list, wire.read_warden_list)]
    except Malformed:
        raise ValueError("That is not a genesis file, or not a warden list.") from None
    if not all(_is_authentic(genesis, wardens) for wardens in known):
        raise ValueError("The operators of that genesis file have not signed that warden list.")
    return genesis, known


def _parse(text: str) -> Receipt:
    # Mail may wrap and indent it, and an editor may add a byte order mark.
    match = re.fullmatch("keelhold-receipt-([12]):([0-9a-fA-F]+)", re.sub("^\ufeff|[ \t\r\n]", "", text))
    if not match or len(match[2]) % 2:
        raise ReceiptError("malformed")
    read_leaf = read_old_entry if match[1] == "1" else read_view

    def read(reader: Reader) -> Receipt:
        return Receipt(reader.take(wire.DIGEST), reader.number("Q"), read_leaf(reader), reader.many(lambda: reader.take(wire.DIGEST)),
                       wire.read_header(reader), reader.many(lambda: wire.read_endorsement(reader)))

    try:
        return wire.decode(bytes.fromhex(match[2]), read)
    except Malformed:
        raise ReceiptError("malformed") from None


def _is_in_journal(receipt: Receipt) -> bool:
    """RFC 9162, section 2.1.3.2."""
    index, last, node = receipt.position, receipt.header.journal_size - 1, receipt.leaf.digest
    if index > last or node is None:
        return False
    for sibling in receipt.path:
        if last == 0:
            return False
        if index % 2 == 1 or index == last:
            node = hashlib.sha256(b"\1" + sibling + node).digest()
            while index % 2 == 0 and index != 0:
                index, last = index // 2, last // 2
        else:
            node = hashlib.sha256(b"\1" + node + sibling).digest()
        index, last = index // 2, last // 2
    return last == 0 and node == receipt.header.journal_root


def _is_attested(genesis: Genesis, known: list[WardenList], receipt: Receipt) -> bool:
    endorsements = receipt.endorsements
    seats = {one.seat for one in endorsements}
    if len(seats) <= genesis.faults or len(seats) != len(endorsements):
        return False
    if not all(_is_genuine(genesis, one, receipt.header.digest) for one in endorsements):
        return False
    # Any of the leases may bring the news that another's warden has been replaced.
    appointments = {one for wardens in known + [one.wardens for one in endorsements] for one in wardens.appointments}

    def rivals(seat: int, term: int) -> set[Appointment]:
        return {one for one in appointments if one.seat == seat and one.term >= term}

    # Of two keys for one term, neither counts. Nor does one key for two seats.
    in_force = [one for one in appointments if rivals(one.seat, one.term) == {one}]

    def is_current(endorsement: Endorsement) -> bool:
        own = _warden_of(genesis, endorsement)
        return rivals(own.seat, own.term) <= {own} and all(one.seat == own.seat or one.key != own.key for one in in_force)

    return all(map(is_current, endorsements))


def _warden_of(genesis: Genesis, endorsement: Endorsement) -> Appointment:
    seat = endorsement.seat
    return next((one for one in endorsement.wardens.appointments if one.seat == seat), Appointment(seat, 0, genesis.wardens[seat]))


def _is_genuine(genesis: Genesis, one: Endorsement, subject: bytes) -> bool:
    if one.role != "replica" or one.slot != 0 or one.seat >= len(genesis.wardens) or not _is_authentic(genesis, one.wardens):
        return False
    warden = _warden_of(genesis, one)
    return (one.incarnation // INCARNATIONS_PER_TERM <= warden.term
            and _is_signed(genesis, warden.key, one.lease_digest, one.warden_signature)
            and _is_signed(genesis, one.key, subject, one.signature))


def _is_authentic(genesis: Genesis, wardens: WardenList) -> bool:
    appointments, signatures = wardens.appointments, wardens.signatures
    if not appointments:
        return not signatures
    keys = genesis.wardens + [one.key for one in appointments]
    return (wardens.size <= MAX_WARDEN_LIST_BYTES
            and all(one.key == NOBODY or keys.count(one.key) == 1 for one in appointments)
            and _is_increasing(one.seat for one in appointments)
            and all(one.seat < len(genesis.wardens) and one.term > 0 for one in appointments)
            and len(signatures) >= genesis.operator_threshold
            and _is_increasing(one.operator for one in signatures)
            and all(operator < len(genesis.operators) and _is_signed(genesis, genesis.operators[operator], wardens.digest, signature)
                    for operator, signature in signatures))


def _is_increasing(numbers: Iterable[int]) -> bool:
    return all(first < second for first, second in pairwise(numbers))


def _is_signed(genesis: Genesis, key: bytes, subject: bytes, signature: bytes) -> bool:
    """libsodium refuses a key of small order, such as NOBODY, for which anybody could sign."""
    try:
        VerifyKey(key).verify(genesis.digest + subject, signature)
    except BadSignatureError:
        return False
    return True
