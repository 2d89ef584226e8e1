"""A file with a good checksum that does not decode stops its program, which says so and changes nothing."""

import hashlib
import struct
import subprocess
from pathlib import Path

from harness import KEELHOLD, PATIENCE_S, disks, keelhold, wait_until

SAYS = "is from another release"
SECTOR = 4096


def add_a_field(file):
    """To a mirrored file, as a later release would. Returns what the file held."""
    before = file.read_bytes()
    (length,) = struct.unpack_from("<I", before, 32)
    contents = before[36:36 + length] + b"\1"
    copy = hashlib.sha256(contents).digest() + struct.pack("<I", len(contents)) + contents
    file.write_bytes(2 * (copy + bytes(-len(copy) % SECTOR)))
    return before


def test_agents_and_wardens_stop_and_leave_their_files(cluster):
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.down()
    host, warden = cluster.dir / "hosts" / "seat0-replica0", cluster.dir / "wardens" / "seat0"
    for program, file in [("agent", host / "warden-record"), ("agent", host / "warden"), ("agent", host / "approved"),
                          ("warden", warden / "state")]:
        original = add_a_field(file)
        before = disks.contents_under(file.parent)
        ended = keelhold(program, "--config", file.parent / f"{program}.toml", check=False, timeout_s=PATIENCE_S)
        assert ended.returncode == 1 and f"`{file.name}` {SAYS}" in ended.stderr
        assert disks.contents_under(file.parent) == before
        file.write_bytes(original)
    cluster.up()
    cluster.verify()


def test_replicas_stop_and_the_right_release_has_lost_nothing(cluster):
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    all_disks = [Path(seat["data_dir"]) for seat in cluster.seats()]
    cluster.kill_everything()
    for leftover in [file for disk in all_disks for file in disk.glob("*.partial")]:
        leftover.unlink()
    originals = [add_a_field(disk / "lease") for disk in all_disks]
    before = [disks.contents_under(disk) for disk in all_disks]
    with subprocess.Popen([KEELHOLD, "supervise", "--dir", cluster.dir], stderr=subprocess.DEVNULL) as supervisor:
        try:
            wait_until("every replica has said so twice", lambda: all(cluster.log(seat).count(SAYS) > 1 for seat in range(4)))
        finally:
            supervisor.terminate()
    cluster.kill_everything()
    assert [disks.contents_under(disk) for disk in all_disks] == before
    for disk, original in zip(all_disks, originals):
        (disk / "lease").write_bytes(original)
    cluster.up()
    assert cluster.json("balance", 1)["balance"] == cluster.shape.opening_balance + 5
    cluster.verify()


def test_one_replica_with_such_a_file_is_rebuilt_under_load(cluster):
    load = cluster.start_load()
    disk = Path(cluster.seat(1)["data_dir"])
    cluster.kill_everything()
    add_a_field(disk / "lease")
    cluster.up_without(1)
    cluster.prove_that_it_votes(1)
    wait_until("the disk is wiped", lambda: disks.is_empty(disk))
    load.finish(all_answered=False)
    cluster.verify()
