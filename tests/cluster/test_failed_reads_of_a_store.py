"""`store verify` and `recover` with a failed or cut read at each call. If it fails once, the result is the same. If it
fails for good, the result is the same or the command refuses."""

import itertools
import os
import re
import shutil
import socket
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import pytest
from harness import KEELHOLD, stores, wait_until
from harness.programs import from_json, run
from harness.s3 import Bucket, Relay
from test_restore import store_a_checkpoint_of_a_load, take_checkpoints_often

# CI takes every so many calls. The scenarios take all.
QUICK_STEP = 7


@pytest.fixture
def lost(new_cluster):
    """A cluster of which one store is left, and that has been moved to `home/store`."""
    cluster = new_cluster(segment_bits=11, doors=0)
    take_checkpoints_often(cluster)
    store_a_checkpoint_of_a_load(cluster)
    load = cluster.start_load(rate=1000)
    wait_until("seat 0 has a later segment", lambda: stores.copies_of(stores.store_of(cluster, 0), 1))
    load.finish()
    stores.wait_until_history_is_complete(cluster)
    cluster.down()
    stores.store_of(cluster, 0).rename(cluster.home / "store")
    for folder in "hosts", "stores":
        shutil.rmtree(cluster.dir / folder)
    return cluster


def commands(cluster, store):
    common = ["--dir", cluster.dir, "--json"]
    return ["store", "verify", store, *common], ["recover", "--store", f"0={store}", "--trust-seat", 0, "--examine", *common]


def result_of(done):
    """Nothing for a refusal."""
    assert done.returncode in (0, 1), done.stderr
    if done.returncode == 1:
        return None
    said = from_json(done.stdout)
    return said if "stores_end" not in said else (said["stores_end"], said["stores_ahead"])


def check_a_directory(cluster, step):
    store, trace = cluster.home / "store", cluster.home / "trace"
    only_the_store = [word for path in store.rglob("*") for word in ("-P", path)]
    for command in commands(cluster, store):
        whole = result_of(run(KEELHOLD, command, check=True))
        for call, fault in ("openat", "error=EIO"), ("getdents64", "error=EIO"), ("pread64", "error=EIO"), ("pread64", "retval=0"):
            for number in itertools.count(1, step):
                def attempt(when):
                    faulty = ["-o", trace, *only_the_store, "-e", f"trace={call}", "-e", f"inject={call}:{fault}:when={when}"]
                    return result_of(run("strace", [*faulty, KEELHOLD, *command], check=False))

                # Every retry fails too.
                assert attempt(f"{number}..{number + 2}") in (whole, None), (call, fault, number)
                if "INJECTED" not in trace.read_text():
                    assert number > 1
                    break


def serve_from(store, request):
    """What an S3 service answers to a reader."""
    url = urlsplit(request.path)
    if prefix := parse_qs(url.query).get("prefix"):
        root, item = ("ListVersionsResult", "Version") if "versions" in url.query else ("ListBucketResult", "Contents")
        keys = sorted(str(file.relative_to(store)) for file in store.glob("*/*/*/*/*"))
        items = "".join(f"<{item}><Key>{key}</Key><VersionId>1</VersionId></{item}>" for key in keys if key.startswith(prefix[0]))
        return 200, f"<{root}>{items}<IsTruncated>false</IsTruncated></{root}>".encode(), {}
    if not (file := store / url.path.split("/", 2)[2]).exists():
        return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
    first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
    part = file.read_bytes()[first:last + 1]
    return 206, part, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{file.stat().st_size}"}


def refuse(_request, _answer):
    return 403, b"<Error><Code>AccessDenied</Code></Error>", {}


def cut(request, answer):
    """As a proxy that ends each reply by closing."""
    status, content, headers = answer
    request.send_response(status)
    for name, value in {**headers, "Connection": "close"}.items():
        request.send_header(name, value)
    request.end_headers()
    request.wfile.write(content[:len(content) // 2])
    request.connection.shutdown(socket.SHUT_RDWR)
    raise OSError("the reply is sent")


def check_a_bucket(cluster, file, relay, answer, step):
    def attempt(command, spoil=None, target=None, times=0):
        asked, left = [], iter(range(times))

        def fault(request):
            asked.append(name := (request.path, request.headers["Range"]))
            return spoil(request, answer(request)) if name == target and next(left, None) is not None else answer(request)

        relay.fault = fault
        return result_of(run(KEELHOLD, command, check=False)), asked

    for command in commands(cluster, file):
        whole, asked = attempt(command)
        assert whole is not None
        targets = sorted(set(asked), key=str)
        pieces = [target for target in targets if "/piece/" in target[0]]
        for target, spoil in itertools.product({*targets[::step], pieces[-1]}, (refuse, cut)):
            assert attempt(command, spoil, target, 1)[0] == whole, (target, spoil)
            assert attempt(command, spoil, target, 1000)[0] in (whole, None), (target, spoil)


def test_a_directory_and_a_bucket(lost, request):
    check_a_directory(lost, QUICK_STEP)
    relay = Relay(SimpleNamespace(host="127.0.0.1", port=None))
    request.addfinalizer(relay.stop)
    bucket = Bucket(SimpleNamespace(host="127.0.0.1", port=relay.server_port), lost.home / "bucket.toml")
    check_a_bucket(lost, bucket.file, relay, lambda asked: serve_from(lost.home / "store", asked), QUICK_STEP)


@pytest.mark.soak
def test_every_call_to_a_directory_and_to_a_real_bucket(service, lost, request):
    check_a_directory(lost, 1)
    relay = Relay(service)
    request.addfinalizer(relay.stop)
    bucket = Bucket(service, lost.home / "bucket.toml", endpoint=relay.endpoint).seal()
    for file in (lost.home / "store").glob("*/*/*/*/*"):
        service.client.put_object(Bucket=bucket.name, Key=os.path.relpath(file, lost.home / "store"), Body=file.read_bytes())
    check_a_bucket(lost, bucket.file, relay, lambda asked: asked.forward(None), 1)
