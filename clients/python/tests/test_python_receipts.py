"""The verifiers in C++ and TypeScript are held to the same file."""

import json
import textwrap
from datetime import datetime
from pathlib import Path

import pytest

from keelhold import ReceiptError, verify_receipt

VECTORS = json.loads((Path(__file__).parents[2] / "receipt-vectors.json").read_text())


def verify(vector):
    wardens = bytes.fromhex(vector["warden_list"]) if vector.get("warden_list") else None
    return verify_receipt(bytes.fromhex(VECTORS["genesis"][vector["genesis"]]), vector["receipt"],
                          held_since=datetime.fromisoformat(vector["at"]), warden_list=wardens)


def good(format):
    return next(one for one in VECTORS["receipts"] if one["verdict"] == "proved" and f"receipt-{format}:" in one["receipt"])


@pytest.mark.parametrize("vector", VECTORS["receipts"], ids=lambda vector: vector["name"])
def test_vector(vector):
    if vector["verdict"] != "proved":
        with pytest.raises(ReceiptError) as raised:
            verify(vector)
        assert raised.value.flaw == vector["verdict"]
        return
    proof = verify(vector)
    assert proof.invented == (vector["genesis"] == "recovered")
    assert {name: str(value) for name, value in (vars(proof.entry) | vars(proof)).items()}.items() >= vector["proves"].items()


@pytest.mark.parametrize("format", [1, 2])
def test_a_change_to_any_one_byte_is_caught(format):
    prefix, digits = good(format)["receipt"].split(":")
    for index in range(len(digits) // 2):
        for bit in 1, 128:
            changed = bytearray.fromhex(digits)
            changed[index] ^= bit
            with pytest.raises(ReceiptError):
                verify(good(format) | {"receipt": f"{prefix}:{changed.hex()}"})


def test_a_receipt_that_was_wrapped_indented_and_saved_on_windows_proves_the_same():
    mailed = "\ufeff\r\n\t" + "\r\n\t".join(textwrap.wrap(good(2)["receipt"], 76))
    assert verify(good(2) | {"receipt": mailed}) == verify(good(2))
