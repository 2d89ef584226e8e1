"""A window is settled although the segment with its totals is lost everywhere."""

import pytest
from harness import Row
from harness.machines import admin
from test_giving_up_lost_history import files_of, store_segments_for_good


@pytest.mark.soak
def test_a_window_whose_closing_is_lost_is_proposed_and_settled(new_cluster, scratch):
    cluster = new_cluster(segment_bits=6)
    cluster.ask([Row(0, 3, "transfer", 3, 7, 1) for _ in range(140)])
    closed_at = admin("close-window", "--dir", cluster.dir, "--window", 1)["position"]
    assert closed_at // 64 == 2
    store_segments_for_good(cluster)
    for file in files_of(cluster, 2):
        file.unlink()
    cluster.up()
    settle = ["settle-window", "--dir", cluster.dir, "--window", 1, "--reference", "CB", "--closed-at", closed_at, "--timeout", 10]
    assert "not known" in admin(*settle, "--propose", scratch / "motion")["warning"]
    assert admin(*settle)["outcome"] == "ok"
