"""A replica that is resumed after a passing write error must not take the frame whose sync failed for durable.

The error and the power cut are real: the replicas' disks are one ext4 on a loop device."""

import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness import KEELHOLD, wait_until
from harness.processes import families


def log_of(seat):
    return max(Path(seat["data_dir"]).glob("log-*"))


def blocks_in(log):
    """How many LoggedBlock records it has: see src/storage/log_format.hpp."""
    count = offset = 0
    while log[offset:offset + 8] == log[:8]:
        at, offset = offset + 52, offset + 52 + struct.unpack_from("<I", log, offset + 16)[0]
        while at < offset:
            count += log[at + 4] == 2
            at += 4 + struct.unpack_from("<I", log, at)[0]
    return count


@pytest.mark.parametrize("fault", ["write-error", "control"])
def test_saved_transfers_survive_a_write_error_and_a_power_cut(drive, new_cluster, new_gateway, request, fault):
    cluster = new_cluster()
    cluster.down()
    for home in cluster.dir.glob("hosts/seat*-replica*"):
        (home / "disks").mkdir(exist_ok=True)
        shutil.move(home / "disks", drive.root / home.name)
        (home / "disks").symlink_to(drive.root / home.name)
    subprocess.run(["sync", "--file-system", drive.root], check=True)
    cluster.up()
    gateway = new_gateway(cluster)
    paid = 0

    def pay():
        nonlocal paid
        paid += 1
        return gateway.send("POST", "/v1/transfers", '{"debit": "0", "credit": "1", "amount": "1"}',
                            {"Content-Type": "application/json", "Idempotency-Key": f"key-{paid}"})

    def fail_one_write():
        """The record of a block is written 10 ms after its answer. False if the error came too late for that."""
        wait_until("no rebuild is under way", lambda: all(
            seat["voting"] and seat["rebuilds"] > 0 and not seat["kept"] and not seat["rebuild"] for seat in cluster.seats()))
        subprocess.run(["sync", "--file-system", drive.root], check=True)
        replicas = [cluster.replica(seat) for seat in range(4)]
        # A rebuild would copy the block within seconds, and the cut has to come first. This only makes that certain.
        spares = families(host["agent_pid"] for seat in cluster.seats() for host in seat["hosts"]
                          if host["role"] == "replica" and host["host"] != seat["host"])
        # Their witnesses go on, or no replica could vote.
        spares = [process for process in spares if "\0witness\0" not in process.command()]
        assert pay().body["status"] == "settled"
        time.sleep(0.2)
        written = [log_of(seat).read_bytes() for seat in cluster.seats()]
        logs = [log_of(seat) for seat in cluster.seats()]
        reply = pay()
        for replica in replicas:
            os.kill(replica.pid, signal.SIGSTOP)
        assert reply.body["status"] == "settled"
        in_time = sum(blocks_in(log.read_bytes()) == blocks_in(old) for log, old in zip(logs, written)) >= 3
        for process in spares if in_time else ():
            process.pause()
        drive.fail_writes(in_time and fault == "write-error")
        for replica in replicas:
            replica.kill() if in_time and fault == "control" else replica.resume()
        deadline = time.monotonic() + 1
        while in_time and time.monotonic() < deadline and any(replica.alive() for replica in replicas):
            time.sleep(0.01)
        drive.fail_writes(False)
        return in_time

    wait_until("the error has met that write", fail_one_write)
    # The disk is sound again, and the wardens resume their replicas.
    for _ in range(10):
        assert pay().body["status"] == "settled"
    cluster.kill_everything()
    drive.cut_power()

    supervisor = subprocess.Popen([KEELHOLD, "supervise", "--dir", cluster.dir], stderr=subprocess.DEVNULL)
    request.addfinalizer(lambda: (supervisor.terminate(), supervisor.wait()))
    said = cluster.json("balance", 1, "--timeout", 60, check=False)
    assert said.get("balance") == cluster.shape.opening_balance + paid, said
