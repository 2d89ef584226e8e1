"""W667: a stop covers its key, and a new stop voids what was signed to lift the old one."""

import subprocess

from harness import KEELHOLD, PATIENCE_S
from harness.machines import admin, make_key


def test_a_stolen_key_stays_stopped(cluster, scratch):
    def order(*words):
        return admin(*words, "--dir", cluster.dir, check=False)

    def pays(number):
        flags = ["--gateway", number, "--key", scratch / "key", "--timeout", PATIENCE_S]
        return cluster.run("transfer", 0, 1, 1, *flags, check=False).returncode == 0

    first = cluster.shape.gateways
    admit = ["admit-gateway", "--institution", 0, "--public-key", make_key(scratch / "key"), "--gateway"]
    assert [order(*admit, number)["outcome"] for number in (first, first + 1)] == ["ok", "ok"]
    assert pays(first + 1)
    assert order("revoke-gateway", "--gateway", first)["outcome"] == "ok"
    assert cluster.json("audit")["stop_orders"] == 2
    assert "may be stolen" in order(*admit, first + 2)["error"]

    motion = scratch / "motion"
    order("admit-gateway", "--institution", 0, "--gateway", first, "--public-key", make_key(scratch / "new"), "--propose", motion)
    for operator in 0, 1:
        admin("sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")
    assert order("revoke-gateway", "--gateway", first)["outcome"] == "already"
    assert order("submit", motion)["outcome"] == "invalid"
    assert cluster.json("audit")["complete"]


def test_a_follower_of_the_feed_fails_once_its_gateway_is_revoked(cluster):
    """G675."""
    cluster.transfer(0, 1, 5)
    command = [KEELHOLD, "events", "--dir", cluster.dir, "--gateway", "1", "--follow", "--timeout", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        try:
            assert follower.stdout.readline()
            admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 1)
            assert follower.wait(PATIENCE_S) == 1
        finally:
            follower.kill()
