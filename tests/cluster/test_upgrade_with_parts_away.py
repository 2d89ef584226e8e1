"""A store's volume is not mounted at an upgrade, or hosts were lost before it."""

import json
import shutil
import subprocess

import pytest

from harness import keelhold
from harness.fixtures import needs_release
from harness.images import small_images
from harness.machines import admin, make_key
from harness.programs import run
from test_store_identity import list_in_fstab
from test_upgrade_refuses import refused


def test_an_empty_store_is_refused_although_replicas_have_every_segment(network, old_cluster):
    old = old_cluster("2-stopped")
    images, store = ["--images", small_images(old.home / "small", "v")], old.dir / "stores/seat2"
    disk = max(old.dir.glob("hosts/seat2-replica*/disks/*/log-*[0-9]")).parent
    for file in store.glob("segment/*/*/*/*"):
        shutil.copy(file, disk / "_".join(file.relative_to(store).parts))
    shutil.rmtree(store)
    store.mkdir()
    assert f"{store} is empty" in refused(old, "upgrade", "--dir", old.dir, *images)
    old.upgrade("--vault", store, *images)
    assert any(store.glob("segment/*/*/*/*"))


def test_no_store_is_filled_while_the_volume_that_fstab_lists_is_away(mounts, scratch, network, old_cluster):
    old = old_cluster("2-stopped")
    store, volume = old.dir / "stores/seat2", old.home / "volume"
    flags = ["--images", small_images(old.home / "small", "v"), "--vault", store.rename(volume)]
    store.mkdir()
    list_in_fstab(scratch, volume, store)
    assert "/etc/fstab has a volume" in refused(old, "upgrade", "--dir", old.dir, *flags)
    subprocess.run(["mount", "--bind", volume, store], check=True)
    old.upgrade(*flags[:2])
    subprocess.run(["umount", "--lazy", store], check=True)
    assert (volume / "owner").exists() and not list(store.iterdir())


@needs_release
def test_an_empty_mount_point_is_refused_although_no_segment_is_sealed(network, old_cluster):
    old = old_cluster("2-stopped")
    shutil.rmtree(old.dir)
    for words in ["up", "--detach"], ["transfer", "1", "2", "3"], ["down"]:
        run(old.release, [*words, "--dir", old.dir], check=True)
    store = old.dir / "stores/seat2"
    store.rename(old.home / "volume")
    store.mkdir()
    images = ["--images", small_images(old.home / "small", "v")]
    others = [word for seat in (0, 1, 3) for word in ("--vault", old.dir / f"stores/seat{seat}")]
    for named in [], others:
        assert f"{store} is empty" in refused(old, "upgrade", "--dir", old.dir, *images, *named)
    (old.home / "volume").replace(store)
    old.upgrade(*images, *others, "--vault", store)


@pytest.mark.parametrize("starts", [False, pytest.param(True, marks=pytest.mark.soak)])
def test_two_lost_first_hosts_are_replaced_after_the_upgrade(network, old_cluster, starts):
    old = old_cluster("2-many-machines")
    handout = old.propose(*[] if starts else ["--images", small_images(old.home / "small", "v")])
    machines, lost = old.home / "machines", ["seat0-replica0", "seat1-replica0"]
    cluster = old.answers["motions"]["origin/founding.motion"]["cluster"]

    def disks_of(name):
        return {file: file.read_bytes() for file in (machines / name).glob("hosts/*/disks/*/*")}

    for machine in [*old.machines, old.dir] if starts else [machines / name for name in lost]:
        old.apply(machine, handout)
    for seat, name in enumerate(lost):
        first_disk = disks_of(name)
        shutil.rmtree(machines / name)
        make_key(machines / name / "hosts" / name / "key")
        joined = keelhold("join", "--dir", machines / name, "--from", old.home / "origin", "--cluster", cluster,
                          "--replacement", "--upgrade", handout, "--json")
        assert disks_of(name) == first_disk != {}
        if starts:
            admin("replace-seat", "--dir", machines / f"seat{seat}", "--seat", seat, "--keep-warden",
                  "--host", *json.loads(joined.stdout)["hosts"])
    if starts:
        old.start()
        old.check_serves_as_before()
