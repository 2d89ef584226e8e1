"""Trouble of which an operator must be told."""

import shutil
import subprocess
import tomllib

import pytest

from harness import PATIENCE_S, wait_until
from harness.console import Console
from harness.known_bug import expect, known_bug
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


def flood_is_named(cluster, seat, port_offset):
    """Floods the port that is so far from the agent's, on the seat's first host."""
    settings = tomllib.loads((cluster.dir / "wardens" / f"seat{seat}" / "warden.toml").read_text())
    ip, port = settings["host"][0]["agent"].split(":")
    command = [BUILD / "bin" / "keelhold-flood", "15", "2000", "silent", f"{ip}:{int(port) + port_offset}"]
    alarms = set()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as flood:

        def has_ended():
            alarms.update(alarm["name"] for alarm in cluster.seat(seat)["alarms"])
            return flood.poll() is not None

        wait_until("the flood ends", has_ended, interval_s=1)
        assert int(flood.communicate(timeout=PATIENCE_S)[0]) > 500
    return "connection_flood" in alarms


@known_bug("R743")
@pytest.mark.usefixtures("network")
def test_a_flood_of_a_witness_is_named(new_cluster):
    cluster = new_cluster()
    assert flood_is_named(cluster, seat=0, port_offset=0), "the same flood of an agent"
    expect(flood_is_named(cluster, seat=1, port_offset=-1), "no alarm names the flood")
