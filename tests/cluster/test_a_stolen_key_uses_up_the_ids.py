"""One order under a stolen key, with the floor 2^64 - 1, must not end a gateway number: with a new key it pays again."""

import hashlib
import shutil

import pytest
from harness import PATIENCE_S, keelhold
from harness.gateway import payment
from harness.machines import admin, make_key


@pytest.mark.parametrize("floor", [10**12, 2**64 - 1], ids=["control", "highest_floor"])
def test_a_new_key_pays_again(cluster, new_gateway, floor):
    thief, member = cluster.home / "thief", cluster.home / "member"
    for home in (thief, member):
        (home / "gateways").mkdir(parents=True)
        shutil.copy(cluster.dir / "genesis", home)
    (thief / "key").write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[:32])
    # The ordinary program signs that floor when this file tells it to, in the order that looks the id up.
    number = floor.to_bytes(8, "little")
    (thief / "gateways" / "lowest-free-id").write_bytes(number + hashlib.sha256(number).digest())
    keelhold("transfer", "--dir", thief, "--gateway", 0, "--key", thief / "key", 0, 1, 1, "--id", 1, "--timeout", 10, check=False)

    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", make_key(member / "key"))
    gateway = new_gateway(cluster, "--gateway", 0, "--key", member / "key", "--timeout", PATIENCE_S / 2, directory=member)
    told = gateway.post("/v1/transfers", "rent", payment(0, 1, 25), {"Keelhold-Gateway": "0"}).body
    assert told["status"] == "settled", f"{told}; health is {gateway.get('/v1/health').code}"
    assert int(told["id"]) >= min(floor, 2**63), "the thief's order did raise the floor"
