"""No look-up or receipt may say settled, void, discarded or "no such id" of a payment of which that is false.

Each test rules out only the false answer, so a refusal passes too.
"""

import shutil

import pytest
from harness import PATIENCE_S, Row, keelhold, wait_until
from harness.gateway import own_machine, payment

NAMED = {"Keelhold-Gateway": "0"}


def pay(gateway, key, credit, amount):
    return gateway.post("/v1/transfers", key, payment(0, credit, amount), NAMED).body


def settle(gateway, key, credit, amount):
    return wait_until(f"{key} settles", lambda: (told := pay(gateway, key, credit, amount))["status"] == "settled" and told)


def start_at(home, cluster, new_gateway):
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", "--timeout", 2, directory=home)
    wait_until("it has started", lambda: gateway.get("/v1/health").code == 200)
    return gateway


def outbox(home, *arguments):
    return keelhold("outbox", *arguments, "--dir", home, "--gateway", 0, "--key", home / "key", "--timeout", PATIENCE_S, check=False)


def take_in_unsent(cluster, gateway, key, credit, amount):
    """Leaves the payment in the outbox of a stopped gateway. No door has seen it."""
    cluster.down()
    told = pay(gateway, key, credit, amount)
    assert told["status"] == "unknown"
    gateway.stop()
    cluster.up()
    return told


def receipt_says(cluster, reply):
    (cluster.home / "receipt").write_text(reply.body)
    return keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", cluster.home / "receipt", check=False).stdout


def restore(backup, home):
    shutil.rmtree(home / "gateways")
    shutil.copytree(backup, home / "gateways")


@pytest.mark.parametrize("is_restored", [False, True], ids=["control", "restored"])
@pytest.mark.parametrize("path", ["/v1/transfers/{id}", "/v1/transfers/{id}/receipt", "/v1/transfers/{id}/receipt?origin={origin}"],
                         ids=["look_up", "receipt", "receipt_with_origin"])
def test_an_id_after_a_restore(cluster, new_gateway, path, is_restored):
    home = own_machine(cluster, "member")
    gateway = start_at(home, cluster, new_gateway)
    settle(gateway, "first", 1, 1)
    backup = shutil.copytree(home / "gateways", cluster.home / "backup")
    rent = take_in_unsent(cluster, gateway, "rent", 1, 25)
    if is_restored:
        restore(backup, home)
    gateway.start()
    settle(gateway, "water", 2, 777)
    reply = gateway.get(path.format(id=rent["id"], origin=rent["id"].split("-")[-1]))
    said = receipt_says(cluster, reply) if isinstance(reply.body, str) else f"amount {reply.body.get('amount')} {reply.body['status']}"
    assert "777" not in said, f"asked about the rent of 25, which was never paid: {said}"


def hold(cluster, new_gateway, home):
    """A stopped gateway that holds the rent back, since `bench` has spent its id."""
    gateway = start_at(home, cluster, new_gateway)
    rent = take_in_unsent(cluster, gateway, "rent", 1, 25)
    cluster.ask([Row(0, 0, "transfer", 0, 3, 1)])
    outbox(home, "list")
    return gateway, rent


def test_the_receipt_of_a_released_payment_proves_that_nothing_moved(cluster, new_gateway):
    home = own_machine(cluster, "member")
    gateway, rent = hold(cluster, new_gateway, home)
    outbox(home, "release", "--all")
    gateway.start()
    paid = settle(gateway, "rent", 1, 25)
    for id in (rent["id"], rent["id"].split("-")[0]):
        reply = gateway.get(f"/v1/transfers/{id}/receipt")
        assert reply.code != 200 or "Nothing moved" not in receipt_says(cluster, reply), f"the look-up says {paid}"


@pytest.mark.parametrize("is_restored", [False, True], ids=["control", "restored"])
def test_a_discarded_payment_is_paid_from_a_backup(cluster, new_gateway, is_restored):
    home = own_machine(cluster, "member")
    gateway, _ = hold(cluster, new_gateway, home)
    backup = shutil.copytree(home / "gateways", cluster.home / "backup")
    outbox(home, "discard", "--all")
    gateway.start()
    final = wait_until("the outcome is final", lambda: (told := pay(gateway, "rent", 1, 25)["status"]) in ("discarded", "settled") and told)
    gateway.stop()
    if is_restored:
        restore(backup, home)
    outbox(home, "release", "--all")
    gateway.start()
    # A backup from before the discard is behind the ledger, and knows no outcome.
    assert pay(gateway, "rent", 1, 25)["status"] == ("unknown" if is_restored else final)
    assert (final, gateway.balance(0)) == ("discarded", 999)


@pytest.mark.parametrize("standby_starts", ["after", "before"], ids=["control", "idle_twin"])
def test_an_idle_twin_denies_a_settled_payment(cluster, new_gateway, standby_starts):
    """The 404 comes from the twin's memory. It does not ask the cluster, and its health is 200."""
    home = own_machine(cluster, "standby")
    if standby_starts == "before":
        standby = start_at(home, cluster, new_gateway)
    rent = settle(start_at(own_machine(cluster, "main"), cluster, new_gateway), "rent", 1, 25)
    if standby_starts == "after":
        standby = new_gateway(cluster, "--gateway", 0, "--key", home / "key", directory=home)
    reply = standby.get(f"/v1/transfers/{rent['id']}")
    assert reply.code != 404, reply.body


@pytest.mark.parametrize("is_still_held", [False, True], ids=["control", "a_held_payment_has_the_id_too"])
def test_a_look_up_by_id_and_origin_calls_a_settled_payment_discarded(cluster, new_gateway, is_still_held):
    """The ledger has exactly that id with exactly that origin, and it settled."""
    first_home, second_home = own_machine(cluster, "first"), own_machine(cluster, "second")
    first, second = (start_at(home, cluster, new_gateway) for home in (first_home, second_home))
    cluster.down()
    rent, water = pay(first, "rent", 1, 25), pay(second, "water", 2, 777)
    first.stop()
    second.stop()
    cluster.up()
    first.start()
    settle(first, "rent", 1, 25)  # and the answer is lost, with the whole machine
    first.stop()
    outbox(second_home, "list")
    if not is_still_held:
        outbox(second_home, "release", "--all")
    second.start()
    assert rent["id"].split("-")[0] == water["id"].split("-")[0]
    ask = f"/v1/transfers/{rent['id']}"
    said = wait_until("it answers", lambda: (reply := second.get(ask)).code != 202 and reply.body)
    assert (said["status"], said["amount"]) == ("settled", "25"), said
