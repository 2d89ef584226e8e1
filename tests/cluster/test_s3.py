"""A seat's store in a sealed bucket, on a real S3 server. docs/operator/s3.md has the promises."""

import json
import os
import re
import subprocess

import pytest
from botocore.exceptions import ClientError

from harness import KEELHOLD, PATIENCE_S, Process, keelhold, s3, stores, wait_until
from harness.attacker import Attacker
from harness.programs import ROOT
from harness.rebuilds import SHORT_PERIOD
from harness.s3 import Bucket, Relay, move_to_buckets
from harness.stores import STORE_ALARMS, alarmed, has_raised, store_of, vault_of, wait_until_history_is_complete

SEAT = 1
HISTORY = {"segment_bits": 8, "history": "500KB"}


@pytest.fixture
def relay(service):
    relay = Relay(service)
    yield relay
    relay.stop()


def assert_all_is_well(cluster, load, buckets):
    """Every request was answered, no alarm is left, and each bucket has what seat 0's directory has, byte for byte."""
    load.finish()
    wait_until_history_is_complete(cluster)
    wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))
    for bucket in buckets.values():
        wait_until("the bucket has every object", lambda: bucket.keys() >= stores.objects_in(store_of(cluster, 0)).keys())
        assert {(key, bucket.read(key, version)) for key, version in bucket.versions()} >= stores.objects_in(store_of(cluster, 0)).items()
    cluster.verify()


def refusal(*words):
    done = keelhold("store", *words, check=False)
    assert done.returncode != 0 and s3.SECRET_KEY not in done.stdout + done.stderr
    return done.stderr


def test_sealing(service, relay, scratch, monkeypatch):
    client = service.client
    bucket = Bucket(service, scratch / "bucket.toml")
    assert "NoSuchBucket" in refusal("check", bucket.file)
    bucket.seal().seal()
    proof = json.loads(keelhold("store", "check", bucket.file, "--json").stdout)
    assert proof["sealed"] and proof["retention_days"] == 3653 and "delete an object" in proof["refused"]
    assert "3653 days" in refusal("seal", bucket.file, "--retention-days", 5)

    # Another client, with the same key.
    target = {"Bucket": bucket.name, "Key": "a"}
    target["VersionId"] = client.put_object(**target, Body=b"good")["VersionId"]
    for attempt in (
            lambda: client.delete_object(**target),
            lambda: client.put_object_retention(**target, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": "2107-01-01T00:00:00Z"}),
            lambda: client.put_bucket_lifecycle_configuration(
                Bucket=bucket.name, LifecycleConfiguration={"Rules": [{"Status": "Enabled", "Prefix": "", "Expiration": {"Days": 1}}]}),
            lambda: client.delete_bucket_policy(Bucket=bucket.name),
            lambda: client.delete_bucket(Bucket=bucket.name)):
        with pytest.raises(ClientError, match="AccessDenied"):
            attempt()
    assert bucket.read("a", target["VersionId"]) == b"good"

    # A lock alone is no seal, nor is another policy. A bucket that is in use is left alone.
    other = Bucket(service, scratch / "other.toml")
    client.create_bucket(Bucket=other.name, ObjectLockEnabledForBucket=True)
    assert "NOT SEALED" in refusal("check", other.file)
    client.put_object(Bucket=other.name, Key="a", Body=b"theirs")
    assert "not empty" in refusal("seal", other.file, "--retention-days", 1)
    client.put_object_lock_configuration(Bucket=other.name, ObjectLockConfiguration={
        "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}})
    assert "NoSuchBucketPolicy" in refusal("check", other.file)
    client.put_bucket_policy(Bucket=other.name, Policy=json.dumps({"Version": "2012-10-17", "Statement": [
        {"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteBucket", "Resource": f"arn:aws:s3:::{other.name}"}]}))
    assert "NOT SEALED" in refusal("check", other.file)

    for settings, cause in (({"endpoint": None}, "endpoint"), ({"endpoint": "s3.test"}, "endpoint"), ({"bucket": "a/b"}, "bucket"),
                            ({"secret_key": None}, "secret_key"), ({"secret_key": "wrong"}, "SignatureDoesNotMatch"),
                            ({"secret_key": s3.SECRET_KEY + '" x'}, "line 5")):
        bucket.describe(**settings)
        assert cause in refusal("check", bucket.file)

    # Only the endpoint is called: no proxy, and no address that the service names.
    bucket.describe()
    with monkeypatch.context() as patch:
        for name in "no_proxy", "NO_PROXY":
            patch.delenv(name, raising=False)
        patch.setenv("http_proxy", relay.endpoint)
        keelhold("store", "check", bucket.file)
    assert not relay.requests
    bucket.describe(endpoint=relay.endpoint)
    relay.fault = s3.answers(307, Location=f"{relay.endpoint}/elsewhere")
    assert "307" in refusal("check", bucket.file) and len(relay.requests) == 1
    relay.fault = lambda request: request.command == "DELETE" and (503, b"", {})
    assert "cannot tell" in refusal("check", bucket.file)

    key, certificate = scratch / "key.pem", scratch / "certificate.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=s3", "-addext",
                    f"subjectAltName=IP:{service.host}", "-keyout", key, "-out", certificate], check=True, capture_output=True)
    key.write_text(key.read_text() + certificate.read_text())
    secure = Relay(service, key)
    bucket.describe(endpoint=secure.endpoint)
    assert "certificate" in refusal("check", bucket.file) and not secure.requests
    bucket.describe(endpoint=secure.endpoint, ca_file=certificate)
    keelhold("store", "check", bucket.file)
    secure.stop()
    bucket.file.chmod(0o644)
    assert "chmod" in refusal("check", bucket.file)


FAULTS = {
    "errors": s3.answers(500, b"<Error><Code>InternalError</Code></Error>"),
    "hangs": s3.slow(20),
    "slow": s3.slow(3),
    "refuses": s3.answers(403, b"<Error><Code>InvalidAccessKeyId</Code></Error>"),
    "nonsense": s3.answers(200, b"<html>Please sign in</html>"),
}


@pytest.mark.parametrize("faults", [["down", "errors"], ["hangs"], ["slow", "full"],
                                    pytest.param(["refuses", "nonsense"], marks=pytest.mark.soak)], ids="-".join)
def test_a_service_that_fails_costs_no_payment_and_no_entry(service, relay, new_cluster, faults):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **HISTORY)
    buckets = move_to_buckets(cluster, service, [SEAT], endpoint=relay.endpoint)
    load = cluster.start_load(rate=400)
    quota = "--quota-scope", "bucket", "--bucket", buckets[SEAT].name
    for fault in faults:
        if fault == "down":
            service.gateway.kill()
        elif fault == "full":
            service.admin("quota", "set", *quota, "--max-objects", 1)
            service.admin("quota", "enable", *quota)
        else:
            relay.fault = FAULTS[fault]
        expected = {"slow": "store_incomplete", "full": "store_full"}.get(fault, "store_failing")
        wait_until(f"{fault}: an alarm names the seat", lambda: any(
            alarm["name"] == expected and f"seat {SEAT}" in alarm["detail"] for alarm in cluster.seat(SEAT)["alarms"]))
        assert alarmed(cluster, *STORE_ALARMS) == {SEAT}
        before = cluster.seat(SEAT)
        wait_until("its replica is rebuilt meanwhile", lambda: cluster.seat(SEAT)["rebuilds"] > before["rebuilds"])
        cluster.wait_for_progress(600)
        wait_until("its history is incomplete", lambda: not cluster.seat(SEAT)["history_complete"])
        cluster.run("audit")
        relay.fault = s3.no_fault
        if fault == "down":
            service.start_gateway()
        elif fault == "full":
            service.admin("quota", "disable", *quota)
        wait_until_history_is_complete(cluster)
        wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))
    assert_all_is_well(cluster, load, buckets)
    assert not any(has_raised(cluster, seat, "history_lost") for seat in range(4))
    assert all(key.endswith(".0") for key in buckets[SEAT].keys()), "a failed read is not damage"


def test_junk_over_an_object_is_repaired_and_a_killed_bucket_process_is_replaced(service, new_cluster):
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, **HISTORY)
    buckets = move_to_buckets(cluster, service, [SEAT])
    load = cluster.start_load(rate=400)
    (key,) = (key for key in buckets[SEAT].keys() if key.startswith("segment/0/0/0/2-"))
    service.client.put_object(Bucket=buckets[SEAT].name, Key=key, Body=os.urandom(20_000))
    wait_until("it is repaired", lambda: key[:-1] + "1" in buckets[SEAT].keys())

    def ends_and_says_why():
        """If the checker reads the bucket first, the vault names the checker. Then its successor is tried."""
        vault = wait_until("a vault runs", lambda: Process.of(vault_of(cluster, SEAT)["pid"]))
        for process in cluster.seat_processes(SEAT):
            if process.program() == "keelhold-store":
                process.kill()
        wait_until("the vault ends", lambda: not vault.alive())
        return "the bucket's process" in cluster.log(SEAT)

    wait_until("a vault says why it ends", ends_and_says_why)
    assert_all_is_well(cluster, load, buckets)
    assert [seat for seat in range(4) if has_raised(cluster, seat, "segment_damaged")] == [SEAT]


def test_an_attacker_who_roams_through_every_vault_changes_no_object(service, new_cluster):
    cluster = new_cluster(drill=True, rebuild_period=SHORT_PERIOD, **HISTORY)
    originals = stores.objects_in(store_of(cluster, 0))
    buckets = move_to_buckets(cluster, service, range(4))
    before = {seat: bucket.versions(without=()) for seat, bucket in buckets.items()}
    load = cluster.start_load()
    # A lane that carries a forbidden write is cut, and the vault may halt on that before the attack can report.
    ended = r"has tried [1-9]\d+ objects|halted: the (bucket's process|writer): cannot .* a lane"
    deeds = ["reader to add to", "reader to overwrite", "writer to add to", "writer to overwrite"]
    with Attacker(cluster, "--seat", 0, "--roam", "destroy") as attacker:
        for seat, deed in enumerate(deeds):
            tried = rf"first asks the {deed} one of [1-9]\d+ objects(?s:.*)({ended})"
            wait_until(f"seat {seat} is taken over", lambda: attacker.has_said(f"Seat {seat} is taken over"), 2 * PATIENCE_S)
            wait_until(f"its code has run in seat {seat}'s vault", lambda: re.search(tried, cluster.log(seat)))
        for deed in "read the bucket's key", "overwrite an object", "add an object":
            attacker.wait_for(f"failed to {deed}")
        assert not attacker.has_said("MANAGED")
    assert_all_is_well(cluster, load, {})
    contents = {}
    for seat, bucket in buckets.items():
        assert before[seat].items() <= bucket.versions(without=()).items() and originals.keys() <= bucket.keys()
        for key, version in bucket.versions():
            content = bucket.read(key, version)
            assert key.endswith(".0") and content == contents.setdefault(key, originals.get(key, content))


def test_the_operators_page_works_as_written(service, new_cluster):
    cluster = new_cluster(**HISTORY)
    load = cluster.start_load()
    cluster.wait_for_progress(300)
    page = (ROOT / "docs/operator/s3.md").read_text()
    environment = {"PATH": f"{KEELHOLD.parent}:{os.environ['PATH']}", "D": str(cluster.dir), "REGION": "us-east-1",
                   "ENDPOINT": f"http://{service.host}:{service.port}", "ACCESS_KEY": s3.ACCESS_KEY, "SECRET_KEY": s3.SECRET_KEY}
    said = subprocess.run(["bash", "-euc", "\n".join(re.findall(r"(?s)```sh\n(.*?)```", page))], env=environment,
                          stdout=subprocess.PIPE, text=True, check=True, timeout=2 * PATIENCE_S).stdout
    assert "is sealed" in said
    bucket = Bucket(service, cluster.home / "unused.toml")
    bucket.name = "keelhold-seat1"
    assert_all_is_well(cluster, load, {SEAT: bucket})
