"""`upgrade` is killed as it enters a system call that writes, and is run again. It must leave the same files as if it had
not been. In between, no program of this release may start on a half-written state."""

import re
import shutil
import signal
import subprocess
import time
from collections import Counter

import pytest

from harness import KEELHOLD
from harness.fixtures import NAMES
from harness.images import small_images
from harness.programs import BUILD, run

# Not the syncs: a kill there leaves what a kill at the next of these does.
WRITES = ["mkdir", "pwrite64", "fchmod", "renameat", "rename", "unlink", "unlinkat", "rmdir", "linkat"]


def at_date(date):
    return [f"LD_PRELOAD={BUILD / 'tests' / 'libset_back.so'}", f"STOPPED_AT={date}"] if date else []


class Attempts:
    """Each begins with the directory as it was unpacked."""

    def __init__(self, old, directory, *flags):
        self.old, self.directory = old, directory
        self.command = ["upgrade", "--dir", directory, *flags, "--json"]
        self.unpacked = directory.rename(old.home / "unpacked")

    def run_traced(self, date, *flags):
        shutil.rmtree(self.directory, ignore_errors=True)
        subprocess.run(["cp", "--archive", "--link", self.unpacked, self.directory], check=True)
        flags += tuple(f"--env={variable}" for variable in at_date(date))
        return run("strace", ["-o", self.old.home / "trace", *flags, KEELHOLD, *self.command], check=False)

    def files(self):
        return {path: (path.stat().st_mode, path.is_file() and path.read_bytes()) for path in self.directory.rglob("*")}

    def kill_at(self, choose, dates=(None,)):
        """The killed run has the first of the dates, and the next run the last. All files must be those of one date.
        strace counts for each thread, and only the first makes the same calls in every run."""
        wanted = []
        for date in dates:
            whole = self.run_traced(date, "-e", "trace=" + ",".join(WRITES))
            assert whole.returncode == 0, whole.stderr
            assert not date or len({path.read_bytes() for path in self.directory.glob("hosts/*/disks/*/checkpoint-*")}) <= 1
            wanted.append(self.files())
        counts = Counter(re.findall(r"^(\w+)\(", (self.old.home / "trace").read_text(), re.MULTILINE))
        assert counts["renameat"] > 5
        for call in WRITES:
            for number in choose(counts[call]):
                killed = self.run_traced(dates[0], "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}")
                assert killed.returncode == -signal.SIGKILL, (call, number, killed.stderr)
                self.check_fences()
                said = run("env", [*at_date(dates[-1]), KEELHOLD, *self.command], check=True).stdout
                assert said.replace("already_upgraded", "upgraded") == whole.stdout, (call, number)
                found = self.files().items()
                assert not min(({path for path, _ in found ^ files.items()} for files in wanted), key=len), (call, number)

    def check_fences(self):
        """A home that either release would run on is wholly that release's."""
        for config in self.directory.glob("*/seat*/*.toml"):
            names = {path.name for path in config.parent.iterdir()}
            if config.read_text() == (self.unpacked / config.relative_to(self.directory)).read_text():
                assert {name for name in names if not name.startswith(config.name + ".partial")} == {
                    path.name for path in (self.unpacked / config.parent.relative_to(self.directory)).iterdir()}
            elif config.read_text().startswith("format = 3") and names & {"key", "key.new"}:
                mark = config.with_name("upgraded")
                earlier = self.unpacked / mark.relative_to(self.directory)
                assert mark.read_bytes() != (earlier.exists() and earlier.read_bytes())


def every(count):
    return range(1, count + 1)


def some(count):
    return sorted({1 + index * (count - 1) // 4 for index in range(5)}) if count else []


@pytest.mark.long
@pytest.mark.parametrize("machine", ["seat0", "seat1-replica0", "seat0-replica1", "seat1-vault0"])
@pytest.mark.parametrize("name", ["many-machines", "2-upgraded-many-machines"])
def test_a_machine_is_killed_at_each_write(network, old_cluster, name, machine):
    old = old_cluster(name)
    handout = old.propose("--images", small_images(old.home / "small", "v"))
    Attempts(old, old.home / "machines" / machine, "--from", handout).kill_at(every)


def kill_a_whole_cluster(old, choose):
    now = int(time.time())
    Attempts(old, old.dir, "--images", small_images(old.home / "small", "v")).kill_at(choose, (now, now + 1))


@pytest.mark.long
@pytest.mark.parametrize("name", ["stopped", "never-started", "2-upgraded"])
def test_a_whole_cluster_is_killed_at_some_writes(network, old_cluster, name):
    kill_a_whole_cluster(old_cluster(name), some)


@pytest.mark.soak
@pytest.mark.parametrize("name", [name for name in NAMES if not name.endswith("many-machines")])
def test_a_whole_cluster_is_killed_at_each_write(network, old_cluster, name):
    kill_a_whole_cluster(old_cluster(name), every)


@pytest.mark.parametrize("name", ["killed", "2-killed"])
def test_it_serves_after_being_killed_again_and_again(network, old_cluster, name):
    old = old_cluster(name)
    command = ["-e", "trace=rename", "-e", "inject=rename:signal=KILL:when=11", KEELHOLD, "upgrade", "--dir", old.dir]
    kills = 0
    while run("strace", ["-o", old.home / "trace", *command], check=False).returncode == -signal.SIGKILL:
        kills += 1
        assert "`keelhold upgrade`" in old.cluster.run("up", "--detach", check=False).stderr
        if old.release:
            refusal = "no setting named format" if old.format == 1 else "`keelhold upgrade`"
            assert refusal in run(old.release, ["up", "--dir", old.dir, "--detach"], check=False).stderr
    assert kills > 5
    old.start()
    old.check_serves_as_before()
