"""The three drills at a light load: each failure is real without its defence, and absent with it."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

BENCH = Path(__file__).resolve().parents[2] / "bench"
LIGHT = ["--accounts", 100_000, "--gateways", 100, "--rate", 500, "--check"]


def trial(*flags):
    command = [sys.executable, BENCH / "trial.py", *map(str, [*LIGHT, *flags])]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert figures["unknown"] == 0
    return figures


@pytest.mark.soak
def test_a_successor_that_needs_all_history_loses_the_quorum():
    """The fetch takes at least 12 s, of which the predecessor covers 3 by draining."""
    flags = ["--seconds", 20, "--history", "600MB", "--before", "attack:silent:3", "--at", 2, "rebuild:2"]
    defended, undefended = trial(*flags), trial(*flags, "--before", "without:early-votes")
    assert defended["rebuilds"][2] == undefended["rebuilds"][2] == 1
    assert defended["longest_gap_ms"] < 6000 < undefended["longest_gap_ms"]


@pytest.mark.soak
def test_a_leader_just_under_a_fixed_timeout_delays_everybody_and_stays():
    flags = ["--seconds", 10, "--at", 1, "attack:slow-leader:leader"]
    defended = trial(*flags)
    assert defended["hostile_acts"] > 0
    for defence in ("leader-watch", "lanes"):
        undefended = trial(*flags, "--before", f"without:{defence}")
        assert undefended["view_changes"] == 0
        assert defended["p50_ms"] < 250 < undefended["p50_ms"]


@pytest.mark.soak
def test_only_impatient_gateways_resend_to_a_stalled_cluster():
    """A light load drains before any timer runs out, so a stopped quorum follows the overlap."""
    flags = ["--seconds", 12, "--at", 0, "kill-leader-in-handover", "--at", 7, "stop-quorum"]
    defended, undefended = trial(*flags), trial(*flags, "--before", "without:shedding", "--bench-flag=--impatient")
    assert defended["sends"] < 1.5 * defended["offered"]
    # Each of 100 gateways sends its oldest request to four seats, at least 15 times in the 3 s of the stall.
    assert undefended["sends"] > undefended["offered"] + 100 * 4 * 15


def test_impatient_gateways_are_answered(cluster):
    assert cluster.json("bench", "--impatient", "--rate", 100, "--seconds", 1)["answered"] == 100
