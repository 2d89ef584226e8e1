"""Trouble of which an operator must be told."""

import shutil
import subprocess
import tomllib
from contextlib import contextmanager

import pytest

from harness import wait_until
from harness.alarms import begins_and_ends
from harness.console import Console
from harness.programs import BUILD
from harness.stores import store_of

pytestmark = pytest.mark.soak


def test_the_metrics_show_that_a_stores_disk_is_filling(move_to_tmpfs, new_cluster):
    cluster = new_cluster()
    cluster.down()
    volume = store_of(cluster, 0).parent
    move_to_tmpfs(volume, "100m")
    room = shutil.disk_usage(volume)
    (volume / "ballast").write_bytes(bytes(room.free - room.total // 20))
    cluster.up()
    cluster.wait_until_whole()
    with Console(cluster) as console:

        def free_bytes():
            samples = console.metrics().items()
            return [value for series, value in samples if "_free_" in series and 'host="seat0-vault' in series]

        told = wait_until("a vault host reports its free room", free_bytes)
    assert min(told) < room.total / 10, f"the store has 5 MB left, and the metrics say {told}"


@contextmanager
def flood(cluster, seat, port_offset):
    """Of the port that is so far from the agent's, on the seat's first host."""
    settings = tomllib.loads((cluster.dir / "wardens" / f"seat{seat}" / "warden.toml").read_text())
    ip, port = settings["host"][0]["agent"].split(":")
    target = f"{ip}:{int(port) + port_offset}"
    with subprocess.Popen([BUILD / "bin" / "keelhold-flood", "15", "2000", "silent", target]) as flooder:
        try:
            yield
        finally:
            flooder.kill()


@pytest.mark.usefixtures("network")
@pytest.mark.parametrize("port_offset", [0, -1], ids=["agent", "witness"])
def test_a_flood_of_a_host_is_named(new_cluster, port_offset):
    cluster = new_cluster()
    with begins_and_ends("connection_flood", cluster, 1, flood(cluster, 1, port_offset)) as detail:
        assert "127.66.0.1 floods seat1-replica0" in detail
