"""K37: commands that failed on a machine with slow syncs or too few cores."""

import os
import re

import pytest

from harness import KEELHOLD, keelhold, stores
from harness.programs import from_json, run


@pytest.fixture
def deployed(scratch):
    seats = [[f"127.9.{seat}.{host}:7400" for host in range(1, 7)] for seat in range(4)]
    (scratch / "plan.toml").write_text("accounts = 10\ngateways = 2\ninstitutions = 1\nsegment_bits = 6\nhistory = '300KB'\n" + "".join(
        f"[[seat]]\nwarden = '{at[0]}'\nreplica_hosts = {at[1:4]}\nvault_hosts = {at[4:]}\n" for at in seats))
    keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "D")
    return scratch / "D"


def provision(directory, *tracing):
    return run("strace", ["-f", *tracing, KEELHOLD, "provision", "--dir", directory, "--host", "seat0-vault0"], check=False)


def test_each_file_and_folder_of_a_first_store_is_synced_once_after_the_last_object(deployed, scratch):
    assert provision(deployed, "-y", "-s", 4096, "-o", scratch / "trace", "-e", "trace=fsync,linkat").returncode == 0
    (store,) = (folder.parent for folder in deployed.rglob("segment"))
    trace = (scratch / "trace").read_text()
    last_link = list(re.finditer(rf"linkat\(.*{store}/", trace))[-1].end()
    wanted = [str(store), *(str(path) for kind in ("segment", "page", "index") for path in [store / kind, *store.glob(f"{kind}/**/*")])]
    assert len(wanted) > 50 and sorted(re.findall(rf"fsync\(\d+<({store}[^>]*)>", trace[last_link:])) == sorted(wanted)
    assert f"<{store}/segment" not in trace[:last_link]


def test_a_first_store_that_was_not_synced_is_repaired_by_the_next_run(deployed):
    folder = deployed / "stores/seat0/segment/0/0/0"
    failed = provision(deployed, "-o", os.devnull, "-P", folder, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO")
    assert failed.returncode != 0 and "cannot sync" in failed.stderr
    assert not list(deployed.glob("hosts/*/provisioned"))
    (store,) = (folder.parent for folder in deployed.rglob("segment"))
    objects = stores.objects_in(store)
    # As a power cut may leave them.
    for number, file in enumerate(stores.files_in(store)):
        stores.overwrite(file, bytes(file.stat().st_size * (number % 2)))
    keelhold("provision", "--dir", deployed, "--host", "seat0-vault0")
    assert stores.holds_all(store, {key[:-1] + "1": contents for key, contents in objects.items()})


def test_status_does_not_hold_its_own_pause_against_the_wardens(cluster):
    pause = ["-o", os.devnull, "-e", "trace=epoll_wait", "-e", "inject=epoll_wait:delay_enter=2s:when=1"]
    status = from_json(run("strace", [*pause, KEELHOLD, "status", "--dir", cluster.dir, "--json"], check=True).stdout)
    assert "warden_silent" not in {alarm["name"] for seat in status["seats"] for alarm in seat["alarms"]}
    assert all(seat["voting"] for seat in status["seats"])
