"""What the stores have of a quiet ledger, under default settings."""

import time
from pathlib import Path

import pytest
from harness import keelhold, stores, wait_until
from harness.s3 import move_to_buckets
from test_kept_stores_are_used_again import lose_every_replica
from test_open_bugs_of_recovery import SEGMENT_BITS, fill_a_segment

pytestmark = pytest.mark.soak


def test_a_default_backup_has_a_payment_a_minute_later(service, cluster):
    """W2800. Seat 0 has a sealed bucket, and the others have directories."""
    move_to_buckets(cluster, service, [0])
    wait_until("seat 0 has a checkpoint", lambda: stores.vault_of(cluster, 0)["has_checkpoint"])
    assert cluster.transfer(4, 5, 100)["outcome"] == "ok"
    time.sleep(60)
    cluster.kill_everything()
    lose_every_replica(cluster, tails_too=False)
    assert [len(stores.tail_parts(stores.store_of(cluster, seat))) for seat in (1, 2, 3)] == [1, 1, 1]
    assert cluster.json("recover", "--trust-seat", 0)["stores_ahead"] == []
    cluster.up()
    assert cluster.json("balance", 4)["balance"] == 900
    assert cluster.json("audit")["complete"]


def test_a_recovery_in_place_keeps_checkpoint_period(cluster):
    """W2800"""
    cluster.down()
    files = list(cluster.dir.glob("hosts/*-vault*/agent.toml"))
    assert files
    for file in files:
        file.write_text(file.read_text() + 'checkpoint_period = "1h"\n')
    cluster.run("recover")
    assert all('checkpoint_period = "3600s"' in file.read_text() for file in files)
    cluster.up()


def test_a_damaged_checkpoint_is_repaired(new_cluster):
    """W2822"""
    def is_whole():
        return keelhold("store", "verify", store, "--dir", cluster.dir, check=False).returncode == 0

    cluster = new_cluster(rebuild_period="40s", segment_bits=SEGMENT_BITS)
    fill_a_segment(cluster)
    store = stores.store_of(cluster, 0)
    wait_until("seat 0 has a checkpoint", lambda: stores.vault_of(cluster, 0)["has_checkpoint"])
    assert is_whole()
    for piece in filter(Path.is_file, store.glob("piece/**/*")):
        contents = piece.read_bytes()
        stores.overwrite(piece, contents[:-1] + bytes([contents[-1] ^ 1]))
    assert not is_whole()
    wait_until("a vault has stored another", is_whole, 90)
    assert "the stored checkpoint is damaged" in cluster.log(0)
