"""Calls under a stolen key that name ids up to 2^64 - 1 must not end a gateway number: with a new key it pays again."""

import shutil

from harness import PATIENCE_S
from harness.attacker import Attacker
from harness.gateway import payment
from harness.machines import admin, make_key


def test_a_new_key_pays_again(new_cluster, new_gateway):
    cluster = new_cluster(drill=True)
    (member := cluster.home / "member").mkdir()
    shutil.copy(cluster.dir / "genesis", member)
    with Attacker(cluster, "--institution", 0, "far-ids") as thief:
        thief.wait_for("told: behind")

    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", make_key(member / "key"))
    gateway = new_gateway(cluster, "--gateway", 0, "--key", member / "key", "--timeout", PATIENCE_S / 2, directory=member)
    told = gateway.post("/v1/transfers", "rent", payment(0, 1, 25), {"Keelhold-Gateway": "0"}).body
    assert told["status"] == "settled", f"{told}; health is {gateway.get('/v1/health').code}"
    assert told["id"] == "1"
