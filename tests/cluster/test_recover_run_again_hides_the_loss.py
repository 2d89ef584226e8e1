"""`recover` says the same when it is run again, wherever the first run was cut short."""

import fcntl
import json
import os
import shutil
import subprocess

import pytest
from harness import wait_until
from harness.findings import kept_entries
from harness.machines import admin
from harness.programs import KEELHOLD, keelhold
from harness.stores import lose_disks, lose_tails, store_of


def test_a_recovery_that_is_run_again_still_says_what_was_given_up(new_cluster):
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    for process in cluster.seat_processes(3):
        process.pause()
    saved = cluster.transfer(0, 1, 900, "--timeout", 60)
    assert saved["outcome"] == "ok"
    cluster.kill_everything()
    lose_disks(cluster, 0, 1, 2)
    found = cluster.json("recover", "--examine", "--trust-seat", 3)
    assert kept_entries(found) <= saved["position"] and "NOT known" in "".join(found["text"])

    # The operator's terminal is gone, so the first run is cut short when it writes its report.
    reader, writer = os.pipe()
    os.close(reader)
    subprocess.run([KEELHOLD, "recover", "--dir", cluster.dir, "--trust-seat", "3"], stdout=writer, stderr=writer, timeout=120)
    os.close(writer)

    again = cluster.json("recover", "--trust-seat", 3, check=False)
    for words in (again.get("text", ["NOT known"]), admin("show", cluster.dir / "genesis")["text"]):
        claims = [line for line in words if any(word in line for word in ("Complete", "NOT known", "Proved", "TRUSTED"))]
        assert "NOT known" in "".join(claims), claims
    assert cluster.json("recover", "--examine")["text"] == again["text"] == found["text"]


@pytest.mark.parametrize("how", ["named_survivors", "disks_put_back", "many_machines"])
def test_a_directory_from_before_the_first_start_does_not_hide_what_was_saved_since(new_cluster, scratch, how):
    """The recovered cluster serves and is lost in turn, and the operators have only an early copy of its directory."""
    cluster = new_cluster(doors=0)
    cluster.down()
    cluster.run("recover")
    early = shutil.copytree(cluster.dir, scratch / "early", ignore=shutil.ignore_patterns("lost-*"))
    cluster.up()
    saved = cluster.transfer(0, 1, 900)
    assert saved["outcome"] == "ok"
    entries = cluster.json("audit")["entries"]
    cluster.down()

    def recover(*flags):
        return json.loads(keelhold("recover", "--dir", early, "--json", *flags, check=False).stdout)

    if how == "many_machines":  # whose processes never run in that directory
        plan = early / "cluster.toml"
        plan.write_text(plan.read_text().replace("one_machine = true", "one_machine = false"))
        shutil.rmtree(early / "hosts")
        shutil.rmtree(early / "stores", ignore_errors=True)
        assert "no disks to recover from" in recover("--examine").get("error", "")
        assert "add --into" in recover().get("error", "")
        return
    survivors = []
    for disks in cluster.dir.glob("hosts/seat*-replica*/disks"):
        if how == "named_survivors":
            survivors += ["--survivor", f"{disks.parent.name[len('seat')]}={disks}"]
        else:
            shutil.rmtree(early / disks.relative_to(cluster.dir), ignore_errors=True)
            shutil.copytree(disks, early / disks.relative_to(cluster.dir))
    for said in recover("--examine", *survivors), recover(*survivors):
        assert kept_entries(said) >= entries, said["text"]


def test_a_recovery_that_never_served_is_not_recovered_into_another_directory(new_cluster, scratch):
    """That would say Complete, with nothing left out, whatever the first one gave up."""
    cluster = new_cluster(doors=0)
    cluster.down()
    cluster.run("recover")
    said = cluster.json("recover", "--into", scratch / "new", "--plan", cluster.dir / "cluster.toml", check=False)
    assert "has never served" in said.get("error", ""), said


@pytest.mark.parametrize("place", ["in-place", "into", "beside-unused-replicas", "put-back"])
def test_a_directory_from_before_the_first_start_does_not_hide_what_only_a_store_holds(new_cluster, scratch, place):
    cluster = new_cluster(doors=0)
    cluster.down()
    first = cluster.json("recover")
    early = shutil.copytree(cluster.dir, scratch / "early", ignore=shutil.ignore_patterns("lost-*"))
    cluster.up()
    load = cluster.start_load(rate=400)
    wait_until("seat 0's store holds a segment", lambda: cluster.seat(0)["history_bytes"] > 0)
    load.finish()
    cluster.down()
    flags = ["--store", f"0={store_of(cluster, 0)}"]
    if place == "beside-unused-replicas":
        flags += ["--survivor", f"0={early}/hosts/seat0-replica0/disks"]
    if place == "put-back":
        flags = []
        shutil.copytree(store_of(cluster, 0), early / "stores" / "seat0", dirs_exist_ok=True)
    if place == "into":
        flags += ["--into", scratch / "new", "--plan", early / "cluster.toml"]
    said = json.loads(keelhold("recover", "--dir", early, "--json", "--trust-seat", 0, *flags, check=False).stdout)
    assert kept_entries(said) > first["entries"] and "NOT known" in "".join(said["text"]), said


def test_a_store_that_lacks_the_unsealed_end_does_not_bear_out_an_earlier_recovery(new_cluster, scratch):
    cluster = new_cluster(doors=0)
    load = cluster.start_load(rate=400)
    wait_until("seat 0's store holds a segment", lambda: cluster.seat(0)["history_bytes"] > 0)
    load.finish()
    cluster.down()
    assert "Complete" in "".join(cluster.json("recover")["text"])
    early = shutil.copytree(cluster.dir, scratch / "early", ignore=shutil.ignore_patterns("lost-*"))
    # Whatever the cluster saves before it seals a segment, its store stays as it is now.
    flags = ["--store", f"0={store_of(cluster, 0)}"]
    command = ["recover", "--dir", early, "--json", "--trust-seat", 0, *flags]
    said = json.loads(keelhold(*command).stdout)
    assert "NOT known" in "".join(said["text"]), said
    assert json.loads(keelhold(*command).stdout)["text"] == said["text"]


def test_only_the_first_runs_survivors_get_its_findings_again(new_cluster, scratch):
    """W60. The operators mount the survivors' disks in the same places after each disaster."""
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()

    def mount():
        shutil.rmtree(scratch / "mnt", ignore_errors=True)
        for seat in range(4):
            for disks in cluster.dir.glob(f"hosts/seat{seat}-replica*/disks"):
                shutil.copytree(disks, scratch / "mnt" / str(seat) / disks.parent.name)
        return [word for seat in range(4) for word in ("--survivor", f"{seat}={scratch}/mnt/{seat}")]

    def examine(*flags):
        return json.loads(keelhold("recover", "--dir", early, "--examine", "--json", *flags, check=False).stdout)

    mounted = mount()
    first = cluster.json("recover", *mounted)
    assert "Complete" in "".join(first["text"]) and cluster.json("recover", *mounted) == first
    early = shutil.copytree(cluster.dir, scratch / "early", ignore=shutil.ignore_patterns("lost-*"))
    assert examine()["text"] == examine(*mounted)["text"] == first["text"]
    cluster.up()
    saved = cluster.transfer(0, 1, 900)
    assert saved["outcome"] == "ok" and cluster.transfer(0, 1, 1)["outcome"] == "ok"
    cluster.wait_until_logged_by(0)
    cluster.down()

    (scratch / "empty").mkdir()
    store = ["--store", f"0={scratch}/empty"]  # no segment has been sealed
    unused = [word for seat in range(4) for word in ("--survivor", f"{seat}={early}/hosts/seat{seat}-replica0/disks")]
    for others in mounted[:2], mounted + store, unused[:2] + store, unused + store:
        said = examine("--trust-seat", 0, *others)
        assert "error" in said or "NOT known" in "".join(said["text"]), (others, said)
    assert "another cluster's logs" in examine("--trust-seat", 0, *mounted[:2])["error"]
    assert kept_entries(examine(*mount())) > first["entries"]
    for seat in range(4):
        shutil.copytree(scratch / "mnt" / str(seat), early / "hosts" / f"rescued-{seat}")
    rescued = [word for seat in range(4) for word in ("--survivor", f"{seat}={early}/hosts/rescued-{seat}")]
    assert kept_entries(examine(*rescued)) > first["entries"]
    assert "its name does not say whose" in examine("--trust-seat", 0)["error"]
    for seat in range(4):
        shutil.rmtree(early / "hosts" / f"rescued-{seat}")
    for disks in cluster.dir.glob("hosts/seat0-replica*/disks"):  # one seat's are put back, beside three that were never used
        shutil.rmtree(early / disks.relative_to(cluster.dir), ignore_errors=True)
        shutil.copytree(disks, early / disks.relative_to(cluster.dir))
    assert examine("--trust-seat", 0)["intact_logs"] == [0]
    assert "error" in examine(), "blank logs do not bear out one seat's word"


def test_two_recoveries_do_not_work_in_one_directory(new_cluster, scratch):
    cluster = new_cluster(doors=0)
    cluster.down()
    (scratch / "new").mkdir()
    into = ["recover", "--into", scratch / "new", "--plan", cluster.dir / "cluster.toml"]
    with open(scratch / "new" / "up.lock", "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        assert "already holds" in cluster.json(*into, check=False).get("error", "")
    assert os.listdir(scratch / "new") == ["up.lock"]
    cluster.run(*into)


def test_an_early_backups_unused_disks_prove_nothing_whatever_is_put_beside_them(new_cluster, scratch):
    """W86."""
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    first = cluster.json("recover")
    early = shutil.copytree(cluster.dir, scratch / "early", ignore=shutil.ignore_patterns("lost-*"))
    cluster.up()
    assert cluster.transfer(0, 1, 900)["outcome"] == "ok"
    cluster.down()

    def examine(*flags):
        return json.loads(keelhold("recover", "--dir", early, "--examine", "--json", *flags, check=False).stdout)

    named = []
    for seat in range(4):
        rescued = early / "hosts" / f"seat{seat}-rescued-replica" / "disks"
        shutil.copytree(cluster.dir / "hosts" / f"seat{seat}-replica0" / "disks", rescued)
        named += ["--survivor", f"{seat}={rescued}"]
    assert kept_entries(examine(*named)) > first["entries"]
    assert "its name does not say whose" in examine()["error"], "W87"
    for rescued in early.glob("hosts/*-rescued-*"):
        shutil.rmtree(rescued)
    for home in cluster.dir.glob("hosts/*-vault*"):  # with their locks
        shutil.copytree(home, early / "hosts" / home.name, dirs_exist_ok=True)
    said = examine()
    assert "error" in said or "NOT known" in "".join(said["text"]), said


def test_the_first_wardens_home_may_be_lost_too(new_cluster):
    """R38."""
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    lose_disks(cluster, 0)
    for lost in *cluster.dir.glob("hosts/seat0-*"), cluster.dir / "wardens" / "seat0":
        shutil.rmtree(lost)
    assert kept_entries(cluster.json("recover")) == 1
    cluster.up()
    cluster.wait_until_whole()


def test_first_disks_that_were_made_again_prove_nothing(new_cluster):
    """W86, in a cluster that was never recovered. The hosts were reinstalled with their keys."""
    cluster = new_cluster(doors=0)
    cluster.transfer(0, 1, 5)
    cluster.down()
    lose_tails(cluster)
    for home in cluster.dir.glob("hosts/*-replica*"):
        for made in set(home.iterdir()) - {home / "key", home / "agent.toml"}:
            shutil.rmtree(made) if made.is_dir() else made.unlink()
        cluster.run("provision", "--host", home.name)
    said = cluster.json("recover", "--examine")
    assert (said["surviving_logs"], said["intact_logs"], kept_entries(said)) == ([0, 1, 2, 3], [], 0), said
    text = "".join(said["text"])
    for seat in range(4):
        assert f"NOT intact: the log of the replica that last held seat {seat} is missing" in text, said
    assert "NOT known: whether all that was saved from position 0 on is here" in text and "Complete" not in text, said
