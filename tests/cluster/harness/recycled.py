"""A deployment with fresh hosts, set up as docs/operator/fresh-hosts.md says, with a network namespace for each machine."""

import os
import shutil
import subprocess
import threading
from pathlib import Path

import pytest

from .machines import join, make_key
from .networked import NetworkedMachines
from .processes import families
from .programs import KEELHOLD
from .waiting import wait_until

CONTAINER = KEELHOLD.with_name("keelhold-container")
HOSTS = ["replica0", "replica1", "replica2", "replica3", "vault0", "door0", "door1", "door2"]
RESTART_S = 0.2


class RecycledMachines(NetworkedMachines):
    """For a network of the test's own. It stands in for systemd, and starts again whatever ends."""

    def __init__(self, home: Path, request: pytest.FixtureRequest) -> None:
        super().__init__(home, request, HOSTS)
        self._commands: dict[str, list] = {}
        self._lock, self._ending = threading.Lock(), threading.Event()

    def start(self, origin: Path) -> None:
        # It takes a second, so that a test can see a host away.
        program = self.home / "make-host"
        program.write_text(f'#!/bin/sh -e\nKEELHOLD_CONTAINERS={self.home}/$1 {CONTAINER} "$@"\nsleep 1\n')
        program.chmod(0o755)
        for part, on in self.on.items():
            machine = self.dir(part)
            join(origin, machine)
            shutil.rmtree(machine / "images")
            shutil.copytree(origin / "images", machine / "images", copy_function=os.link)
            if part.startswith("wardens"):
                config = machine / part / "warden.toml"
                config.write_text(f'recycler_key = "{make_key(machine / "keys" / "recycler")}"\n' + config.read_text())
                self._commands[machine.name] = [*on, KEELHOLD, "warden", "--config", config]
                self._commands[f"{machine.name}-recycler"] = [
                    *on, KEELHOLD, "recycle", "--dir", machine, "--seat", part[-1], "--exec", program]
            elif "vault" in part:
                self._commands[machine.name] = [*on, KEELHOLD, "agent", "--config", machine / part / "agent.toml"]
            else:
                self._commands[machine.name] = [*on, CONTAINER, "--run", machine / part]
        keeper = threading.Thread(target=self._keep_running)
        keeper.start()
        self._request.addfinalizer(lambda: (self._ending.set(), keeper.join(), self.cut_power()))

    def _keep_running(self) -> None:
        while not self._ending.wait(RESTART_S):
            with self._lock:
                for name, command in self._commands.items():
                    if name not in self.running or self.running[name].poll() is not None:
                        with (self.home / f"{name}.log").open("a") as log:
                            self.running[name] = subprocess.Popen(command, stderr=log)

    def cut_power(self) -> None:
        """Freezes all before it kills any. Everything then starts again."""
        with self._lock:
            frozen: set = set()
            while fresh := families([one.pid for one in self.running.values() if one.poll() is None]) - frozen:
                for process in fresh:
                    process.pause()
                frozen |= fresh
            for process in frozen:
                process.kill()
            self.stop()
            wait_until("every process is gone", lambda: not any(process.alive() for process in frozen))
