"""W40 to W46, R27, R28, R47, R48 and T4: an operator's command does what it reports, or refuses."""

import json
import os
import re
import shutil
import subprocess

import pytest

from harness import KEELHOLD, keelhold, wait_until
from harness.images import small_images
from harness.machines import admin
from harness.processes import Process, paused
from harness.programs import ROOT

NOBODY = 65534


def error_of(*arguments):
    return json.loads(keelhold(*arguments, "--json", check=False).stdout).get("error", "")


def test_recover_keeps_to_the_images_and_the_folders_that_it_finds(new_cluster, scratch):
    cluster = new_cluster(doors=0)
    cluster.down()
    upgrade = small_images(scratch / "upgrade", "mended-")
    said = admin("approve-images", "--dir", cluster.dir, "--images", upgrade)
    assert (said["seats_confirmed"], said["seats_unconfirmed"]) == (0, 4)  # W40

    # W41: only the directory that the cluster ran from knows which list is in force.
    copy = shutil.copytree(cluster.dir, scratch / "copy")
    admin("approve-images", "--dir", cluster.dir, "--images", upgrade, "--propose", scratch / "abandoned")
    withdraw = ["admin", "withdraw", scratch / "abandoned", "--propose", scratch / "withdrawal", "--dir"]
    assert "too few wardens confirm" in error_of(*withdraw, copy)
    assert not error_of(*withdraw, cluster.dir)

    # W45
    into = ["recover", "--dir", cluster.dir, "--plan", cluster.dir / "cluster.toml", "--into", scratch / "new", "--images"]
    other = small_images(scratch / "other", "other-")
    for _ in range(2):
        assert json.loads(keelhold(*into, other, "--json").stdout)["same_images"] is False
    assert "other images" in error_of(*into, upgrade)

    # W43
    kept = cluster.json("recover")["kept"]
    assert "mended-0" in "".join(admin("show", cluster.dir / "founding.motion")["text"])

    # R28: the old cluster is put back from a backup, and recovered again.
    shutil.move(kept, copy)
    assert "move it elsewhere" in error_of("recover", "--dir", copy)
    shutil.move(next(copy.glob("lost-*")), scratch)
    assert not error_of("recover", "--dir", copy)


def test_no_cluster_is_founded_on_images_that_cannot_run(scratch):
    """W42"""
    images = small_images(scratch / "images", "new-")
    deploy = ["deploy", "--plan", ROOT / "deploy" / "cluster.toml"]
    keelhold(*deploy, "--dir", scratch / "sound", "--images", images)
    for program in images.glob("*/keelhold-door.o"):
        program.unlink()
    for command in ([*deploy, "--dir", scratch / "deployed"], ["up", "--detach", "--dir", scratch / "up"],
                    ["recover", "--dir", scratch / "sound"]):
        assert "has no keelhold-door.o" in error_of(*command, "--images", images)


@pytest.fixture
def deployed(scratch):
    keelhold("deploy", "--plan", ROOT / "deploy" / "cluster.toml", "--dir", scratch / "deployed",
             "--images", small_images(scratch / "images", "new-"))
    return scratch / "deployed"


def test_down_refuses_a_cluster_on_many_machines(deployed):
    """W44"""
    assert "many machines" in error_of("down", "--dir", deployed)


def test_a_warden_refuses_hosts_that_are_moved_or_named_twice(deployed):
    """R27. The warden saves its first state, and then finds that its address is not this machine's."""
    config = deployed / "wardens" / "seat0" / "warden.toml"
    text = re.sub(r'listen = ".*"', 'listen = "192.0.2.1:7000"', config.read_text())
    first, second = re.findall(r'^key = ".*"', text, re.MULTILINE)[:2]
    swapped = text.replace(first, "@").replace(second, first).replace("@", second)
    for edited, complaint in ((text.replace(first, second), "must differ"), (text, "set `listen`"),
                              (swapped, "put it back")):
        config.write_text(edited)
        assert complaint in keelhold("warden", "--config", config, check=False).stderr


def test_hosts_cannot_be_moved_before_the_first_start(deployed):
    """R47. The first disks would be looked for on other hosts than they were written to."""
    config = deployed / "wardens" / "seat0" / "warden.toml"
    text = re.sub(r'listen = ".*"', 'listen = "192.0.2.1:7000"', config.read_text())
    head, first, second, *rest = text.split("\n[[host]]")
    added = f'\n[[host]]\nname = "added"\nrole = "vault"\nagent = "192.0.2.2:7000"\nkey = "{"ab" * 32}"\n'
    config.write_text("\n[[host]]".join([head, second, first, *rest]))
    assert "put it back" in keelhold("warden", "--config", config, check=False).stderr
    assert "put it back" in error_of("provision", "--dir", deployed, "--host", "seat0-vault0")
    config.write_text(text + added)  # which moves no disk
    assert "set `listen`" in keelhold("warden", "--config", config, check=False).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
def test_root_writes_no_disk_that_a_unit_could_not_use(deployed):
    """R48. The unit was started too early, so systemd has given the home to its user."""
    provision = ["provision", "--dir", deployed, "--host", "seat0-vault0"]
    os.chown(deployed / "hosts" / "seat0-vault0", NOBODY, NOBODY)
    assert "chown root" in error_of(*provision)
    os.chown(deployed / "hosts" / "seat0-vault0", 0, NOBODY)
    assert not error_of(*provision)


def test_relink_fails_while_a_host_is_silent(new_cluster):
    """W46"""
    cluster = new_cluster(doors=0)
    vault = wait_until("a vault runs", lambda: [one for one in cluster.seat(0)["vaults"] if one["pid"]])[0]
    with paused([Process.of(vault["agent_pid"])]):
        wait_until("the host is silent", lambda: "host_silent" in str(cluster.seat(0)["alarms"]))
        said = cluster.json("relink", "--seat", 0, check=False)
    assert "are not shown to run" in said.get("error", "") and vault["host"] in said["silent_hosts"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
@pytest.mark.parametrize("home, is_handed_over", [("wardens/seat0", True), ("hosts/seat0-vault0", True), ("home/bob", False)])
def test_a_key_that_root_makes_for_a_unit_is_that_units(scratch, home, is_handed_over):
    """T4. systemd has given the directory to the unit's user, and does not look into it again."""
    scratch.chmod(0o755)
    (scratch / home).mkdir(parents=True)
    os.chown(scratch / home, NOBODY, NOBODY)
    admin("make-key", scratch / home / "key")
    with open(KEELHOLD) as program:  # the build may lie where that user cannot look
        said = subprocess.run([f"/proc/self/fd/{program.fileno()}", "admin", "show", scratch / home / "key"],
                              user=NOBODY, pass_fds=[program.fileno()], capture_output=True, text=True)
    assert (said.returncode == 0) == is_handed_over, said.stderr
