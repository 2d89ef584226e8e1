"""`audit --state` passes over nothing that it has not reported for good."""

import subprocess

from harness.programs import KEELHOLD


def test_the_next_run_sums_up_what_lay_beyond_the_range(cluster):
    state = cluster.home / "ranges.state"
    position = cluster.transfer(0, 1, 5)["position"]
    cluster.run("audit", "--state", state, "--to", position)
    cluster.transfer(0, 1, 7)
    saved, whole = state.read_bytes(), cluster.json("audit", "--from", position)["net_positions"]
    assert [int(row["net"]) for row in whole["institutions"]] == [-12, 12]
    for flags in [], ["--from", position]:
        state.write_bytes(saved)
        assert cluster.json("audit", "--state", state, *flags)["net_positions"] == whole


def test_the_state_stays_unless_the_export_and_the_report_are_synced(cluster):
    state, folder = cluster.home / "synced.state", cluster.home / "reports"
    folder.mkdir()
    export, report = folder / "export", folder / "report"
    export.touch()
    for failing in export, folder, report, folder / "another":
        faulty = ["strace", "-f", "-o", "/dev/null", "-P", failing, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"]
        with report.open("w") as out:
            done = subprocess.run([*faulty, KEELHOLD, "audit", "--dir", cluster.dir, "--state", state, "--export", export], stdout=out)
        assert (done.returncode == 0) == state.exists() == (failing.name == "another")
