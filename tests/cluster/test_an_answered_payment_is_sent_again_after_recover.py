"""After a `recover` that lost a settled payroll file, a member who follows docs/operator/recovery.md must pay it once.

Up to 1,023 answered transfers stay in the outbox until the next payment, and a gateway that was killed still has them. The control
stops it with SIGTERM, so that it has forgotten them. The member retries the old key and releases it, as the guide says, or uses a new key.
"""

import json
import shutil

import pytest
from harness import PATIENCE_S, keelhold, paused, wait_until
from harness.gateway import payment
from harness.machines import admin
from harness.stores import lose_disks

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
    lose_disks(cluster, *set(range(4)) - {survivor})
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


def test_the_end_of_a_batch_is_not_released_before_a_start_that_was_lost(cluster, new_gateway):
    """W35. The last payment is good only after the first."""
    def outbox(*words):
        return keelhold("outbox", *words, "--dir", cluster.dir, "--timeout", PATIENCE_S, check=False)

    batch = {"transfers": [payment(0, 4, 900), payment(0, 3, 1), payment(4, 1, 1500)]}
    gateway = new_gateway(cluster, "--timeout", 1)
    wait_until("it has started", lambda: gateway.get("/v1/health").code == 200)
    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    first, middle, last = (one["id"] for one in gateway.post("/v1/batches", "batch", batch, NAMED).body["transfers"])
    gateway.stop()
    key = cluster.home / "key"
    key.write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[:32])
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", admin("show", key)["public_key"])
    survivor = cluster.followers()[-1]
    assert outbox("list").stdout.count("is held back") == 3
    assert outbox("discard", "--id", middle).returncode == 0
    for _ in range(2):  # the second time round, the first is in its log
        cluster.position()
        reached = max(seat["executed"] for seat in cluster.seats())
        wait_until("the survivor has the admission", lambda: cluster.seat(survivor)["executed"] >= reached)
    for process in cluster.seat_processes(survivor):
        process.pause()
    assert "which is settled" in outbox("release", "--id", first).stdout
    cluster.kill_everything()
    lose_disks(cluster, *set(range(4)) - {survivor})
    cluster.run("recover", "--trust-seat", survivor)
    cluster.up()

    assert "lacks 1 payments" in outbox("release", "--all").stderr
    assert "lacks 1 payments" in outbox("release", "--id", last).stderr
    assert outbox("release", "--all").stdout.count("which is settled") == 2
    assert cluster.json("balance", 4, "--timeout", PATIENCE_S)["balance"] == 400


def test_nor_before_a_start_that_had_settled_and_was_forgotten(cluster, new_gateway):
    """W63. The outbox forgets 1,024 payments at a time, so the killed gateway keeps only the end of the second batch."""
    def outbox(*words):
        return keelhold("outbox", *words, "--dir", cluster.dir, "--timeout", PATIENCE_S, check=False)

    filler = {"transfers": [payment(8, 12, 1)] * 1000}
    batch = {"transfers": [payment(0, 4, 900)] + [payment(0, 3, 1)] * 30 + [payment(4, 1, 1500)]}
    gateway = new_gateway(cluster, "--timeout", 1)
    wait_until("it has started", lambda: gateway.get("/v1/health").code == 200)
    survivor = cluster.followers()[-1]
    for process in cluster.seat_processes(survivor):
        process.pause()
    with paused(cluster.seat_processes((survivor + 1) % 4)):
        # Both are saved before either settles.
        for key, body in ("filler", filler), ("batch", batch):
            assert gateway.post("/v1/batches", key, body, NAMED).body["transfers"][0]["status"] == "unknown"
    for _ in range(2):  # the second time, the outbox is read after it has forgotten them
        wait_until("they settle", lambda: gateway.post("/v1/batches", "batch", batch, NAMED).code == 200)
    gateway.process.kill()
    gateway.process.wait()
    cluster.kill_everything()
    lose_disks(cluster, *set(range(4)) - {survivor})
    cluster.run("recover", "--trust-seat", survivor)
    cluster.up()

    end = [word for held in json.loads(outbox("list", "--json").stdout)["held"] for word in ("--id", held["id"])]
    assert len(end) == 2 * 8
    for _ in range(2):
        assert "lacks 24 payments" in outbox("release", *end).stderr
    assert outbox("release", "--all").stdout.count("which is settled") == 32
    assert cluster.json("balance", 4, "--timeout", PATIENCE_S)["balance"] == 400


def test_a_payment_that_was_held_three_times_does_not_stand_in_its_own_way(new_cluster, new_gateway):
    """G31. The id before the later payment's first is one that another payment had in between."""
    cluster = new_cluster(doors=0)
    cluster.transfer(1, 2, 1)
    gateway = new_gateway(cluster, "--timeout", PATIENCE_S)
    gateway.stop()

    def release():
        return keelhold("outbox", "release", "--all", "--dir", cluster.dir, "--timeout", PATIENCE_S)

    def retry(*keys):
        gateway.start()
        told = [gateway.post("/v1/transfers", key, payment(0, 1, 7), NAMED).body["status"] for key in keys]
        gateway.stop()
        return told

    def lose(*actions):
        cluster.down()
        kept = shutil.copytree(cluster.dir / "hosts", cluster.home / "kept")
        cluster.up()
        for action in actions:
            action()
        cluster.down()
        shutil.rmtree(cluster.dir / "hosts")
        kept.rename(cluster.dir / "hosts")
        cluster.run("recover")
        cluster.up()

    lose(lambda: retry("first", "other"))
    assert retry("first", "other") == ["held"] * 2
    lose(release, lambda: retry("later"))
    assert retry("first", "other", "later") == ["held"] * 3
    lose(release)
    assert retry("first", "other", "later") == ["held"] * 3
    assert release().stdout.count("which is settled") == 3
    assert retry("first", "other", "later") == ["settled"] * 3
