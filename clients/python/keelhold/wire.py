"""Reads the canonical encoding, as docs/developer/wire-protocol.md gives it.

It keeps only the fields that a verifier needs, and hashes a value's bytes as they came.
"""

import hashlib
import struct
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")

DIGEST = KEY = 32
SIGNATURE = 64
IPV6_MARK = 0xffffffff
RENUMBERING_TAG = b"\2"
FAULTS_TAG = b"\xff"
VERSION_TAG = b"\xfe"


class Malformed(Exception):
    pass


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def take(self, count: int) -> bytes:
        if count > len(self._data) - self.offset:
            raise Malformed
        self.offset += count
        return self._data[self.offset - count:self.offset]

    def skip(self, expected: bytes) -> bool:
        """Takes those bytes, if they are next."""
        return self._data.startswith(expected, self.offset) and bool(self.take(len(expected)))

    def unpack(self, layout: str) -> tuple[Any, ...]:
        """Little-endian fields, in the notation of the module struct."""
        return struct.unpack("<" + layout, self.take(struct.calcsize("<" + layout)))

    def number(self, layout: str) -> int:
        return int(self.unpack(layout)[0])

    def one_of(self, values: Sequence[T]) -> T:
        index = self.number("B")
        if index >= len(values):
            raise Malformed
        return values[index]

    def flag(self) -> bool:
        return self.one_of((False, True))

    def many(self, read: Callable[[], T]) -> list[T]:
        return [read() for _ in range(self.number("I"))]

    def sized(self, width: int = 1) -> bytes:
        """A list of values of that many bytes each."""
        return self.take(width * self.number("I"))

    def digest_since(self, start: int, domain: str) -> bytes:
        return digest(domain, self._data[start:self.offset])


def digest(domain: str, data: bytes) -> bytes:
    return hashlib.sha256(domain.encode() + b"\0" + data).digest()


def decode(data: bytes, read: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = read(reader)
    if reader.offset != len(data):
        raise Malformed
    return value


def to_datetime(microseconds: int) -> datetime:
    """A time beyond datetime's years becomes its first or last moment, so that a forged one fails its proof like any other."""
    try:
        return datetime(1970, 1, 1, tzinfo=UTC) + timedelta(microseconds=microseconds)
    except OverflowError:
        return (datetime.max if microseconds > 0 else datetime.min).replace(tzinfo=UTC)


class Genesis(NamedTuple):
    wardens: list[bytes]  # each seat's first
    operators: list[bytes]
    operator_threshold: int
    max_lease: int
    invented_entries: int
    digest: bytes
    leaps: list[tuple[int, ...]]  # an index in the journal, and the position that a recovery gave it
    faults: int  # how many seats may be hostile

    def position_of(self, index: int) -> int:
        return index + max((position - start for start, position in self.leaps if start <= index), default=0)


class Appointment(NamedTuple):
    seat: int
    term: int
    key: bytes


class OperatorSignature(NamedTuple):
    operator: int
    signature: bytes


class WardenList(NamedTuple):
    appointments: list[Appointment]
    digest: bytes
    signatures: list[OperatorSignature]
    size: int


class Endorsement(NamedTuple):
    """A lease, its warden's signature, and a signature by the leased key."""
    seat: int
    role: str
    slot: int
    incarnation: int
    key: bytes
    starts: int
    expires: int
    wardens: WardenList
    lease_digest: bytes
    warden_signature: bytes
    signature: bytes


class Header(NamedTuple):
    journal_size: int
    journal_root: bytes
    digest: bytes


def _skip_addresses(reader: Reader, count: int) -> None:
    for _ in range(count):
        reader.unpack("16s H" if reader.number("I") == IPV6_MARK else "H")


def _read_seat(reader: Reader) -> bytes:
    warden = reader.take(KEY)
    for addresses_per_host in 2, 1, 2:  # of replicas, vaults and doors
        _skip_addresses(reader, addresses_per_host * reader.number("I"))
    reader.sized(KEY)  # agents
    return warden


def _read_leaps_of_descent(reader: Reader) -> list[tuple[int, ...]]:
    reader.unpack("32s 32s 32s q Q 32s Q")  # origin, parent, ledger, time, the journal's size and root, the proved size
    reader.sized(2)  # survivors
    if reader.flag():
        reader.number("H")  # the trusted seat
    reader.sized(2)  # accepted seats
    reader.sized(3)  # flaws
    if not reader.skip(RENUMBERING_TAG):
        return []
    leaps = reader.many(lambda: reader.unpack("Q Q"))
    reader.unpack("q 32s 32s")  # the date; the journal's root and the ledger before the last leap
    return leaps


def _faults_of(seats: int, stated: int | None) -> int:
    """There are 3f + 2k + 1 seats, and f is stated unless k is 0."""
    faults = (seats - 1) // 3 if stated is None else stated
    extra = seats - 3 * faults - 1
    if faults < 1 or extra < 0 or extra % 2 or (extra == 0) != (stated is None):
        raise Malformed
    return faults


def read_genesis(reader: Reader) -> Genesis:
    start = reader.offset
    reader.take(DIGEST)  # salt
    stated_faults = reader.number("B") if reader.skip(FAULTS_TAG) else None
    wardens = reader.many(lambda: _read_seat(reader))
    faults = _faults_of(len(wardens), stated_faults)
    operators = reader.many(lambda: reader.take(KEY))
    threshold, _opening, max_lease, _handover_gap, segment_bits = reader.unpack("H 24s q q B")
    reader.unpack("Q Q 32s 32s")  # two triggers of checkpoints, the gateways' keys, the clerk
    leaps = _read_leaps_of_descent(reader) if reader.flag() else []
    _seed, segments, _ends = reader.unpack("Q Q q") if reader.flag() else (0, 0, 0)
    if reader.skip(VERSION_TAG):
        reader.number("H")  # at which the ledger opened
    return Genesis(wardens, operators, threshold, max_lease, segments << segment_bits, reader.digest_since(start, "keelhold/genesis/1"),
                   leaps, faults)


def read_warden_list(reader: Reader) -> WardenList:
    start = reader.offset
    appointments = reader.many(lambda: Appointment(*reader.unpack("H I 32s")))
    signed = reader.digest_since(start, "keelhold/warden-list")
    signatures = reader.many(lambda: OperatorSignature(*reader.unpack("H 64s")))
    return WardenList(appointments, signed, signatures, reader.offset - start)


def read_endorsement(reader: Reader) -> Endorsement:
    start = reader.offset
    seat = reader.number("H")
    role = reader.one_of(("replica", "vault", "door"))
    slot, incarnation, _number, key, _image = reader.unpack("B Q Q 32s 32s")
    _skip_addresses(reader, 2)
    starts, expires = reader.unpack("q q")
    wardens = read_warden_list(reader)
    lease = reader.digest_since(start, "keelhold/lease")
    return Endorsement(seat, role, slot, incarnation, key, starts, expires, wardens, lease, reader.take(SIGNATURE), reader.take(SIGNATURE))


def read_header(reader: Reader) -> Header:
    start = reader.offset
    reader.unpack("Q 32s 32s Q q I 32s")  # height, parent, block, era, time, the results' count and root
    journal_size, journal_root, _epoch = reader.unpack("Q 32s Q")
    reader.sized(8)  # roster
    return Header(journal_size, journal_root, reader.digest_since(start, "keelhold/block-header"))
