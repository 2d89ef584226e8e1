"""Open bugs of vaults and their stores. Each mark names an entry of journal/bugs."""

import ctypes
import os
import re
import time
from contextlib import contextmanager

import pytest
from harness import s3, stores, wait_until
from harness.known_bug import expect, expect_within, known_bug
from test_open_bugs_of_recovery import SEGMENT_BITS, fill_a_segment

pytestmark = pytest.mark.soak


@contextmanager
def hanging_reads(files):
    """The kernel asks this process to permit each read of these files, and gets no answer."""
    content_class, close_on_exec, add, read_permission, here = 4, 1, 1, 0x20000, -100
    libc = ctypes.CDLL(None)
    if (group := libc.fanotify_init(content_class | close_on_exec, os.O_RDONLY)) < 0:
        pytest.skip("needs the right to use fanotify")
    try:
        for file in files:
            assert libc.fanotify_mark(group, add, ctypes.c_uint64(read_permission), here, bytes(file)) == 0
        yield
    finally:
        os.close(group)


@known_bug("W2808")
def test_a_store_whose_reads_hang_raises_an_alarm(new_cluster):
    cluster = new_cluster(segment_bits=SEGMENT_BITS)
    for _ in range(3):
        fill_a_segment(cluster)
    stores.wait_until_history_is_complete(cluster)
    store = stores.store_of(cluster, 1)
    with hanging_reads(file for number in range(3) for file in stores.copies_of(store, number)):
        expect_within(100, lambda: 1 in stores.alarmed(cluster, *stores.STORE_ALARMS), "its history is called complete")


@known_bug("C2809")
def test_a_stores_only_segment_is_repaired_if_it_cannot_be_read(new_cluster):
    cluster = new_cluster(segment_bits=SEGMENT_BITS)
    fill_a_segment(cluster)
    stores.wait_until_history_is_complete(cluster)
    store = stores.store_of(cluster, 1)
    stores.copies_of(store, 0)[0].chmod(0)
    wait_until("the vault has noticed", lambda: any(stores.has_raised(cluster, 1, name) for name in stores.STORE_ALARMS))
    expect_within(60, lambda: len(stores.copies_of(store, 0)) > 1, "three seats have it, and no copy is made")


@known_bug("C2809")
def test_junk_that_cannot_be_read_hides_nothing_in_a_bucket(service, new_cluster):
    # In place of an https endpoint, which lets a writer encrypt with a key of its own.
    with (service.home / "ceph.conf").open("a") as settings:
        settings.write("rgw crypt require ssl = false\n")
    service.gateway.kill()
    service.gateway.wait()
    service.start_gateway()
    cluster = new_cluster(segment_bits=8, history="100KB")
    bucket = s3.move_to_buckets(cluster, service, [1])[1]
    cluster.down()
    assert bucket.keys()
    for key in bucket.keys():
        service.client.put_object(Bucket=bucket.name, Key=key, Body=b"junk", SSECustomerAlgorithm="AES256", SSECustomerKey=os.urandom(32))
    cluster.up()
    expect_within(60, lambda: any(not key.endswith(".0") for key in bucket.keys()), "no object is repaired")


@known_bug("R2810")
def test_a_vault_does_not_move_to_the_host_that_cannot_reach_the_store(service, new_cluster, request):
    cluster = new_cluster(segment_bits=8, history="100KB", rebuild_period="40s")
    bucket, relays = s3.move_to_buckets(cluster, service, [1])[1], {}
    cluster.down()
    for host in "seat1-vault0", "seat1-vault1":
        relays[host] = relay = s3.Relay(service)
        request.addfinalizer(relay.stop)
        bucket.file = bucket.file.with_name(f"{host}.toml")
        bucket.describe(endpoint=relay.endpoint)
        config = cluster.dir / "hosts" / host / "agent.toml"
        config.write_text(re.sub(r"(?m)^store = .*", f'store = "{bucket.file}"', config.read_text()))
    cluster.up()
    stores.wait_until_history_is_complete(cluster)
    before = cluster.seat(1)["vault_rebuilds"]
    wait_until("a vault has just taken over", lambda: cluster.seat(1)["vault_rebuilds"] > before)
    [failing] = relays.keys() - {stores.vault_of(cluster, 1)["host"]}
    relays[failing].fault = s3.answers(403)
    for _ in range(80):
        expect({vault["host"] for vault in cluster.seat(1)["vaults"] if vault["pid"]} != {failing}, "the seat's only vault has no store")
        time.sleep(1)
