"""One Idempotency-Key must not move the money twice: through the member's other gateway, or once the outbox is lost or damaged.

Each test asserts only that the money moved at most once, so a gateway that refuses passes too. Each still tries `outbox resume`, which
once let such a gateway pay, and no longer exists.
"""

import os
import subprocess

import pytest
from harness import PATIENCE_S, keelhold
from harness.gateway import own_machine, payment
from harness.programs import ROOT

RENT = payment(0, 1, 25)
NAMED = {"Keelhold-Gateway": "0"}


def paid(cluster):
    return 1000 - cluster.json("balance", 0, "--timeout", PATIENCE_S)["balance"]


def resume(cluster):
    return keelhold("outbox", "resume", "--dir", cluster.dir, "--timeout", PATIENCE_S, check=False).stdout


@pytest.mark.parametrize("headers", [NAMED, {"Keelhold-Gateway": None}], ids=["control", "no_gateway_named"])
def test_a_retry_reaches_the_members_other_gateway(cluster, new_gateway, headers):
    for gateway in (new_gateway(cluster), new_gateway(cluster, "--gateway", 4)):
        gateway.post("/v1/transfers", "rent", RENT, headers)
    assert paid(cluster) == 25


def test_a_gateway_is_restored_with_its_memory(cluster, new_gateway):
    """W7. To the restored process, what it did after the snapshot is a payment under its own session that it never heard of."""
    cluster.wait_until_whole()
    gateway = new_gateway(cluster)
    assert gateway.pay("heat", 0, 1, 1).body["status"] == "settled"
    subprocess.run(["node", ROOT / "tests" / "cluster" / "wire_client.mjs", cluster.dir / "genesis", cluster.dir / "keys" / "gateways"],
                   env={**os.environ, "IN_SESSION": "1"}, check=True, capture_output=True, timeout=PATIENCE_S)
    for key in ("water", "rent"):
        assert gateway.post("/v1/transfers", key, RENT).code in (202, 503)
    assert paid(cluster) == 26


def test_on_a_members_own_machine_a_request_must_name_its_gateway(cluster, new_gateway):
    home = own_machine(cluster, "member")
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", directory=home)
    unnamed = {"Keelhold-Gateway": None}
    replies = [gateway.post("/v1/transfers", "rent", RENT, unnamed), gateway.post("/v1/batches", "file", {"transfers": [RENT]}, unnamed),
               gateway.get("/v1/transfers/1", unnamed), gateway.get("/v1/transfers/1/receipt", unnamed)]
    assert [reply.code for reply in replies] == [421] * 4
    assert gateway.get("/v1/accounts/0/balance", unnamed).body["balance"] == "1000"


@pytest.mark.parametrize("is_lost", [False, True], ids=["control", "outbox_lost"])
def test_a_caller_goes_on_repeating_while_the_outbox_is_resumed(cluster, new_gateway, is_lost):
    """The guide tells the caller to repeat after a 503, and the TypeScript client does so by itself."""
    gateway = new_gateway(cluster)
    assert gateway.post("/v1/transfers", "rent", RENT, NAMED).body["status"] == "settled"  # and the answer is lost
    gateway.stop()
    if is_lost:
        (cluster.dir / "gateways" / "outbox-0.sqlite").unlink()
    resume(cluster)
    gateway.start()
    gateway.post("/v1/transfers", "rent", RENT, NAMED)
    assert paid(cluster) == 25


@pytest.mark.parametrize("harm", ["control", "page_header"])
def test_a_rescue_says_that_it_kept_the_intact_rows_and_drops_them(cluster, new_gateway, harm):
    """One bit is flipped in the page of the OLDEST keys. In the control it is in a row."""
    gateway = new_gateway(cluster)
    keys = [f"order-{number:04}" for number in range(200)]
    for key in keys:
        assert gateway.post("/v1/transfers", key, payment(0, 1, 1), NAMED).body["status"] == "settled"
    gateway.stop()
    file = cluster.dir / "gateways" / "outbox-0.sqlite"
    contents = bytearray(file.read_bytes())
    place = contents.rindex(keys[0].encode())
    page = place // 4096
    assert contents.rindex(keys[100].encode()) // 4096 != page
    contents[place if harm == "control" else page * 4096] ^= 0x02
    file.write_bytes(contents)

    said = resume(cluster)
    gateway.start()
    for key in keys[100:]:
        gateway.post("/v1/transfers", key, payment(0, 1, 1), NAMED)
    assert paid(cluster) == 200, said
