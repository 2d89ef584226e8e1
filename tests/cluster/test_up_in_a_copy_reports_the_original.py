"""W16: a copy of a running cluster's directory must not be started, nor be said to serve."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster


@pytest.mark.parametrize("starts_the_copy", [False, True], ids=["control", "the_copy_is_started"])
def test_a_saved_transfer_is_not_undone_by_a_copy_that_up_called_serving(cluster, scratch, request, starts_the_copy):
    cluster.down()
    copy = Cluster(scratch / "backup")
    request.addfinalizer(copy.destroy)
    shutil.copytree(cluster.dir, copy.dir)
    cluster.up()
    assert cluster.transfer(0, 1, 500)["outcome"] == "ok"

    said = copy.run("up", "--detach", check=False) if starts_the_copy else None
    cluster.down()
    time.sleep(5)
    balance = cluster.json("balance", 0, "--timeout", 10, check=False).get("balance")
    assert balance in (None, cluster.shape.opening_balance - 500), f"the transfer is gone, after `up` said: {said.stdout}"
    assert not said or said.returncode != 0, "nothing of the copy's could listen"


def test_of_a_cluster_and_its_copy_started_together_only_one_is_said_to_serve(cluster, scratch, request):
    cluster.down()
    copy = Cluster(scratch / "backup")
    request.addfinalizer(copy.destroy)
    shutil.copytree(cluster.dir, copy.dir)
    with ThreadPoolExecutor(2) as pool:
        said = list(pool.map(lambda one: one.run("up", "--detach", check=False), [cluster, copy]))
    assert sorted(one.returncode == 0 for one in said) == [False, True]
    assert [bool(one.processes()) for one in (cluster, copy)] == [one.returncode == 0 for one in said]


def test_a_stray_mark_of_an_unfinished_cluster_wipes_nothing(cluster):
    assert cluster.transfer(0, 1, 500)["outcome"] == "ok"
    cluster.down()
    (cluster.dir / "unfinished").touch()
    assert "a cluster has run" in cluster.run("up", "--detach", check=False).stderr
    (cluster.dir / "unfinished").unlink()
    cluster.up()
    assert cluster.json("balance", 0)["balance"] == cluster.shape.opening_balance - 500


def test_up_does_not_count_a_seat_that_cannot_start(new_cluster):
    """W31."""
    cluster = new_cluster(doors=0)
    cluster.down()
    (cluster.dir / "wardens" / "seat2" / "key").unlink()
    said = cluster.up_without(2)
    assert "4 replicas serve" not in said and "not all 4" in said
