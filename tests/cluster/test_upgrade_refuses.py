"""No program works on another release's directory, and `keelhold upgrade` goes on only if nothing can be lost.
Whatever refuses changes no byte."""

import fcntl
import hashlib
import shutil
import socket
import struct
import tomllib

import pytest

from harness import keelhold
from harness.fixtures import NAMES, needs_release
from harness.images import small_images
from harness.programs import BUILD, KEELHOLD, run

RELEASE_REFUSES = {1: "no setting named format", 2: "is of format 3"}


def refused(old, *command, program=KEELHOLD):
    before = old.contents()
    result = run(program, command, check=False)
    assert result.returncode == 1 and len(result.stderr.splitlines()) == 1, (command, result.stdout, result.stderr)
    assert old.contents() == before, command
    return result.stderr


def servers(old):
    """Every command that starts a process on a stored state."""
    if old.machines:
        return [[kind, "--config", config] for kind, config in map(old.service_of, old.machines[:7])]
    return [["up", "--dir", old.dir, "--detach"], ["supervise", "--dir", old.dir], ["recover", "--dir", old.dir],
            ["warden", "--config", old.dir / "wardens/seat0/warden.toml"],
            *(["agent", "--config", config] for config in old.dir.glob("hosts/seat0-*0/agent.toml"))]


@pytest.mark.parametrize("name", NAMES)
def test_an_old_directory_is_refused(network, old_cluster, name):
    old = old_cluster(name)
    tools = [["status"], ["audit"], ["transfer", 0, 1, 1], ["gateway"], ["bench", "--rate", 1, "--seconds", 1],
             ["recover", "--examine"], ["provision", "--host", "seat0-replica0"], ["admin", "set-time"]]
    for command in servers(old) + [[*tool, "--dir", old.dir] for tool in tools]:
        assert "`keelhold upgrade`" in refused(old, *command)


def test_down_still_stops_an_old_cluster(old_cluster):
    old = old_cluster("stopped")
    before = old.contents()
    old.cluster.down()
    assert old.contents() == before


@needs_release
@pytest.mark.parametrize("name", ["stopped", "many-machines", "2-stopped", "2-many-machines"])
def test_the_release_refuses_an_upgraded_directory(network, old_cluster, name):
    old = old_cluster(name)
    old.upgrade("--images", small_images(old.home / "small", "v"))
    for command in servers(old):
        assert RELEASE_REFUSES[old.format] in refused(old, *command, program=old.release)


@needs_release
@pytest.mark.parametrize("name", ["stopped", "2-stopped"])
def test_the_release_refuses_a_new_directory(network, old_cluster, name):
    old = old_cluster(name)
    shutil.rmtree(old.dir)
    old.cluster.up()
    old.cluster.down()
    for command in servers(old):
        assert RELEASE_REFUSES[old.format] in refused(old, *command, program=old.release)


def test_a_later_format_is_refused(network, old_cluster):
    old = old_cluster("never-started")
    for file in old.dir.rglob("*.toml"):
        file.write_text("format = 4\n" + file.read_text())
    for command in [*servers(old), ["upgrade", "--dir", old.dir]]:
        assert "of format 4" in refused(old, *command)


@needs_release
@pytest.mark.parametrize("name", ["stopped", "2-stopped"])
def test_a_running_cluster_is_not_upgraded(network, old_cluster, name):
    old = old_cluster(name)
    plan = (old.dir / "cluster.toml").read_text()
    old.restore_images()
    old.start(old.release)
    for flags in [], ["--examine"]:
        assert "still running" in old.cluster.run("upgrade", *flags, check=False).stderr
    assert not list(old.dir.rglob("*upgrad*")) and (old.dir / "cluster.toml").read_text() == plan
    old.cluster.down()
    old.upgrade()


@pytest.mark.parametrize("sign", ["a lock", "a listener"])
def test_any_sign_of_life_stops_it(network, old_cluster, sign):
    old = old_cluster("stopped")
    with (old.dir / "hosts/seat2-vault1/lock").open("r+") as lock, socket.socket() as listener:
        if sign == "a lock":
            fcntl.lockf(lock, fcntl.LOCK_EX)
        else:
            host, port = tomllib.loads((old.dir / "cluster.toml").read_text())["seat"][1]["warden"].split(":")
            listener.bind((host, int(port)))
            listener.listen()
        # Reading the lock's file would release it.
        result = old.cluster.run("upgrade", check=False)
    assert ("still running" if sign == "a lock" else "still answers") in result.stderr
    assert old.contents() == old_cluster("stopped").contents()


def logs_of(old, seat):
    return sorted(old.dir.glob(f"hosts/seat{seat}-replica*/disks/*/log-*"))


def test_it_takes_three_intact_logs(network, old_cluster):
    old = old_cluster("killed")
    with logs_of(old, 0)[-1].open("ab") as log:
        log.write(b"torn")
    assert old.cluster.json("upgrade", "--examine")["intact_logs"] == [1, 2, 3]
    assert "takes 3 seats' intact logs" in refused(old, "upgrade", "--dir", old.dir, "--ignore-seat", 1)


def test_rolled_back_disks_are_not_intact(network, old_cluster):
    def roll_back(seat):
        """To the log's first frame, whose length follows its salt and its offset."""
        log = logs_of(old, seat)[-1]
        log.write_bytes(log.read_bytes()[:52 + int.from_bytes(log.read_bytes()[16:20], "little")])

    old = old_cluster("recovered")
    roll_back(0)
    assert old.cluster.json("upgrade", "--examine")["intact_logs"] == [1, 2, 3]
    for seat in 1, 2, 3:
        roll_back(seat)
    assert "rolled back" in refused(old, "upgrade", "--dir", old.dir)


def test_a_hostile_seat_is_left_out_only_by_name(network, old_cluster):
    old = old_cluster("stopped")
    (logs_of(old, 1)[-1].parent / f"checkpoint-{10**9:020}").write_text("far ahead")
    assert "seat 1 claims up to block 1000000000" in refused(old, "upgrade", "--dir", old.dir)
    assert old.upgrade("--ignore-seat", 1)["intact_logs"] == [0, 2, 3]
    old.start()
    old.check_serves_as_before()


def test_history_must_be_whole(network, old_cluster):
    old = old_cluster("stopped")
    for segment in old.dir.glob("hosts/*/disks/*/segment-0000000001"):
        segment.write_bytes(b"x" + segment.read_bytes()[1:])
    assert "segment-0000000001" in refused(old, "upgrade", "--dir", old.dir)


def test_bad_images_or_too_few_keys_change_nothing(network, old_cluster):
    old = old_cluster("never-started")
    assert "no images" in refused(old, "upgrade", "--dir", old.dir, "--images", old.home / "answers")
    for operator in 0, 1:
        (old.dir / "keys" / f"operator-{operator}").unlink()
    assert "operator" in refused(old, "upgrade", "--dir", old.dir)


class TestOnManyMachines:
    @pytest.fixture
    def old(self, network, old_cluster):
        old = old_cluster("many-machines")
        old.images = ["--images", small_images(old.home / "small", "v")]
        return old

    @staticmethod
    def applying(old, machine="seat1-replica0"):
        return refused(old, "upgrade", "--dir", old.home / "machines" / machine, "--from", old.home / "handout")

    def test_no_machine_works_out_the_end_alone(self, old):
        assert "--into" in refused(old, "upgrade", "--dir", old.home / "machines" / "seat1-replica0")
        assert "takes 3 seats'" in refused(old, "upgrade", "--dir", old.dir, *old.survivors((0, 1)), "--into", old.home / "u")

    def test_the_motion_must_be_signed(self, old):
        keelhold("upgrade", "--dir", old.dir, *old.survivors(), *old.images, "--into", old.home / "handout")
        keelhold("admin", "sign", old.home / "handout/upgrade.motion", "--key", old.home / "operator1/key")
        assert "1 more of the operators" in self.applying(old)

    @pytest.mark.parametrize("pattern", ["checkpoint-*", "segment-0*", "segment-roots", "images/*/keelhold-replica.o"])
    def test_the_handout_is_not_trusted(self, old, pattern):
        file = next(old.propose(*old.images).glob(pattern))
        file.write_bytes(b"x" + file.read_bytes()[1:])
        assert "handout" in self.applying(old)

    def test_an_operator_finds_out_a_motion_from_other_disks_or_images(self, old):
        motion = old.propose(*old.images, seats=(0, 1, 2)) / "upgrade.motion"
        examine = ["upgrade", "--dir", old.dir, "--examine", "--motion", motion]
        assert "other findings" in refused(old, *examine, *old.survivors())
        assert "other images" in refused(old, *examine, *old.survivors((0, 1, 2)), "--images", BUILD / "images")

    @staticmethod
    def propose_from_stale_copies(old):
        """The copies end with the first log file. The cluster served on, and rebuilt seat 0."""
        shutil.copytree(old.home / "machines", old.home / "served")
        for seat in 1, 2, 3:
            disk = old.home / f"machines/seat{seat}-replica0/hosts/seat{seat}-replica0/disks/0"
            for later in sorted(disk.glob("log-*"))[1:] + sorted(disk.glob("checkpoint-*"))[1:]:
                later.unlink()
        old.propose(*old.images, seats=(1, 2, 3))
        shutil.rmtree(old.home / "machines")
        (old.home / "served").rename(old.home / "machines")

    def test_a_motion_from_old_copies_is_applied_nowhere(self, old):
        self.propose_from_stale_copies(old)
        for machine in "seat1", "seat1-replica0", "seat1-replica2", "seat1-vault0":
            assert "its marks show votes" in self.applying(old, machine)
        assert "a disk has executed block" in self.applying(old, "seat0-replica1")

    def test_a_motion_from_before_a_rebuild_is_refused_without_marks(self, old):
        self.propose_from_stale_copies(old)
        # Later rebuilds leave no mark of the incarnation that the motion knows.
        for marks in old.home.glob("machines/seat0*/*/*/*marks"):
            marks.unlink()
        for machine in "seat0", "seat0-replica0", "seat0-replica2", "seat0-vault0", "seat0-vault1":
            assert "has since been rebuilt" in self.applying(old, machine)
        keelhold("upgrade", "--dir", old.home / "machines/seat0", "--from", old.home / "handout", "--ignore-seat", 0)

    @pytest.mark.parametrize("seated, started", [(2, 3), (1, 2), (1_000_002, 1_000_003)],
                             ids=["not decided", "decided and not heard of", "it has seen the upgraded cluster"])
    def test_a_stop_in_a_handover_is_not_taken_for_a_later_run(self, old, seated, started):
        """Incarnation 2 holds seat 0, after one rebuild. Its warden's counters are set as they are in a handover."""
        file = old.home / "machines/seat0/wardens/seat0/state"
        copy = file.read_bytes()
        state = copy[36:36 + int.from_bytes(copy[32:36], "little")]
        counters = struct.pack("<QQH?Q", 2, 2, 1, False, 1)
        assert state.count(counters) == 1
        state = state.replace(counters, struct.pack("<QQH?Q", seated, started, 1, False, 1))
        file.write_bytes(2 * (hashlib.sha256(state).digest() + copy[32:36] + state).ljust(len(copy) // 2, b"\0"))
        old.apply(old.home / "machines/seat0", old.propose(*old.images))
        assert (file.parent / "upgraded").exists()

    @pytest.mark.parametrize("name", ["disks", "disks/0"])
    @pytest.mark.parametrize("kind", ["link", "mount"])
    def test_disks_that_lie_elsewhere_are_refused(self, old, name, kind):
        handout, machine = old.propose(*old.images), old.home / "machines/seat1-replica0"
        place = machine / "hosts" / machine.name / name
        if kind == "link":
            place.symlink_to(place.rename(old.home / "elsewhere"))
            said = self.applying(old)
        else:
            said = refused(old, "-rm", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', place,
                           KEELHOLD, "upgrade", "--dir", machine, "--from", handout, program="unshare")
        assert f"{place} is a mount point or a link" in said

    def test_a_machine_is_upgraded_once(self, old):
        handout, machine = old.propose(*old.images), old.home / "machines" / "seat1-replica0"
        config = machine / "hosts" / machine.name / "agent.toml"
        was = config.read_text()
        keelhold("upgrade", "--dir", machine, "--from", handout)
        votes = config.parent / "disks" / "0" / f"log-{2:020}"
        votes.write_text("votes")
        after = old.contents()
        # As a tool that manages configurations may.
        config.write_text(was)
        keelhold("upgrade", "--dir", machine, "--from", handout)
        assert old.contents() == after

        handout.rename(old.home / "first-handout")
        old.propose(*old.images, seats=(0, 2, 3))
        assert "other findings" in self.applying(old)
        config.write_text(was)
        assert "another upgrade has been applied" in self.applying(old)

    def test_a_host_that_this_release_has_run_on_is_not_converted(self, old):
        old.apply(old.home / "machines/seat1-replica1", old.propose(*old.images))
        shutil.copytree(old.home / "machines/seat1-replica1/hosts/seat1-replica1/witness",
                        old.home / "machines/seat1-replica0/hosts/seat1-replica0/witness")
        assert "this release has run there" in self.applying(old)

    def test_old_files_that_were_put_back_are_never_deleted(self, old):
        old.propose(*old.images)
        (old.home / "machines/seat1-replica0/hosts/seat1-replica0/before-upgrade").mkdir()
        assert "in the way" in self.applying(old)


@pytest.mark.parametrize("program", ["bin/keelhold", "bin/keelhold-lab", "images/*/*.o"])
def test_no_server_holds_the_frozen_copy(program):
    def names_it(file):
        return "8keelhold7format1" in run("nm", [file], check=True).stdout

    assert names_it(BUILD / "bin" / "keelhold-upgrade")
    files = list(BUILD.glob(program))
    assert files and not any(map(names_it, files))
