"""What the release 607c68a6 stored, unpacked so that it can run. tests/fixtures/format-1/README.md describes each."""

import hashlib
import json
import os
import subprocess
import tarfile
from pathlib import Path

from .cluster import Cluster
from .programs import KEELHOLD, ROOT, run
from .trace import Shape
from .waiting import wait_until

FOLDER = ROOT / "tests" / "fixtures" / "format-1"
NAMES = ["stopped", "killed", "recovered", "recovered-never-started", "never-started", "seven-seats", "many-machines"]
SHAPE = Shape(accounts=24, gateways=16, institutions=4, opening_balance=100_000)
# The build directory of 607c68a6, for the tests that run that release itself.
RELEASE_BUILD = Path(build) if (build := os.environ.get("KEELHOLD_RELEASE")) else None
RELEASE = RELEASE_BUILD and RELEASE_BUILD / "bin" / "keelhold"


class Fixture:
    """A genesis file fixes its addresses, so start one only in a network of the test's own."""

    def __init__(self, name, home):
        self.name, self.home = name, home
        with tarfile.open(FOLDER / f"{name}.tar.xz") as archive:
            archive.extractall(home)
        self.answers = json.loads((home / "answers" / "answers.json").read_text())
        self.journal = (home / "answers" / "journal.csv").read_text().splitlines()
        self.cluster = Cluster(home, SHAPE, replicas=7 if name == "seven-seats" else 4)
        self.dir = self.cluster.dir
        self.machines = sorted(path for path in home.glob("machines/*") if path.is_dir())
        self._running = []

    def restore_images(self):
        """Puts back the release's programs, which the archive leaves out. Only the release needs them."""
        written = {}
        for name, (source, suffix) in json.loads((self.home / "answers" / "images.json").read_text()).items():
            path = self.home / name
            path.parent.mkdir(exist_ok=True)
            if (source, suffix) in written:
                path.hardlink_to(written[source, suffix])
                continue
            content = (RELEASE_BUILD / "images" / source).read_bytes() + suffix.encode()
            assert hashlib.sha256(content).hexdigest().startswith(path.parent.name), (
                f"{source} of KEELHOLD_RELEASE is not the build that the fixture approved")
            path.write_bytes(content)
            written[source, suffix] = path

    def start(self, program=KEELHOLD):
        """Returns once every seat votes."""
        if not self.machines:
            run(program, ["up", "--dir", self.dir, "--detach"], check=True)
        for machine in self.machines:
            kind, config = self.service_of(machine)
            with machine.with_suffix(".log").open("a") as log:
                self._running.append(subprocess.Popen([program, kind, "--config", config], stderr=log))

        def is_whole():
            status = json.loads(run(program, ["status", "--dir", self.dir, "--json"], check=False).stdout)
            return all(seat["voting"] and seat["history_complete"] for seat in status.get("seats", [{"voting": False}]))

        wait_until("every seat is whole", is_whole)

    @staticmethod
    def service_of(machine):
        """The command that a machine of `many-machines` runs, and its configuration."""
        if "-" in machine.name:
            return "agent", machine / "hosts" / machine.name / "agent.toml"
        return "warden", machine / "wardens" / machine.name / "warden.toml"

    def stop(self):
        """As a crash does."""
        for process in self._running:
            process.kill()
        while self._running:
            self._running.pop().wait()
        self.cluster.destroy()

    def contents(self):
        """Every name, with its mode and the digest of its bytes, to show that nothing has changed."""
        return {str(path.relative_to(self.home)):
                (path.lstat().st_mode, path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest())
                for path in self.home.rglob("*")}
