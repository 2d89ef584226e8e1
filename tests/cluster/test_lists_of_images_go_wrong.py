"""W17: a list of images that is reported as approved never leaves the hosts worse off."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.images import copy_images, small_images
from harness.machines import admin, join
from harness.programs import BUILD
from harness.waiting import holds_for

PERIOD_S = 20
RACES = 100


def sign(cluster, motion):
    for operator in 0, 1:
        admin("sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")


def propose_upgrade(cluster, scratch, name, small=False):
    if small:
        small_images(scratch / name, f"{name}-")
    else:
        copy_images(BUILD / "images", scratch / name, f"{name}-")
    admin("approve-images", "--dir", cluster.dir, "--images", scratch / name, "--propose", scratch / f"{name}.motion")
    sign(cluster, scratch / f"{name}.motion")
    return scratch / f"{name}.motion"


def runs_only(cluster, prefix):
    return all(process["variant"].startswith(prefix) for seat in cluster.seats() for process in [seat, *seat["vaults"]])


@pytest.mark.parametrize("where", ["control_on_the_same_machine", "on_a_second_machine"])
def test_a_withdrawal_approves_the_present_images_or_is_refused(new_cluster, scratch, where):
    """keys.md: a motion "is proposed anywhere", and this withdrawal "approves the present images again"."""
    cluster = new_cluster(rebuild_period=f"{PERIOD_S}s")
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")
    admin("submit", propose_upgrade(cluster, scratch, "mended"), "--dir", cluster.dir)
    wait_until("the upgrade runs", lambda: runs_only(cluster, "mended-"))

    office = second if where == "on_a_second_machine" else cluster.dir
    if "error" in admin("withdraw", propose_upgrade(cluster, scratch, "abandoned"), "--dir", office, check=False):
        return
    if office != cluster.dir:  # "copy `D/images` to every host"
        shutil.copytree(office / "images", cluster.dir / "images", dirs_exist_ok=True)
    holds_for(PERIOD_S, "only the mended images run", lambda: runs_only(cluster, "mended-"))


@pytest.mark.parametrize("at_once", [1, 2], ids=["control_in_turn", "at_once"])
def test_a_list_and_its_withdrawal_leave_the_approved_programs_in_place(cluster, scratch, at_once):
    cluster.down()
    # `submit` reads every program, and there are hundreds of races.
    admin("submit", propose_upgrade(cluster, scratch, "old", small=True), "--dir", cluster.dir)
    upgrade, withdrawal = propose_upgrade(cluster, scratch, "new", small=True), scratch / "withdrawal.motion"
    admin("withdraw", upgrade, "--dir", cluster.dir, "--propose", withdrawal)
    sign(cluster, withdrawal)
    wrong = []
    for race in range(RACES):
        office = scratch / f"office{race}"
        shutil.copytree(cluster.dir / "images", office / "images", copy_function=os.link)
        shutil.copy(cluster.dir / "genesis", office)
        with ThreadPoolExecutor(at_once) as pool:
            said = list(pool.map(lambda motion: admin("submit", motion, "--dir", office, check=False), [upgrade, withdrawal]))
        # To submit the list that is in force again is harmless, and checks that its files are there.
        in_force = [withdrawal if "error" not in said[1] else upgrade]
        if error := admin("submit", *in_force, "--dir", office, check=False).get("error"):
            wrong.append(error)
        shutil.rmtree(office)
    assert not wrong, f"{len(wrong)} of {RACES} times, the list that was reported as approved is unusable: {wrong[0]}"


@pytest.mark.parametrize("flaw", ["control", "no_doors", "cut_short"])
def test_images_that_cannot_run_are_refused(cluster, scratch, flaw):
    """Once approved they stop the service within a lease, and the images that worked have been deleted from D/images."""
    copy_images(BUILD / "images", scratch / "images", "new-")
    for compilation in (scratch / "images").iterdir():
        if flaw == "no_doors":
            (compilation / "keelhold-door.o").unlink()
        if flaw == "cut_short":
            os.truncate(compilation / "keelhold-replica.o", (compilation / "keelhold-replica.o").stat().st_size - 1000)
    said = admin("approve-images", "--dir", cluster.dir, "--images", scratch / "images", check=False)
    assert ("error" in said) == (flaw != "control")


def test_a_withdrawal_is_refused_where_nobody_can_say_which_list_is_in_force(cluster, scratch):
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")
    abandoned = propose_upgrade(cluster, scratch, "abandoned")
    cluster.down()
    assert "too few wardens confirm" in admin("withdraw", abandoned, "--dir", second, check=False)["error"]


def test_a_withdrawal_does_not_undo_an_upgrade_that_came_while_it_was_being_signed(cluster, scratch):
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")
    withdrawal = scratch / "withdrawal.motion"
    admin("withdraw", propose_upgrade(cluster, scratch, "abandoned"), "--dir", second, "--propose", withdrawal)
    sign(cluster, withdrawal)
    admin("submit", propose_upgrade(cluster, scratch, "mended"), "--dir", cluster.dir)
    wait_until("every host has the upgrade",
               lambda: all("image list 2 is in force" in cluster.log(seat) for seat in range(4)))

    # The agents report their new list a moment later, so each try has a copy of the office.
    def is_refused():
        office = shutil.copytree(second, scratch / "try", copy_function=os.link)
        said = admin("submit", withdrawal, "--dir", office, check=False)
        shutil.rmtree(office)
        return "propose this again" in said.get("error", "")

    wait_until("the withdrawal is refused", is_refused)


def test_hosts_that_have_an_upgrade_do_not_confirm_an_office_whose_withdrawal_skipped_it(cluster, scratch):
    """W85."""
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")
    abandoned = propose_upgrade(cluster, scratch, "abandoned")
    assert admin("withdraw", abandoned, "--dir", second)["version"] == 3
    admin("submit", propose_upgrade(cluster, scratch, "mended"), "--dir", cluster.dir)
    wait_until("a second withdrawal is refused", lambda: "propose this again" in admin(
        "withdraw", abandoned, "--dir", second, "--propose", scratch / f"{time.monotonic()}.motion", check=False).get("error", ""))


def test_hosts_do_not_confirm_a_list_that_they_were_never_given(cluster, scratch):
    second = scratch / "second-office"
    join(cluster.dir, second)
    shutil.copytree(cluster.dir / "keys", second / "keys")
    copy_images(BUILD / "images", scratch / "kept-back", "kept-back-")
    admin("approve-images", "--dir", second, "--images", scratch / "kept-back")
    abandoned = propose_upgrade(cluster, scratch, "abandoned")
    assert "too few wardens confirm" in admin("withdraw", abandoned, "--dir", second, check=False).get("error", "")
