"""keelhold-container, as the agent's user and from a directory that is closed to it, as sudo leaves it."""

import itertools
import os
import subprocess

import pytest
from harness import KEELHOLD, PATIENCE_S
from harness.drive import Drive
from harness.machines import admin

USER = 65534
NAME = "seat0-replica0"
FILES = {"genesis": "the genesis file", "images/list": "a list", f"hosts/{NAME}/agent.toml": "a configuration"}


class Machine:
    """The home is a link to a volume of its own."""

    def __init__(self, scratch, drive):
        self.scratch, self.drive, self.volume, self.root = scratch, drive, drive.root, scratch / "root"
        scratch.chmod(0o755)
        for folder in scratch / "bin", self.root / "hosts":
            folder.mkdir(parents=True, exist_ok=True)
        (scratch / "closed").mkdir(0o700)
        (self.root / "hosts" / NAME).symlink_to(self.volume)
        for name, text in FILES.items():
            (scratch / "files" / name).parent.mkdir(parents=True, exist_ok=True)
            (scratch / "files" / name).write_text(text)
        # The checkout may be closed to other users.
        subprocess.run(["mount", "--bind", KEELHOLD.parent, scratch / "bin"], check=True)
        subprocess.run(["chown", "-R", str(USER), self.root], check=True)
        os.chown(self.volume, USER, USER)

    def as_user(self, *words, **environment):
        command = ["setpriv", "--reuid", USER, "--regid", USER, "--clear-groups", *words]
        return subprocess.run(list(map(str, command)), cwd=self.scratch / "closed", start_new_session=True, text=True,
                              env={"PATH": os.environ["PATH"], **environment}, capture_output=True, timeout=PATIENCE_S)

    def replace(self, **environment):
        return self.as_user(self.scratch / "bin/keelhold-container", NAME, "replica", "127.0.0.1", self.scratch / "files",
                            KEELHOLD_CONTAINERS=self.root, **environment)

    def intrude(self, folder):
        script = f"cd {folder} && mkdir -p left/deep && touch left/deep/tool .hidden && ln -s {self.root} out && chmod 0 left && sync -f ."
        assert self.as_user("sh", "-c", script).returncode == 0

    def contents(self):
        return {str(path.relative_to(self.volume)) for path in self.volume.rglob("*")} - {"lost+found"}

    def key(self):
        return (self.volume / "key").exists() and admin("show", self.volume / "key")["public_key"]

    def assert_is_new(self, *mount_points):
        assert self.contents() == {"agent.toml", "key", *mount_points}
        assert {name: (self.root / name).read_text() for name in FILES} == FILES


@pytest.fixture
def machine(scratch, mounts):
    """In memory, since its thousand syncs would wait for every other test's writes."""
    subprocess.run(["mount", "-t", "tmpfs", "none", scratch], check=True)
    try:
        drive = Drive(scratch, 64 << 20)
        if not drive.mount():
            pytest.skip("needs the right to mount a loop device")
        yield Machine(scratch, drive)
    finally:
        subprocess.run(["umount", "--lazy", scratch], check=True)


# Mounting is slow beside other tests' sandboxes.
@pytest.mark.parametrize("steps_per_cut", [16, pytest.param(1, marks=pytest.mark.soak)])
def test_a_host_has_a_key_only_while_it_is_whole_wherever_it_is_killed_or_the_power_fails(machine, steps_per_cut):
    counter, trap = machine.root / "steps", machine.scratch / "trap"
    assert machine.replace().returncode == 0
    for step in itertools.count(1):
        old = machine.key()
        machine.intrude(machine.volume)
        used = machine.contents()
        counter.unlink(missing_ok=True)
        # Before each command, in subshells too. The program has a process group of its own.
        trap.write_text(f"set -T; trap 'echo >>{counter}; mapfile steps <{counter}; (( ${{#steps[@]}} < {step} )) || kill -KILL 0' DEBUG")
        done = machine.replace(BASH_ENV=trap)
        if done.returncode == 0 or step % steps_per_cut == 0:
            machine.drive.cut_power()
        if done.returncode == 0:
            break
        assert done.returncode == -9, done.stderr
        assert not machine.key() or (machine.key() == old and machine.contents() == used), f"at step {step}"
        done = machine.replace()
        assert done.returncode == 0, done.stderr
        machine.assert_is_new()
    assert step > 20 and old != machine.key() == done.stdout.split()[-1]
    machine.assert_is_new()


def test_volumes_inside_a_home_are_emptied_and_stay(machine):
    inner = machine.volume / "disks" / "0"
    machine.as_user("mkdir", "-p", inner)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"uid={USER}", "none", inner], check=True)
    machine.intrude(inner)
    machine.as_user("mv", machine.volume / "lost+found", machine.volume / "witness")
    done = machine.replace()
    assert done.returncode == 0, done.stderr
    machine.assert_is_new("disks", "disks/0")


def test_no_key_is_made_for_a_home_that_cannot_be_emptied(machine):
    assert machine.replace().returncode == 0
    (machine.volume / "roots").mkdir()
    (machine.volume / "roots" / "tool").touch()
    done = machine.replace()
    assert done.returncode == 1 and "which still has" in done.stderr
    assert not machine.key()
