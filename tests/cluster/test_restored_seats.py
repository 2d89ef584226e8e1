"""Whole seats come back from snapshots under load, with their witnesses, and no confirmed transfer is lost."""

import time

import pytest
from test_old_disks import Site, stop_for_a_copy

from harness import KEELHOLD, PATIENCE_S, Cluster, keelhold, paused, wait_until
from harness.fixtures import needs_release, release_at
from harness.known_bug import expect, known_bug
from harness.programs import run

SEVEN = pytest.param(7, marks=pytest.mark.soak)
# No alarm names `recover` until the cluster has stood still for this long.
SLOWEST_ANSWER_S = 120


def snapshot(site, groups):
    """Of all these machines at one moment. Returns what restores each group."""
    with paused(frozen := site.freeze([home for group in groups for home in group])):
        stop_for_a_copy(frozen)
        return [site.back_up(group, group[0].name) for group in groups]


def answers_within(cluster, seconds):
    return "balance" in cluster.json("balance", 0, "--gateway", cluster.shape.spare_gateway(0), "--timeout", seconds, check=False)


def alarm_says(cluster, *words):
    return any(all(word in alarm["detail"] for word in words) for seat in cluster.seats() for alarm in seat["alarms"])


@pytest.mark.parametrize("replicas", [4, SEVEN])
def test_2f_restored_seats_wait_for_the_true_ones(new_cluster, request, replicas):
    """W720. The restored seats and f that were away are a quorum, which lacks the last transfers."""
    cluster = new_cluster(replicas=replicas)
    site, f = Site(cluster, request), cluster.f
    restored, true, away = range(2 * f), range(2 * f, 2 * f + 1), range(2 * f + 1, replicas)
    load = cluster.start_load()
    (restore,) = snapshot(site, [site.machines(*restored)])
    site.power_off(site.machines(*away))
    cluster.wait_for_progress(200)
    site.power_off(site.machines(*restored, *true))
    restore()
    site.boot(site.machines(*restored, *away))
    cluster.see_the_wait(absent=true)
    assert not answers_within(cluster, 2)

    # One seat's word proves no block, and its locks hold only the last eight.
    site.boot(site.machines(*true))
    wait_until("an alarm names the seat", lambda: alarm_says(cluster, f"blocks at seat {true[0]}"))
    load.finish(all_answered=False)
    wait_until("it names the step", lambda: alarm_says(cluster, f"blocks at seat {true[0]}", "keelhold recover"),
               SLOWEST_ANSWER_S + PATIENCE_S, interval_s=2)
    site.power_off(site.machines(*range(replicas)))
    plan = cluster.dir / "cluster.toml"
    plan.write_text(plan.read_text().replace("one_machine = false", "one_machine = true"))
    # The true seat's log has a lock on each of its blocks, with signed requests, so nobody need be trusted.
    recovered = cluster.json("recover")
    assert recovered["trusted_seat"] is None and any("Complete" in line for line in recovered["text"])
    assert recovered["entries"] > recovered["proved_entries"]
    cluster.up()
    cluster.verify()


@pytest.mark.soak
@pytest.mark.parametrize("replicas", [4, 7])
@pytest.mark.parametrize("gap_s", [None, 0.5], ids=["wholly", "machine_by_machine"])
def test_f_restored_seats_catch_up_unaided(new_cluster, request, replicas, gap_s):
    cluster = new_cluster(replicas=replicas)
    site, restored = Site(cluster, request), range(cluster.f)
    load = cluster.start_load()
    machines = site.machines(*restored)
    groups = [[home] for home in machines] if gap_s else [machines]
    restores = snapshot(site, groups)
    cluster.wait_for_progress(200)
    for group, restore in zip(groups, restores, strict=True):
        site.power_off(group)
        restore()
        site.boot(group)
        time.sleep(gap_s or 0)
    cluster.wait_for_progress()
    cluster.wait_until_whole()
    site.power_off(others := site.machines(*range(replicas - cluster.f, replicas)))
    cluster.wait_for_progress()
    site.boot(others)
    load.finish()
    cluster.wait_until_whole()
    cluster.verify()


@pytest.mark.soak
def test_a_seat_from_before_its_rebuilds_holds_up_nobody_after_a_power_cut(cluster, request):
    """G1019. Its warden has no disk of the replica that the others wait for."""
    site = Site(cluster, request)
    load = cluster.start_load()
    (restore,) = snapshot(site, [site.machines(0)])
    for _ in range(2):
        cluster.rebuild(0)
        wait_until("its predecessor is wiped", lambda: not cluster.seat(0)["kept"])
    site.power_off(everything := site.machines(0, 1, 2, 3))
    restore()
    site.boot(everything)
    cluster.wait_for_progress()
    cluster.wait_until_whole()
    load.finish()
    cluster.verify()


class FoundedBeforeTheRollCall(Cluster):
    def run(self, command, *arguments, **options):
        if command == "up":
            return run(release_at("155ac875"), [command, "--dir", self.dir, *arguments], check=True)
        return super().run(command, *arguments, **options)


@needs_release
@known_bug("G940")
def test_two_upgraded_seats_reboot_beside_a_replica_that_knows_no_roll_call(new_cluster, request):
    cluster = new_cluster(FoundedBeforeTheRollCall)
    site = Site(cluster, request)
    load = cluster.start_load()

    def speaks(seat):
        return (cluster.seat(seat).get("release") or {}).get("newest_version", 0)

    old = speaks(2)
    # Only so that seat 2 is the last to be rebuilt.
    with paused([cluster.warden(2)]):
        keelhold("admin", "approve-images", "--dir", cluster.dir, "--images", KEELHOLD.parent.parent / "images")
        for seat in (0, 1):
            while speaks(seat) <= old:
                cluster.rebuild(seat)
        cluster.wait_for_progress()
        site.power_off(site.machines(0, 1))
    site.boot(site.machines(0, 1))

    served_unaided = answers_within(cluster, 30)
    if not served_unaided:
        wait_until("the alarm names the step", lambda: alarm_says(cluster, "heard from seat 2", "confirm-disks --seat 0"))
        cluster.run("confirm-disks", "--seat", 0)
    cluster.wait_for_progress()
    load.finish()
    cluster.wait_until_whole()
    cluster.verify()
    expect(served_unaided, "every seat is up, and nothing is answered")
