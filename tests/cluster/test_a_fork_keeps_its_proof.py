"""W152: the disk that shows a fork is kept, is never used again, and raises an alarm."""

import shutil
from pathlib import Path

import pytest

from harness import disks, paused, wait_until

WITNESS, RESTORED = 2, (0, 1, 3)


def alarms(cluster, seat):
    return {alarm["name"] for alarm in cluster.seat(seat)["alarms"]}


def machines(cluster, seats):
    return [home for seat in seats for home in [cluster.dir / f"wardens/seat{seat}", *cluster.dir.glob(f"hosts/seat{seat}-*")]]


def kill(processes):
    for process in processes:
        process.kill()
    wait_until("they are gone", lambda: not any(process.alive() for process in processes))


@pytest.mark.parametrize("witness_was, reads", [("paused", 1), ("off", 1), pytest.param("paused", 20, id="R413")])
def test_the_seat_with_the_true_block_keeps_it(cluster, witness_was, reads):
    """Three whole seats come back from snapshots, are falsely confirmed, and spend the same money again."""
    money = cluster.shape.opening_balance
    cluster.wait_until_whole()
    restored, witness = cluster.seat_processes(*RESTORED), cluster.seat_processes(WITNESS)
    disk = Path(cluster.seat(WITNESS)["data_dir"])
    with paused(cluster.processes()):
        for home in machines(cluster, RESTORED):
            shutil.copytree(home, cluster.home / "snapshots" / home.name)
    with paused(cluster.seat_processes(RESTORED[0])):  # so that the witness has a part in it
        paid = cluster.json("transfer", 0, 1, money)
        for _ in range(reads):
            cluster.json("balance", 0)
    assert paid["outcome"] == "ok"

    with paused(witness):
        with paused(cluster.processes() - set(witness)):
            kill(restored)
            for home in machines(cluster, RESTORED):
                shutil.rmtree(home)
                shutil.copytree(cluster.home / "snapshots" / home.name, home)
        cluster.confirm_disks_when_asked(absent=[WITNESS])
        rival = cluster.json("transfer", 0, 2, money, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 100)
        assert rival["outcome"] == "ok", "the same money is spent again"
        if witness_was == "off":
            kill(witness)

    wait_until("the seat is rebuilt, and the bay freed", lambda: cluster.seat(WITNESS)["rebuilds"] and disks.is_empty(disk))
    assert "fork_detected" in alarms(cluster, WITNESS)
    kept = disk.parent / "set-aside"
    assert "seat 2 (this disk)" in (kept / "fork").read_text()

    # The alarm and the disk outlast rebuilds on every host, and a restart.
    before = disks.contents_under(kept)
    for _ in range(4):
        cluster.rebuild(WITNESS)
    cluster.down()
    cluster.up()
    wait_until("the alarm is back", lambda: "fork_detected" in alarms(cluster, WITNESS))
    assert disks.contents_under(kept) == before
    proof = shutil.move(kept, cluster.home / "proof")
    wait_until("the alarm ends", lambda: "fork_detected" not in alarms(cluster, WITNESS))
    cluster.down()

    # The runbook's way to read the other journal. `recover` does not pass over such a disk unasked.
    inside = shutil.copytree(proof, kept)
    bays = cluster.dir.glob("hosts/seat?-replica*/disks/[0-9]")
    named = [word for bay in bays for word in ("--survivor", f"{bay.parts[-3][4]}={bay}")]
    assert f"add --survivor 2={inside.parent}" in cluster.json("recover", "--examine", *named, check=False)["error"]
    shutil.rmtree(inside)
    other = type(cluster)(cluster.home / "other")
    shutil.copytree(cluster.dir, other.dir, ignore=shutil.ignore_patterns("disks", "stores"))
    try:
        other.run("recover", "--survivor", f"{WITNESS}={proof}", "--trust-seat", WITNESS)
        other.up()
        assert other.json("balance", 1)["balance"] == 2 * money
    finally:
        other.destroy()


def test_an_intruders_notices_stop_no_rebuild_and_fill_no_host(cluster):
    load = cluster.start_load()
    hosts = set()
    for _ in range(6):  # each of the seat's four hosts, and two of them again
        seat = wait_until("one disk is left", lambda: (seat := cluster.seat(1))["voting"] and not seat["kept"] and seat)
        disk = Path(seat["data_dir"])
        (disk / "fork").touch()
        (disk / "payload").touch()
        with (disk / f"checkpoint-{2**40:020}").open("wb") as vast:
            vast.truncate(shutil.disk_usage(disk).total)
        cluster.replica(1).kill()
        wait_until("the seat is rebuilt, and the bay freed",
                   lambda: cluster.seat(1)["rebuilds"] > seat["rebuilds"] and disks.is_empty(disk))
        hosts.add(disk.parent)
    assert len(hosts) == 4 and "fork_detected" in alarms(cluster, 1)
    for host in hosts:
        assert not any(host.glob("*/payload"))
        assert sum(file.stat().st_size for file in host.glob("set-aside*/*")) < 100e6
    cluster.prove_that_it_votes(1)
    load.finish()
    cluster.verify()
