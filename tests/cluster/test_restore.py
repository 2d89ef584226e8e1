"""Every replica's disk is lost under load, and the cluster is restored from its stores by docs/operator/backup.md."""

import os
import re
import shutil
import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, keelhold, paused, stores, wait_until
from harness.programs import ROOT
from harness.s3 import move_to_buckets
from harness.stores import store_of
from harness.trace import BATCH_ROWS

TEST_A_BACKUP, EXAMINE, RESTORE = re.findall(r"(?s)```sh\n(.*?)```", (ROOT / "docs/operator/backup.md").read_text())


def follow(cluster, commands):
    environment = {"PATH": f"{KEELHOLD.parent}:{os.environ['PATH']}", "D": str(cluster.dir)}
    return subprocess.run(["bash", "-euc", commands], env=environment, stdout=subprocess.PIPE, text=True, check=True,
                          timeout=2 * PATIENCE_S).stdout


def take_checkpoints_often(cluster):
    cluster.down()
    for file in cluster.dir.glob("hosts/*-vault*/agent.toml"):
        file.write_text(file.read_text() + 'checkpoint_period = "2s"\n')
    cluster.up()


def exported(cluster):
    cluster.run("audit", "--export", cluster.home / "export")
    return (cluster.home / "export").read_text().splitlines()


def stored_heights(cluster, seat):
    return [int(height) for height in re.findall(r"the checkpoint of height (\d+) is stored", cluster.log(seat))]


def kill_everything_unless_a_store_has_a_gap(cluster):
    """A vault stores several objects at once. If a kill leaves only the later ones, `recover` rightly refuses that store."""
    def has_a_gap(store):
        return "GAP" in keelhold("store", "verify", store, "--dir", cluster.dir, check=False).stderr

    with paused(cluster.processes()):
        if any(map(has_a_gap, cluster.dir.glob("stores/seat*"))):
            return False
        cluster.kill_everything()
    return True


def lose_every_replica_under_load(cluster):
    """Returns the journal's rows as of just before."""
    load = cluster.start_load(rate=1000)
    wait_until("each store has a checkpoint of the load", lambda: all(any(stored_heights(cluster, seat)) for seat in range(4)))
    cluster.wait_for_progress(1000)
    journal = exported(cluster)
    is_killed = kill_everything_unless_a_store_has_a_gap(cluster)
    load.abandon()
    # A store that is too slow for the load may never be without a gap while that lasts.
    wait_until("the vaults have filled the gaps", lambda: is_killed or kill_everything_unless_a_store_has_a_gap(cluster), interval_s=3)
    for folder in [*cluster.dir.glob("hosts/*/disks"), *cluster.dir.glob("hosts/*/witness")]:
        shutil.rmtree(folder)
    return journal


def assert_restored(cluster, journal, end):
    kept = [row for row in journal if int(row.split(",")[0]) < end]
    assert len(kept) > 1000 and exported(cluster)[:len(kept)] == kept
    cluster.open_ledger()
    assert cluster.transfer(0, 1, 1)["outcome"] == "ok"
    stores.wait_until_history_is_complete(cluster)


@pytest.mark.parametrize(("segment_bits", "version"), [(8, None), (16, None), (8, 2), (8, 3)],
                         ids=["segments", "only-checkpoints", "version-2", "version-3"])
def test_the_guide_restores_a_cluster_from_its_stores(new_cluster, segment_bits, version):
    cluster = new_cluster(segment_bits=segment_bits, version=version and 2)
    if version:
        cluster.raise_version(version)
    take_checkpoints_often(cluster)
    load = cluster.start_load(rate=1000)
    wait_until("seat 0 has a checkpoint of the load", lambda: any(stored_heights(cluster, 0)))
    load.finish()
    said = follow(cluster, TEST_A_BACKUP)
    assert "can be restored" in said and "were read from" in said
    journal = lose_every_replica_under_load(cluster)
    # The kill leaves the stores unequal, and the refusal names the seats that reach furthest last.
    refusal = cluster.run("recover", check=False).stderr
    assert "--trust-seat" in refusal
    seat = int(re.findall(r"seats \{(\d+)", refusal)[-1])
    examined = cluster.json("recover", "--trust-seat", seat, "--examine")
    end = examined["stores_end"]
    assert examined["stores_ahead"] == [] and end["checkpoint"] >= max(stored_heights(cluster, seat))
    sealed = max(len(list(store_of(cluster, any_seat).glob("segment/*/*/*/*"))) for any_seat in range(4)) << segment_bits
    assert sealed - end["position"] < BATCH_ROWS, "more is given up than a batch that the last segment cuts in two"
    said = follow(cluster, (EXAMINE + RESTORE).replace("--trust-seat 0", f"--trust-seat {seat}"))
    assert said.count(f"from position {end['position']} on is LOST") == 2 and "The audit is clean" in said
    assert_restored(cluster, journal, end["position"])


def test_a_damaged_checkpoint_is_passed_over_and_a_damaged_store_fails_the_audit(new_cluster):
    cluster = new_cluster()
    take_checkpoints_often(cluster)
    journal = lose_every_replica_under_load(cluster)
    stores.lose_disks(cluster, 1, 2, 3)
    for piece in store_of(cluster, 0).glob("piece/*/*/*/*"):
        stores.overwrite(piece, piece.read_bytes()[:-9] + b"123456789")
    assert "lacks an intact checkpoint" in cluster.run("recover", "--trust-seat", 0, "--keep-stores", check=False).stderr
    end = cluster.json("recover", "--trust-seat", 0)["stores_end"]
    assert end["checkpoint"] is None and end["checkpoints_passed_over"] > 0
    cluster.up()
    assert_restored(cluster, journal, end["position"])
    assert cluster.json("audit", "--store", store_of(cluster, 2))["entries_from_store"] >= end["position"]
    copy = shutil.copytree(store_of(cluster, 2), cluster.home / "copy")
    stores.flip_a_bit(stores.copies_of(copy, 1)[0], 8, chunk=3)
    assert "segment/0/0/0/1-" in cluster.json("audit", "--store", copy, check=False)["error"]


def test_kept_stores_are_not_read_from_the_start_and_give_the_same_ledger(service, new_cluster):
    """Seat 0 has a bucket, two seats have directories, and the last has lost its store."""
    cluster = new_cluster()
    take_checkpoints_often(cluster)
    bucket = move_to_buckets(cluster, service, [0])[0]
    journal = lose_every_replica_under_load(cluster)
    stores.lose_disks(cluster, 3)
    # Two directories may be a segment ahead of the bucket, and `recover` would rightly ask for one of them.
    from_bucket = ["recover", "--trust-seat", 0, "--ignore-seat", 2]
    whole = cluster.json(*from_bucket, "--examine")

    def recover_seat_1(*flags):
        return cluster.json("recover", "--examine", "--trust-seat", 1, "--ignore-seat", 0, "--ignore-seat", 2, *flags, check=False)

    stores.flip_a_bit(stores.copies_of(store_of(cluster, 1), 1)[0], 8, chunk=3)
    assert "segment 1" in recover_seat_1()["error"] and "error" not in recover_seat_1("--keep-stores")

    before = bucket.versions(without=())
    quick = cluster.json(*from_bucket, "--keep-stores")
    assert all(quick[name] == whole[name] for name in ("entries", "journal_root", "ledger", "stores_end"))
    assert not list(cluster.dir.glob("lost-*/stores"))
    cluster.up()
    assert_restored(cluster, journal, quick["stores_end"]["position"])
    load = cluster.start_load(rate=1000)
    cluster.wait_for_progress(600)
    load.finish()
    wait_until("the bucket takes new segments",
               lambda: cluster.json("audit", "--store", bucket.file)["entries_from_store"] > quick["entries"])
    assert before.items() <= bucket.versions(without=()).items()
