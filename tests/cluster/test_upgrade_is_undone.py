"""One machine finds a motion stale after others have applied it. `keelhold upgrade --undo` takes those back."""

import itertools
import os

import pytest

from harness import KEELHOLD, keelhold
from harness.programs import run
from test_upgrade_passes_over_nothing import unpack  # noqa: F401
from test_upgrade_refuses import refused


def files_of(old):
    return {name: digest for name, (_, digest) in old.contents().items() if digest and ".partial" not in name}


@pytest.mark.parametrize("name", ["many-machines", "2-upgraded-many-machines"])
def test_a_machine_gets_its_old_files_back_unless_it_has_voted_since(unpack, name):  # noqa: F811
    old = unpack(name)
    handout = old.propose(*old.images)
    before = files_of(old)
    host = old.home / "machines/seat1-replica0"
    for machine in old.dir, old.home / "machines/seat1", old.home / "machines/seat1-replica1", host:
        old.apply(machine, handout)
        keelhold("upgrade", "--dir", machine, "--undo")
        assert files_of(old) == before
    old.apply(host, handout)
    with next(host.glob("hosts/*/disks/0/log-*")).open("ab") as log:
        log.write(b"a vote")
    assert "has run" in refused(old, "upgrade", "--dir", host, "--undo")


@pytest.mark.soak
@pytest.mark.parametrize("name", ["many-machines", "2-upgraded-many-machines"])
def test_it_may_be_killed_at_any_sync_and_go_on_either_way(unpack, name):  # noqa: F811
    old = unpack(name)
    handout, host = old.propose(*old.images), old.home / "machines/seat1-replica0"
    before = files_of(old)
    undo = ["upgrade", "--dir", host, "--undo"]
    for number in itertools.count(1):
        for goes_forward in False, True:
            old.apply(host, handout)
            kill = ["-o", os.devnull, "-e", "trace=fsync", "-e", f"inject=fsync:signal=KILL:when={number}"]
            if run("strace", [*kill, KEELHOLD, *undo], check=False).returncode == 0:
                assert number > 10
                return
            if goes_forward:
                old.apply(host, handout)
            keelhold(*undo)
            assert files_of(old) == before, number
