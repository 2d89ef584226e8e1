"""The alarms whose trouble takes real processes to make. test_culprits.py has those about slowness."""

import re
import subprocess
from contextlib import contextmanager

import pytest

from harness import paused, wait_until
from harness.alarms import begins_and_ends

pytestmark = pytest.mark.soak

SEAT = 1


@contextmanager
def restarted(cluster):
    cluster.down()
    yield
    cluster.up()
    wait_until("every agent reports", lambda: all(host.get("agent_pid") for host in cluster.seat(SEAT)["hosts"]))


def set_for_agents(cluster, key, value):
    for file in (cluster.dir / "hosts").glob("*/agent.toml"):
        text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", file.read_text())
        assert count == 1
        file.write_text(text)


def test_warden_silent(cluster):
    with begins_and_ends("warden_silent", cluster, SEAT, paused([cluster.warden(SEAT)])) as detail:
        assert "does not answer" in detail


def test_open_network(cluster):
    @contextmanager
    def unrestricted():
        with restarted(cluster):
            set_for_agents(cluster, "restrict_network", "false")
        yield
        with restarted(cluster):
            set_for_agents(cluster, "restrict_network", "true")

    with begins_and_ends("open_network", cluster, SEAT, unrestricted()) as detail:
        assert f"seat{SEAT}-" in detail


@pytest.mark.usefixtures("mounts")
def test_no_sandbox(new_cluster):
    cluster = new_cluster(allow_no_sandbox=True)

    @contextmanager
    def broken_bubblewrap():
        """In the test's own namespace of mounts."""
        with restarted(cluster):
            subprocess.run(["mount", "--bind", "/usr/bin/false", "/usr/bin/bwrap"], check=True)
        yield
        with restarted(cluster):
            subprocess.run(["umount", "--lazy", "/usr/bin/bwrap"], check=True)

    with begins_and_ends("no_sandbox", cluster, SEAT, broken_bubblewrap()) as detail:
        assert f"seat{SEAT}-" in detail


def test_forbidden_address(new_cluster):
    cluster = new_cluster(drill=True)

    @contextmanager
    def scanning():
        cluster.run("attack", "--seat", SEAT, "scan-network")
        yield
        cluster.rebuild(SEAT)

    with begins_and_ends("forbidden_address", cluster, SEAT, scanning(), ends_within_s=12 * 60) as detail:
        assert f"seat{SEAT}-" in detail
