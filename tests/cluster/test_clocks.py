"""No process lets its time go back. One that has no lease to end it must end when the system's clock does."""

import os
import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, Process, holds_for, wait_until
from harness.programs import BUILD


@pytest.mark.parametrize("program", ["warden", "agent", "gateway"])
def test_a_program_without_a_lease_ends_when_the_clock_is_set_back(program, cluster, scratch, request):
    cluster.down()
    arguments = {"warden": ["--config", cluster.dir / "wardens/seat0/warden.toml"],
                 "agent": ["--config", cluster.dir / "hosts/seat0-replica0/agent.toml"],
                 "gateway": ["--dir", cluster.dir, "--listen", "127.0.0.1:0", "--timeout", "1"]}[program]
    trigger, log = scratch / "set-back", scratch / f"{program}.log"
    preload = {"LD_PRELOAD": str(BUILD / "tests" / "libset_back.so"), "SET_BACK_FILE": str(trigger)}
    with log.open("w") as output:
        process = subprocess.Popen([KEELHOLD, program, *arguments], env=os.environ | preload, stdout=output, stderr=output)
    request.addfinalizer(lambda: (process.kill(), process.wait()))
    wait_until("it has started", lambda: Process.of(process.pid).listening_addresses())
    holds_for(2, "it runs while the clock is true", lambda: process.poll() is None)

    trigger.touch()
    assert process.wait(PATIENCE_S) != 0
    assert "clock was set back by 3600 s" in log.read_text()
