"""Every replica's disk is lost under load, and the cluster is restored from its stores by docs/operator/backup.md."""

import itertools
import os
import random
import re
import shutil
import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, keelhold, stores, wait_until
from harness.programs import ROOT
from harness.s3 import Bucket, Relay, move_to_buckets, no_fault
from harness.stores import store_of
from harness.trace import BATCH_ROWS, Row, mixed_rows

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


def flaw_of(cluster, store):
    """Empty if the store passes."""
    done = keelhold("store", "verify", store, "--dir", cluster.dir, check=False)
    return done.stderr if done.returncode else ""


def store_a_checkpoint_of_a_load(cluster):
    """Returns a height that each store's checkpoint has reached, with every segment before it.

    A checkpoint takes 2,000 requests, or one for each 120 bytes of state. On a slow machine a request bundles calls that
    add more than that, so an endless load never brings one. These rows leave under 240 kB, and reads add nothing."""
    shape = cluster.shape.without_spare_gateways()
    cluster.start(itertools.islice(mixed_rows(shape, 1000, random.Random(0)), 4000), shape).wait()
    height = cluster.json("audit")["height"]

    def is_stored():
        cluster.ask([Row(0, cluster.shape.spare_gateway(account), "balance", account) for account in 1500 * [0, 1, 2, 3]])
        return all(max(stored_heights(cluster, seat), default=0) >= height for seat in range(4))

    wait_until("each store has a checkpoint of the load", is_stored)
    wait_until("each store has all before it", lambda: not any(flaw_of(cluster, store) for store in cluster.dir.glob("stores/seat*")))
    return height


def lose_every_replica_under_load(cluster, is_due=lambda: True):
    """Returns the journal's rows as of just before."""
    load = cluster.start_load(rate=1000)
    cluster.wait_for_progress(1000)
    wait_until("the kill is due", is_due)
    journal = exported(cluster)
    cluster.kill_everything()
    load.abandon()
    for folder in [*cluster.dir.glob("hosts/*/disks"), *cluster.dir.glob("hosts/*/witness")]:
        shutil.rmtree(folder)
    return journal


def cut_at_a_gap(cluster, store):
    """The guide's remedy for a store that the kill has left with a gap. Says whether a checkpoint had to go."""
    def number_of(file):
        return int(file.name.split("-")[0])

    lost_a_checkpoint = False
    while flaw := flaw_of(cluster, store):
        assert (gap := re.search(r"GAP: segment (\d+) is missing, and (the next|its newest checkpoint|its tail)", flaw)), flaw
        if gap[2] == "the next":
            later = [file for file in store.glob("segment/0/*/*/*") if number_of(file) > int(gap[1])]
        else:
            later = [max(store.glob("piece/1/*/*/*" if gap[2] == "its tail" else "checkpoint/0/*/*/*"), key=number_of)]
        lost_a_checkpoint |= gap[2] == "its newest checkpoint"
        for file in later:
            file.unlink()
    return lost_a_checkpoint


def without_a_gap(cluster, bucket):
    """Nothing can be removed from a bucket, so the remedy takes a new one."""
    if not flaw_of(cluster, bucket.file):
        return bucket
    copy = cluster.home / "bucket"
    for key, version in bucket.versions(without=()):
        (copy / key).parent.mkdir(parents=True, exist_ok=True)
        (copy / key).write_bytes(bucket.read(key, version))
    cut_at_a_gap(cluster, copy)
    new = Bucket(bucket.service, bucket.file).seal()
    for file in copy.glob("*/*/*/*/*"):
        new.service.client.put_object(Bucket=new.name, Key=str(file.relative_to(copy)), Body=file.read_bytes())
    return new


def assert_restored(cluster, journal, end):
    kept = [row for row in journal if int(row.split(",")[0]) < end]
    assert len(kept) > 1000 and exported(cluster)[:len(kept)] == kept
    cluster.open_ledger()
    own = range(0, cluster.shape.accounts, cluster.shape.institutions)
    funded = next(account for account in own if int(cluster.json("balance", account)["balance"]))
    assert cluster.transfer(funded, 1, 1)["outcome"] == "ok"
    stores.wait_until_history_is_complete(cluster)


@pytest.mark.parametrize(("segment_bits", "version"), [(8, None), (16, None), (8, 2), (8, 3)],
                         ids=["segments", "only-checkpoints", "version-2", "version-3"])
def test_the_guide_restores_a_cluster_from_its_stores(new_cluster, segment_bits, version):
    cluster = new_cluster(segment_bits=segment_bits, version=version and 2)
    if version:
        cluster.raise_version(version)
    take_checkpoints_often(cluster)
    checkpointed = store_a_checkpoint_of_a_load(cluster)
    said = follow(cluster, TEST_A_BACKUP)
    assert "can be restored" in said and "were read from" in said
    journal = lose_every_replica_under_load(cluster)
    newest = [checkpointed if cut_at_a_gap(cluster, store_of(cluster, seat)) else max(stored_heights(cluster, seat))
              for seat in range(4)]
    # The kill leaves the stores unequal, and the refusal names the seats that reach furthest last.
    refusal = cluster.run("recover", check=False).stderr
    assert "--trust-seat" in refusal
    seat = int(re.findall(r"seats \{(\d+)", refusal)[-1])
    examined = cluster.json("recover", "--trust-seat", seat, "--examine")
    end = examined["stores_end"]
    assert examined["stores_ahead"] == [] and end["checkpoint"] >= newest[seat]
    sealed = max(len(list(store_of(cluster, any_seat).glob("segment/*/*/*/*"))) for any_seat in range(4)) << segment_bits
    assert sealed - end["position"] < BATCH_ROWS, "more is given up than a batch that the last segment cuts in two"
    said = follow(cluster, (EXAMINE + RESTORE).replace("--trust-seat 0", f"--trust-seat {seat}"))
    assert said.count(f"from position {end['position']} on is LOST") == 2 and "The audit is clean" in said
    assert_restored(cluster, journal, end["position"])


def test_a_damaged_checkpoint_is_passed_over_and_a_damaged_store_fails_the_audit(new_cluster):
    cluster = new_cluster()
    take_checkpoints_often(cluster)
    store_a_checkpoint_of_a_load(cluster)
    journal = lose_every_replica_under_load(cluster)
    stores.lose_disks(cluster, 1, 2, 3)
    cut_at_a_gap(cluster, store_of(cluster, 0))
    for piece in store_of(cluster, 0).glob("piece/0/*/*/*"):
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
    store_a_checkpoint_of_a_load(cluster)
    journal = lose_every_replica_under_load(cluster)
    stores.lose_disks(cluster, 3)
    bucket = without_a_gap(cluster, bucket)
    for seat in 1, 2:
        cut_at_a_gap(cluster, store_of(cluster, seat))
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


@pytest.mark.soak
def test_a_bucket_that_the_kill_leaves_with_a_gap_is_refused_and_then_restored(service, new_cluster, request):
    relay = Relay(service)
    request.addfinalizer(relay.stop)
    cluster = new_cluster()
    take_checkpoints_often(cluster)
    bucket = move_to_buckets(cluster, service, [0], endpoint=relay.endpoint)[0]
    store_a_checkpoint_of_a_load(cluster)
    gap = (cluster.position() >> 8) + 2
    relay.fault = lambda asked: (503, b"", {}) if asked.command == "PUT" and f"/segment/0/0/0/{gap}-" in asked.path else None
    journal = lose_every_replica_under_load(cluster, lambda: any(key.startswith(f"segment/0/0/0/{gap + 1}-") for key in bucket.keys()))
    relay.fault = no_fault
    stores.lose_disks(cluster, 1, 2, 3)
    assert "seat 0 has no intact segment" in cluster.run("recover", "--trust-seat", 0, check=False).stderr
    without_a_gap(cluster, bucket)
    end = cluster.json("recover", "--trust-seat", 0, "--keep-stores")["stores_end"]["position"]
    assert end >> 8 <= gap, "a checkpoint may hold the start of that segment, and nothing holds more"
    cluster.up()
    assert_restored(cluster, journal, end)
