"""After a `recover` that lost a settled payroll file, a member who follows docs/operator/recovery.md must pay it once.

Up to 1,023 answered transfers stay in the outbox until the next payment, and a gateway that was killed still has them. The control
stops it with SIGTERM, so that it has forgotten them. The member retries the old key and releases it, as the guide says, or uses a new key.
"""

import shutil

import pytest
from harness import PATIENCE_S, keelhold, wait_until
from harness.gateway import payment

PAYROLL = {"transfers": [payment(0, 1 + number % 3, 1, reference=f"pay-{number}") for number in range(300)]}
NAMED = {"Keelhold-Gateway": "0"}


@pytest.mark.parametrize("how", ["terminate", "kill"], ids=["control", "gateway_lost_power_too"])
@pytest.mark.parametrize("key", ["payroll", "payroll-again"])
def test_what_is_missing_is_paid_again_once(cluster, new_gateway, how, key):
    gateway = new_gateway(cluster)
    assert gateway.post("/v1/transfers", "earlier", payment(4, 1, 1), NAMED).body["status"] == "settled"
    survivor = cluster.followers()[-1]
    for process in cluster.seat_processes(survivor):
        process.pause()
    wait_until("the file settles", lambda: gateway.post("/v1/batches", "payroll", PAYROLL, NAMED).code == 200)
    assert gateway.balance(0) == 700
    getattr(gateway.process, how)()
    gateway.process.wait()
    cluster.kill_everything()
    for seat in set(range(4)) - {survivor}:
        for disks in cluster.dir.glob(f"hosts/seat{seat}-*/disks"):
            shutil.rmtree(disks)
    cluster.run("recover", "--trust-seat", survivor)
    cluster.up()

    assert cluster.json("balance", 0, "--timeout", PATIENCE_S)["balance"] == 1000, "the statement shows that the file is missing"
    gateway.start()
    wait_until("the gateway has finished", lambda: gateway.get("/v1/health").body.get("unsettled") == 0)
    if key == "payroll":
        wait_until("it is held", lambda: {one["status"] for one in gateway.post("/v1/batches", key, PAYROLL, NAMED).body["transfers"]} == {"held"})
        assert gateway.balance(0) == 1000
        gateway.stop()
        keelhold("outbox", "release", "--all", "--dir", cluster.dir, "--timeout", PATIENCE_S)
        gateway.start()
    wait_until("it is paid again", lambda: gateway.post("/v1/batches", key, PAYROLL, NAMED).code == 200)
    assert gateway.balance(0) == 700
