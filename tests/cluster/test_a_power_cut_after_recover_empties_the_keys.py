"""All that `recover` has written when it reports survives a real power cut."""

import subprocess

import pytest
from harness import Cluster
from harness.disks import contents_under


@pytest.mark.parametrize("synced_by_hand", [False, True], ids=["as-it-is", "control"])
def test_what_recover_has_reported_survives_a_power_cut(drive, scratch, request, synced_by_hand):
    cluster = Cluster(scratch)
    cluster.dir = drive.root / "cluster"
    request.addfinalizer(cluster.destroy)
    cluster.up()
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.down()
    copied = [*(cluster.dir / "keys").iterdir(), cluster.dir / "gateway-public-keys"]
    sizes = {file.name: file.stat().st_size for file in copied}
    # The old cluster's text logs, which `recover` does not write.
    subprocess.run(["sync", *(cluster.dir / "logs").iterdir()], check=True)

    cluster.run("recover")
    written = contents_under(cluster.dir)
    if synced_by_hand:
        subprocess.run(["sync", "--file-system", cluster.dir], check=True)
    drive.cut_power()

    assert {file.name: file.stat().st_size for file in copied} == sizes
    assert contents_under(cluster.dir) == written
    cluster.up()
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"


def test_a_recovery_into_another_directory_survives_a_power_cut(drive, new_cluster):
    cluster = new_cluster(doors=0)
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.down()
    cluster.run("recover", "--into", drive.root / "new", "--plan", cluster.dir / "cluster.toml")
    written = contents_under(drive.root / "new")
    drive.cut_power()
    assert contents_under(drive.root / "new") == written
