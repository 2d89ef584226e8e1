"""A recovery loses the closing of a window, and its number comes to name other payments."""

import shutil

import pytest
from keelhold import Gateway

from harness import PATIENCE_S
from harness.machines import admin
from test_clearing_house import House
from test_kept_stores_are_used_again import SEGMENT, lose_every_replica, pay


@pytest.mark.parametrize("restores", [1, pytest.param(2, marks=pytest.mark.soak)])
def test_repeating_a_lost_settlement_clears_no_debt(new_cluster, new_gateway, restores):
    cluster = new_cluster(segment_bits=6, doors=0)
    house = House(cluster)

    def close(window):
        return admin("close-window", "--window", window, "--dir", cluster.dir)["position"]

    def settle(window, *flags):
        return house.outcome("settle-window", "--window", window, "--reference", "CB", *flags)

    close(1)
    pay(cluster, new_gateway, "kept", SEGMENT)
    cluster.down()
    backup = shutil.copytree(cluster.dir, cluster.home / "backup", symlinks=True)
    cluster.up()
    assert house.pay(2, 3, 100) == "ok"
    lost = [[], ["--closed-at", close(2)]]
    assert settle(1) == settle(2) == "ok"

    for _ in range(restores):
        cluster.down()
        shutil.rmtree(cluster.dir)
        shutil.copytree(backup, cluster.dir, symlinks=True)
        lose_every_replica(cluster)
        report = cluster.run("recover", "--trust-seat", 0).stdout
        cluster.up()
        assert settle(1) == "ok", "its closing survived"
        assert house.pay(2, 3, 100) == house.pay(2, 3, 700) == "ok"
        closed_at = close(2)
        server = new_gateway(cluster, "--gateway", 2)
        debtor = Gateway(server.url, patience=PATIENCE_S)
        for flags in lost:
            assert (settle(2, *flags), debtor.member().debt) == ("invalid", 800)
            # A motion for the open window would become valid when that is closed.
            for window in (2, 3):
                assert settle(window, *flags, "--serial", 2, "--propose", cluster.home / "motion") == "invalid"
        assert "settlement windows" in report
        assert admin("show-window", "--window", 2, "--dir", cluster.dir)["closed_at"] == str(closed_at)
        lost.append(["--closed-at", closed_at])
        assert (settle(2, *lost[-1]), settle(2, *lost[-1], "--serial", 2), debtor.member().debt) == ("ok", "ok", 0)
        server.stop()
