"""Neither one flipped bit, nor one host that shows a record which the warden never wrote, may end a warden.

The cases `state` and `own-record` are controls.
"""

import shutil

import pytest

from harness import wait_until

SEAT = 1


def is_rebuilt_again(cluster):
    cluster.up()
    before = cluster.seat(SEAT)["incarnation"] or 1
    wait_until("its warden has rebuilt the seat", lambda: (cluster.seat(SEAT)["incarnation"] or 1) > before, patience_s=45)


@pytest.mark.parametrize("name", ["key", "state"])
def test_a_warden_survives_one_flipped_bit(cluster, name):
    """docs/auditor/threat-model.md: "A warden's files are damaged: each holds two copies, and one repairs the other"."""
    cluster.down()
    file = cluster.dir / "wardens" / f"seat{SEAT}" / name
    contents = bytearray(file.read_bytes())
    contents[7] ^= 1
    file.write_bytes(contents)
    is_rebuilt_again(cluster)


@pytest.mark.parametrize("record", ["other-seats-record", "own-record"])
def test_a_door_host_cannot_end_a_warden_whose_state_is_sound(cluster, record):
    """Door hosts are no witnesses, and every witness agrees with the warden. No attacker is needed, only a misplaced file."""
    def record_of(seat):
        return cluster.dir / "hosts" / f"seat{seat}-door0" / "warden-record"

    # Seat 0's warden then has saved more states than seat 1's.
    for _ in range(3):
        cluster.rebuild(0)
    cluster.down()
    own = record_of(SEAT).read_bytes()
    if record == "other-seats-record":
        shutil.copy(record_of(0), record_of(SEAT))
    cluster.up()
    cluster.down()
    # The host is put right again.
    record_of(SEAT).write_bytes(own)
    is_rebuilt_again(cluster)
