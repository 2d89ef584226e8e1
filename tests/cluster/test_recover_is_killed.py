"""`recover` is killed as it enters a system call that writes, and is run again. It must say and leave the same as if it had not been."""

import ctypes
import itertools
import json
import re
import shutil
import signal
import subprocess
from collections import Counter

import pytest
from harness import KEELHOLD, keelhold
from harness.disks import contents_under
from harness.machines import admin
from harness.stores import lose_disks

# Not the syncs: a kill there leaves what a kill at the next of these does.
WRITES = ["mkdir", "pwrite64", "sendfile", "chmod", "fchmod", "fchmodat", "renameat", "renameat2", "rename", "unlink", "unlinkat", "rmdir", "write"]


def plain_size(path):
    """A checkpoint names the new cluster, whose keys are drawn anew, so it compresses differently in each run."""
    if not path.name.startswith("checkpoint-"):
        return path.stat().st_size
    zstd, rest, pieces = ctypes.CDLL("libzstd.so.1"), path.read_bytes(), []
    room = ctypes.create_string_buffer(1 << 21)
    while (stored := zstd.ZSTD_findFrameCompressedSize(rest, ctypes.c_size_t(len(rest)))) > 0:
        pieces.append(zstd.ZSTD_decompress(room, ctypes.c_size_t(len(room)), rest, ctypes.c_size_t(stored)))
        rest = rest[stored:]
    assert pieces and min(pieces) > 0
    return pieces, len(rest)


class Disaster:
    """Only seat 3 is left, and it lacks a saved transfer. Each run of `recover` can begin from that state."""

    def __init__(self, cluster, place):
        cluster.transfer(0, 1, 5)
        for process in cluster.seat_processes(3):
            process.pause()
        assert cluster.transfer(0, 1, 900, "--timeout", 60)["outcome"] == "ok"
        cluster.kill_everything()
        lose_disks(cluster, 0, 1, 2)
        self.cluster, self.wreck = cluster, cluster.dir.rename(cluster.home / "wreck")
        self.result = cluster.dir if place == "in-place" else cluster.home / "new"
        self.command = ["recover", "--dir", cluster.dir, "--trust-seat", 3, "--json"]
        if place == "into":
            self.command += ["--into", self.result, "--plan", self.wreck / "cluster.toml"]

    def run_traced(self, *flags):
        for directory in self.cluster.dir, self.result:
            shutil.rmtree(directory, ignore_errors=True)
        subprocess.run(["cp", "--archive", "--link", self.wreck, self.cluster.dir], check=True)
        command = ["strace", "-o", self.cluster.home / "trace", *flags, KEELHOLD, *self.command]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=240)

    def files(self):
        return {str(path.relative_to(self.result)): (path.stat().st_mode, path.is_file() and plain_size(path)) for path in self.result.rglob("*")}

    def kill_at(self, calls, choose, in_any_thread=False):
        """strace counts for each thread. Only the first thread makes the same calls in every run."""
        before = contents_under(self.wreck)
        said = json.loads(self.run_traced("-e", "trace=" + ",".join(calls)).stdout)
        assert "NOT known" in "".join(said["text"])
        files = self.files()
        counts = Counter(re.findall(r"^(\w+)\(", (self.cluster.home / "trace").read_text(), re.MULTILINE))
        for call in calls:
            for number in choose(counts[call]):
                killed = self.run_traced(*["-f"] * in_any_thread, "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}")
                if in_any_thread and killed.returncode == 0 and number > counts[call]:
                    break
                assert killed.returncode == -signal.SIGKILL, (call, number, killed.stderr)
                assert json.loads(keelhold(*self.command).stdout) == said, (call, number)
                assert self.files() == files, (call, number)
                assert "NOT known" in "".join(admin("show", self.result / "genesis")["text"]), (call, number)
        assert contents_under(self.wreck) == before, "a survivor's disk was changed"
        if self.result == self.cluster.dir:
            self.cluster.up()
            assert self.cluster.transfer(2, 3, 1)["outcome"] == "ok"


@pytest.mark.parametrize("place", ["in-place", "into"])
def test_recover_is_killed_as_it_puts_the_new_cluster_in_place(new_cluster, place):
    Disaster(new_cluster(doors=0), place).kill_at(["rename", "write"], lambda count: sorted({1, count // 2 + 1, count}))


@pytest.mark.soak
@pytest.mark.parametrize("call", WRITES)
@pytest.mark.parametrize("place", ["in-place", "into"])
def test_recover_is_killed_at_every_write(new_cluster, place, call):
    Disaster(new_cluster(doors=0), place).kill_at([call], lambda count: range(1, count + 1))


@pytest.mark.soak
@pytest.mark.parametrize("place", ["in-place", "into"])
def test_recover_is_killed_while_its_other_threads_copy_the_images(new_cluster, place):
    Disaster(new_cluster(doors=0), place).kill_at(["pwrite64"], lambda _: itertools.count(1), in_any_thread=True)


def test_another_recovery_does_not_pass_for_the_one_that_is_there(new_cluster):
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    into = ["recover", "--into", cluster.home / "new", "--plan", cluster.dir / "cluster.toml"]
    assert cluster.json(*into) == cluster.json(*into)
    assert "other findings" in cluster.run(*into, "--ignore-seat", 0, check=False).stderr
