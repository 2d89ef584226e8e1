"""A bucket is called sealed only if nothing can hide its objects. The service is a real radosgw."""

import json
import shutil
from urllib.parse import parse_qs, urlsplit

import pytest
from botocore.exceptions import ClientError

from harness import keelhold, stores
from harness.s3 import Bucket
from test_backups import public_files
from test_s3 import refusal, relay  # noqa: F401

# As 7164d066 sealed a bucket.
OLD_ACTIONS = [f"s3:{action}" for action in (
    "DeleteObject", "DeleteObjectVersion", "PutObjectRetention", "PutObjectLegalHold", "BypassGovernanceRetention", "PutObjectAcl",
    "PutObjectVersionAcl", "PutBucketAcl", "PutBucketPolicy", "DeleteBucketPolicy", "PutLifecycleConfiguration",
    "PutBucketObjectLockConfiguration", "PutBucketVersioning", "PutBucketPublicAccessBlock", "DeleteBucket")]
ACTIONS = ["s3:Delete*", "s3:PutBucket*", "s3:Put*guration", "s3:Put*Acl", "s3:PutObjectRetention", "s3:PutObjectLegalHold",
           "s3:BypassGovernanceRetention"]


def locked_bucket(service, scratch):
    bucket = Bucket(service, scratch / "bucket.toml")
    service.client.create_bucket(Bucket=bucket.name, ObjectLockEnabledForBucket=True)
    service.client.put_object_lock_configuration(Bucket=bucket.name, ObjectLockConfiguration={
        "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 3653}}})
    return bucket


def set_policy(bucket, **changes):
    name = f"arn:aws:s3:::{bucket.name}"
    statement = {"Effect": "Deny", "Principal": "*", "Action": ACTIONS, "Resource": [name, f"{name}/*"], **changes}
    bucket.service.client.put_bucket_policy(Bucket=bucket.name, Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}))


def refusals(bucket):
    return refusal("seal", bucket.file, "--retention-days", 3653), refusal("check", bucket.file)


def test_a_lifecycle_rule_or_a_weaker_policy_is_no_seal(service, scratch):
    client = service.client
    for rule in {"Expiration": {"Days": 30}}, {"NoncurrentVersionExpiration": {"NoncurrentDays": 30}}:
        bucket = locked_bucket(service, scratch)
        client.put_bucket_lifecycle_configuration(Bucket=bucket.name, LifecycleConfiguration={
            "Rules": [{"ID": "tidy", "Status": "Enabled", "Prefix": "", **rule}]})
        assert "lifecycle rules" in refusal("seal", bucket.file, "--retention-days", 3653)
        set_policy(bucket)
        assert all("lifecycle rules" in said for said in refusals(bucket))

    for weaker, allowed in (
            ({"Action": [action for action in OLD_ACTIONS if action != "s3:DeleteBucketPolicy"]}, "s3:DeleteBucketPolicy"),
            ({"Action": [action for action in ACTIONS if action != "s3:Put*guration"]}, "s3:PutLifecycleConfiguration"),
            ({"Condition": {"DateLessThan": {"aws:CurrentTime": "2100-01-01T00:00:00Z"}}}, "s3:DeleteObject"),
            ({"Principal": {"AWS": "arn:aws:iam:::user/owner"}}, "s3:DeleteObject")):
        set_policy(bucket := locked_bucket(service, scratch), **weaker)
        assert all("NOT SEALED" in said and allowed in said for said in refusals(bucket))
    bucket = locked_bucket(service, scratch)
    set_policy(bucket, Resource=[f"arn:aws:s3:::{bucket.name}", f"arn:aws:s3:::{bucket.name}/seal-probe"])
    assert all("NOT SEALED" in said for said in refusals(bucket))

    set_policy(bucket := locked_bucket(service, scratch), Principal={"AWS": ["*"]}, Sid="rewritten", Action=ACTIONS[::-1])
    bucket.seal()

    bucket = Bucket(service, scratch / "bucket.toml").seal()
    for attempt in (lambda: client.delete_bucket_lifecycle(Bucket=bucket.name),
                    lambda: client.put_bucket_acl(Bucket=bucket.name, ACL="public-read"),
                    lambda: client.put_object_acl(Bucket=bucket.name, Key="seal-probe", ACL="public-read")):
        with pytest.raises(ClientError, match="AccessDenied"):
            attempt()

    # An earlier release's seal, and the step that the refusal names.
    set_policy(bucket := locked_bucket(service, scratch), Action=OLD_ACTIONS)
    for key in "seal-probe", "segment/kept":
        client.put_object(Bucket=bucket.name, Key=key, Body=b"kept")
    assert all("s3:PutEncryptionConfiguration" in said for said in refusals(bucket))
    service.admin("user", "create", "--uid", "admin", "--display-name", "admin", "--admin", "--caps", "buckets=*",
                  "--access-key", "admin", "--secret", "admin")
    service.client_with("admin", "admin").delete_bucket_policy(Bucket=bucket.name)
    assert bucket.seal().keys() == {"segment/kept"}


def test_an_idle_upload_is_repeated_and_a_session_token_is_signed(service, relay, scratch):  # noqa: F811
    bucket = Bucket(service, scratch / "bucket.toml").seal()
    bucket.describe(session_token="a b")
    assert "session_token" in refusal("check", bucket.file)
    bucket.describe(endpoint=relay.endpoint, session_token=(token := 1000 * "a/+="))
    timeouts = [(400, b"<Error><Code>RequestTimeout</Code></Error>", {})]

    def fault(request):
        """The service checks the signature, but has issued no token."""
        if request.headers["x-amz-security-token"] != token or "x-amz-security-token" not in request.headers["Authorization"]:
            return 403, b"", {}
        return request.command == "PUT" and timeouts and timeouts.pop()

    relay.fault = fault
    keelhold("store", "check", bucket.file)
    assert not timeouts


def listing(root, rows, **fields):
    text = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
    return 200, f"<{root}>{text}{''.join(rows)}</{root}>".encode(), {}


def test_junk_hides_no_object(service, relay, new_cluster):  # noqa: F811
    """The relay lists 900 long keys, and one junk version 17,000 times. The service would take minutes to write so many."""
    cluster = new_cluster(segment_bits=8, history="100KB", doors=0)
    cluster.down()
    bucket = Bucket(service, cluster.home / "bucket.toml").seal()
    segments = cluster.home / "segments"
    shutil.copytree(stores.store_of(cluster, 0) / "segment", segments / "segment")
    for key, contents in stores.objects_in(segments).items():
        service.client.put_object(Bucket=bucket.name, Key=key, Body=contents)
    (key,) = (key for key in bucket.keys() if key.startswith("segment/0/0/0/1-"))
    true_version, = (version for name, version in bucket.versions() if name == key)
    junk = service.client.put_object(Bucket=bucket.name, Key=key, Body=bytes(20_000))["VersionId"]
    names = [*(f"segment/0/0/0/{number:03}" + 1007 * "&amp;" for number in range(900)), *sorted(bucket.keys())]

    def bury(request):
        query = {name: values[0] for name, values in parse_qs(urlsplit(request.path).query).items()}
        if "list-type" in query and query["prefix"].startswith("segment/0/"):
            return listing("ListBucketResult", [f"<Contents><Key>{name}</Key></Contents>" for name in names])
        if "versions=" not in request.path or query.get("prefix") != key[:-1]:
            return None
        page = int(query.get("version-id-marker", 0))
        rows = [f"<Version><Key>{key}</Key><VersionId>{version}</VersionId></Version>"
                for version in (1000 * [junk] if page < 17 else [true_version])]
        return listing("ListVersionsResult", rows, IsTruncated=str(page < 17).lower(), NextKeyMarker=key, NextVersionIdMarker=page + 1)

    relay.fault = bury
    bucket.describe(endpoint=relay.endpoint)
    examine = ["recover", "--dir", public_files(cluster), "--examine", "--trust-seat", 0, "--store"]
    assert keelhold(*examine, f"0={bucket.file}").stdout == keelhold(*examine, f"0={segments}").stdout
    keelhold("store", "verify", bucket.file, "--dir", cluster.dir)
    assert sum(junk in path for _, path in relay.requests) < 200, "the original is tried before the junk"
