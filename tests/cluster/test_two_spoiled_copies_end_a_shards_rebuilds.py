"""Code in both copies of a vault shard fills their disks with junk, so that neither can run again."""

import shutil
import subprocess
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Process, paused, wait_until
from harness.drive import own_mounts
from harness.rebuilds import SHORT_PERIOD

SEAT = 1


@pytest.fixture
def mounts():
    with ExitStack() as stack:
        try:
            stack.enter_context(own_mounts())
        except PermissionError:
            pytest.skip("needs the right to make a mount namespace")
        yield


def move_to_a_file_system_of_its_own(drive, request, size="64m"):
    before = Path(tempfile.mkdtemp(dir=request.getfixturevalue("tmp_path"))) / "before"
    drive.mkdir(exist_ok=True)
    shutil.move(drive, before)
    drive.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", drive]).returncode != 0:
        pytest.skip("needs the right to mount a tmpfs")
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", drive], check=True))
    shutil.copytree(before, drive, symlinks=True, dirs_exist_ok=True)


def spoil(copy):
    """As code in the vault's sandbox can, which then exits."""
    disk, process = Path(copy["data_dir"]), Process.of(copy["pid"])
    with paused([process]):
        for file in disk.iterdir():
            file.unlink()
        with suppress(OSError), (disk / "junk").open("wb", buffering=0) as junk:
            while True:
                junk.write(bytes(1 << 20))
        process.kill()
    return disk / "junk"


# An agent measures the room in its home, so it does not see that `disks` alone is full.
@pytest.mark.parametrize("spoiled,mounted", [
    pytest.param(1, "disks", id="control-the-old-copy"),
    pytest.param(2, "disks", id="both-copies"),
    pytest.param(2, ".", id="both-copies-and-the-agents-see-it", marks=pytest.mark.soak)])
def test_a_shard_is_rebuilt_whatever_was_left_on_its_disks(mounts, new_cluster, request, spoiled, mounted):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, history="10MB", copy_rate="1MB", segment_bits=10)
    cluster.down()
    for host in list(cluster.dir.glob(f"hosts/seat{SEAT}-vault*")):
        move_to_a_file_system_of_its_own(host / mounted, request)
    cluster.up()

    def both_copies():
        copies = [copy for copy in cluster.seat(SEAT)["shards"] if copy["shard"] == 0 and copy["pid"]]
        return copies if len(copies) == 2 else None

    left = [spoil(copy) for copy in wait_until("the shard is being copied", both_copies)[:spoiled]]
    try:
        wait_until("those disks are wiped, and the seat's history is complete",
                   lambda: not any(file.exists() for file in left) and cluster.seat(SEAT)["history_complete"])
    finally:
        seat = cluster.seat(SEAT)
        print(seat["window_of_vulnerability_s"], seat["shard_rebuilds"], seat["alarms"])


@pytest.mark.soak
def test_junk_on_every_vault_host_is_wiped(mounts, new_cluster, request):
    cluster = new_cluster(rebuild_period="20s", history="6MB", shard_size="4MB", segment_bits=10)
    cluster.down()
    for host in list(cluster.dir.glob(f"hosts/seat{SEAT}-vault*")):
        move_to_a_file_system_of_its_own(host, request)
    cluster.up()

    def one_on_each():
        seat = cluster.seat(SEAT)
        copies = seat["shards"]
        by_host = {copy["host"]: copy for copy in copies}
        is_settled = len({copy["shard"] for copy in copies}) == len(copies) and all(copy["pid"] for copy in copies)
        return list(by_host.values()) if is_settled and seat["history_complete"] and len(by_host) == 2 else None

    left = [spoil(copy) for copy in wait_until("each host has a shard", one_on_each)]
    wait_until("the junk is wiped, and the seat's history is complete",
               lambda: not any(file.exists() for file in left) and cluster.seat(SEAT)["history_complete"], patience_s=200)
