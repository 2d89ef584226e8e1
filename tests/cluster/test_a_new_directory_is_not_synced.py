"""A file is only as durable as the names that lead to it.

ext4 writes a new directory's name with the next sync of anything, so a power cut there would not show the fault."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import KEELHOLD, PATIENCE_S
from harness.gateway import own_machine
from harness.machines import admin


def check_names_are_synced(scratch, wanted, *arguments):
    trace = scratch / "trace"
    command = ["strace", "-y", "-z", "-s", 4096, "-o", trace, "-e", "trace=mkdir,fsync", KEELHOLD, *arguments]
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, timeout=2 * PATIENCE_S)
    made, unsynced = set(), set()
    for new, synced in re.findall(r'^mkdir\("(.*?)"|^fsync\(\d+<(.*?)>', trace.read_text(), re.MULTILINE):
        if new:
            made.add(Path(new).resolve())
            unsynced.add(Path(new).resolve())
        else:
            unsynced -= {path for path in unsynced if path.parent == Path(synced)}
    assert wanted.resolve() in made
    assert not {path for path in unsynced if path.name != "logs"}


@pytest.mark.parametrize("command", ["transfer", "join", "up"])
def test_a_command_syncs_the_name_of_each_directory_that_it_makes(new_cluster, scratch, command):
    cluster = new_cluster(doors=0)
    if command == "transfer":
        home = own_machine(cluster, "member")
        check_names_are_synced(scratch, home / "gateways",
                               "transfer", 0, 1, 5, "--dir", home, "--gateway", 0, "--key", home / "key")
    elif command == "join":
        office, named = scratch / "new" / "office", admin("show", cluster.dir / "founding.motion")["cluster"]
        check_names_are_synced(scratch, office, "join", "--from", cluster.dir, "--dir", office, "--cluster", named)
    else:
        cluster.down()
        cluster.dir = cluster.home / "new" / "cluster"
        check_names_are_synced(scratch, cluster.dir, "up", "--dir", cluster.dir, "--detach", "--accounts", 100)


def test_a_public_file_is_readable_before_it_has_its_name(scratch):
    """R21: a kill or a power cut after the rename must not leave a file that agents, as other users, cannot read."""
    trace, plan = scratch / "trace", scratch / "plan.toml"
    seats = [[f"127.9.{seat}.{host}:7400" for host in range(1, 7)] for seat in range(4)]
    plan.write_text("accounts = 10\ngateways = 2\ninstitutions = 1\n" + "".join(
        f"[[seat]]\nwarden = '{at[0]}'\nreplica_hosts = {at[1:4]}\nvault_hosts = {at[4:]}\n" for at in seats))
    command = ["strace", "-y", "-z", "-s", 4096, "-o", trace, "-e", "trace=chmod,fchmod", KEELHOLD, "deploy", "--plan", plan, "--dir", scratch / "D"]
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, timeout=2 * PATIENCE_S)
    opened = {Path(path) for path in re.findall(r'^f?chmod\((?:"|\d+<)(.*?)[">], 0644', trace.read_text(), re.MULTILINE)}
    assert any(path.stem == "approved" for path in opened)
    assert not {path for path in opened if path.exists()}
    assert (scratch / "D" / "images" / "approved").stat().st_mode & 0o777 == 0o644
