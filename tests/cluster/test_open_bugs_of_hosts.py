"""Open bugs of hosts, wardens and their reports. Each mark names an entry of journal/bugs."""

import os
import re
import shutil
import subprocess

import pytest
from harness import KEELHOLD, Process, holds_for, wait_until
from harness.alarms import details_of
from harness.fixtures import needs_release, release_at
from harness.images import copy_images
from harness.known_bug import expect, expect_within, known_bug
from harness.machines import admin
from harness.trouble import TroubledCluster
from test_fresh_hosts import host_named
from test_old_disks import Site

pytestmark = pytest.mark.soak


def pays(cluster):
    return cluster.run("transfer", 0, 1, 1, "--timeout", 5, check=False).returncode == 0


@known_bug("R2811")
def test_machines_that_start_nothing_do_not_replace_all_sound_ones(mounts, new_cluster):
    """A container sees the mounts of the moment at which it starts. So only new ones have the broken linker."""
    cluster = new_cluster(fresh_hosts=True, doors=0)
    subprocess.run(["mount", "--bind", "/bin/false", "/usr/bin/ld.lld-19"], check=True)
    for turn in range(5):
        old = cluster.seat(0)
        cluster.run("rebuild", "--seat", 0)
        expect_within(60, lambda: cluster.seat(0)["rebuilds"] > old["rebuilds"], f"no sound host is left after {turn} rebuilds")
        wait_until("the used host is replaced, or recycling has stopped", lambda: details_of(cluster, "recycling_failed", 0) or (
            (host := host_named(cluster, 0, old["host"]))["host_key"] != old["host_key"] and host["host_stage"] == "fresh"))


@known_bug("C2812")
def test_a_container_follows_images_that_are_put_in_place_by_a_rename(new_cluster, scratch):
    cluster = new_cluster(fresh_hosts=True, doors=0)
    images = cluster.dir / "images"
    shutil.copytree(images.rename(cluster.dir / "images.old"), images, copy_function=os.link)
    copy_images(cluster.images, scratch / "next", "next-")
    admin("approve-images", "--dir", cluster.dir, "--images", scratch / "next")
    wait_until("a plain agent has the new list", lambda: "image list 2 is in force" in cluster.log(0))
    holds_for(10, "the cluster pays", lambda: cluster.position() is not None)
    cluster.rebuild(0)
    expect((variant := cluster.seat(0)["variant"]).startswith("next-"), f"{variant} is no longer approved")


@known_bug("G2813")
def test_a_power_cut_at_a_vacancy_ends_unaided(cluster, request):
    site, plan, log = Site(cluster, request), cluster.dir / "cluster.toml", cluster.home / "machines.log"
    used, everything = site.host_of_replica(1), site.machines(*range(4))
    assert pays(cluster)
    site.power_off(site.machines(1))
    for host in set(cluster.dir.glob("hosts/seat1-replica*")) - {used}:
        shutil.rmtree(host / "disks/0", ignore_errors=True)
        shutil.copytree(used / "disks/0", host / "disks/0")
    apart = plan.read_text()
    plan.write_text(apart.replace("one_machine = false", "one_machine = true"))
    admin("replace-warden", "--dir", cluster.dir, "--seat", 1)
    plan.write_text(apart)

    site.boot(site.machines(1))
    warden = Process.of(site.daemons[cluster.dir / "wardens/seat1"].pid)
    wait_until("the vacancy has the seat", lambda: "incarnation 1000000001 fills the seat" in log.read_text(), interval_s=0.005)
    warden.pause()
    site.power_off(everything)
    assert "which has no disk" in log.read_text() and "incarnation 1000000002 fills the seat" not in log.read_text()
    site.boot(everything)
    expect_within(70, lambda: pays(cluster), "every machine is up, and payments wait for confirm-disks")


@needs_release
@known_bug("G2814")
def test_going_back_to_0_3_2_keeps_hosts_that_have_moved(troubled_cluster):
    old = release_at("7164d066")
    cluster = troubled_cluster(program=old, version=2)
    for seat in range(4):
        cluster.restart_with(seat, KEELHOLD)
        cluster.wait_until_whole()
    for seat in range(4):
        for config in cluster.dir.glob(f"hosts/seat{seat}-replica*/agent.toml"):
            block, last, port = re.search(r'(?m)^listen = "([\d.]+)\.(\d+):(\d+)"', config.read_text()).groups()
            for file in config, cluster.dir / f"wardens/seat{seat}/warden.toml":
                file.write_text(file.read_text().replace(f'"{block}.{last}:{port}"', f'"{block}.{int(last) + 100}:{port}"'))
        admin("set-addresses", "--dir", cluster.dir)
        cluster.restart_with(seat, KEELHOLD)
        cluster.wait_until_whole()
    wait_until("it pays", lambda: pays(cluster))
    for seat in range(4):
        cluster.restart_with(seat, old)
    expect_within(60, lambda: pays(cluster), "no seat may dial another")


class SplitCluster(TroubledCluster):
    def cut_off(self, site):
        """From the other seats. Gateways and the office still reach it."""
        ends = self._addresses(site), self._addresses(set(range(self.replicas)) - set(site))
        self._add_rules("cut", "filter hook input", [f"ip saddr {one} ip daddr {other} drop" for one, other in (ends, ends[::-1])])


@known_bug("W2815")
def test_one_cut_off_site_is_not_called_an_outage(network, mounts, new_cluster):
    def blamed():
        return {seat["seat"] for seat in cluster.seats() for alarm in seat["alarms"] if alarm["name"] == "replica_unreached"}

    cluster, site = new_cluster(SplitCluster, replicas=6), {2, 5}
    wait_until("every seat is rebuilt after the restart", lambda: all(
        seat["rebuilds"] and seat["voting"] and not seat["rebuild"] for seat in cluster.seats()))
    cluster.start_load()
    cluster.cut_off(site)
    wait_until("the site is named", lambda: site <= blamed())
    cluster.wait_for_progress(500)
    spare = cluster.status()["spare_seats"]
    expect(spare == 0 and blamed() == site, f"payments go on, but it has {spare} seats to spare, and blames {blamed()}")
