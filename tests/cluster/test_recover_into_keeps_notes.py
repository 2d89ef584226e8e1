"""A cluster on one machine is recovered into another directory, in which its commands are then repeated."""

import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, Cluster


@pytest.mark.soak
def test_a_transfer_that_never_told_its_verdict_is_not_paid_again(new_cluster, scratch, request):
    old, new = new_cluster(doors=0), Cluster(scratch / "new")
    request.addfinalizer(new.destroy)
    transfer = ["transfer", "0", "1", "777", "--timeout", str(PATIENCE_S)]
    with open("/dev/full", "w") as full:
        assert subprocess.run([KEELHOLD, *transfer, "--dir", old.dir], stdout=full, check=False).returncode == 1
    old.down()
    old.run("recover", "--into", new.dir, "--plan", old.dir / "cluster.toml")
    new.up()
    assert new.json(*transfer, check=False)["earlier"]["outcome"] == "ok"
