"""What is peculiar to the directories of 2f7ca2cf: witnesses, stores, and the traces of an earlier upgrade."""

import shutil

import pytest

from harness import PATIENCE_S, keelhold
from harness.images import small_images
from harness.machines import admin
from test_upgrade_refuses import refused

FRAME_HEADER_BYTES = 52
LOCK = bytes([1, 2])


@pytest.fixture
def images(scratch):
    return ["--images", small_images(scratch / "small", "v")]


def newest_log(old, seat):
    return max(old.home.glob(f"**/hosts/seat{seat}-replica*/disks/*/log-*[0-9]"))


def frames_of(log):
    """Where each begins, and its records."""
    content, offset = log.read_bytes(), 0
    while content[offset:offset + 8] == content[:8]:
        start = offset + FRAME_HEADER_BYTES
        end, records = start + int.from_bytes(content[offset + 16:offset + 20], "little"), []
        while start < end:
            size = int.from_bytes(content[start:start + 4], "little")
            records.append(content[start + 4:start + 4 + size])
            start += 4 + size
        yield offset, records
        offset = end


def roll_back(old, seat, locks):
    """The log ends before so many of its last frames with a lock."""
    log = newest_log(old, seat)
    offsets = [offset for offset, records in frames_of(log) if any(record.startswith(LOCK) for record in records)]
    log.write_bytes(log.read_bytes()[:offsets[-locks]])


def objects_in(store):
    return {path.relative_to(store): path.read_bytes() for kind in ("segment", "page") for path in store.glob(f"{kind}/*/*/*/*")}


def test_it_is_operated_as_any_cluster(network, old_cluster, new_gateway):
    old = old_cluster("2-stopped")
    cluster, patiently = old.cluster, ["--timeout", PATIENCE_S]
    old.upgrade()
    old.start()
    assert [seat["incarnation"] // 10**6 for seat in cluster.seats()] == [1, 1, 1001, 1]
    # The release paid this, and could not print the verdict.
    assert cluster.json("transfer", 1, 2, 33, "--gateway", 9, *patiently, check=False)["earlier"]["outcome"] == "ok"
    assert admin("submit", old.home / "motions/not-submitted.motion", "--dir", old.dir)["outcome"] == "ok"
    paid = []
    for seat in range(4):
        cluster.rebuild(seat)
        paid.append(cluster.json("transfer", 0, 2, seat + 1, "--gateway", 12, *patiently)["position"])
    assert cluster.json("balance", 2, "--gateway", 14, *patiently)["balance"] == int(old.answers["balances"]["2"]["balance"]) + 4242 + 10
    feed = new_gateway(cluster, "--gateway", 12, *patiently).get("/v1/events").body
    assert [int(event["position"]) for event in feed["events"]] == paid
    cluster.run("audit")


def test_a_replay_gives_the_header_that_the_release_gave(network, old_cluster, images):
    """A header covers its parent and every result. These blocks have a handover, which format 2 changed."""
    old = old_cluster("2-killed")
    old.cluster.run("upgrade", "--into", old.home / "u", *images)
    later = [file for file in old.dir.glob("hosts/*/disks/*/checkpoint-*[0-9]") if int(file.name.split("-")[1]) > 0]
    assert later
    for file in later:
        file.unlink()
    old.cluster.run("upgrade", "--examine", "--motion", old.home / "u/upgrade.motion")


def test_witnesses_make_up_for_logs_that_a_power_cut_tore(network, old_cluster):
    old = old_cluster("2-killed")
    whole = old.cluster.json("upgrade", "--examine")
    for seat in range(4):
        with newest_log(old, seat).open("ab") as log:
            log.write(b"torn")
    assert old.cluster.json("upgrade", "--examine") == whole
    for file in old.dir.glob("hosts/seat[01]-*/witness/copy-*a"):
        file.unlink()
    assert "torn or damaged" in refused(old, "upgrade", "--dir", old.dir)


def test_a_last_block_that_only_witnesses_know_to_be_locked_is_kept(network, old_cluster):
    old = old_cluster("2-stopped")
    ending, _ = old.cluster.run("upgrade", "--examine").stdout.split(" The logs of seats")
    for seat in range(4):
        roll_back(old, seat, 1)
    assert ending in old.cluster.run("upgrade", "--examine").stdout


def test_rolled_back_disks_are_refused(network, old_cluster):
    old = old_cluster("2-recovered")
    shutil.rmtree(next(old.dir.glob("lost-*")))
    roll_back(old, 0, 5)
    assert old.cluster.json("upgrade", "--examine")["intact_logs"] == [1, 2, 3]
    for seat in 1, 2, 3:
        roll_back(old, seat, 5)
    assert "rolled back" in refused(old, "upgrade", "--dir", old.dir)
    # One seat's word is enough to stop it.
    for witness in old.dir.glob("hosts/seat[123]-*/witness"):
        shutil.rmtree(witness)
    assert "rolled back" in refused(old, "upgrade", "--dir", old.dir)


@pytest.mark.parametrize("locks", [1, 5])
def test_a_witness_refuses_a_motion_from_old_copies(network, old_cluster, images, locks):
    old = old_cluster("2-many-machines")
    for seat in range(4):
        roll_back(old, seat, locks)
    witnesses = {folder: folder.rename(folder.with_name("away")) for folder in old.home.glob("machines/*/hosts/*/witness")}
    handout = old.propose(*images)
    for folder, away in witnesses.items():
        away.rename(folder)
    machines = {copy.parents[3] for copy in old.home.glob("machines/seat1-*/hosts/*/witness/copy-*")}
    said = [keelhold("upgrade", "--dir", machine, "--from", handout, check=False).stderr for machine in machines]
    # A vote waited for two witnesses.
    assert sum("its witness has votes" in one for one in said) >= 2


def test_stores_keep_what_they_had_and_gain_what_only_replicas_held(network, old_cluster, images):
    old = old_cluster("2-killed")
    before = {store: objects_in(store) for store in old.dir.glob("stores/*")}
    sealed = int(old.upgrade(*images)["entries"]) // 64
    assert len(before) == 4
    for store, had in before.items():
        assert had.items() < objects_in(store).items() and len(objects_in(store)) == sealed + sealed // 8
        assert (store / "owner").is_dir()
    assert len(list(old.dir.glob("hosts/*-vault?/store-in-use"))) == 8


def test_a_page_that_every_store_lost_is_made_again(network, old_cluster, images):
    old = old_cluster("2-stopped")
    had = objects_in(old.dir / "stores/seat0")
    for file in [*old.dir.glob("stores/*/[pi]*/*/*/*/*"), *old.dir.glob("hosts/*/disks/*/page_*")]:
        file.unlink()
    assert objects_in(old.dir / "stores/seat0") != had
    old.upgrade(*images)
    assert objects_in(old.dir / "stores/seat0") == had


def test_a_segment_that_is_intact_nowhere_is_refused(network, old_cluster):
    old = old_cluster("2-stopped")
    for file in [*old.dir.glob("stores/*/segment/0/0/0/1-*"), *old.dir.glob("hosts/*/disks/*/segment_0_0_0_1-*")]:
        file.write_bytes(b"")
    assert "segment-0000000001 intact" in refused(old, "upgrade", "--dir", old.dir)


def test_a_store_that_is_not_mounted_is_refused(network, old_cluster, images):
    old = old_cluster("2-stopped")
    store = old.dir / "stores/seat2"
    shutil.rmtree(store)
    store.mkdir()
    assert f"{store} is empty" in refused(old, "upgrade", "--dir", old.dir, *images)
    old.upgrade("--vault", old.dir / "stores/seat0", *images)
    assert objects_in(store) == objects_in(old.dir / "stores/seat0")


@pytest.mark.parametrize("name", ["seat0-replica0/disks", "seat0-vault0/witness"])
def test_an_empty_mount_point_in_a_home_is_refused(network, old_cluster, images, name):
    old = old_cluster("2-stopped")
    point = old.dir / "hosts" / name
    shutil.rmtree(point)
    point.mkdir()
    assert f"{point} is empty" in refused(old, "upgrade", "--dir", old.dir, *images)
    point.rmdir()
    old.upgrade(*images)


def test_the_first_upgrade_does_not_pass_for_the_second(network, old_cluster, images):
    old = old_cluster("2-upgraded-many-machines")
    first, machine = old.home / "first-handout", old.home / "machines/seat1-replica0"
    join = ["join", "--dir", old.home / "new", "--from", old.home / "origin",
            "--cluster", old.answers["motions"]["origin/founding.motion"]["cluster"], "--upgrade"]
    assert "not an upgrade to format 3" in refused(old, "upgrade", "--dir", machine, "--from", first)
    assert "not an upgrade to format 3" in keelhold(*join, first, check=False).stderr
    second = old.propose(*images)
    old.apply(machine, second)
    assert "other findings" in refused(old, "upgrade", "--dir", machine, "--from", first)
    keelhold(*join, second)
    assert "needs no upgrade" in keelhold("upgrade", "--dir", old.home / "new", "--from", second).stdout


def test_a_machine_is_upgraded_once(network, old_cluster, images):
    old = old_cluster("2-upgraded-many-machines")
    handout, machine = old.propose(*images), old.home / "machines/seat1-replica0"
    config = old.service_of(machine)[1]
    was = config.read_text()
    old.apply(machine, handout)
    after = old.contents()
    config.write_text(was)
    old.apply(machine, handout)
    assert old.contents() == after
    config.write_text(was)
    config.with_name("upgraded").unlink()
    shutil.rmtree(config.with_name("before-upgrade"))
    assert "this release has run there" in refused(old, "upgrade", "--dir", machine, "--from", handout, "--ignore-seat", 1)


def test_an_upgrade_that_the_earlier_release_left_unfinished_is_refused(network, old_cluster):
    old = old_cluster("2-upgraded-never-started")
    plan = old.dir / "cluster.toml"
    plan.write_text(plan.read_text().replace("format = 2", "format = 1  # `keelhold upgrade` was cut short: run it again"))
    assert "the release that began it" in refused(old, "upgrade", "--dir", old.dir)
