"""`recover` says the same when it is run again, wherever the first run was cut short."""

import os
import shutil
import subprocess

from harness.machines import admin
from harness.programs import KEELHOLD


def test_a_recovery_that_is_run_again_still_says_what_was_given_up(new_cluster):
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    for process in cluster.seat_processes(3):
        process.pause()
    saved = cluster.transfer(0, 1, 900, "--timeout", 60)
    assert saved["outcome"] == "ok"
    cluster.kill_everything()
    for seat in (0, 1, 2):
        for disks in cluster.dir.glob(f"hosts/seat{seat}-*/disks"):
            shutil.rmtree(disks)
    found = cluster.json("recover", "--examine", "--trust-seat", 3)
    assert found["entries"] <= saved["position"] and "NOT known" in "".join(found["text"])

    # The operator's terminal is gone, so the first run is cut short when it writes its report.
    reader, writer = os.pipe()
    os.close(reader)
    subprocess.run([KEELHOLD, "recover", "--dir", cluster.dir, "--trust-seat", "3"], stdout=writer, stderr=writer, timeout=120)
    os.close(writer)

    again = cluster.json("recover", "--trust-seat", 3, check=False)
    for words in (again.get("text", ["NOT known"]), admin("show", cluster.dir / "genesis")["text"]):
        claims = [line for line in words if any(word in line for word in ("Complete", "NOT known", "Proved", "TRUSTED"))]
        assert "NOT known" in "".join(claims), claims
    assert cluster.json("recover", "--examine")["text"] == again["text"] == found["text"]
