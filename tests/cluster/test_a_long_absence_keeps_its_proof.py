"""W460: the only true disk is kept, though its seat comes back when the other side is far ahead."""

import shutil
from pathlib import Path

import pytest

from harness import disks, paused, wait_until
from test_a_fork_keeps_its_proof import RESTORED, WITNESS, alarms, kill, machines


@pytest.mark.soak
def test_the_true_disk_is_kept_though_the_others_have_sealed_its_segment(new_cluster):
    cluster = new_cluster(segment_bits=6)
    money = cluster.shape.opening_balance
    cluster.wait_until_whole()
    restored, witness = cluster.seat_processes(*RESTORED), cluster.seat_processes(WITNESS)
    disk = Path(cluster.seat(WITNESS)["data_dir"])
    with paused(cluster.processes()):
        for home in machines(cluster, RESTORED):
            shutil.copytree(home, cluster.home / "snapshots" / home.name)
    with paused(cluster.seat_processes(RESTORED[0])):
        assert cluster.json("transfer", 0, 1, money)["outcome"] == "ok"
        cluster.json("balance", 0)

    with paused(witness):
        with paused(cluster.processes() - set(witness)):
            kill(restored)
            for home in machines(cluster, RESTORED):
                shutil.rmtree(home)
                shutil.copytree(cluster.home / "snapshots" / home.name, home)
        cluster.confirm_disks_when_asked(absent=[WITNESS])
        rival = cluster.json("transfer", 0, 2, money, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 100)
        assert rival["outcome"] == "ok", "the same money is spent again"
        load = cluster.start_load(800)
        wait_until("the others are far ahead", lambda: not any(
            cluster.dir.glob(f"hosts/seat[013]-replica*/disks/*/checkpoint-{0:020}")), 180)
        load.finish()
        kill(witness)

    wait_until("the seat is rebuilt, and the bay freed", lambda: cluster.seat(WITNESS)["rebuilds"] and disks.is_empty(disk))
    assert "fork_detected" in alarms(cluster, WITNESS)
    cluster.down()

    # The runbook's way to read the other journal.
    proof = Path(shutil.move(disk.parent / "set-aside", cluster.home / "proof"))
    notice = (proof / "fork").read_text()
    for checkpoint in proof.glob("checkpoint-*"):
        if "are theirs" in notice and int(checkpoint.name.split("-")[1]) > int(notice.split()[1]):
            checkpoint.unlink()
    for sealed_since in [*proof.glob("segment_*"), *proof.glob("page_*")]:
        sealed_since.unlink()
    other = type(cluster)(cluster.home / "other")
    shutil.copytree(cluster.dir, other.dir, ignore=shutil.ignore_patterns("disks", "stores"))
    try:
        other.run("recover", "--survivor", f"{WITNESS}={proof}", "--trust-seat", WITNESS)
        other.up()
        assert other.json("balance", 1)["balance"] == 2 * money
    finally:
        other.destroy()
