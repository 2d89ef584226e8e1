"""`recover --keep-stores` gives up a batch that the last segment cuts in two, and every store keeps that segment."""

import shutil

import pytest
from keelhold import Gateway, Payment

from harness import PATIENCE_S, keelhold, stores, wait_until
from harness.machines import admin, make_key
from harness.trace import Row, Shape
from test_restore import stored_heights

SEGMENT = 64


def pay(cluster, new_gateway, key, count):
    """Returns how many entries the stores then have."""
    gateway = new_gateway(cluster, "--gateway", 0)
    Gateway(gateway.url, book=0, patience=PATIENCE_S).batch(key, count * [Payment(0, 1, 1)])
    gateway.stop()
    sealed = cluster.json("audit")["entries"] // SEGMENT
    wait_until("all is stored", lambda: all(stored_entries(cluster, seat) == sealed * SEGMENT for seat in range(4)))
    return sealed * SEGMENT


def stored_entries(cluster, seat):
    """None while the store has a gap, or is empty."""
    return cluster.json("audit", "--store", stores.store_of(cluster, seat), check=False).get("entries_from_store")


def wait_until_a_checkpoint_is_stored(cluster):
    """Of all that has been paid. A replica takes one only after many requests."""
    height, earlier = int(cluster.seat(0)["executed"]), len(stored_heights(cluster, 0))

    def is_stored():
        cluster.ask(2000 * [Row(0, cluster.shape.spare_gateway(0), "balance", 0)])
        return any(stored >= height for stored in stored_heights(cluster, 0)[earlier:])

    wait_until("seat 0 has stored a later checkpoint", is_stored)


def lose_every_replica(cluster, tails_too=True):
    if tails_too:
        stores.lose_tails(cluster)
    for folder in [*cluster.dir.glob("hosts/*/disks"), *cluster.dir.glob("hosts/*/witness")]:
        shutil.rmtree(folder)


def test_segments_that_were_given_up_mislead_neither_audit_nor_recover(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "kept", 70)
    wait_until("seat 0 has a checkpoint", lambda: any(vault["has_checkpoint"] for vault in cluster.seat(0)["vaults"]))
    checkpoints = stores.store_of(cluster, 0) / "checkpoint"
    earlier = shutil.copytree(checkpoints, cluster.home / "earlier")
    pay(cluster, new_gateway, "cut", 150)
    cluster.down()
    shutil.rmtree(checkpoints)
    earlier.rename(checkpoints)
    lose_every_replica(cluster)
    assert cluster.json("recover", "--trust-seat", 0, "--examine")["stores_end"]["position"] == 70
    assert cluster.json("recover", "--trust-seat", 0, "--keep-stores")["stores_end"]["position"] == 70
    given_up = {file.name for file in stores.files_in(stores.store_of(cluster, 1))}

    cluster.up()
    assert pay(cluster, new_gateway, "seals-nothing", 1) == SEGMENT
    end = cluster.json("balance", 0)["position"]
    cluster.down()
    assert cluster.json("recover", "--examine")["trusted_seat"] is None

    cluster.up()
    stored = pay(cluster, new_gateway, "seals-rivals", 200)
    (holed := cluster.home / "holed").mkdir()
    shutil.copytree(stores.store_of(cluster, 1) / "segment", holed / "segment")
    (own,) = (file for file in stores.copies_of(holed, 1) if file.name not in given_up)
    own.unlink()
    assert "GAP: segment 1" in cluster.json("audit", "--store", holed, check=False)["error"]
    cluster.down()
    lose_every_replica(cluster)
    examine = ["recover", "--examine", "--trust-seat", 0]
    assert cluster.json(*examine)["stores_end"]["position"] >= end
    shutil.rmtree(checkpoints)
    assert cluster.json(*examine)["stores_end"]["position"] == end and 70 + cluster.shape.gateways + 2 < stored


@pytest.mark.parametrize(("gateways", "cut_at", "spoilt"), [(16, 127, 1), (100, 114, 2)],
                         ids=["a-restated-order-seals-it", "the-leap-fills-a-further-one"])
def test_abandoned_restores_spoil_no_store(new_cluster, new_gateway, gateways, cut_at, spoilt):
    cluster = new_cluster(segment_bits=6, doors=0, shape=Shape(accounts=400, gateways=gateways))
    pay(cluster, new_gateway, "kept", cut_at)
    wait_until("seat 0 has a checkpoint", lambda: any(vault["has_checkpoint"] for vault in cluster.seat(0)["vaults"]))
    store = stores.store_of(cluster, 0)
    earlier = shutil.copytree(store / "checkpoint", cluster.home / "earlier")
    pay(cluster, new_gateway, "cut", 30)
    admin("delegate", "--dir", cluster.dir, "--appoint", make_key(cluster.home / "officer"))
    cluster.down()
    shutil.rmtree(store / "checkpoint")
    earlier.rename(store / "checkpoint")
    lose_every_replica(cluster)
    restore = ["recover", "--trust-seat", 0, "--keep-stores"]
    for abandoned in "first", "second":
        found = cluster.json(*restore, "--into", cluster.home / abandoned, "--plan", cluster.dir / "cluster.toml")
        assert found["stores_end"]["position"] == cut_at
    assert len(stores.copies_of(store, spoilt)) == 2, "set-up"
    keelhold("store", "verify", store, "--dir", cluster.dir)
    assert cluster.json(*restore)["stores_end"]["position"] == cut_at


@pytest.mark.parametrize("flags", [[], ["--keep-stores"]])
def test_a_later_clusters_stores_are_not_restored_under_the_earlier_genesis(new_cluster, new_gateway, flags):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "first", 70)
    wait_until("seat 0 has a checkpoint", lambda: any(vault["has_checkpoint"] for vault in cluster.seat(0)["vaults"]))
    cluster.down()
    backup = shutil.copytree(cluster.dir, cluster.home / "backup", symlinks=True)
    lose_every_replica(cluster)
    cluster.run("recover", "--trust-seat", 0, *flags)
    cluster.up()
    pay(cluster, new_gateway, "second", 70)
    cluster.down()
    shutil.rmtree(backup / "stores")
    (cluster.dir / "stores").rename(backup / "stores")
    shutil.rmtree(cluster.dir)
    backup.rename(cluster.dir)
    lose_every_replica(cluster)
    assert "this genesis file does not know" in cluster.run("recover", "--trust-seat", 0, check=False).stderr


@pytest.mark.soak
def test_stores_kept_through_three_recoveries_are_restored_only_under_the_last_genesis(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    cluster.down()
    backup = cluster.home / "backup"
    for file in cluster.dir.glob("hosts/*-vault*/agent.toml"):
        file.write_text(file.read_text() + 'checkpoint_period = "2s"\n')
    for life in range(4):
        cluster.up()
        pay(cluster, new_gateway, f"life-{life}", 70)
        end = cluster.json("balance", 0)["position"]
        wait_until_a_checkpoint_is_stored(cluster)
        cluster.down()
        lose_every_replica(cluster)
        if life == 2:
            shutil.copytree(cluster.dir, backup, symlinks=True, ignore=shutil.ignore_patterns("stores", "hosts", "lost-*"))
        if life < 3:
            cluster.run("recover", "--trust-seat", 0, "--keep-stores")
    examine = ["recover", "--examine", "--trust-seat", 0]
    assert cluster.json(*examine)["stores_end"]["position"] == end
    named = [flag for seat in range(4) for flag in ("--store", f"{seat}={stores.store_of(cluster, seat)}")]
    assert "this genesis file does not know" in keelhold(*examine, "--dir", backup, *named, check=False).stderr


def test_a_lost_account_number_is_not_given_to_another_member(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    pay(cluster, new_gateway, "kept", SEGMENT)
    backup = shutil.copytree(cluster.dir / "stores", cluster.home / "backup")

    def open_account(member):
        gateway = new_gateway(cluster, "--gateway", member)
        opened = Gateway(gateway.url, book=member, patience=PATIENCE_S).open_accounts("open")
        gateway.stop()
        return opened.account

    lost = open_account(1)
    cluster.down()
    lose_every_replica(cluster)
    shutil.rmtree(cluster.dir / "stores")
    backup.rename(cluster.dir / "stores")
    cluster.run("recover", "--trust-seat", 0)
    cluster.up()
    assert open_account(2) != lost
