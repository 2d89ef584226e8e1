"""Clusters of 3f+2k+1 seats lose a whole site under load. Seat s is in site s % sites."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest
from test_old_disks import Site
from test_restored_seats import answers_within

from harness import Cluster, keelhold, paused, wait_until
from harness.attacker import Attacker
from harness.images import small_images
from harness.programs import ROOT

NewCluster = Callable[..., Cluster]


def lay_out(cluster: Cluster, count: int) -> list[list[int]]:
    plan = cluster.dir / "cluster.toml"
    head, *seats = plan.read_text().split("[[seat]]\n")
    plan.write_text("[[seat]]\n".join([head, *(f'site = "site{n % count}"\n{seat}' for n, seat in enumerate(seats))]))
    return [list(range(site, cluster.replicas, count)) for site in range(count)]


def sites_that_may_go(cluster: Cluster) -> dict[str, int]:
    """Each with the hostile seats that the cluster would bear beside that."""
    return {one["site"]: one["hostile_seats"] for one in cluster.status()["sites"] if one["payments_go_on"]}


@pytest.mark.any_version
@pytest.mark.parametrize("replicas, count, attack", [(6, 3, None)])
def test_payments_outlast_a_site_and_wait_for_one_seat_more(
        new_cluster: NewCluster, request: pytest.FixtureRequest, replicas: int, count: int, attack: str | None) -> None:
    cluster = new_cluster(replicas=replicas, **({"drill": True} if attack else {}))
    machines, sites = Site(cluster, request), lay_out(cluster, count)
    at_first = {f"site{site}": 1 if attack else 0 for site in range(count)}
    wait_until("any site may go", lambda: sites_that_may_go(cluster) == at_first)
    load = cluster.start_load()
    first = cluster.leader() % count
    lost, second, third = (sites[(first + step) % count] for step in range(3))

    with ExitStack() as stack:
        if attack:
            stack.enter_context(Attacker(cluster, "--seat", third[0], "--persist", attack)).seat()
        machines.power_off(machines.machines(*lost))
        cluster.wait_for_progress()
        assert set(sites_that_may_go(cluster)) <= {f"site{first}"}
        wait_until("only the lost site may go", lambda: list(sites_that_may_go(cluster)) == [f"site{first}"])
        cluster.rebuild(second[0])
        cluster.wait_for_progress()
        # An attacker may vote, so it is stopped too.
        with paused(machines.processes(machines.machines(second[1], *(third[:1] if attack else [])))):
            assert not answers_within(cluster, 2)
        cluster.wait_for_progress()
    if attack:
        cluster.rebuild(third[0])

    machines.boot(machines.machines(*lost))
    wait_until("any site may go again", lambda: sites_that_may_go(cluster) == at_first)
    machines.power_off(machines.machines(*second))
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()


@pytest.mark.parametrize("flags, complaint", [
    (["--replicas", 5], "(4, or 6 to 16), not 5"),
    (["--replicas", 8, "--faults", 2], "the faults must be 1, not 2"),
    (["--faults", 0], "the faults must be 1, not 0"),
    (["--replicas", 12, "--faults", 1], "may share a compilation"),
])
def test_sizes_that_would_void_a_promise_are_refused(scratch: Path, flags: list[object], complaint: str) -> None:
    assert complaint in keelhold("up", "--dir", scratch / "cluster", "--detach", *flags, check=False).stderr
    assert not (scratch / "cluster" / "genesis").exists()


def test_the_plan_for_three_sites_outlasts_each(scratch: Path) -> None:
    (scratch / "plan.toml").write_text((ROOT / "deploy" / "three-sites.toml").read_text().replace("6_000", "40"))
    images = small_images(scratch / "images", "small", groups=8)
    said = json.loads(keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "made", "--images", images, "--json").stdout)
    assert [(len(one["seats"]), one["payments_go_on"], one["spare_seats"]) for one in said["sites"]] == 3 * [(2, True, 0)]
    motion = keelhold("admin", "show", scratch / "made" / "founding.motion").stdout
    assert "6 seats, of which 1 may be faulty" in motion and "faults = 1" in motion
    assert '"small5", for seat 5 and every 6th' in motion and "small6" not in motion
