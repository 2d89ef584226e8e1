"""W18: `down` succeeds only if nothing runs, and stops even a cluster that must not be used."""

import os
import subprocess

import pytest

from harness import KEELHOLD
from harness.machines import admin

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
@pytest.mark.parametrize("user", [0, NOBODY], ids=["control", "without_sudo"])
def test_down_succeeds_only_if_nothing_runs(cluster, scratch, user):
    for folder in scratch, cluster.home:
        folder.chmod(0o755)
    with open(KEELHOLD) as program:  # the build may lie where that user cannot look
        said = subprocess.run([f"/proc/self/fd/{program.fileno()}", "down", "--dir", cluster.dir], user=user,
                              pass_fds=[program.fileno()], capture_output=True, text=True)
    assert said.returncode != 0 or not cluster.processes(), said.stdout


@pytest.mark.parametrize("state", ["control", "withdrawn", "damaged"])
def test_down_stops_a_cluster_that_must_not_be_used(cluster, scratch, state):
    if state == "withdrawn":
        motion = scratch / "withdrawal.motion"
        admin("withdraw", cluster.dir / "founding.motion", "--dir", cluster.dir, "--propose", motion)
        for operator in 0, 1:
            admin("sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")
        admin("submit", motion, "--dir", cluster.dir)
    if state == "damaged":
        (cluster.dir / "wardens" / "seat2" / "warden.toml").write_text("")
    said = cluster.run("down", check=False)
    assert not cluster.processes(), said.stderr


def test_down_ends_a_sandbox_that_its_agent_left_behind_and_nobody_else(cluster, request):
    """R70. Bubblewrap's child waits for ever, with its disk's lock, if its parent is killed at the wrong moment."""
    lock = cluster.seat(0)["data_dir"] + ".lock"
    cluster.down()

    def holder(steps):
        process = subprocess.Popen(["sh", "-ec", f'exec 4<"$0"; {steps}; echo; exec sleep 600', lock], stdout=subprocess.PIPE)
        request.addfinalizer(lambda: (process.kill(), process.communicate()))
        assert process.stdout.readline()
        return process

    orphan, reader = holder("flock 4"), holder("true")
    cluster.down()
    assert orphan.poll() is not None and reader.poll() is None
