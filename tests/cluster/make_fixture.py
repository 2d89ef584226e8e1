"""Makes tests/fixtures/format-3/stopped.tar.xz with the build's programs. Only for as long as no release stores format 3."""

import shutil
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from harness.fixtures import SHAPE
from harness.machines import admin, make_key
from harness.programs import ROOT


def play(cluster):
    home = cluster.home
    (home / "payroll.csv").write_text("credit,amount\n" + 200 * "1,7\n")
    cluster.run("pay-file", home / "payroll.csv", "--debit", 0, "--name", "first", "--expect-count", 200)
    for order in (["revoke-gateway", "--gateway", 5],
                  ["admit-gateway", "--gateway", 5, "--institution", 1, "--public-key", make_key(home / "key")],
                  ["set-limits", "--institution", 0, "--net-debit-cap", 5000],
                  ["close-window", "--window", 1],
                  ["suspend-member", "--institution", 3]):
        admin(*order, "--dir", cluster.dir)
    cluster.rebuild(1)
    cluster.run("transfer", 1, 2, 400)
    cluster.run("audit", "--export", home / "journal.csv", "--detailed")
    wait_until("each store has a checkpoint", lambda: len(list(cluster.dir.glob("stores/*/checkpoint"))) == 4)
    cluster.down()


def main():
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch), SHAPE, segment_bits=6)
        try:
            cluster.up()
            play(cluster)
        finally:
            cluster.destroy()
        for folder in [cluster.dir / "logs", *cluster.dir.glob("images/*/")]:
            shutil.rmtree(folder)
        (cluster.dir / "supervisor.lock").write_text("")
        with tarfile.open(ROOT / "tests/fixtures/format-3/stopped.tar.xz", "w:xz") as archive:
            for name in "cluster", "journal.csv", "payroll.csv":
                archive.add(cluster.home / name, name)


if __name__ == "__main__":
    main()
