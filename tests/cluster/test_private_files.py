"""W136, C130: a secret is made once, and only its owner can read it, whatever the umask and the leftovers."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import KEELHOLD, keelhold
from harness.machines import admin


@contextmanager
def umask(mask):
    before = os.umask(mask)
    try:
        yield
    finally:
        os.umask(before)


def mode(path):
    return path.stat().st_mode & 0o777


def race(scratch, *words):
    """Runs the command twice at once. Both are held up after they have looked, and before they have made anything."""
    slowly = ["strace", "-f", "-o", "/dev/null", "-e", "inject=mkdir,fdatasync:delay_enter=500000:when=1"]
    runs = [subprocess.Popen([*slowly, KEELHOLD, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            for _ in range(2)]
    (lost, _, why), (won, said, _) = sorted(((one.wait(), *one.communicate()) for one in runs), reverse=True)
    assert (lost, won) == (1, 0) and ("exists" in why or "in the way" in why)
    assert not list(scratch.rglob("*.partial-*"))
    return said


def test_of_two_runs_that_make_one_key_one_fails(scratch):
    assert race(scratch, "admin", "make-key", scratch / "key").strip() == admin("show", scratch / "key")["public_key"]


def test_of_two_runs_that_deploy_into_one_directory_one_fails(scratch):
    seats = [[f"127.9.{seat}.{host}:7400" for host in range(1, 8)] for seat in range(4)]
    (scratch / "plan.toml").write_text("accounts = 10\ngateways = 2\ninstitutions = 1\n" + "".join(
        f"[[seat]]\nwarden = '{at[0]}'\nreplica_hosts = {at[1:5]}\nvault_hosts = {at[5:]}\n" for at in seats))
    race(scratch, "deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "D")
    genesis = " ".join(admin("show", scratch / "D" / "genesis")["text"])
    for name in ("clerk", "operator-0"):
        assert admin("show", scratch / "D" / "keys" / name)["public_key"] in genesis


@pytest.mark.parametrize("mask", [0o000, 0o022, 0o277])
def test_a_key_gets_its_mode_from_no_leftover_and_no_umask(scratch, mask):
    (scratch / "key.partial").touch()
    (scratch / "key.partial").chmod(0o666)
    with umask(mask):
        keelhold("admin", "make-key", scratch / "key")
        keelhold("admin", "make-key", scratch / "new" / "key")
    assert (mode(scratch / "key"), mode(scratch / "new" / "key"), (scratch / "key.partial").stat().st_size) == (0o600, 0o600, 0)
    assert mode(scratch / "new") & 0o722 == 0o700


def test_no_other_user_can_read_a_payment_or_change_a_cluster(new_cluster, new_gateway):
    with umask(0):
        cluster = new_cluster()
        gateway = new_gateway(cluster)
        gateway.pay("wages", 0, 1, 5)
        cluster.run("audit", "--export", cluster.home / "export")
    assert [path for path in cluster.dir.rglob("*") if not path.is_symlink() and mode(path) & 0o022] == []
    state = cluster.dir / "gateways"
    assert mode(state) == mode(cluster.dir / "logs") == 0o700
    private = [*filter(Path.is_file, state.rglob("*")), *(cluster.dir / "keys").iterdir(), cluster.dir / "logs" / "seat0.log",
               cluster.home / "export"]
    assert {mode(path) for path in private} == {0o600}

    # As an earlier release left them.
    gateway.kill()
    left_open = [cluster.home / "export"]
    for path in [state, *left_open]:
        path.chmod(0o755)
    gateway.start()
    cluster.run("audit", "--export", cluster.home / "export")
    assert mode(state) == 0o700 and {mode(path) for path in left_open} == {0o600}
    assert gateway.pay("wages", 0, 1, 5).headers["Idempotent-Replayed"] == "true"

    shutil.copy(cluster.home / "export", cluster.home / "copy")
    said = cluster.run("audit", "--export", cluster.home / "copy", "--copy", cluster.home / "copy", check=False)
    assert "would write over" in said.stderr and (cluster.home / "copy").stat().st_size > 0
