"""Format 1 had no stores, so a seat's first may be a bucket."""

import re

import pytest

from harness.images import small_images


@pytest.mark.soak
def test_the_new_store_may_be_a_bucket(old_cluster, service):
    from harness.s3 import Bucket  # only these tests need boto3

    old = old_cluster("many-machines")
    machine = old.home / "machines/seat0-vault0"
    bucket = Bucket(service, machine / "bucket.toml")
    bucket.seal()
    config = old.service_of(machine)[1]
    config.write_text(f'store = "{machine / "bucket.toml"}"\n' + re.sub(r"(?m)^store =.*", "", config.read_text()))
    old.apply(machine, old.propose("--images", small_images(old.home / "small", "v")))
    assert any("segment/" in key for key in bucket.keys())
