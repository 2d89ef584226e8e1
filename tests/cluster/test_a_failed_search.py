"""W1305: a search that failed is not told as "no verdict"."""

from harness import wait_until
from harness.gateway import said
from harness.machines import admin
from test_old_keys import retry, saved_key, sibling_with, start


def test_a_receipt_gets_no_404_from_a_gateway_that_cannot_search(network, old_cluster, new_gateway):
    old = old_cluster("stopped")
    old.upgrade()
    old.start()
    book, waiting = {"Keelhold-Gateway": "4"}, saved_key(old, 4, "waiting")
    path = f"/v1/transfers/{waiting['told']['body']['id']}/receipt"
    gateway = start(old, new_gateway, 4)
    assert said(retry(gateway, waiting)) == "settled"
    assert gateway.get(path, book).code == 200
    assert said(sibling_with(old, new_gateway, "without-outbox", 0, None).get(path, book)) == "outbox-unsafe"

    unused = f"/v1/transfers/{2**63}-1024/receipt"
    gateway.stop()
    gateway = new_gateway(old.cluster, "--gateway", 4, "--timeout", 2, directory=old.dir)
    wait_until("it has searched in time", lambda: gateway.get(unused, book).code == 404)
    admin("revoke-gateway", "--dir", old.dir, "--gateway", 4)
    # It mostly learns of that from this request, and its searches then fail at once. If the doors shut it out first, they time out.
    assert gateway.pay("late", 0, 1, 1).code in (202, 503)
    assert gateway.get(unused, book).code == 503
