"""Wrong clocks. No process lets its time go back, so it must end when the system's clock does."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import KEELHOLD, PATIENCE_S, Process, holds_for, paused, wait_until
from harness.programs import BUILD, keelhold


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


def test_a_warden_whose_clock_is_wrong_is_named_and_signs_nothing_until_it_is_mended(cluster, scratch, request):
    def alarms():
        return {(seat["seat"], alarm["detail"]) for seat in cluster.seats() for alarm in seat["alarms"]
                if alarm["name"] == "clock_wrong"}

    trigger = scratch / "set-back"
    trigger.touch()
    preload = {"LD_PRELOAD": str(BUILD / "tests" / "libset_back.so"), "SET_BACK_FILE": str(trigger)}
    right, before = cluster.warden(2), cluster.seat(2)["incarnation"]
    supervisor = Process.of(int(Path(f"/proc/{right.pid}/stat").read_text().rsplit(")", 1)[1].split()[1]))
    with paused([supervisor]):
        right.kill()
        wait_until("the warden is gone", lambda: not right.alive())
        wrong = subprocess.Popen([KEELHOLD, "warden", "--config", cluster.dir / "wardens/seat2/warden.toml"],
                                 env=os.environ | preload)
        request.addfinalizer(lambda: (wrong.kill(), wrong.wait()))
        wait_until("the alarm names that clock",
                   lambda: alarms() == {(2, "the clock of seat 2's warden is 3600 s behind the other wardens'")})
        cluster.run("rebuild", "--seat", 2)
        cluster.rebuild(1)
        assert cluster.seat(2)["incarnation"] == before
        trigger.unlink()
        wait_until("the seat is rebuilt", lambda: cluster.seat(2)["incarnation"] > before and not alarms())
    cluster.verify()


def test_the_operators_set_the_ledgers_time_back_and_the_audit_accepts_it(cluster):
    def date_of_a_transfer():
        assert cluster.transfer(0, 1, 1)["outcome"] == "ok"
        return re.search(r"(\d{4})-\d\d-\d\dT", cluster.run("statement", 0, "--count", 1).stdout)[1]

    keelhold("admin", "set-time", "--dir", cluster.dir, "--not-before", "2100-01-01")
    assert date_of_a_transfer() == "2100"
    cluster.rebuild(0)
    cluster.rebuild(0)
    assert "ledger_time_ahead" in [alarm["name"] for alarm in cluster.seat(0)["alarms"]]

    assert "ENDS EVERY OPEN HOLD" in keelhold("admin", "set-time", "--dir", cluster.dir).stdout
    assert date_of_a_transfer() < "2100"
    cluster.verify()
