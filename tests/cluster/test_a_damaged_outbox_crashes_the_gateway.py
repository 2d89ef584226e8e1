"""One flipped bit in the outbox's first page must not end the gateway's process: it refuses payments, says why, and goes on reading."""

import http.client

import pytest


def damaged_gateway(cluster, new_gateway, text, offset, bit):
    """Stopped, with one settled payment, and with that bit flipped in that text of its file."""
    gateway = new_gateway(cluster, "--timeout", 5)
    assert gateway.pay("rent", 0, 1, 25).body["status"] == "settled"
    gateway.process.terminate()
    gateway.process.wait()
    file = cluster.dir / "gateways" / "outbox-0.sqlite"
    contents = bytearray(file.read_bytes())
    contents[contents.index(text) + offset] ^= bit
    file.write_bytes(contents)
    return gateway


def answer_or_death(gateway, ask):
    try:
        return ask()
    except (ConnectionError, http.client.HTTPException):
        pytest.fail(f"the gateway ended with status {gateway.process.wait()}:\n{gateway._log.read_text(errors='replace')[-500:]}")


# SQLite quotes the damaged text in its error, which goes into the `detail` of an `unknown`. The first case is the control.
@pytest.mark.parametrize("bit", [0x01, 0x80], ids=["still_ascii", "not_utf8"])
def test_a_look_up_is_answered(cluster, new_gateway, bit):
    gateway = damaged_gateway(cluster, new_gateway, b"CREATE TABLE pinned", 8, bit)
    gateway.start()
    assert gateway.pay("rent", 0, 1, 25).body["type"].endswith("outbox-unsafe")
    assert answer_or_death(gateway, lambda: gateway.get("/v1/transfers/1")).body["status"] in ("unknown", "settled")


def assert_refuses_and_reads(gateway):
    for key in ("rent", "water"):
        refused = answer_or_death(gateway, lambda: gateway.pay(key, 0, 1, 25)).body
        assert refused["type"].endswith("outbox-unsafe") and "retire the number" in refused["detail"]
    assert gateway.get("/v1/health").code == 503
    assert gateway.balance(0) == 975


# Of SQLite's statements, only one in a commit meets this damage.
@pytest.mark.parametrize("bit", [0, 0x01], ids=["no_damage", "damage"])
def test_damage_that_only_a_commit_meets_is_refused(cluster, new_gateway, bit):
    gateway = damaged_gateway(cluster, new_gateway, b"transfers (id", 11, bit)
    gateway.start()
    if bit:
        return assert_refuses_and_reads(gateway)
    for number in range(3):
        assert gateway.pay(f"order-{number}", 0, 1, 1).body["status"] == "settled"


# SQLite may then take the file for one that it may only read.
@pytest.mark.parametrize("bit", [0x01, 0x02])
def test_a_flip_in_the_files_write_version_is_refused(cluster, new_gateway, bit):
    gateway = damaged_gateway(cluster, new_gateway, b"SQLite format 3", 18, bit)
    gateway.start()
    assert_refuses_and_reads(gateway)
