"""W300: after the upgrade of a trial, one member's gateways must not differ on its default book."""

import shutil

from harness import PATIENCE_S, wait_until
from harness.gateway import own_machine


def test_an_old_key_that_names_no_book_is_not_paid_again(network, old_cluster, new_gateway):
    old = old_cluster("stopped")
    old.upgrade()
    old.start()
    saved = next(one for one in old.answers["keys"] if (one["gateway"], one["key"]) == (4, "settled"))
    # Another of the member's gateways, with every outbox, on a machine of its own.
    home = own_machine(old.cluster, "sibling", 0)
    shutil.copytree(old.dir / "gateways", home / "gateways")
    own = new_gateway(old.cluster, "--gateway", 4, "--timeout", PATIENCE_S, directory=old.dir)
    sibling = new_gateway(old.cluster, "--gateway", 0, "--key", home / "key", "--timeout", PATIENCE_S, directory=home)

    def retry(gateway):
        wait_until("it can pay", lambda: gateway.get("/v1/health").code == 200)
        return gateway.post(saved["target"], saved["key"], saved["request"], {"Keelhold-Gateway": None})

    assert retry(own).body == saved["told"]["body"]
    assert retry(sibling).code == 421
