"""The harness's watch over rebuilds compares neighbours, also if it has not seen one of them."""

import os
from types import SimpleNamespace

import pytest

from harness.rebuilds import RebuildWatch

SECOND = {
    "replica": ("starting incarnation 2: v2 on {}", "incarnation 2 fills the seat by epoch 1"),
    "vault": ("starting incarnation 2 of the vault: v2 on {}", "incarnation 2 of the vault has replaced 1"),
    "door 0": ("starting incarnation 2 of door 0: v2 on {}", "incarnation 3 of door 0 has replaced 2"),
}


@pytest.mark.parametrize("part", SECOND)
def test_an_incarnation_that_was_missed_counts_only_if_it_served(part):
    def follow(hosts, lines):
        log = "\n".join(lines).format(hosts[1])
        watch = RebuildWatch(SimpleNamespace(seat=lambda _: {"age_s": 0, "lease_left_s": 1}, log=lambda _: log))
        for number in 1, 3:
            seen = {"pid": os.getpid(), "incarnation": number, "variant": f"v{number}", "host": hosts[number - 1], "data_dir": ""}
            watch._follow((0, part), seen, 0)

    served, failed = SECOND[part], SECOND[part][:1]
    follow("aba", served)
    follow("abb", failed)
    for hosts, lines in ("aba", failed), ("aab", served), ("abb", served):
        with pytest.raises(AssertionError):
            follow(hosts, lines)
