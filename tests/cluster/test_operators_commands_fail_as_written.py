"""T3: commands that the guides, or `keelhold admin` itself, tell an operator to run work as they are written."""

import re

import pytest

from harness import keelhold
from harness.machines import admin, join, make_key


@pytest.mark.parametrize("order", [["revoke-gateway", "--gateway", 1],  # the control
                                   ["fund", "--account", 3, "--amount", 5],
                                   ["open-accounts", "--institution", 0, "--count", 5]], ids=lambda order: order[0])
def test_later_orders_are_numbered_with_serial(cluster, scratch, order):
    """keys.md: "To pass several round at once, number the later ones with `--serial`"."""
    keelhold("admin", *order, "--dir", cluster.dir, "--serial", 2, "--propose", scratch / "later.motion")


@pytest.mark.parametrize("order", [["fund", "--account", 3, "--amount", 5], ["set-time"]], ids=["control", "set-time"])
def test_an_order_is_asked_about_again_as_its_first_line_says(cluster, order):
    first = keelhold("admin", *order, "--dir", cluster.dir).stdout
    flags = re.search(r"ask again by adding (.*)\.\n", first)[1].split()
    assert "not done twice" in keelhold("admin", *order, "--dir", cluster.dir, *flags).stdout


@pytest.mark.parametrize("machine", ["control_on_another", "the_same"])
def test_an_abandoned_replacement_is_withdrawn_in_step_2(cluster, scratch, machine):
    """replacing-a-warden.md: "start again with `keelhold admin withdraw warden.motion` in place of `replace-warden` in step 2"."""
    for name in ("the_same", "control_on_another"):
        join(cluster.dir, scratch / name)
    abandoned = scratch / "warden.motion"
    admin("replace-warden", "--dir", scratch / "the_same", "--seat", 2, "--propose", abandoned)
    admin("sign", abandoned, "--key", cluster.dir / "keys" / "operator-0")
    withdraw = ["withdraw", abandoned, "--dir", scratch / machine, "--propose", scratch / "withdrawal.motion"]
    if "make-key" in admin(*withdraw, check=False).get("error", ""):
        # As that error advises. A warden reads no other file.
        admin("make-key", scratch / machine / "wardens" / "seat2" / "key.new")
        admin(*withdraw)
    assert (scratch / "withdrawal.motion").exists()


def test_asking_again_without_the_reference_is_refused(cluster):
    """It would ask about another order, be told that it did nothing, and lead to a second funding."""
    refused = admin("fund", "--account", 3, "--amount", 5, "--dir", cluster.dir, "--serial", 1, check=False)
    assert "--reference" in refused["error"]


def test_an_admission_with_rights_is_asked_about_again_with_no_stop(cluster):
    order = ["admit-gateway", "--dir", cluster.dir, "--gateway", cluster.shape.gateways, "--institution", 0,
             "--public-key", make_key(cluster.home / "teller"), "--rights", "read"]
    assert "ask again by adding --serial 1 --stop none." in keelhold("admin", *order).stdout
    assert "not done twice" in keelhold("admin", *order, "--serial", 1, "--stop", "none").stdout
