"""More than f seats lose their disks for good, under load."""

import hashlib
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, keelhold
from harness.changeover import kill_at_move
from harness.gateway import dated_key
from harness.machines import Machines, People, admin, join, wait_until_whole
from harness.stores import lose_disks
from harness.trace import Row
from harness.waiting import wait_until


def wait_for_history(cluster):
    wait_until("vaults hold segments", lambda: all(seat["history_bytes"] > 0 for seat in cluster.seats()))


def lose_everything_under_load(cluster, kill):
    """Returns the load's transfers, and what some others were told by their keys. The gateways stay with the old
    genesis file, so many stay unknown."""
    load = cluster.start_load(rate=400)
    wait_for_history(cluster)
    keyed = [pay_by(cluster, dated_key()) for _ in range(6)]

    def pay_until_lost(_):
        while (paid := pay_by(cluster, dated_key(), "--timeout", 3))[1]["outcome"] != "unknown":
            keyed.append(paid)
        keyed.append(paid)

    with ThreadPoolExecutor(4) as pool:
        paying = pool.map(pay_until_lost, range(4))
        wait_until("those pay too", lambda: len(keyed) > 10, interval_s=0.01)
        kill()
        list(paying)
    load.finish(all_answered=False)
    return [row for row in load.rows() if row.op == "transfer"], keyed


def pay_by(cluster, key, *flags):
    gateway = cluster.shape.spare_gateway(0)
    return key, cluster.transfer(0, 1, 1, "--gateway", gateway, "--book", gateway, "--id", key, "--reference", key.replace("-", ""), *flags)


def locks_to_accept(said, *honest):
    """Under load one survivor is often a block ahead, and `recover` then asks about it. It may refuse for no other reason."""
    assert "error" not in said or "--accept-locks" in said["error"], said
    return [word for seat in honest for word in ("--accept-locks", seat)] if "error" in said else []


def check_retries(cluster, sent):
    """cluster.verify() then finds any key that has paid twice."""
    rows, keyed = sent
    saved = [row for row in rows if row.outcome != "unknown"]
    for row in saved[:2] + sorted(saved, key=lambda row: row.position)[-4:]:
        receipt = cluster.home / "receipt"
        receipt.write_text(keelhold("receipt", "fetch", "--dir", cluster.dir, "--gateway", row.gateway, "--id", row.id).stdout)
        said = json.loads(keelhold("receipt", "verify", receipt, "--genesis", cluster.dir / "genesis", "--json").stdout)
        assert (said["outcome"], int(said["position"]), int(said["amount"])) == (row.outcome, row.position, row.amount)
    for key, told in keyed[:2] + keyed[-12:]:
        _, said = pay_by(cluster, key)
        assert "position" in said and said == pay_by(cluster, key)[1]
        assert told["outcome"] == "unknown" or said == told
    cluster.ask([Row(0, cluster.shape.spare_gateway(account), "statement", account, 1000) for account in range(8)])


def test_a_survivor_whose_log_is_a_terabyte_of_holes_is_named(new_cluster):
    cluster = new_cluster()
    cluster.transfer(0, 1, 5)
    cluster.kill_everything()
    os.truncate(max(cluster.dir.glob("hosts/seat1-replica*/disks/0/log-*")), 1 << 40)
    assert "--ignore-seat 1" in cluster.run("recover", "--examine", check=False).stderr
    assert cluster.json("recover", "--examine", "--ignore-seat", 1)["entries"] > 0


def test_a_seat_may_have_more_disks_than_one_directory_holds(cluster):
    cluster.kill_everything()
    for host in cluster.dir.glob("hosts/seat0-replica*"):
        for bay in range(1000, 1300):
            (host / "disks" / str(bay)).mkdir(parents=True)
    for folder in range(1000, 1600):
        (cluster.dir / "stores/seat0/segment/0" / str(folder)).mkdir(parents=True)
    cluster.run("recover", "--examine")


def test_a_store_inside_a_survivors_directory_does_not_pass_for_a_replicas(cluster):
    cluster.transfer(0, 1, 5)
    cluster.kill_everything()
    # A machine whose store has been made to look like a replica's disk.
    machine = cluster.home / "machine"
    shutil.copytree(cluster.dir / "hosts/seat2-replica0/disks", machine / "store")
    (machine / "store" / "segment").mkdir()
    lose_disks(cluster, 1, 2, 3)
    examine = ["recover", "--examine", "--survivor", f"0={cluster.dir}/hosts/seat0-replica0/disks", "--store", f"2={machine}/store"]
    assert cluster.json(*examine, "--trust-seat", 0)["surviving_logs"] == [0]
    said = cluster.json(*examine, "--survivor", f"2={machine}", check=False)
    assert "both a replica's disks and a store" in said.get("error", ""), said


def test_a_damaged_log_is_reported_and_the_operators_sign_for_it(cluster):
    cluster.transfer(0, 1, 900)
    cluster.kill_everything()
    lose_disks(cluster, 0, 1)
    with max(cluster.dir.glob("hosts/seat2-replica*/disks/0/log-*")).open("r+b") as log:
        first = log.read(1)[0]
        log.seek(0)
        log.write(bytes([first ^ 1]))
    assert "a log of seat 2 is damaged" in cluster.run("recover", check=False).stderr
    accept = ["--accept-damage", "--trust-seat", 3]
    rival = cluster.home / "rival"
    assert cluster.json("recover", *accept, "--into", rival, "--plan", cluster.dir / "cluster.toml")["intact_logs"] == [3]
    words = "".join(admin("show", rival / "founding.motion")["text"])
    assert "a log of seat 2 is damaged" in words and "NOT known" in words
    assert hashlib.sha256((rival / "left-out.csv").read_bytes()).hexdigest() in words
    compare = ["recover", "--examine", "--trust-seat", 3, "--motion", rival / "founding.motion"]
    cluster.run(*compare)
    assert "do not sign it" in cluster.run(*compare, "--ignore-seat", 2, check=False).stderr


def test_honest_survivors_have_a_way_on_when_one_is_far_behind(cluster):
    """R36"""
    for process in cluster.seat_processes(3):
        process.pause()
    admin("fund", "--dir", cluster.dir, "--account", 1, "--amount", 5)
    load = cluster.start_load(rate=400)
    wait_until("a segment is sealed", lambda: any(cluster.dir.glob("hosts/seat2-*/disks/*/segment_0_0_0_0-*")) or cluster.seat(2)["history_bytes"])
    load.finish()
    saved = cluster.transfer(0, 1, 900, "--timeout", 60)
    cluster.kill_everything()
    lose_disks(cluster, 0, 1)
    refusal = cluster.run("recover", "--accept-locks", 3, "--accept-locks", 2, check=False).stderr
    assert "--trust-seat 2" in refusal.partition("--leave-out-unconfirmed")[0], refusal
    assert cluster.json("recover", "--examine", "--trust-seat", 2)["entries"] - 1 - cluster.shape.gateways > saved["position"]
    advice = cluster.run("recover", "--examine", "--leave-out-unconfirmed").stdout
    assert "No gateway sends them again by itself" in advice and "cancel the rest" in advice, "W96"
    shorter = cluster.json("recover", "--leave-out-unconfirmed")
    assert shorter["left_out_transfers"] > 0 and shorter["intact_logs"] == [3] and "NOT known" in "".join(shorter["text"])


def test_the_operators_sign_for_the_locks_that_they_accept(cluster):
    for process in cluster.seat_processes(3):
        process.pause()
    saved = [cluster.transfer(0, 1, amount, "--timeout", 60) for amount in (900, 400)]
    cluster.kill_everything()
    lose_disks(cluster, 0, 1)
    assert "--accept-locks" in cluster.run("recover", check=False).stderr
    assert "not among the survivors" in cluster.run("recover", "--accept-locks", 1, check=False).stderr
    # Each journal ends with a `recovery` entry, and the void ids of every book.
    shorter = cluster.json("recover", "--examine", "--leave-out-unconfirmed")
    assert shorter["entries"] - 1 - cluster.shape.gateways <= saved[1]["position"] and shorter["left_out_transfers"] > 0 and shorter["intact_logs"] == [3]
    recovered = cluster.json("recover", "--accept-locks", 2)
    assert recovered["entries"] - 1 - cluster.shape.gateways > saved[1]["position"] and recovered["trusted_seat"] is None
    assert "seats [2] are ACCEPTED" in "".join(admin("show", cluster.dir / "genesis")["text"])


def test_two_seats_of_four_are_lost_and_then_three(new_cluster, scratch):
    cluster = new_cluster(rebuild_period="20s")
    assert "keelhold down" in cluster.run("recover", check=False).stderr
    by_hand = cluster.transfer(0, 1, 5)
    sent = lose_everything_under_load(cluster, cluster.kill_everything)
    lose_disks(cluster, 0, 1)
    old = shutil.copytree(cluster.dir, scratch / "old", ignore=shutil.ignore_patterns("hosts", "stores", "images", "logs"))

    accept = locks_to_accept(cluster.json("recover", "--examine", check=False), 2, 3)
    found = cluster.json("recover", "--examine", *accept)
    recovered = cluster.json("recover", *accept)
    assert recovered["journal_root"] == found["journal_root"]
    assert (recovered["surviving_logs"], recovered["trusted_seat"]) == ([2, 3], None)
    listed = Path(recovered["left_out"]).read_text().splitlines()[1:]
    assert len(listed) == recovered["left_out_transfers"] == found["left_out_transfers"]
    founding = admin("show", cluster.dir / "founding.motion", "--dir", old)
    assert founding["signatures_missing"] == 0
    # Whoever ran it could have put any balances and keys beside the true journal.
    assert found["ledger"] == recovered["ledger"] and found["ledger"] in "".join(founding["text"])
    assert bytes.fromhex(found["ledger"]) in (cluster.dir / "genesis").read_bytes()
    cluster.up()
    # The same addresses, but nothing that is signed for the one cluster means anything to the other.
    assert keelhold("balance", "--dir", old, 0, "--timeout", 1, check=False).returncode != 0
    assert not list(Path(recovered["kept"]).glob("wardens/*/key"))
    assert cluster.transfer(0, 1, 5)["id"] > by_hand["id"]
    check_retries(cluster, sent)

    cluster.rebuild(0)
    cluster.kill_everything()
    lose_disks(cluster, 1, 2, 3)
    assert "--trust-seat" in cluster.run("recover", check=False).stderr
    assert "not among the survivors" in cluster.run("recover", "--trust-seat", 1, check=False).stderr
    # Something in the way stops it before it moves anything, and a kill half way through swapping the clusters.
    obstacle = cluster.dir / f"lost-{admin('show', cluster.dir / 'genesis')['cluster'][:8]}" / "hosts"
    (obstacle / "something").mkdir(parents=True)
    assert f"{obstacle} is in the way" in cluster.run("recover", "--trust-seat", 0, check=False).stderr
    assert list(obstacle.parent.iterdir()) == [obstacle]
    shutil.rmtree(obstacle)
    kill_at_move(3, cluster, "--trust-seat", "0")
    assert "cut short" in cluster.run("up", "--detach", check=False).stderr
    assert "NOT known" in "".join(cluster.json("recover", "--trust-seat", 0)["text"])
    cluster.up()
    cluster.verify()


@pytest.mark.long
def test_many_machines_are_recovered_by_operators_who_sign_apart(scratch, request):
    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)
    people = People(scratch, cluster.shape, cluster.dir)
    lost, fresh = Machines(scratch / "lost", request), Machines(scratch / "fresh", request)

    def found(origin, machines):
        people.sign(origin / "founding.motion")
        admin("submit", origin / "founding.motion", "--dir", origin)
        for part in cluster.dir.iterdir():
            if part.name != "keys":
                shutil.move(part, origin.with_suffix(f".old-{part.name}"))
        join(origin, cluster.dir)
        # Gateways keep their files.
        if (kept := origin.with_suffix(".old-gateways")).exists():
            shutil.move(kept, cluster.dir / "gateways")
        machines.start(origin)
        wait_until_whole(cluster)

    def recover(machines, *survivors, flags=()):
        named = [word for seat, host in survivors
                 for word in (("--store", f"{seat}={lost.home / host}/stores/seat{seat}") if "vault" in host
                              else ("--survivor", f"{seat}={lost.home / host}"))]
        return json.loads(keelhold("recover", "--dir", scratch / "first", "--into", scratch / "second", *named, *flags,
                                   "--plan", machines.write_plan(people), "--json", check=False).stdout)

    keelhold("deploy", "--plan", lost.write_plan(people), "--dir", scratch / "first")
    found(scratch / "first", lost)
    survivors = [(seat, f"seat{seat}-{host}") for seat in (0, 3) for host in ("replica0", "vault0")]
    assert "still answers" in recover(fresh, *survivors)["error"]
    sent = lose_everything_under_load(cluster, lost.stop)

    assert "served the lost cluster" in recover(lost, *survivors)["error"]
    accept = locks_to_accept(recover(fresh, *survivors), 0, 3)
    assert recover(fresh, *survivors, flags=accept)["signatures_missing"] == 2
    assert "recovered from" in "".join(admin("show", scratch / "second" / "founding.motion", "--dir", scratch / "first")["text"])
    found(scratch / "second", fresh)
    cluster.open_ledger("--propose", opening := scratch / "opening.motion")
    people.sign(opening)
    admin("submit", opening, "--dir", cluster.dir)
    check_retries(cluster, sent)
    cluster.verify()


def test_an_everyday_motion_cannot_smuggle_a_new_genesis_file_past_the_operators(cluster, scratch):
    cluster.down()
    forged = Path(shutil.copytree(cluster.dir, scratch / "forged", symlinks=True))
    keelhold("recover", "--dir", forged)
    motion = scratch / "everyday.motion"
    admin("revoke-gateway", "--dir", forged, "--gateway", 1, "--serial", 1, "--propose", motion)
    assert "do not act on it" in admin("show", motion, "--dir", cluster.dir, check=False).get("error", "")
