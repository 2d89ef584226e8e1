"""W17: an upgrade that is proposed on another machine than the last one takes effect, or is refused."""

import shutil
from contextlib import contextmanager

import pytest

from harness.alarms import begins_and_ends
from harness.images import copy_images
from harness.machines import admin, join
from harness.programs import BUILD, keelhold
from harness.waiting import wait_until

PERIOD_S = 20


def runs_only(cluster, prefix):
    return all(process["variant"].startswith(prefix) for seat in cluster.seats() for process in [seat, *seat["vaults"]])


@pytest.mark.parametrize("where", ["control_on_the_same_machine", "on_a_second_machine"])
def test_a_second_upgrade_takes_effect_or_is_refused(new_cluster, scratch, where):
    cluster = new_cluster(rebuild_period=f"{PERIOD_S}s")
    keys = [flag for index in (0, 1) for flag in ("--key", cluster.dir / "keys" / f"operator-{index}")]
    # "A machine with no warden's or host's key joins in the same way, to run `admin`", and a motion "is proposed anywhere".
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")

    copy_images(BUILD / "images", scratch / "flawed", "flawed-")
    admin("approve-images", "--dir", cluster.dir, "--images", scratch / "flawed", *keys)
    wait_until("the first upgrade runs", lambda: runs_only(cluster, "flawed-"))

    office = second if where == "on_a_second_machine" else cluster.dir
    copy_images(BUILD / "images", scratch / "mended", "mended-")
    said = admin("approve-images", "--dir", office, "--images", scratch / "mended", *keys, check=False)
    if "error" in said:
        return
    if office != cluster.dir:  # "copy `D/images` to every host"
        shutil.copytree(office / "images", cluster.dir / "images", dirs_exist_ok=True)
    # An alarm that tells the operators of the clash would do as well.
    wait_until(f"list {said['version']} runs, as `approve-images` said that it would",
               lambda: runs_only(cluster, "mended-") or "image" in str([seat["alarms"] for seat in cluster.seats()]),
               patience_s=5 * PERIOD_S)


def test_a_clash_that_the_cluster_could_not_be_asked_about_raises_an_alarm(cluster, scratch):
    keys = [flag for index in (0, 1) for flag in ("--key", cluster.dir / "keys" / f"operator-{index}")]
    second = scratch / "second-office"
    join(cluster.dir, second)  # without the console's key
    for name, office in ("flawed", cluster.dir), ("mended", second):
        copy_images(BUILD / "images", scratch / name, f"{name}-")
        said = keelhold("admin", "approve-images", "--dir", office, "--images", scratch / name, *keys).stdout
    assert "Only 0 of 4 seats confirmed" in said
    wait_until("every host has the first upgrade",
               lambda: all(cluster.log(seat).count("image list 2 is in force") > 0 for seat in range(4)))

    @contextmanager
    def clash():
        in_force = {file: file.read_bytes() for file in (cluster.dir / "images").glob("approv*")}
        shutil.copytree(second / "images", cluster.dir / "images", dirs_exist_ok=True)
        yield
        for file, contents in in_force.items():
            file.write_bytes(contents)

    with begins_and_ends("images_ignored", cluster, 0, clash()):
        wait_until("every seat says so", lambda: all("images_ignored" in str(seat["alarms"]) for seat in cluster.seats()))
