"""R715 and W621, from the operator's command through agents and wardens to the replicas' disks."""

import shutil

import pytest

from harness import keelhold, stores, wait_until
from harness.stores import store_of, vault_of, wait_until_history_is_complete
from test_a_segment_is_gone_in_every_seat import files_of, seats_that_report, wait_until_no_replay_makes_it_again
from test_kept_stores_are_used_again import lose_every_replica, wait_until_a_checkpoint_is_stored
from test_restore import take_checkpoints_often
from test_store_identity import dropped_below, says, seal_segments, wait_until_all_is_well

pytestmark = pytest.mark.soak


def store_segments_for_good(cluster):
    load = cluster.start_load()
    wait_until("replicas have dropped the first segments", lambda: len(files_of(cluster, 20)) == 4 and not any(
        cluster.dir.glob("hosts/*-replica*/disks/*/segment_0_0_0_2-*")))
    wait_until_no_replay_makes_it_again(cluster)
    load.finish()
    wait_until_history_is_complete(cluster)
    cluster.down()


def all_say(cluster, alarm, words):
    return all(says(cluster, seat, alarm, words) for seat in range(4))


def test_accepted_stores_let_the_safe_mark_pass_a_lost_segment(new_cluster):
    cluster = new_cluster(segment_bits=6)
    store_segments_for_good(cluster)
    for file in [*files_of(cluster, 2), *cluster.dir.glob("hosts/*/disks/*/dropped-below-*")]:
        file.unlink()
    cluster.up()
    wait_until("every seat names the way out", lambda: all_say(cluster, "history_lost", "store accept"))
    assert dropped_below(cluster) <= 2
    sealed = vault_of(cluster, 0)["sealed"]
    for seat in range(3):
        keelhold("store", "accept", "--config", cluster.dir / f"hosts/seat{seat}-vault0/agent.toml")
    wait_until("all later segments are safe", lambda: dropped_below(cluster) >= sealed)


@pytest.mark.parametrize("survivors", ["replicas", "stores"])
def test_a_cluster_with_an_accepted_hole_is_recovered(new_cluster, survivors):
    def accept():
        wait_until("every seat reports the loss", lambda: seats_that_report(cluster, 2) == [0, 1, 2, 3])
        for seat in range(4):
            keelhold("store", "accept", "--config", cluster.dir / f"hosts/seat{seat}-vault0/agent.toml")

    def balances():
        return [cluster.json("balance", account)["balance"] for account in range(8)]

    cluster = new_cluster(segment_bits=6)
    take_checkpoints_often(cluster)
    store_segments_for_good(cluster)
    for file in files_of(cluster, 2):
        file.unlink()
    cluster.up()
    accept()
    before = balances()
    wait_until_a_checkpoint_is_stored(cluster)
    cluster.down()
    flags = ["--trust-seat", 0] if survivors == "stores" else []
    if flags:
        lose_every_replica(cluster)
    assert "--accept-lost-history" in cluster.run("recover", *flags, check=False).stderr
    report = cluster.run("recover", *flags, "--accept-lost-history").stdout
    assert ("Complete" in report) != bool(flags)
    for words in report, keelhold("admin", "show", cluster.dir / "founding.motion").stdout:
        assert "HOLE: segments 2 to 2 of its history are lost, with the positions 128 to 191" in words
        assert "every saved transfer is here" not in words
    cluster.up()
    assert balances() == before
    accept()
    sealed = vault_of(cluster, 0)["sealed"]
    seal_segments(cluster)
    wait_until("later segments are safe", lambda: dropped_below(cluster) > sealed)
    wait_until_a_checkpoint_is_stored(cluster)
    cluster.down()
    lose_every_replica(cluster)
    restore = ["recover", "--examine", "--trust-seat", 0, "--keep-stores", "--store", f"0={store_of(cluster, 0)}"]
    assert cluster.json(*restore)["holes"] == [{"first_segment": 2, "last_segment": 2}]
    (store_of(cluster, 0) / f"segment/0/0/0/2-{64 * '0'}.0").write_text("damaged")
    assert cluster.json(*restore)["holes"] == [{"first_segment": 2, "last_segment": 2}], "only the founding tells"


def test_an_acceptance_covers_a_loss_of_the_newest_segment(new_cluster):
    cluster = new_cluster(segment_bits=6)
    store_segments_for_good(cluster)
    newest = max(int(file.name.split("-")[0]) for file in store_of(cluster, 0).glob("segment/0/*/*/*"))
    for file in files_of(cluster, 2):
        file.unlink()
    cluster.up()
    noted = wait_until("the host notes the loss", lambda: list(cluster.dir.glob("hosts/seat0-vault*/lost-below")))
    cluster.down()
    for file in files_of(cluster, newest):
        file.unlink()
    keelhold("store", "accept", "--config", noted[0].parent / "agent.toml")
    assert [int(mark.name.split("-")[0]) for mark in store_of(cluster, 0).glob("owner/1/*/*/*")] == [newest + 1]


def test_old_copies_in_place_of_all_stores_take_no_only_copy(new_cluster):
    cluster = new_cluster(segment_bits=6)
    wait_until("each store counts", lambda: all(any(store_of(cluster, seat).glob("owner/0/**/*.1")) for seat in range(4)))
    shutil.copytree(cluster.dir / "stores", cluster.home / "copies")
    store_segments_for_good(cluster)
    originals = (cluster.dir / "stores").rename(cluster.home / "originals")
    (cluster.home / "copies").rename(cluster.dir / "stores")
    mark = dropped_below(cluster)
    cluster.up()
    seal_segments(cluster)
    wait_until("they have the new segments", lambda: all(stores.copies_of(store_of(cluster, seat), mark + 2) for seat in range(4)))
    wait_until("every seat calls its store new", lambda: all_say(cluster, "store_incomplete", "It is new"))
    assert dropped_below(cluster) == mark
    cluster.down()
    shutil.rmtree(cluster.dir / "stores")
    originals.rename(cluster.dir / "stores")
    cluster.up()
    wait_until_all_is_well(cluster)
    cluster.verify()
