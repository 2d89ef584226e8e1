"""A key pays once, and is told the truth, whatever becomes of the gateway's outbox, process or signing key."""

import json

from harness import PATIENCE_S, Row, keelhold, wait_until
from harness.gateway import own_machine, payment
from harness.machines import admin, make_key


def said(reply):
    return reply.body["status"] if reply.code < 400 else reply.body["type"].removeprefix("urn:keelhold:problem:")


def answer(gateway, key, amount):
    """The first that is not merely late."""
    return wait_until(f"{key} is answered", lambda: (
        word := said(gateway.pay(key, 0, 1, amount))) not in ("unknown", "unavailable") and word)


def stop(gateway):
    gateway.kill()
    gateway.process = None


def balance(cluster):
    return cluster.json("balance", 0, "--timeout", PATIENCE_S)["balance"]


def outbox(directory, *arguments):
    return keelhold("outbox", *arguments, "--dir", directory, "--timeout", PATIENCE_S).stdout


def test_of_two_processes_with_one_number_only_one_settles_an_equal_payment(cluster, new_gateway):
    homes = [own_machine(cluster, name) for name in ("first", "second")]
    first, second = (new_gateway(cluster, "--gateway", 0, "--key", home / "key", "--timeout", 1, directory=home)
                     for home in homes)
    wait_until("both have started", lambda: all(one.get("/v1/health").code == 200 for one in (first, second)))
    assert answer(first, "order-A", 25) == "settled"
    assert said(second.pay("order-B", 0, 1, 25)) == "unknown"
    wait_until("the second says why", lambda: "another process" in second.get("/v1/health").body.get("detail", ""))
    assert [said(second.pay(key, 0, 1, 25)) for key in ("order-A", "order-B")] == ["outbox-unsafe", "unknown"]
    assert balance(cluster) == 975


def test_what_a_revoked_gateway_took_in_is_held_back(cluster, new_gateway):
    home = own_machine(cluster, "member")
    old = new_gateway(cluster, "--gateway", 0, "--key", home / "key", "--timeout", 1, directory=home)
    assert answer(old, "before", 1) == "settled"
    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    taken_in = [old.pay(key, 0, 1, amount) for key, amount in (("honest", 20), ("loot", 500))]
    assert [said(reply) for reply in taken_in] == ["unknown"] * 2
    honest, loot = (reply.body["id"] for reply in taken_in)
    stop(old)
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", make_key(home / "new"))

    identity = ["--gateway", 0, "--key", home / "new"]
    new = new_gateway(cluster, *identity, directory=home)
    keys = {"before": 1, "honest": 20, "loot": 500, "later": 300}
    assert [answer(new, *one) for one in keys.items()] == ["settled", "held", "held", "settled"]
    assert new.balance(0) == 699
    stop(new)
    assert f"Id {loot} is held back: 500 from account 0" in outbox(home, "list", *identity)
    assert "whole id" in keelhold("outbox", "release", "--id", 2, *identity, "--dir", home, check=False).stderr
    assert f"Id {honest} is released as id 5, which is settled" in outbox(home, "release", "--id", honest, *identity)
    outbox(home, "discard", "--all", *identity)
    ask_again = ["transfer", "--dir", home, *identity, "--timeout", PATIENCE_S, 0, 1]
    for paid, discarded in ((honest, loot), (2, 3)):
        assert "Moved 20 from account 0 to account 1 (gateway 0, id 5," in keelhold(*ask_again, 20, "--id", paid).stdout
        assert "it is discarded" in keelhold(*ask_again, 500, "--id", discarded, check=False).stderr
    new.start()
    assert [answer(new, *one) for one in keys.items()] == ["settled", "settled", "discarded", "settled"]
    assert new.get(f"/v1/transfers/{honest}").body["id"] == "5"
    assert new.balance(0) == 679


def test_a_lost_or_damaged_outbox_or_another_gateway_does_not_pay_a_key_again(cluster, new_gateway):
    gateway, standby = new_gateway(cluster), new_gateway(cluster, "--gateway", 4)
    assert answer(gateway, "rent", 25) == "settled"
    retry = ["/v1/transfers", "rent", payment(0, 1, 25), {"Keelhold-Gateway": "0"}]
    assert [said(one.post(*retry)) for one in (gateway, standby)] == ["settled", "wrong-gateway"]
    stop(standby)

    stop(gateway)
    good = (cluster.dir / "gateways").rename(cluster.home / "good")
    # Neither of these may hide the loss.
    cluster.ask([Row(0, 0, "transfer", 0, 1, 1)])
    assert "retire the number" in keelhold("transfer", "--dir", cluster.dir, "--gateway", 0, 0, 1, 25,
                                       "--timeout", PATIENCE_S, check=False).stderr
    gateway.start()
    assert answer(gateway, "rent", 25) == "outbox-unsafe"
    assert "keelhold_gateway_outbox_unsafe 1" in gateway.get("/metrics").body
    stop(gateway)
    (cluster.dir / "gateways").rename(cluster.home / "bad")
    good.rename(cluster.dir / "gateways")
    gateway.start()
    assert answer(gateway, "order-4711", 100) == "settled"

    gateway.process.terminate()
    gateway.process.wait()
    file = cluster.dir / "gateways" / "outbox-0.sqlite"
    file.write_bytes(file.read_bytes().replace(b"order-4711", b"nrder-4711"))
    gateway.start()
    assert answer(gateway, "order-4711", 100) == "outbox-unsafe"
    assert gateway.balance(0) == 874


def test_held_batches_are_released_in_their_order(cluster, new_gateway):
    """Each payment needs the money of the one before it, and there are more than one request holds."""
    gateway = new_gateway(cluster, "--timeout", 1)
    assert answer(gateway, "first", 1) == "settled"
    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    relay = {"transfers": [payment(4, 0, 1000), payment(0, 4, 1500), payment(4, 0, 1500), payment(0, 4, 1000)] * 250}
    for key in ("one", "two", "three"):
        assert gateway.post("/v1/batches", key, relay).code == 202
    stop(gateway)
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", make_key(cluster.home / "new"))
    released = outbox(cluster.dir, "release", "--all", "--gateway", 0, "--key", cluster.home / "new", "--json")
    assert [one["status"] for one in json.loads(released)["released"]] == ["settled"] * 3000
    cluster.run("audit", "--export", cluster.home / "export")
    ids = [int(line.split(",")[2]) for line in (cluster.home / "export").read_text().splitlines()]
    assert ids == sorted(ids)
