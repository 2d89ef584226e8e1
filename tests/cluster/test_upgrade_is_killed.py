"""`upgrade` is killed as it enters a system call that writes, and is run again. It must leave the same files as if it had
not been. In between, no program of this release may start on a half-written state."""

import re
import shutil
import signal
import subprocess
from collections import Counter

import pytest

from harness import KEELHOLD, keelhold
from harness.fixtures import NAMES, RELEASE
from harness.images import small_images
from harness.programs import run

# Not the syncs: a kill there leaves what a kill at the next of these does.
WRITES = ["mkdir", "pwrite64", "fchmod", "renameat", "rename", "unlink", "unlinkat", "rmdir", "linkat"]


class Attempts:
    """Each begins with the directory as it was unpacked."""

    def __init__(self, old, directory, *flags):
        self.old, self.directory = old, directory
        self.command = ["upgrade", "--dir", directory, *flags, "--json"]
        self.unpacked = directory.rename(old.home / "unpacked")

    def run_traced(self, *flags):
        shutil.rmtree(self.directory, ignore_errors=True)
        subprocess.run(["cp", "--archive", "--link", self.unpacked, self.directory], check=True)
        return run("strace", ["-o", self.old.home / "trace", *flags, KEELHOLD, *self.command], check=False)

    def files(self, dated):
        """What depends on the motion's date is compared by its size."""
        def contents(path):
            return path.stat().st_size if path.name in dated and "before-upgrade" not in path.parts else path.read_bytes()

        return {path: (path.stat().st_mode, path.is_file() and contents(path)) for path in self.directory.rglob("*")}

    def kill_at(self, choose, dated=()):
        """strace counts for each thread, and only the first makes the same calls in every run."""
        whole = self.run_traced("-e", "trace=" + ",".join(WRITES))
        assert whole.returncode == 0, whole.stderr
        files = self.files(dated)
        counts = Counter(re.findall(r"^(\w+)\(", (self.old.home / "trace").read_text(), re.MULTILINE))
        assert counts["renameat"] > 5
        for call in WRITES:
            for number in choose(counts[call]):
                killed = self.run_traced("-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}")
                assert killed.returncode == -signal.SIGKILL, (call, number, killed.stderr)
                self.check_fences()
                said = keelhold(*self.command).stdout
                assert said.replace("already_upgraded", "upgraded") == whole.stdout, (call, number)
                assert self.files(dated) == files, (call, number)

    def check_fences(self):
        """A home that either release would run on is wholly that release's."""
        for config in self.directory.glob("*/seat*/*.toml"):
            names = {path.name for path in config.parent.iterdir()}
            if "\nformat" not in "\n" + config.read_text():
                assert {name for name in names if not name.startswith(config.name + ".partial")} == {
                    path.name for path in (self.unpacked / config.parent.relative_to(self.directory)).iterdir()}
            elif config.read_text().startswith("format = 2") and names & {"key", "key.new"}:
                assert "upgraded" in names


def every(count):
    return range(1, count + 1)


def some(count):
    return sorted({1 + index * (count - 1) // 4 for index in range(5)}) if count else []


DATED = {"upgrade.motion", "upgraded", "upgrade", "approved"}


@pytest.mark.parametrize("machine", ["seat0", "seat1-replica0", "seat0-replica1", "seat1-vault0"])
def test_a_machine_is_killed_at_each_write(network, old_cluster, machine):
    old = old_cluster("many-machines")
    handout = old.propose("--images", small_images(old.home / "small", "v"))
    Attempts(old, old.home / "machines" / machine, "--from", handout).kill_at(every)


def kill_a_whole_cluster(old, choose):
    Attempts(old, old.dir, "--images", small_images(old.home / "small", "v")).kill_at(choose, DATED)


@pytest.mark.parametrize("name", ["stopped", "never-started"])
def test_a_whole_cluster_is_killed_at_some_writes(network, old_cluster, name):
    kill_a_whole_cluster(old_cluster(name), some)


@pytest.mark.soak
@pytest.mark.parametrize("name", [name for name in NAMES if name != "many-machines"])
def test_a_whole_cluster_is_killed_at_each_write(network, old_cluster, name):
    kill_a_whole_cluster(old_cluster(name), every)


def test_it_serves_after_being_killed_again_and_again(network, old_cluster):
    old = old_cluster("killed")
    command = ["-e", "trace=rename", "-e", "inject=rename:signal=KILL:when=11", KEELHOLD, "upgrade", "--dir", old.dir]
    kills = 0
    while run("strace", ["-o", old.home / "trace", *command], check=False).returncode == -signal.SIGKILL:
        kills += 1
        assert "`keelhold upgrade`" in old.cluster.run("up", "--detach", check=False).stderr
        if RELEASE:
            assert "no setting named format" in run(RELEASE, ["up", "--dir", old.dir, "--detach"], check=False).stderr
    assert kills > 5
    old.start()
    old.check_serves_as_before()
