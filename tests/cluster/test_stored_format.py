"""This release opens what 0.3.0 stored. See tests/fixtures/format-3/README.md."""

import tarfile

from harness.cluster import Cluster
from harness.images import copy_images
from harness.programs import BUILD, ROOT, keelhold
from harness.waiting import PATIENCE_S


def test_a_stopped_cluster_of_format_3_goes_on_where_it_was(network, scratch, request):
    with tarfile.open(ROOT / "tests/fixtures/format-3/stopped.tar.xz") as archive:
        archive.extractall(scratch)
    cluster, patiently = Cluster(scratch), ["--timeout", PATIENCE_S]
    request.addfinalizer(cluster.destroy)
    copy_images(BUILD / "images", scratch / "images", "new-")
    keelhold("admin", "approve-images", "--dir", cluster.dir, "--images", scratch / "images")
    cluster.up()

    again = cluster.json("pay-file", scratch / "payroll.csv", "--debit", 0, "--name", "first", "--expect-count", 200, *patiently)
    assert again["already_paid"]["count"] == 200
    assert cluster.json("audit", "--export", scratch / "export", "--detailed", *patiently)["accounts_compared"] == 24
    assert (scratch / "export").read_text() == (scratch / "journal.csv").read_text()
    assert "member_suspended" in cluster.run("transfer", 3, 1, 5, "--json", *patiently, check=False).stdout
    cluster.run("transfer", 0, 1, 5, *patiently)
    assert int(cluster.json("balance", 1, *patiently)["balance"]) == 100_000 + 200 * 7 - 400 + 5
