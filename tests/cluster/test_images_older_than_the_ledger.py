"""No list of images comes into force that cannot run the ledger's version, whichever of the two changes."""

import shutil

from harness import paused, wait_until
from harness.images import small_images
from harness.machines import admin, join
from harness.motions import attempt, signed
from harness.programs import BUILD

# What tells the releases apart that state no version.
OF_0_3_2, OF_0_4_0 = "", "keelhold/delegation"


def test_older_images_are_approved_only_until_the_raise(new_cluster, scratch):
    cluster = new_cluster(version=2)

    def approval(name, marks):
        return ["approve-images", "--images", small_images(scratch / name, name, marks=marks)]

    def refusal(*words):
        return attempt(cluster, *words).get("error", "")

    early = signed(cluster, *approval("early", OF_0_3_2))
    cluster.raise_version(3)
    assert "only up to version 2" in refusal("submit", early)
    assert "only up to version 2" in refusal(*approval("late", OF_0_3_2))
    early = signed(cluster, *approval("third", OF_0_4_0))
    cluster.raise_version(4)
    assert "only up to version 3" in refusal("submit", early)
    assert "only up to version 3" in refusal(*approval("marked", "keelhold_runs_ledger_3_"))

    # A directory that did not submit the raise learns of it from the wardens.
    noted = (cluster.dir / "version.motion").rename(scratch / "noted")
    wait_until("the wardens know", lambda: (cluster.status()["ledger"] or {}).get("version") == 4)
    assert "only up to version 3" in refusal("submit", early)
    noted.rename(cluster.dir / "version.motion")
    cluster.down()
    (cluster.dir / "version.motion").unlink()  # as after a raise by 0.4.0
    assert "only up to version 3" in cluster.run("up", "--detach", "--images", scratch / "third", check=False).stderr


def test_images_that_cannot_read_the_genesis_file_are_refused(new_cluster, scratch):
    old = small_images(scratch / "old", "old", marks=OF_0_4_0)
    assert "cannot read a genesis file" in attempt(new_cluster(version=3), "approve-images", "--images", old)["error"]


def test_the_version_is_not_raised_beyond_the_approved_images(new_cluster, scratch):
    cluster, other = new_cluster(version=2), scratch / "other"
    cluster.raise_version(3)
    join(cluster.dir, other)
    shutil.copytree(cluster.dir / "keys", other / "keys", dirs_exist_ok=True)
    admin("approve-images", "--dir", cluster.dir, "--images", small_images(scratch / "old", "old", marks=OF_0_4_0))

    def is_refused(words, directory):
        said = attempt(cluster, "raise-version", "--to", 4, "--propose", scratch / "raise", directory=directory)
        (scratch / "raise").unlink(missing_ok=True)
        return words in said.get("error", "")

    wait_until("the raise is refused for the images", lambda: is_refused("only up to version 3", cluster.dir))
    wait_until("a directory that has missed them refuses too", lambda: is_refused("has list 2 of images", other))
    admin("approve-images", "--dir", cluster.dir, "--images", BUILD / "images")
    cluster.raise_version(4)


def test_a_raise_goes_on_without_an_ignored_seat(new_cluster):
    cluster = new_cluster(version=2)
    cluster.raise_version(3)
    with paused([cluster.warden(3)]):
        assert attempt(cluster, "raise-version", "--to", 4, "--ignore-seat", 3)["outcome"] == "ok"
