"""A recovery's findings are never judged by another f than the lost cluster's."""

import shutil

import pytest
from harness.findings import kept_entries
from harness.machines import admin
from harness.processes import paused
from harness.stores import lose_disks


@pytest.mark.parametrize("new_seats", [7, 4])  # 7 is the control
def test_the_founding_motion_claims_no_more_than_the_lost_clusters_f_allows(new_cluster, new_seats):
    cluster = new_cluster(replicas=7, doors=0)
    cluster.transfer(0, 1, 5)
    # Seats 5 and 6 lag while the other five save a transfer. Seat 4 is the ONE faulty survivor: its disk comes back old.
    disks = cluster.dir / "hosts/seat4-replica0/disks"
    with paused(cluster.seat_processes(4)):
        old = shutil.copytree(disks, cluster.home / "old-disk")
    for process in cluster.seat_processes(5, 6):
        process.pause()
    saved = cluster.transfer(0, 1, 900, "--timeout", 60)
    assert saved["outcome"] == "ok"
    cluster.kill_everything()
    lose_disks(cluster, *range(5))
    survivors = ["--survivor", f"4={old}"]
    for seat in (5, 6):
        survivors += ["--survivor", f"{seat}={cluster.dir}/hosts/seat{seat}-replica0/disks"]

    # Four seats' machines are gone, so the operators go on with a smaller cluster.
    plan = cluster.home / "new.toml"
    plan.write_text("[[seat]]".join((cluster.dir / "cluster.toml").read_text().split("[[seat]]")[:1 + new_seats]))
    new = cluster.home / "new"
    recovered = cluster.json("recover", *survivors, "--into", new, "--plan", plan, check=False)
    if "error" in recovered:
        assert new_seats != 7 and "keeps the lost cluster's 7" in recovered["error"], recovered
        assert not (new / "founding.motion").exists()
        return
    assert kept_entries(recovered) <= saved["position"], "set-up: the saved transfer is not in the recovered journal"
    assert "NOT known" in "".join(recovered["text"])
    cluster.run("recover", *survivors, "--examine", "--motion", new / "founding.motion")

    # What the operators sign, and what members and auditors are told to read.
    for file in ("founding.motion", "genesis"):
        words = admin("show", new / file)["text"]
        claims = [line for line in words if any(word in line for word in ("Complete", "NOT known", "Proved", "survived"))]
        assert not any("Complete" in line for line in claims), claims
        assert any("NOT known" in line for line in claims), claims
