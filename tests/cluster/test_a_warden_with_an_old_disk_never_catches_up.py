"""A warden that comes back with an old copy of its directory, or without its `state`, still has its key.

The case `present` is a control.
"""

import shutil

import pytest

from harness import paused, wait_until

SEAT = 1


@pytest.mark.parametrize("disk", ["old", pytest.param("no-state", marks=pytest.mark.soak), pytest.param("present", marks=pytest.mark.soak)])
def test_the_warden_catches_up_and_rebuilds_its_seat(cluster, disk):
    home, backup = cluster.dir / "wardens" / f"seat{SEAT}", cluster.home / "backup"
    with paused([cluster.warden(SEAT)]):
        shutil.copytree(home, backup)
    cluster.rebuild(SEAT)
    before = cluster.seat(SEAT)["incarnation"]
    cluster.kill_everything()
    if disk == "old":
        shutil.rmtree(home)
        shutil.copytree(backup, home)
    elif disk == "no-state":
        (home / "state").unlink()
    cluster.up()
    wait_until("the seat is rebuilt", lambda: (cluster.seat(SEAT)["incarnation"] or 0) > before, patience_s=45)
    cluster.verify()
