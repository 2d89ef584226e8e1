"""A gateway that starts again after a passing write error must not build on the commit whose sync failed.

The error and the power cut are real: its outbox is on an ext4 on a loop device."""

import http.client
import shutil
import subprocess
from contextlib import suppress

import pytest
from harness import PATIENCE_S, wait_until
from harness.gateway import own_machine


@pytest.mark.parametrize("fault", ["write-error", "control"])
def test_keys_survive_a_write_error_and_a_power_cut(drive, new_cluster, new_gateway, fault):
    cluster = new_cluster()
    home = drive.root / "member"
    shutil.move(own_machine(cluster, "member"), home)
    subprocess.run(["sync", "--file-system", drive.root], check=True)
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", directory=home)

    def settle(key):
        reply = wait_until(f"{key} has an answer", lambda: (told := gateway.pay(key, 0, 1, 1)).code != 202
                           and not told.body.get("type", "").endswith("unavailable") and told)
        assert reply.body["status"] == "settled", reply.body

    # Enough for SQLite to begin its log again. A write that makes a file longer would fail the whole file system.
    keys = [f"before-{number}" for number in range(200)]
    for key in keys:
        settle(key)
    subprocess.run(["sync", "--file-system", drive.root], check=True)
    if fault == "write-error":
        drive.fail_writes(True)
        with suppress(ConnectionError, http.client.HTTPException):
            gateway.pay("rent", 0, 1, 1)
        gateway.process.wait(PATIENCE_S)
        drive.fail_writes(False)
    gateway.kill()

    gateway.start()
    for key in ("rent", "water"):
        settle(key)
    drive.cut_power(gateway.kill)
    gateway.start()
    for key in ("water", "rent", keys[-1], "new"):
        settle(key)
    assert gateway.balance(0) == cluster.shape.opening_balance - len(keys) - 3
