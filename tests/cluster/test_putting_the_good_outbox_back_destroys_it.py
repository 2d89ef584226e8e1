"""Putting the one intact outbox in place must not destroy it, even if only its file is moved, and not its directory.

An outbox that was stopped cleanly has no -wal file. The bad one still has its own if its process was killed, and SQLite would lay that
log over the good file. The control stops both processes cleanly.
"""

import shutil

import pytest
from harness import wait_until
from harness.gateway import own_machine, payment

KEYS = [f"order-{number:03}" for number in range(100)]


def pay(gateway, key):
    return gateway.post("/v1/transfers", key, payment(0, 1, 1), {"Keelhold-Gateway": "0"}).body


def end(gateway, how):
    getattr(gateway.process, how)()
    gateway.process.communicate()
    gateway.process = None


@pytest.mark.parametrize("how", ["terminate", "kill"], ids=["control", "the_other_process_was_killed"])
def test_the_outbox_that_has_every_payment_is_put_in_place(cluster, new_gateway, how):
    good, bad = homes = [own_machine(cluster, name) for name in ("good", "bad")]
    winner, loser = (new_gateway(cluster, "--gateway", 0, "--key", home / "key", "--timeout", 2, directory=home) for home in homes)
    for key in KEYS:
        wait_until(f"{key} settles", lambda: pay(winner, key)["status"] == "settled")

    end(winner, "terminate")
    end(loser, how)
    for file in (good / "gateways").glob("outbox-0.sqlite*"):
        shutil.move(file, bad / "gateways" / file.name)
    loser.start()
    for key in (KEYS[50], KEYS[-1]):
        wait_until(f"{key} is known", lambda: pay(loser, key)["status"] == "settled")
    left = sum(any(key.encode() in file.read_bytes() for file in cluster.home.glob("*/gateways/outbox-0*")) for key in KEYS)
    assert loser.balance(0) == 900, f"{left} of the 100 keys are left in any file"
