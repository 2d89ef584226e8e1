"""One copy of a cluster's directory is restored again and again, and each restored cluster serves before it is lost."""

import csv
import shutil

import pytest
from keelhold import Gateway, Hold, Payment, ProblemError, verify_receipt

from harness import PATIENCE_S, Shape, keelhold
from harness.machines import admin, make_key
from harness.stores import lose_disks
from test_kept_stores_are_used_again import SEGMENT, lose_every_replica, pay


@pytest.mark.soak
def test_no_number_is_given_out_twice_and_every_view_has_the_same_positions(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "kept", SEGMENT)
    cluster.down()
    backup = shutil.copytree(cluster.dir, cluster.home / "backup", symlinks=True)
    lost = []
    fetch = "receipt", "fetch", "--dir", cluster.dir, "--position"
    for restores in range(4):
        if restores > 0:
            shutil.rmtree(cluster.dir)
            shutil.copytree(backup, cluster.dir, symlinks=True)
            lose_every_replica(cluster)
            cluster.run("recover", "--trust-seat", 0)
        cluster.up()
        servers = [new_gateway(cluster, "--gateway", number) for number in (0, 1)]
        payer, payee = (Gateway(server.url, book=book, patience=PATIENCE_S) for book, server in enumerate(servers))
        opened = payee.open_accounts("open")
        hold = payer.hold("hold", Hold(0, opened.account, 5, timeout=600))
        for old_hold, old_account, old_payment in lost:
            assert hold.id > old_hold.id and hold.position > old_hold.position
            assert payer.transfer(f"pay-{old_account}", Payment(0, old_account, 1)).reason == "invalid"
            assert payee.capture(f"capture-{old_account}", old_hold.position).reason == "no_open_hold"
            with pytest.raises(ProblemError):
                payee.entry(old_hold.position)
            with pytest.raises(ProblemError):
                payee.return_payment(f"return-{old_account}", old_payment.position, 1, "MD06")
            assert "skipped" in keelhold(*fetch, old_hold.position, check=False).stderr

        paid = payee.capture("capture", hold.position)
        lost.append((hold, opened.account, paid))
        returned = payee.return_payment("return", paid.position, 2, "MD06")
        assert [line.position for line in payee.statement(opened.account)] == [returned.position, paid.position]
        assert payee.events(limit=1000).events[-1].position == returned.position == payee.balance(opened.account).position - 1
        genesis = (cluster.dir / "genesis").read_bytes()
        views = [payee.capture("capture", hold.position), payee.look_up(paid.id), payer.entry(paid.position),
                 verify_receipt(genesis, payee.receipt(paid.id)), verify_receipt(genesis, payer.entry_receipt(paid.position))]
        views.append(verify_receipt(genesis, keelhold(*fetch, paid.position).stdout.strip()))
        assert {view.position for view in views} == {paid.position}
        assert payee.return_payment("return-kept", 0, 1, "MD06").amount == 1
        export = cluster.home / "export.csv"
        cluster.run("audit", "--detailed", "--export", export)
        *_, last = (row for row in csv.DictReader(export.read_text().splitlines()) if row["type"] == "capture")
        assert (int(last["position"]), int(last["related"])) == (paid.position, hold.position)
        for server in servers:
            server.stop()
        cluster.down()


@pytest.mark.soak
def test_no_id_is_given_out_twice_if_the_backup_has_no_book(new_cluster):
    cluster = new_cluster(shape=Shape(gateways=0), doors=0)
    public_key = make_key(key := cluster.home / "key")

    def first_id():
        cluster.up()
        admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0, "--public-key", public_key)
        paid = cluster.json("transfer", 0, 1, 5, "--gateway", 0, "--key", key, "--timeout", PATIENCE_S)
        cluster.down()
        return paid["id"]

    admin("add-member", "--dir", cluster.dir, "--institution", 9)
    cluster.down()
    backup = shutil.copytree(cluster.dir, cluster.home / "backup", symlinks=True)
    lost = first_id()
    shutil.rmtree(cluster.dir)
    backup.rename(cluster.dir)
    lose_disks(cluster, 1, 2, 3)
    cluster.run("recover", "--trust-seat", 0)
    assert first_id() > lost
