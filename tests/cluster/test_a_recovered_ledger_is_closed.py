"""A recovery undoes no protection: its ledger pays nothing until the root has had the lost orders repeated."""

import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import keelhold, wait_until
from harness.alarms import begins_and_ends
from harness.gateway import dated_key
from harness.images import small_images
from harness.machines import Machines, admin, join, make_key
from harness.motions import attempt, outcome, signed
from harness.programs import from_json
from harness.stores import store_of


def store_a_segment(cluster):
    while cluster.transfer(0, 1, 1)["position"] < 16:
        pass
    wait_until("the store has a segment", lambda: any(store_of(cluster, 0).glob("segment/*/*/*/*")))


def test_lost_orders_are_repeated_before_anybody_pays(new_cluster, scratch):
    def order(*words, check=True):
        return admin(*words, "--dir", cluster.dir, check=check)

    @contextmanager
    def closed():
        cluster.up(opens=False)
        yield
        order("open-ledger")

    cluster = new_cluster(segment_bits=4, version=2)
    order("set-limits", "--institution", 1, "--net-debit-cap", 70)
    order("suspend-member", "--institution", 3)
    store_a_segment(cluster)
    cluster.down()
    off_site = shutil.copytree(store_of(cluster, 0), scratch / "off-site")
    cluster.up()
    cluster.raise_version(3)
    order("revoke-gateway", "--gateway", 2)
    cluster.down()
    for lost in "hosts", "stores":
        shutil.rmtree(cluster.dir / lost)

    found = cluster.json("recover", "--store", f"0={off_site}", "--trust-seat", 0)
    in_force = found["in_force"]
    assert (found["ledger_version"], in_force["suspended_members"], in_force["revoked_gateways"]) == (3, [3], [])
    assert [(one["institution"], one["net_debit_cap"]) for one in in_force["limits"]] == [(1, "70")]
    with begins_and_ends("ledger_closed", cluster, 0, closed()) as detail:
        assert "keelhold admin open-ledger" in detail
        entries = cluster.json("audit")["entries"]
        assert cluster.json("transfer", 2, 1, 900, "--gateway", 2, "--timeout", 1, check=False).get("position") is None
        assert "open-ledger" in order("fund", "--account", 0, "--amount", 5, check=False)["error"]
        assert cluster.json("audit")["entries"] == entries
        order("open-ledger", "--propose", early := scratch / "early.motion")
        admin("sign", early, *(word for file in cluster.dir.glob("keys/operator-*") for word in ("--key", file)))
        order("revoke-gateway", "--gateway", 2)
        assert order("submit", early, check=False)["outcome"] == "undone"
    assert cluster.json("transfer", 0, 1, 7, "--book", 0, "--id", dated_key())["outcome"] == "ok"
    assert cluster.json("balance", 2, "--gateway", cluster.shape.spare_gateway(2))["balance"] == cluster.shape.opening_balance
    assert cluster.json("audit")["complete"]


def test_a_dismissal_and_the_version_outlive_a_second_recovery_from_an_older_store(new_cluster, scratch):
    cluster = new_cluster(segment_bits=4, version=2)
    store_a_segment(cluster)
    cluster.down()
    off_site = shutil.copytree(store_of(cluster, 0), scratch / "off-site")
    cluster.up()
    cluster.raise_version()
    officers = [word for name in "ab" for word in ("--officer", make_key(scratch / name))]
    admin("delegate", *officers, "--dir", cluster.dir)
    cluster.down()
    first = cluster.json("recover", "--into", new := scratch / "new", "--plan", cluster.dir / "cluster.toml")
    (new / "delegation").unlink()
    join(new, office := scratch / "office")
    assert (office / "delegation").exists()

    again = ["recover", "--dir", office, "--examine", "--store", f"0={off_site}", "--trust-seat", 0]
    words = keelhold(*again).stdout
    assert first["delegation"] == 1 and "Under delegation 1" in words and f"at version {first['ledger_version']}," in words
    (office / "founding.motion").unlink()
    assert "founding.motion" in keelhold(*again, check=False).stderr


@pytest.mark.parametrize("version", [None, 2, 3])
def test_old_disks_that_pass_for_complete_give_no_number_out_again(new_cluster, scratch, version):
    def open_account(member):
        return admin("open-accounts", "--dir", cluster.dir, "--institution", member, "--count", 1)

    cluster = new_cluster(version=version and 2)
    if version:
        cluster.raise_version(version)
    cluster.transfer(0, 1, 5)
    cluster.down()
    snapshot = shutil.copytree(cluster.dir, scratch / "snapshot", symlinks=True)
    cluster.up()
    lost, paid = open_account(1), cluster.transfer(0, 1, 5)
    cluster.down()
    shutil.rmtree(cluster.dir)
    snapshot.rename(cluster.dir)
    assert "Complete" in cluster.run("recover").stdout
    cluster.up()
    opened = open_account(2)
    assert opened["first_account"] > lost["first_account"] and opened["position"] > paid["position"]
    assert cluster.transfer(0, 1, 5)["id"] > paid["id"]
    assert cluster.json("audit")["complete"]


def test_a_new_directory_gets_the_envelope_keys_and_a_lost_console_key_is_made_anew(cluster, scratch):
    make_key(envelope_key := cluster.dir / "envelope-keys" / "0")
    cluster.down()
    (cluster.dir / "keys" / "console").unlink()
    (cluster.dir / "recycling").mkdir()  # as `up --fresh-hosts` leaves it
    cluster.run("recover", "--into", new := scratch / "new", "--plan", cluster.dir / "cluster.toml")
    assert (new / "recycling").is_dir()
    copy = new / "envelope-keys" / "0"
    assert (copy.read_bytes(), copy.stat().st_mode) == (envelope_key.read_bytes(), envelope_key.stat().st_mode)
    assert admin("show", new / "keys" / "console")["public_key"] in (new / "wardens/seat0/warden.toml").read_text()


def test_images_that_cannot_keep_the_ledger_closed_are_refused(new_cluster, scratch):
    cluster = new_cluster(version=2)
    cluster.down()
    small_images(old := scratch / "old", "old", marks="keelhold_runs_ledger_3_")
    assert "only up to version 3" in cluster.run("recover", "--images", old, check=False).stderr
    cluster.run("recover")
    cluster.up()
    assert "only up to version 3" in attempt(cluster, "approve-images", "--images", old)["error"]


def test_the_withdrawal_of_an_opening_says_whether_it_came_first(cluster):
    cluster.down()
    cluster.run("recover")
    cluster.up(opens=False)
    for first, outcomes in (1, ["withdrawn", "undone"]), (0, ["ok", "undone"]):
        motions = [opening := signed(cluster, "open-ledger"), signed(cluster, "withdraw", opening)]
        assert [outcome(cluster, "submit", motions[which]) for which in (first, 1 - first)] == outcomes


def test_a_root_key_is_not_replaced_while_it_is_an_officer(cluster, scratch, request):
    old = [cluster.dir / "keys" / f"operator-{index}" for index in range(3)]
    *kept, stolen = (admin("show", file)["public_key"] for file in old)
    admin("delegate", "--dir", cluster.dir, "--clerk", clerk := make_key(scratch / "clerk"))
    cluster.down()
    (plan := scratch / "plan.toml").write_text("\n".join([
        f"operator_keys = {[*kept, make_key(scratch / 'newcomer')]}", f"clerk_key = '{clerk}'",
        f"console_key = '{make_key(scratch / 'console')}'", "doors = 1", "door_bays = 2", *Machines(scratch / "fresh", request).plan]))
    recover = ["recover", "--into", scratch / "new", "--plan", plan]
    assert f"drops key {stolen}, but delegation 1 names it" in cluster.run(*recover, check=False).stderr
    admin("delegate", "--dir", cluster.dir, "--number", 2, "--officer", kept[0], "--officer", kept[1], "--threshold", 2,
          "--clerk", clerk, "--propose", dismissal := scratch / "dismissal.motion")
    admin("sign", dismissal, "--key", old[0], "--key", old[1])
    assert stolen not in "".join(cluster.json(*recover, "--delegation", dismissal)["text"])


def test_a_second_choice_of_flags_keeps_the_history_that_the_first_kept(new_cluster, scratch):
    cluster = new_cluster(segment_bits=4)  # so that the first recovery's own entries seal a segment
    store_a_segment(cluster)
    cluster.down()
    first = cluster.json("recover", "--accept-lost-history")
    kept = Path(first["kept"])
    again = ["recover", "--dir", kept, "--into", new := scratch / "new", "--plan", cluster.dir / "cluster.toml", "--accept-lost-history"]
    assert f"back to {kept / 'stores'}" in keelhold(*again, check=False).stderr
    (cluster.dir / "stores").rename(kept / "stores")
    assert any(kept.glob("stores/seat0/segment/0/0/0/1-*")), "set-up"
    second = from_json(keelhold(*again, "--json").stdout)
    assert (second["journal_root"], second["holes"]) == (first["journal_root"], [])
    assert any(new.glob("stores/seat0/segment/0/0/0/0-*"))
