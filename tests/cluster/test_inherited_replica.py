"""R24: a new warden takes over while the other seats are too few to seat its replica."""

import pytest

from harness import keelhold, paused, wait_until


@pytest.mark.soak
def test_a_new_warden_resumes_the_old_replica_and_then_seats_its_own(cluster):
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    motion = cluster.home / "warden.motion"
    keelhold("admin", "replace-warden", "--dir", cluster.dir, "--seat", 1, "--propose", motion)
    for operator in (0, 1):
        keelhold("admin", "sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")
    with paused(cluster.seat_processes(2)):
        keelhold("admin", "submit", motion, "--dir", cluster.dir)
        wait_until("the new warden's replica votes", lambda: (now := cluster.seat(1))["voting"] and now["incarnation"] > 10**9)
        assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    assert cluster.json("balance", 1)["balance"] == cluster.shape.opening_balance + 10
    cluster.verify()
