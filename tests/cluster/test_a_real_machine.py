"""Machines as docs/operator/installing.md has them: volumes, links, a strict umask, and users who are not root."""

import json
import shutil
import stat
import subprocess

import pytest

from harness import KEELHOLD, Cluster, keelhold, wait_until
from harness.images import small_images
from harness.known_bug import expect, known_bug
from harness.machines import Machines, People, admin, join, make_key, wait_until_whole
from test_plans import EXAMPLE
from test_private_files import umask

NOBODY = 65534


def found(scratch, request):
    cluster, origin = Cluster(scratch), scratch / "origin"
    people, machines = People(scratch, cluster.shape, cluster.dir), Machines(scratch / "machines", request)
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    join(origin, cluster.dir)
    return cluster, machines


def make_read_only(folder, request):
    subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", folder], check=True))


def test_join_names_the_hosts_that_have_changed_and_believes_none(scratch, request):
    cluster, machines = found(scratch, request)
    config = cluster.dir / "wardens/seat1/warden.toml"
    founded = config.read_text()
    part = "hosts/seat1-replica1"
    replaced = admin("show", machines.dir(part) / part / "key")["public_key"]
    config.write_text(founded.replace(replaced, make_key(scratch / "a")).replace(".14:9000", ".14:9100") + (
        f'[[host]]\nname = "seat1-vault2"\nrole = "vault"\nagent = "127.0.0.9:9000"\nkey = "{make_key(scratch / "b")}"\n'))
    config.write_text(f'watcher_key = "{make_key(scratch / "c")}"\n' + config.read_text())
    identity = admin("show", cluster.dir / "genesis")["cluster"]
    said = keelhold("join", "--from", cluster.dir, "--cluster", identity, "--dir", scratch / "heir", "--json")
    assert [line.split(" 127.")[0] for line in json.loads(said.stdout).get("changes_left_out", [])] == [
        '"seat1-replica1" has a new key', '"seat1-replica2" has moved to', '"seat1-vault2" was added at',
        "seat 1's warden.toml has other settings"]
    assert (scratch / "heir/wardens/seat1/warden.toml").read_text() == founded


@known_bug("R995")
def test_a_new_warden_knows_a_host_that_was_added(scratch, request):
    """The operators have no way to sign the addition. Once they have, it belongs before `join`."""
    cluster, _ = found(scratch, request)
    with (cluster.dir / "wardens/seat1/warden.toml").open("a") as config:
        config.write(f'[[host]]\nname = "seat1-vault2"\nrole = "vault"\nagent = "127.0.0.9:9000"\nkey = "{make_key(scratch / "a")}"\n')
    join(cluster.dir, scratch / "heir")
    expect("seat1-vault2" in (scratch / "heir/wardens/seat1/warden.toml").read_text(), "its owner must add the host again")


def test_reading_needs_no_right_to_write(mounts, cluster, scratch, request):
    position = cluster.json("transfer", 0, 1, 5, "--gateway", 0)["position"]
    member = scratch / "member"
    member.mkdir()
    shutil.copy(cluster.dir / "genesis", member)
    shutil.copytree(cluster.dir / "keys", member / "keys")
    make_read_only(member, request)
    acting = ["--dir", member, "--gateway", 0, "--timeout", 60]
    for command in ["balance", 0], ["statement", 0], ["events"], ["member"], ["receipt", "fetch", "--position", position]:
        keelhold(*command, *acting)
    assert "Read-only file system" in keelhold("transfer", 0, 1, 5, *acting, check=False).stderr
    assert int(cluster.json("balance", 0)["balance"]) == cluster.shape.opening_balance - 5


def test_upgrade_does_not_call_a_read_only_home_running(mounts, old_cluster, request):
    old = old_cluster("stopped")
    home = old.dir / "hosts/seat1-replica0"
    (home / "lock").touch()
    make_read_only(home, request)
    refusal = keelhold("upgrade", "--dir", old.dir, check=False).stderr
    assert str(home) in refusal and "Read-only file system" in refusal and "running" not in refusal


def deploy_trial(scratch, settings=""):
    (scratch / "plan.toml").write_text(settings + EXAMPLE)
    keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "D", "--images", small_images(scratch / "built", "v"))
    return scratch / "D"


def hand_over(*folders):
    subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", *folders], check=True)


def owners_in(folder):
    return {path.stat().st_uid for path in folder.rglob("*")}


def test_a_trial_under_a_strict_umask_shuts_no_unit_out(scratch):
    with umask(0o077):
        trial = deploy_trial(scratch)
    assert all(folder.stat().st_mode & stat.S_IXOTH for folder in (trial, trial / "hosts", trial / "wardens"))
    assert not any(key.stat().st_mode & 0o077 for key in [*trial.glob("*/*/key*"), *trial.glob("keys/*")])


def test_an_added_hosts_key_shuts_no_unit_out(scratch):
    (scratch / "genesis").touch()
    with umask(0o077):
        make_key(scratch / "hosts/seat0-vault2/key")
    assert (scratch / "hosts").stat().st_mode & stat.S_IXOTH
    assert not (scratch / "hosts/seat0-vault2").stat().st_mode & 0o077


def test_a_clusters_images_can_found_another(scratch):
    trial = deploy_trial(scratch)
    again = ["deploy", "--plan", scratch / "plan.toml", "--images", trial / "images", "--dir"]
    keelhold(*again, scratch / "new")
    old, new = ({file.relative_to(top): file.read_bytes() for file in top.glob("images/*/*")} for top in (trial, scratch / "new"))
    assert old and new == old
    next(trial.glob("images/*/keelhold-door.o")).write_text("damaged")
    assert "not the image that was approved" in keelhold(*again, scratch / "bad", check=False).stderr


def test_root_fills_a_store_for_the_unit_that_has_the_stores(mounts, scratch):
    trial = deploy_trial(scratch, 'history = "100KB"\nsegment_bits = 8\n')
    (trial / "stores").mkdir()
    hand_over(trial / "stores")
    keelhold("provision", "--dir", trial, "--host", "seat0-vault0")
    assert any(trial.glob("stores/seat0/segment/*")) and owners_in(trial / "stores") == {NOBODY}


@pytest.mark.parametrize("is_under_unit", [False, True])
def test_root_accepts_a_units_store(mounts, scratch, is_under_unit):
    scratch.chmod(0o755)
    trial = deploy_trial(scratch)
    home, store = trial / "hosts/seat0-vault0", trial / "stores/seat0"
    accept = ["store", "accept", "--config", home / "agent.toml"]
    keelhold(*accept)
    shutil.rmtree(store / "owner/1")
    # Inside the unit `stores` is a mount point, so this is what its agent records.
    record = f'"{store}"\n"{store.parent if is_under_unit else ""}"\n0\n'
    (home / "store-in-use").write_text(record)
    hand_over(home, store.parent)
    with umask(0o077):
        keelhold(*accept)
    assert any(store.glob("owner/1/*")) and owners_in(store) == {NOBODY}
    assert (home / "store-in-use").read_text() == record
    if is_under_unit:
        shutil.rmtree(store / "owner")
        assert "nothing is mounted" in keelhold(*accept, check=False).stderr and not any(store.iterdir())


@pytest.mark.soak
def test_services_that_are_not_root_run_on_volumes_and_behind_links(scratch, move_to_tmpfs, request):
    with umask(0o077):
        cluster, machines = found(scratch, request)
    request.addfinalizer(cluster.destroy)
    for folder in scratch, machines.home:
        folder.chmod(0o755)
    program = shutil.copy(KEELHOLD, scratch)
    for part in machines.parts:
        machine = machines.dir(part)
        home, store = machine / part, machine / "stores" / machine.name[:5]
        volumes = [home, home / "witness", store] if "seat0-vault" in part else [home] if "seat0" in part else []
        with umask(0o077):
            store.parent.mkdir()
            for volume in volumes:
                move_to_tmpfs(volume, "256m")
                (volume / "lost+found").mkdir()
            join(cluster.dir, machine)
        subprocess.run(["find", home, store.parent, "!", "-name", "lost+found", "-exec", "chown", f"{NOBODY}:{NOBODY}", "{}", "+"],
                       check=True)
        if not volumes:
            home.symlink_to(home.rename(scratch / machine.name))
        command = "agent" if part.startswith("hosts") else "warden"
        with machine.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([program, command, "--config", home / f"{command}.toml"], stderr=log, user=NOBODY,
                                       group=NOBODY, umask=0o077)
        request.addfinalizer(lambda process=process: (process.kill(), process.wait()))
    wait_until_whole(cluster)
    load = cluster.start_load()
    for seat in 0, 1:
        cluster.run("rebuild", "--seat", seat)
        wait_until("it is rebuilt, and the old disk wiped",
                   lambda seat=seat: (now := cluster.seat(seat))["rebuilds"] > 0 and now["voting"] and not now["kept"])
    wait_until("every store has a segment", lambda: all(seat["history_bytes"] for seat in cluster.seats()))
    assert all(any((machines.home / f"seat{seat}-vault0/stores").glob(f"seat{seat}/owner")) for seat in range(4))
    load.finish()
    cluster.verify()
