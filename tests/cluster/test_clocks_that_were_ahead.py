"""Clocks that are ahead for a while, at one site or at all."""

import re
import subprocess

import pytest
from harness import KEELHOLD, wait_until
from harness.clocks import Clock, common_clock
from harness.gateway import payment
from harness.machines import admin
from test_old_disks import Site

pytestmark = pytest.mark.soak
DAY_S = 86400


class ThreeSites(Site):
    """Seat s has the clock of site s % 3."""

    def __init__(self, cluster, request):
        self.clocks = [Clock(cluster.home / f"clock{site}") for site in range(3)]
        super().__init__(cluster, request)

    def boot(self, homes):
        for home in homes:
            role, clock = "warden" if home.parent.name == "wardens" else "agent", self.clocks[int(home.name[4]) % 3]
            with (self.cluster.home / "machines.log").open("a") as log:
                self.daemons[home] = subprocess.Popen([*clock.words(), KEELHOLD, role, "--config", home / f"{role}.toml"], stderr=log)


def test_one_sites_clock_ends_no_hold(mounts, scratch, new_cluster, new_gateway, request):
    """W2816"""
    common_clock(scratch)
    cluster = new_cluster(replicas=6)
    sites = ThreeSites(cluster, request)
    payer, payee = (new_gateway(cluster, "--gateway", number) for number in (0, 1))
    hold = payer.insist("/v1/transfers", "hold", payment(0, 1, 500, pending=True, timeout="300")).body
    sites.clocks[cluster.leader() % 3].shift(360)
    for number in range(30):
        payer.insist("/v1/transfers", f"meanwhile-{number}", payment(4, 5, 1))
    capture = payee.insist(f"/v1/entries/{hold['position']}/capture", "capture", {}).body
    assert capture["status"] == "settled", f"a hold from {hold['time']} is gone at {capture['time']}, though a quorum's clocks are right"


def test_a_leap_of_a_day_costs_no_later_day_its_checkpoint(mounts, scratch, new_cluster):
    """W2817"""
    def restart_at(shift_s):
        cluster.down()
        clock.shift(shift_s)
        cluster.up()

    def has_stored(height):
        """Reads make the blocks that a checkpoint needs."""
        cluster.position()
        return any(int(stored) >= height for stored in re.findall(r"the checkpoint of height (\d+) is stored", cluster.log(0)))

    def pay():
        assert cluster.transfer(0, 1, 1, "--timeout", 60)["outcome"] == "ok"
        return max(seat["executed"] for seat in cluster.seats())

    clock = common_clock(scratch)
    cluster = new_cluster()
    first = pay()
    restart_at(DAY_S)
    wait_until("a checkpoint has tomorrow's date", lambda: has_stored(first))
    restart_at(0)
    admin("set-time", "--dir", cluster.dir, "--timeout", 60)
    second = pay()
    restart_at(DAY_S)
    wait_until("the day that has truly come has a checkpoint with yesterday's payment", lambda: has_stored(second), 100)
