"""What earlier releases stored, unpacked so that it can run. The READMEs of tests/fixtures describe each."""

import hashlib
import json
import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

from .cluster import Cluster
from .programs import KEELHOLD, ROOT, keelhold, run
from .trace import Shape
from .waiting import PATIENCE_S, wait_until

FOLDERS = {number: ROOT / "tests" / "fixtures" / f"format-{number}" for number in (1, 2)}
FORMAT_1 = ["stopped", "killed", "recovered", "recovered-never-started", "never-started", "seven-seats", "many-machines"]
FORMAT_2 = ["2-stopped", "2-killed", "2-recovered", "2-upgraded", "2-upgraded-never-started", "2-many-machines",
            "2-upgraded-many-machines"]
NAMES = FORMAT_1 + FORMAT_2
SHAPE = Shape(accounts=24, gateways=16, institutions=4, opening_balance=100_000)
COMMITS = {1: "607c68a6", 2: "2f7ca2cf"}


def format_of(name):
    return 2 if name in FORMAT_2 else 1


def archive_of(name):
    return FOLDERS[format_of(name)] / f"{name.removeprefix('2-')}.tar.xz"


def release_at(commit):
    """That release's program, if KEELHOLD_RELEASE names the directory that scripts/build-releases filled."""
    releases = os.environ.get("KEELHOLD_RELEASE")
    return releases and Path(releases).resolve() / commit / "build" / "bin" / "keelhold"


def release_of(name):
    """The program that wrote the fixture."""
    return release_at(COMMITS[format_of(name)])


def needs_release(test):
    return pytest.mark.soak(pytest.mark.skipif(not release_of("stopped"), reason="`make soak` sets KEELHOLD_RELEASE")(test))


class Fixture:
    """A genesis file fixes its addresses, so start one only in a network of the test's own."""

    def __init__(self, name, home):
        self.name, self.home, self.format, self.release = name, home, format_of(name), release_of(name)
        with tarfile.open(archive_of(name)) as archive:
            archive.extractall(home)
        self.answers = json.loads((home / "answers" / "answers.json").read_text())
        self.journal = (home / "answers" / "journal.csv").read_text().splitlines()
        self.cluster = Cluster(home, SHAPE, replicas=7 if name == "seven-seats" else 4)
        self.dir = self.cluster.dir
        self.machines = sorted(path for path in home.glob("machines/*") if path.is_dir())
        self._running = {}

    def restore_images(self):
        """The archive leaves the release's programs out, and no later build has their digests. So this approves anew."""
        def admin(*words):
            run(self.release, ["admin", *words, "--dir", self.dir], check=True)

        motion = self.home / "restored-images.motion"
        admin("approve-images", "--images", self.release.parents[1] / "images", "--propose", motion)
        for operator in 0, 1:
            admin("sign", motion, "--key",
                  self.home / f"operator{operator}/key" if self.machines else self.dir / f"keys/operator-{operator}")
        admin("submit", motion)
        for machine in self.machines:
            shutil.rmtree(machine / "images")
            shutil.copytree(self.dir / "images", machine / "images", copy_function=os.link)

    def survivors(self, seats=range(4)):
        """The flags that name, on many machines, these seats' replicas' disks and witnesses, and all vaults' history."""
        patterns = ["replica*/hosts/*/disks", *(["*/hosts/*/witness"] if self.format == 2 else [])]
        vaults = self.home.glob("machines/*-vault*/" + ("hosts/*/disks" if self.format == 1 else "stores/*"))
        return [*(word for seat in seats for pattern in patterns
                  for folder in sorted(self.home.glob(f"machines/seat{seat}-{pattern}"))
                  for word in ("--survivor", f"{seat}={folder}")),
                *(word for folder in sorted(vaults) for word in ("--vault", folder))]

    def propose(self, *flags, seats=range(4)):
        """For `many-machines`: returns the handout, once two operators have checked and signed its motion."""
        handout, office = self.home / "handout", ["upgrade", "--dir", self.dir, *self.survivors(seats), *flags]
        assert json.loads(keelhold(*office, "--into", handout, "--json").stdout)["outcome"] == "proposed"
        for operator in 0, 2:
            keelhold(*office, "--examine", "--motion", handout / "upgrade.motion")
            keelhold("admin", "sign", handout / "upgrade.motion", "--key", self.home / f"operator{operator}" / "key",
                     "--dir", self.dir)
        return handout

    def apply(self, machine, handout):
        """In format 1, a seat's first vault host is shown the other's disks."""
        other = self.home.glob(f"machines/{machine.name.replace('vault0', 'vault1')}/hosts/*/disks")
        vaults = [word for disks in other for word in ("--vault", disks)] if machine.name.endswith("vault0") and self.format == 1 else []
        keelhold("upgrade", "--dir", machine, "--from", handout, *vaults)

    def upgrade(self, *flags):
        """As docs/operator/upgrading.md says. Returns what the command said in the office."""
        if self.machines:
            flags = "--from", self.propose(*flags)
        for machine in self.machines:
            self.apply(machine, flags[1])
        return self.cluster.json("upgrade", *flags)

    def start(self, program=KEELHOLD, without=()):
        """Returns once every seat votes, but for those of `many-machines` that it is to go `without`."""
        if not self.machines:
            run(program, ["up", "--dir", self.dir, "--detach"], check=True)
        for machine in self.machines:
            if int(machine.name[4]) not in without:
                self.start_machine(machine, program)
        if without:
            self.cluster.confirm_disks_when_asked(absent=without)
        self.wait_until_whole(program, without)

    def wait_until_whole(self, program=KEELHOLD, without=()):
        def is_whole():
            status = json.loads(run(program, ["status", "--dir", self.dir, "--json"], check=False).stdout)
            return all(seat["voting"] and seat["history_complete"]
                       for seat in status.get("seats", [{"seat": None, "voting": False}])
                       if seat["seat"] not in without)

        wait_until("every seat is whole", is_whole)

    def start_machine(self, machine, program=KEELHOLD):
        kind, config = self.service_of(machine)
        with machine.with_suffix(".log").open("a") as log:
            self._running[machine.name] = subprocess.Popen([program, kind, "--config", config], stderr=log)

    def replace_machine(self, name, directory):
        self._running[name].kill()
        self._running[name].wait()
        machine = self.home / "machines" / name
        machine.rename(self.home / f"replaced-{name}")
        self.start_machine(directory.rename(machine))

    @staticmethod
    def service_of(machine):
        """The command that a machine of `many-machines` runs, and its configuration."""
        if "-" in machine.name:
            return "agent", machine / "hosts" / machine.name / "agent.toml"
        return "warden", machine / "wardens" / machine.name / "warden.toml"

    def stop(self):
        """As a crash does."""
        for process in self._running.values():
            process.kill()
        while self._running:
            self._running.popitem()[1].wait()
        self.cluster.destroy()

    def check_serves_as_before(self):
        """After an upgrade and a start, and before any payment. Returns the rows of the export."""
        export = self.home / "export"
        audit = self.cluster.json("audit", "--export", export)
        end = self.answers["examine"]["entries"]
        rows = export.read_text().splitlines()
        assert rows == [row for row in self.journal if int(row.split(",")[0]) < end]
        assert int(audit["money"]) == self.answers["audit"]["money"]
        # The release went on to execute more of `killed`, so its balances are worked out from its journal.
        later = [row.split(",") for row in self.journal[len(rows):] if row.endswith(",ok")]
        for account, was in self.answers["balances"].items():
            moved = sum(int(row[5]) * ((row[4] == account) - (row[3] == account)) for row in later)
            said = self.cluster.json("balance", account, "--gateway", was["gateway"], "--timeout", PATIENCE_S)
            assert int(said["balance"]) == int(was["balance"]) - moved, account
        return rows

    def contents(self):
        """Every name, with its mode and the digest of its bytes, to show that nothing has changed."""
        return {str(path.relative_to(self.home)):
                (path.lstat().st_mode, path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest())
                for path in self.home.rglob("*")}
