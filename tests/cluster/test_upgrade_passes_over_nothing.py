"""`keelhold upgrade` converts every home and stores every segment, or refuses by name before it changes anything."""

import os
import shutil
import signal
import tomllib

import pytest

from harness import KEELHOLD, keelhold
from harness.images import small_images
from harness.programs import run
from test_upgrade_refuses import TestOnManyMachines as Many
from test_upgrade_refuses import refused


@pytest.fixture
def unpack(network, old_cluster):
    def with_small_images(name):
        old = old_cluster(name)
        old.images = ["--images", small_images(old.home / "small", "v")]
        return old

    return with_small_images


def segments_in(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.glob("stores/*/segment/*/*/*/*")}


def test_hosts_whose_keys_are_away_are_converted(unpack):
    whole, old = unpack("stopped"), unpack("stopped")
    whole.upgrade(*whole.images)
    for key in old.dir.glob("hosts/*/key"):
        key.unlink()
    old.upgrade(*old.images)
    assert segments_in(old.dir) == segments_in(whole.dir) != {}
    assert not list(old.dir.glob("hosts/*/disks/*/segment-0*"))


def test_a_warden_whose_key_is_away_is_refused(unpack):
    old = unpack("stopped")
    (old.dir / "wardens/seat1/key").unlink()
    assert "wardens/seat1: put its key back" in refused(old, "upgrade", "--dir", old.dir, *old.images)


@pytest.mark.parametrize("left", ["an empty folder", "a link to nothing", "nothing"])
@pytest.mark.parametrize("name", ["hosts/seat0-replica0", "wardens/seat2"])
def test_a_home_that_is_not_mounted_is_refused(unpack, name, left):
    old = unpack("stopped")
    home = old.dir / name
    volume = home.rename(old.home / "volume")
    if left == "an empty folder":
        home.mkdir()
    elif left == "a link to nothing":
        home.symlink_to(old.home / "nothing")
    assert f"{home} is missing" in refused(old, "upgrade", "--dir", old.dir, *old.images)
    if home.is_symlink():
        home.unlink()
    volume.rename(home)
    old.upgrade(*old.images)
    assert list(home.glob("before-upgrade*"))


@pytest.mark.parametrize("name", ["hosts", "hosts/seat0-replica0"])
def test_a_machine_whose_home_is_not_mounted_is_refused(unpack, name):
    old = unpack("many-machines")
    handout, machine = old.propose(*old.images), old.home / "machines/seat0-replica0"
    shutil.rmtree(machine / name)
    (machine / name).mkdir()
    assert f"{machine / name} is missing" in refused(old, "upgrade", "--dir", machine, "--from", handout)


@pytest.mark.parametrize("call, number", [("renameat", 7), ("rename", 1), ("rename", 2)])
def test_an_interruption_lets_no_stale_motion_in(unpack, call, number):
    old = unpack("many-machines")
    Many.propose_from_stale_copies(old)
    stale = (old.home / "handout").rename(old.home / "stale")
    true, machine = old.propose(*old.images), old.home / "machines/seat1-replica0"
    killed = run("strace", ["-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}",
                            KEELHOLD, "upgrade", "--dir", machine, "--from", true], check=False)
    assert killed.returncode == -signal.SIGKILL and "cut short" in old.service_of(machine)[1].read_text()
    assert "must not be applied" in refused(old, "upgrade", "--dir", machine, "--from", stale)
    keelhold("upgrade", "--dir", machine, "--from", true)


def test_a_cut_object_does_not_count_as_stored(unpack):
    """The stores hold what an interrupted copy from a rehearsal left."""
    rehearsal, old = unpack("stopped"), unpack("stopped")
    rehearsal.upgrade(*rehearsal.images)
    wanted = segments_in(rehearsal.dir)
    cut = {name: whole[:len(whole) * (index % 3) // 2] for index, (name, whole) in enumerate(wanted.items())}
    for name, part in cut.items():
        (old.dir / name).parent.mkdir(parents=True, exist_ok=True)
        (old.dir / name).write_bytes(part)
    old.upgrade(*old.images)
    repairs = {name.with_suffix(".1"): whole for name, whole in wanted.items() if cut[name] != whole}
    assert repairs and segments_in(old.dir) == cut | repairs


def test_a_vault_host_finds_a_damaged_segment_before_it_changes_anything(unpack):
    old = unpack("many-machines")
    handout, machine = old.propose(*old.images), old.home / "machines/seat0-vault0"
    (handout / "segment-0000000001").unlink(missing_ok=True)
    next(machine.glob("hosts/*/disks/*/segment-0000000001")).write_bytes(b"")
    assert "intact" in refused(old, "upgrade", "--dir", machine, "--from", handout)


@pytest.mark.parametrize("files", ["hosts/*/agent.toml", "**/*.toml"])
@pytest.mark.parametrize("behind", [0, 1], ids=["this format", "the last format"])
def test_a_line_that_names_a_format_is_no_upgrade(unpack, files, behind):
    """A tool that manages configurations may write it too early."""
    old = unpack("many-machines")
    handout = old.propose(*old.images)
    other, machine = old.home / "machines/seat1-vault0", old.home / "machines/seat0-vault0"
    old.apply(other, handout)
    stored = tomllib.loads((other / "cluster.toml").read_text())["format"]
    for file in machine.glob(files):
        file.write_text(f"format = {stored - behind}\n{file.read_text()}")
    old.apply(machine, handout)
    assert sorted(segments_in(machine).values()) == sorted(segments_in(other).values()) != []
    assert {tomllib.loads(file.read_text())["format"] for file in machine.rglob("*.toml")} == {stored}


def test_no_motion_is_proposed_while_a_segment_is_intact_nowhere(unpack):
    old = unpack("many-machines")
    for segment in old.home.rglob("segment-0000000001"):
        segment.write_bytes(b"")
    vaults = [word for disks in old.home.glob("machines/*-vault*/hosts/*/disks") for word in ("--vault", disks)]
    said = refused(old, "upgrade", "--dir", old.dir, *old.survivors(), *vaults, *old.images, "--into", old.home / "u")
    assert "intact" in said


def test_a_vault_host_that_its_copy_of_the_wardens_file_does_not_name_is_refused(unpack):
    """As a host that was added after the founding, which may have the seat's store."""
    old = unpack("2-many-machines")
    handout, machine = old.propose(*old.images), old.home / "machines/seat0-vault0"
    file = machine / "wardens/seat0/warden.toml"
    wardens_own = file.read_text()
    file.write_text(wardens_own.replace("seat0-vault0", "seat0-vault9"))
    assert f"{file} does not name this host" in refused(old, "upgrade", "--dir", machine, "--from", handout)
    file.write_text(wardens_own)
    old.apply(machine, handout)
