"""After a short run of the old release, only the hosts of its replicas' disks can tell that a motion is stale."""

import re
import shutil

import pytest

from harness import holds_for, wait_until
from harness.images import small_images
from test_upgrade_from_format_2 import frames_of, newest_log, roll_back
from test_upgrade_refuses import refused

LOGGED_BLOCK = bytes([2])


@pytest.mark.soak
@pytest.mark.parametrize("state", ["kept", "lost"])
def test_a_first_replica_waits_for_the_host_of_the_last(network, old_cluster, state):
    old = old_cluster("many-machines")
    handout, last = old.propose(), old.home / "machines/seat0-replica1"
    if state == "lost":
        (old.home / "machines/seat0/wardens/seat0/state").unlink()
    old.apply(old.dir, handout)
    for machine in old.machines:
        # Two other wardens confirm its clock, and need most of their agents for that.
        if re.fullmatch(r"seat0.*|seat[12](-replica[12]|-vault1)?", machine.name) and machine != last:
            old.apply(machine, handout)
            old.start_machine(machine)

    def seat():
        seats = old.cluster.json("status", check=False).get("seats", [])
        return next((one for one in seats if one["seat"] == 0), {})

    wait_until("the warden is at work", lambda: any(door["pid"] for door in seat().get("doors", [])))
    holds_for(1, "no replica runs", lambda: not seat().get("pid"))
    old.apply(last, handout)
    old.start_machine(last)
    wait_until("the replica runs", lambda: seat().get("pid"))


def test_a_host_refuses_for_a_later_lock_alone(network, old_cluster):
    old = old_cluster("2-many-machines")
    log = newest_log(old, 1)
    executed_at = max(offset for offset, records in frames_of(log) if any(one.startswith(LOGGED_BLOCK) for one in records))
    only_locked = log.read_bytes()[:executed_at]
    for witness in list(old.home.glob("machines/*/hosts/*/witness")):
        shutil.rmtree(witness)
    for seat in range(4):
        roll_back(old, seat, 1)
    handout = old.propose("--images", small_images(old.home / "small", "v"))
    log.write_bytes(only_locked)
    assert "a disk has locked block" in refused(old, "upgrade", "--dir", old.home / "machines/seat1-replica0", "--from", handout)
