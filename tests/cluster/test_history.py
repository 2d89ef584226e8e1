"""Old entries stay provable, and no segment is lost, whatever happens to vaults.

Segments of 64 entries make the load's deep statements and resends reach the vaults within seconds.
"""

import json
import subprocess
import time
from pathlib import Path

from harness import KEELHOLD, Process, Row, wait_until
from harness.disks import holds_nothing_from_before, is_empty

SMALL_SEGMENTS = {"segment_bits": 6, "history": "200KB", "shard_size": "400KB"}


def shards(cluster, seat):
    return cluster.seat(seat)["shards"]


def segment_file(cluster, seat, number):
    shard = next(one for one in shards(cluster, seat) if one["first_segment"] <= number < one["end_segment"])
    return Path(shard["data_dir"]) / f"segment-{number:010}"


def wait_until_history_is_complete(cluster):
    wait_until("every vault is whole", lambda: all(seat["history_complete"] for seat in cluster.seats()))


def disk_stopped_in_its_wipe(cluster, seat):
    """That of the first shard's old copy, if `down` came just then. An agent empties files before it removes them."""
    of_vaults = [line for line in cluster.log(seat).splitlines()
                 if "wiping the old copy of shard 0" in line or ("-vault" in line and ": wiped" in line)]
    if not of_vaults or "wiping" not in of_vaults[-1]:
        return None
    # It says what the wardens have saved, oldest first, though it fails for a cluster that is down.
    said = subprocess.run([KEELHOLD, "status", "--json", "--dir", cluster.dir], capture_output=True).stdout
    return next(Path(one["data_dir"]) for one in json.loads(said)["seats"][seat]["shards"] if one["shard"] == 0)


def assert_statement_reaches_the_first_segment(cluster):
    """Asks for every account, since chance decides which of them the first segment touches."""
    accounts = range(cluster.shape.accounts)
    rows = cluster.ask([Row(0, cluster.shape.spare_gateway(a), "statement", a, 100_000) for a in accounts])
    assert min(int(row.value.split(";")[-1]) for row in rows if row.value) < 64


def assert_old_verdicts_came_from_vaults(load):
    newest, oldest_resent = 0, 0
    for row in load.rows():
        if row.op == "transfer":
            newest = max(newest, row.position)
        elif row.op == "resend":
            oldest_resent = max(oldest_resent, newest - row.position)
    assert oldest_resent > 8 * 64, "replicas keep only four segments at hand"


def test_statements_and_old_verdicts_through_vault_rebuilds(new_cluster):
    cluster = new_cluster(rebuild_period="20s", **SMALL_SEGMENTS)
    first_copies = [segment_file(cluster, seat, 0) for seat in range(cluster.replicas)]
    original = first_copies[0].read_bytes()
    load = cluster.start_load()
    wait_until("every first copy is wiped", lambda: not any(copy.exists() for copy in first_copies))
    wait_until("the journal has outgrown a shard",
               lambda: all(any(one["shard"] == 1 and one["bytes"] for one in seat["shards"])
                           for seat in cluster.seats()))
    load.finish()
    assert_old_verdicts_came_from_vaults(load)
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()
    cluster.down()
    for seat in range(cluster.replicas):
        excused = (disk_stopped_in_its_wipe(cluster, seat), b"")
        files = cluster.dir.glob(f"hosts/seat{seat}-*/**/{first_copies[0].name}")
        copies = {(file.parent, file.read_bytes()) for file in files} - {excused}
        assert {contents for _, contents in copies} == {original}


def test_damage_in_all_seats_but_one_is_bypassed_and_repaired(new_cluster):
    cluster = new_cluster(**SMALL_SEGMENTS)
    wait_until_history_is_complete(cluster)
    originals = {}
    for seat in range(1, cluster.replicas):
        flipped, cut, removed = (segment_file(cluster, seat, number) for number in (0, 1, 2))
        originals.update({file: file.read_bytes() for file in (flipped, cut, removed)})
        flipped.write_bytes(bytes(byte ^ 1 for byte in originals[flipped]))
        cut.write_bytes(originals[cut][:100])
        removed.unlink()
    assert_statement_reaches_the_first_segment(cluster)
    wait_until("every file is as it was",
               lambda: all(file.exists() and file.read_bytes() == good for file, good in originals.items()))
    wait_until("the repairs are reported",
               lambda: [shards(cluster, seat)[0]["repaired"] for seat in range(cluster.replicas)] == [0, 3, 3, 3])
    cluster.verify()


def test_a_segment_damaged_in_every_seat_heals_and_a_planted_file_saves_no_disk(new_cluster):
    cluster = new_cluster(rebuild_period="20s", **SMALL_SEGMENTS)
    end = shards(cluster, 0)[0]["end_segment"]
    cluster.down()
    disks = []
    for seat in range(cluster.replicas):
        for file in cluster.dir.glob(f"hosts/seat{seat}-*/**/segment-0000000002"):
            damaged = bytearray(file.read_bytes())
            damaged[3 * 78 * seat + 30] ^= 1
            file.write_bytes(damaged)
            disks.append(file.parent)
    assert len(disks) >= cluster.replicas
    for disk in disks:
        (disk / f"segment-{end - 1:010}").touch()
    stopped = time.time()
    cluster.up()
    wait_until("every such disk is wiped",
               lambda: all(is_empty(disk) or holds_nothing_from_before(disk, stopped) for disk in disks))
    wait_until("no replica's disk is kept", lambda: all(seat["rebuilds"] and not seat["kept"] for seat in cluster.seats()))
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()


def test_vaults_emptied_one_after_another(new_cluster):
    cluster = new_cluster(**SMALL_SEGMENTS)
    load = cluster.start_load()
    for seat in range(cluster.replicas):
        wait_until_history_is_complete(cluster)
        victim = shards(cluster, seat)[0]
        process = Process.of(victim["pid"])
        process.pause()
        for file in Path(victim["data_dir"]).iterdir():
            file.unlink()
        process.kill()
        wait_until("another process has filled the shard",
                   lambda: any(one["pid"] not in (None, victim["pid"]) and one["held_below"] >= victim["held_below"]
                               for one in shards(cluster, seat) if one["shard"] == 0))
    load.finish()
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()


def test_a_copy_that_outlasts_its_lease_resumes(new_cluster):
    """Copying 200 KB at 5 KB/s takes two periods, so old and new copy are both killed and restarted."""
    cluster = new_cluster(rebuild_period="20s", copy_rate="5KB", **SMALL_SEGMENTS)
    first_copy = segment_file(cluster, 0, 0)
    assert first_copy.exists()
    began = time.time()
    load = cluster.start_load()
    pids, alarms = {}, set()

    def rebuilt():
        seat = cluster.seat(0)
        alarms.update(alarm["name"] for alarm in seat["alarms"])
        for one in seat["shards"]:
            if one["shard"] == 0 and one["pid"]:
                pids.setdefault(one["incarnation"], set()).add(one["pid"])
        # The next copy may take its place at once.
        return is_empty(first_copy.parent) or holds_nothing_from_before(first_copy.parent, began)

    wait_until("the first copy is wiped", rebuilt)
    old, new = sorted(pids)[:2]
    assert len(pids[old]) > 1 and len(pids[new]) > 1
    assert "slow_copy" in alarms
    load.finish()
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()
