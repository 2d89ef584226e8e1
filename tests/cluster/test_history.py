"""Old entries stay provable, and no segment is lost, whatever happens to vaults and stores.

Segments of 64 entries make the load's deep statements and resends reach the vaults within seconds.
"""

import re

import pytest

from harness import Process, Row, stores, wait_until
from harness.rebuilds import SHORT_PERIOD, RebuildWatch
from harness.stores import copies_of, store_of, vault_of, wait_until_history_is_complete

SEGMENT_BITS = 6
SMALL_SEGMENTS = {"segment_bits": SEGMENT_BITS, "history": "200KB"}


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
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **SMALL_SEGMENTS)
    originals = stores.objects_in(store_of(cluster, 0))
    watch = RebuildWatch(cluster)
    load = cluster.start_load()
    watch.wait_for(range(cluster.replicas), 1, parts=["vault"])
    wait_until("the journal has closed a page of pages",
               lambda: all(copies_of(store_of(cluster, seat), 0, "index", level=2) for seat in range(cluster.replicas)))
    load.finish()
    assert_old_verdicts_came_from_vaults(load)
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()
    cluster.down()
    for seat in range(cluster.replicas):
        assert stores.holds_all(store_of(cluster, seat), originals)
        assert {file.suffix for file in stores.files_in(store_of(cluster, seat))} == {".0"}, "nothing is written twice"


def test_damage_in_all_seats_but_one_is_bypassed_and_repaired(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **SMALL_SEGMENTS)
    wait_until_history_is_complete(cluster)
    originals = [copies_of(store_of(cluster, 0), number)[0].read_bytes() for number in (0, 1, 2)]
    harmed = [store_of(cluster, seat) for seat in range(1, cluster.replicas)]
    for store in harmed:
        flipped, cut, removed = (copies_of(store, number)[0] for number in (0, 1, 2))
        stores.overwrite(flipped, bytes(byte ^ 1 for byte in originals[0]))
        stores.overwrite(cut, originals[1][:100])
        removed.unlink()
    damaged = [stores.objects_in(store) for store in harmed]
    assert_statement_reaches_the_first_segment(cluster)
    wait_until("every segment is as it was",
               lambda: all(stores.has_intact_copy(store, *original) for store in harmed for original in enumerate(originals)))
    for store, before in zip(harmed, damaged):
        assert [len(copies_of(store, number)) for number in (0, 1, 2)] == [2, 2, 1]
        assert stores.holds_all(store, before), "a repair changes no file"
    wait_until("the repairs are reported", lambda: all(f"segment {number} is repaired" in cluster.log(seat)
                                                       for seat in range(1, cluster.replicas) for number in (0, 1, 2)))
    for seat in range(cluster.replicas):
        # A vault and its successor may both report a repair. The count of copies shows that it was written once.
        reports = re.findall(r'"incarnation":(\d+),"message":"(\w+ [\d-]+) is repaired', cluster.log(seat))
        assert len(reports) == cluster.log(seat).count(" is repaired")
        assert {what for _, what in reports} == ({"segment 0", "segment 1", "segment 2"} if seat else set())
        for segment in {what for _, what in reports}:
            first, *later = sorted(int(incarnation) for incarnation, what in reports if what == segment)
            assert later in ([], [first + 1]), reports
    cluster.verify()
    for store in harmed:
        assert [len(copies_of(store, number)) for number in (0, 1, 2)] == [2, 2, 1]


def test_a_segment_damaged_in_every_seat_heals_and_a_planted_file_saves_no_disk(new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **SMALL_SEGMENTS)
    sealed = vault_of(cluster, 0)["sealed"]
    cluster.down()
    all_stores = [store_of(cluster, seat) for seat in range(cluster.replicas)]
    original = copies_of(all_stores[0], 2)[0].read_bytes()
    for seat, store in enumerate(all_stores):
        stores.flip_a_bit(file := copies_of(store, 2)[0], SEGMENT_BITS, chunk=seat)
        file.with_name(f"{sealed}-{'ab' * 32}.0").touch()
    cluster.up()
    load = cluster.start_load()
    wait_until("every store has it intact", lambda: all(stores.has_intact_copy(store, 2, original) for store in all_stores))
    wait_until("every store has the true segment beside the planted one",
               lambda: all(len(copies_of(store, sealed)) == 2 for store in all_stores))
    wait_until("no replica's disk is kept", lambda: all(seat["rebuilds"] and not seat["kept"] for seat in cluster.seats()))
    load.finish()
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()


def test_stores_emptied_one_after_another(new_cluster):
    cluster = new_cluster(**SMALL_SEGMENTS)
    load = cluster.start_load()
    for seat in range(cluster.replicas):
        wait_until_history_is_complete(cluster)
        victim, store = vault_of(cluster, seat), store_of(cluster, seat)
        process = Process.of(victim["pid"])
        process.pause()
        before = stores.objects_in(store)
        stores.empty(store)
        process.kill()
        wait_until("another process has filled the store",
                   lambda: (now := vault_of(cluster, seat))["pid"] != victim["pid"] and now["stored"] >= victim["stored"]
                   and stores.holds_all(store, before))
    load.finish()
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()


@pytest.mark.long
def test_a_refill_that_is_cut_short_goes_on_where_it_was(new_cluster):
    cluster = new_cluster(segment_bits=SEGMENT_BITS, history="20MB")
    store = store_of(cluster, 0)
    originals = stores.objects_in(store)
    load = cluster.start_load()
    stores.empty(store)
    written = {}
    for cut in range(2):
        vault = Process.of(vault_of(cluster, 0)["pid"])
        wait_until("more is refilled", lambda: len(stores.files_in(store)) > len(written) + 200, interval_s=0.01)
        vault.kill()
        written |= {file: file.stat().st_ino for file in stores.files_in(store) if file not in written}
        assert cut > 0 or len(written) < len(originals), "set-up: the refill was not cut short"
        wait_until("another vault serves", lambda: vault_of(cluster, 0)["pid"] != vault.pid, interval_s=0.01)
    wait_until("the store has all that it had", lambda: stores.holds_all(store, originals))
    assert {file: file.stat().st_ino for file in written} == written
    assert {file.suffix for file in stores.files_in(store)} == {".0"}, "nothing is written twice"
    load.finish()
    assert_statement_reaches_the_first_segment(cluster)
    cluster.verify()
