"""The file of cases has the bytes and hashes that docs/auditor/entries.md describes. This shares no code with the ledger."""

import hashlib
import json
import struct
from itertools import groupby

import pytest

from harness.programs import ROOT

LINES = [json.loads(line) for line in (ROOT / "clients/ledger-cases.jsonl").read_text(encoding="utf-8").splitlines()]
CASES = {name: list(steps) for name, steps in groupby(LINES, lambda line: line["case"])}
VERDICTS = """ok invalid forbidden insufficient_funds member_suspended debit_blocked exceeds_net_debit_cap exceeds_quota wrong_member
    credit_closed credit_blocked no_open_hold exceeds_pending_amount too_late exceeds_returnable_amount not_empty linked_failed""".split()


def number(size):
    return lambda value: (int(value) % 256**size).to_bytes(size, "little")


u8, u16, u32, u64, u128 = map(number, (1, 2, 4, 8, 16))


def text(value):
    return u32(len(value.encode())) + value.encode()


def optional(encode):
    return lambda value: b"\0" if value is None else b"\1" + encode(None if value == "none" else value)


def record(**fields):
    return lambda value: b"".join(encode(value[name]) for name, encode in fields.items())


DETAILS = record(credit_member=optional(u32), end_to_end_id=text, remittance=text)
ROUTE = optional(record(routing=u32, envelope=lambda digits: u32(len(digits) // 2) + bytes.fromhex(digits)))
RIGHTS = optional(record(rights=record(pay=u8, answer=u8, accounts=u8), max_paid=optional(u64)))
OF_VERSION_3 = "route", "accepted_into", "rejected_as", "named_member", "rights", "listing", "delegation"
TAILS = {
    "transfer": record(details=DETAILS, route=ROUTE),
    "hold": record(timeout_seconds=u32, expires_at=u64, details=DETAILS, route=ROUTE),
    "capture": record(hold=u64, is_whole=u8, accepted_into=optional(u64)),
    "void": record(hold=u64, rejected_as=optional(bytes.fromhex)),
    "expiry": record(hold=u64),
    "return": record(details=record(original=u64, original_amount=u64, original_time=u64, code=bytes.fromhex, remittance=text)),
    "opening": record(member=u32),
    "account_state": record(state=lambda state: u8(["active", "debits_blocked", "frozen", "closed"].index(state))),
    "cancellation": record(),
    "void_ids": record(),
    "funding": record(named_member=optional(u32)),
    "defunding": record(named_member=optional(u32)),
    "admission": record(gateway=u32, member=u32, key=bytes.fromhex, rights=RIGHTS,
                        sharers=lambda numbers: u32(len(numbers)) + b"".join(map(u32, numbers))),
    "revocation": record(gateway=u32, key=bytes.fromhex, along_with=optional(u32)),
    "member_added": record(member=u32),
    "limits": record(member=u32, changes=record(net_debit_cap=optional(optional(u64)), max_accounts=optional(u64),
                                                max_holds=optional(u64), max_returns=optional(u64))),
    "suspension": record(member=u32),
    "resumption": record(member=u32, suspension=u64),
    "window": record(window=u64, totals=record(paid_count=u64, paid=u128, received_count=u64, received=u128, funded=u128, defunded=u128)),
    "window_closed": record(window=u64),
    "window_settled": record(window=u64),
    "set_time": record(not_before=u64),
    "version": record(version=u16),
    "recovery": record(date=u64),
    "listing": record(member=u32, listing=record(routing=u32, name=text, inbox=u64, envelope_key=bytes.fromhex, is_inbox_only=u8)),
    "delegation": record(delegation=record(number=u64, officers=lambda keys: u32(len(keys)) + bytes.fromhex("".join(keys)),
                                           threshold=u16, clerk=bytes.fromhex)),
}
FIRST = record(sequence=u64, previous=u64, book=u32, signer=u32, id=u64, key=bytes.fromhex, index=u16, count=u16, atomic=u8)
SECOND = record(sequence=u64, previous=u64)


def hashed(domain, *parts):
    return hashlib.sha256(f"keelhold/{domain}\0".encode() + b"".join(parts)).digest()


class Entry:
    def __init__(self, fields):
        self.members = fields["first_member"], fields["second_member"]
        self.tail = TAILS[fields["tail"]["type"]](fields["tail"]).rstrip(b"\0")
        flags = (self.members[0] is not None) + 2 * (self.members[1] is not None) + 4 * fields["first_is_payee"]
        is_later = any(fields["tail"].get(name) is not None for name in OF_VERSION_3)
        self.head = struct.pack("<BHBBBII", 130 + is_later, 147 + len(self.tail), list(TAILS).index(fields["tail"]["type"]),
                                VERDICTS.index(fields["verdict"]), flags, self.members[0] or 0, self.members[1] or 0)
        self.head += record(time=u64, debit=u64, credit=u64, amount=u64, reference=bytes.fromhex)(fields)
        self.seed, self.sides = bytes.fromhex(fields["seed"]), (FIRST(fields["first"]), SECOND(fields["second"]))
        salts = hashed("entry-salts", self.seed, *self.sides)
        self.opened = salts[:16] + self.sides[0], salts[16:] + self.sides[1]
        self.seals = hashed("first-side", self.opened[0]), hashed("second-side", self.opened[1])
        self.leaf = hashed("entry", self.head, *self.seals, self.tail)

    def view(self, member):
        sides = (b"\1" + self.opened[side] if self.members[side] == member else b"\0" + self.seals[side] for side in (0, 1))
        return self.head + b"".join(sides) + u32(len(self.tail)) + self.tail


def root(leaves, begin, end, proof):
    """Takes from the proof the root of each subtree that has none of the leaves."""
    if not any(begin <= position < end for position in leaves):
        return bytes.fromhex(proof.pop(0))
    if end - begin == 1:
        return leaves[begin]
    middle = begin + (1 << (end - begin - 1).bit_length() - 1)
    return hashlib.sha256(b"\1" + root(leaves, begin, middle, proof) + root(leaves, middle, end, proof)).digest()


@pytest.mark.parametrize("name", CASES)
def test_a_case_has_the_documented_bytes(name):
    *steps, end = CASES[name]
    seed, entries = bytes(16), []
    for step in steps:
        if step["step"] == "block":
            seed = hashed("block-seed", seed, u32(len(step["batches"])), *map(bytes.fromhex, step["batches"]))[:16]
        elif step["step"] == "gateway":
            assert hashed("gateway-command", bytes.fromhex(step["bytes"])).hex() == step["digest"]
        elif step["step"] == "entry":
            entries.append(entry := Entry(step["fields"]))
            assert (entry.head + seed + b"".join(entry.sides) + entry.tail).hex() == step["bytes"]
            assert entry.leaf.hex() == step["leaf"]
        elif step["step"] == "page":
            own = {position: entry for position, entry in enumerate(entries) if step["member"] in entry.members}
            assert list(map(str, own)) == step["positions"]
            assert [entry.view(step["member"]).hex() for entry in own.values()] == step["views"]
            proof = list(step["proof"])
            assert root({position: entry.leaf for position, entry in own.items()}, 0, len(entries), proof).hex() == end["journal_root"]
            assert proof == []
            assert step["cursor"] == f"{len(own)}-{own[max(own)].leaf[:8].hex()}"


def test_a_keys_digest_is_as_documented():
    start, _, command, *_ = CASES["AKeyIsUsedOnce"]
    call = command["body"]["calls"][0]
    assert hashed("idempotency-key", bytes.fromhex(start["ledger"]), u32(call["book"]), text(command["keys"][0]))[:16].hex() == call["key"]


def test_the_cases_have_every_type_and_verdict():
    entries = [line["fields"] for line in LINES if line["step"] == "entry"]
    assert {entry["tail"]["type"] for entry in entries} == set(TAILS)
    assert {entry["verdict"] for entry in entries} == set(VERDICTS)
