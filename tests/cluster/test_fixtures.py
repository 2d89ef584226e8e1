"""The saved clusters of earlier releases are as they were made, and each release opens its own as they are unpacked."""

import hashlib
import json

import pytest

from harness.fixtures import FOLDERS, NAMES, archive_of, needs_release
from harness.programs import keelhold, run


def test_no_fixture_has_been_made_again():
    listed = {folder / line.split()[1]: line.split()[0]
              for folder in FOLDERS.values() for line in (folder / "SHA256SUMS").read_text().splitlines()}
    assert listed == {archive: hashlib.sha256(archive.read_bytes()).hexdigest() for archive in map(archive_of, NAMES)}


@pytest.mark.parametrize("name", NAMES)
def test_old_receipts_prove_what_they_proved(old_cluster, name):
    old = old_cluster(name)
    assert old.answers["receipts"]
    for receipt in old.answers["receipts"]:
        said = keelhold("receipt", "verify", old.home / "answers" / receipt["file"], "--genesis", old.dir / "genesis",
                        "--held-since", receipt["held_since"], "--json")
        # A later release may say more, and may write a number as a string.
        proved = {field: str(value) for field, value in json.loads(said.stdout).items()}
        assert {field: str(value) for field, value in receipt["verified"].items()}.items() <= proved.items()


@pytest.mark.parametrize("name", NAMES)
def test_old_motions_keep_their_signatures(old_cluster, name):
    old = old_cluster(name)
    assert old.answers["motions"]
    for file, shown in old.answers["motions"].items():
        said = json.loads(keelhold("admin", "show", old.home / file, "--json", check=False).stdout)
        fields = "cluster", "signatures_missing"
        assert [said[field] for field in fields] == [shown[field] for field in fields], file


@needs_release
@pytest.mark.parametrize("name", NAMES)
def test_the_release_opens_it(network, old_cluster, name):
    old = old_cluster(name)
    old.restore_images()
    old.start(old.release)
    run(old.release, ["audit", "--dir", old.dir, "--export", old.home / "export"], check=True)
    rows = (old.home / "export").read_text().splitlines()
    if name.endswith("killed"):
        # Requests that were in no locked block may execute now, in any order.
        end = old.answers["examine"]["entries"]
        assert [row for row in rows if int(row.split(",")[0]) < end] == [
            row for row in old.journal if int(row.split(",")[0]) < end]
        return
    assert rows == old.journal
    for account, was in old.answers["balances"].items():
        said = run(old.release, ["balance", "--dir", old.dir, "--gateway", was["gateway"], account, "--json"], check=True)
        assert str(json.loads(said.stdout)["balance"]) == was["balance"]
