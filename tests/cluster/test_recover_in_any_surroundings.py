"""Random mounts, links, old or missing disks and kills: `recover` ends with every transfer, once what it names is undone."""

import json
import random
import shutil
import subprocess
from contextlib import ExitStack

import pytest
from harness import KEELHOLD, stores
from harness.findings import kept_entries
from harness.machines import admin

TRIALS = 2


def sh(*words):
    subprocess.run(list(map(str, words)), check=True)


def disturb(how, place, volume, undo):
    if how in ("mounted", "read-only"):
        sh("mount", "--bind", "-o", "ro" if how == "read-only" else "rw", place, place)
        undo.callback(sh, "umount", place)
        return
    undo.callback(place.rename(volume).rename, place)
    place.symlink_to(volume if how == "linked" else volume.with_suffix(".unmounted"))
    undo.callback(place.unlink)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(20))
def test_recover_keeps_everything_or_names_what_is_in_the_way(mounts, new_cluster, seed):
    cluster, draw = new_cluster(doors=0, segment_bits=4), random.Random(seed)
    cluster.transfer(0, 1, 1)
    cluster.down()
    old = shutil.copytree(cluster.dir, cluster.home / "old", ignore=shutil.ignore_patterns("images"))
    cluster.up()
    load = cluster.start_load()
    cluster.wait_for_progress(100)
    load.finish()
    entries = cluster.position()
    cluster.wait_until_whole()
    stores.wait_until_history_is_complete(cluster)
    cluster.down()
    wreck, new = cluster.dir.rename(cluster.home / "wreck"), cluster.home / "new"
    lost = admin("show", wreck / "genesis")["cluster"]

    def place_of(seat):
        return draw.choice([f"hosts/seat{seat}-replica0", f"hosts/seat{seat}-replica0/disks", f"hosts/seat{seat}-replica1/witness",
                            f"hosts/seat{seat}-vault0", f"stores/seat{seat}", f"wardens/seat{seat}"])

    for _ in range(TRIALS):
        sh("cp", "--archive", "--link", wreck, cluster.dir)
        harmed, *others = draw.sample(range(4), draw.randint(1, 4))
        shutil.rmtree(cluster.dir / (name := place_of(harmed)))
        if draw.random() < 0.5 and (old / name).exists():
            shutil.copytree(old / name, cluster.dir / name)
        where = draw.choice([[], ["--into", new, "--plan", wreck / "cluster.toml"]])
        command = [KEELHOLD, "recover", "--json", "--dir", cluster.dir, *where]
        call, number = draw.choice(["rename", "mkdir", "pwrite64", "unlink"]), draw.randint(1, 60)
        kill = ["strace", "-o", "/dev/null", "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}"]
        with ExitStack() as everything:
            undo = {cluster.dir / place_of(seat): everything.enter_context(ExitStack()) for seat in others}
            for index, (place, stack) in enumerate(undo.items()):
                disturb(draw.choice(["mounted", "read-only", "linked", "dangling"]), place, cluster.home / f"volume{index}", stack)
            subprocess.run(kill + command, capture_output=True, check=False)
            while "error" in (said := json.loads(subprocess.run(command, capture_output=True, check=False).stdout)):
                named = [place for place in undo if str(place) in said["error"]]
                assert named, said
                undo.pop(named[0]).close()
                subprocess.run(kill + command, capture_output=True, check=False)
        assert kept_entries(said | {"entries": int(said["entries"])}) == entries
        assert f"recovered from cluster {lost}" in said["text"][0]
        for directory in cluster.dir, new:
            shutil.rmtree(directory, ignore_errors=True)
