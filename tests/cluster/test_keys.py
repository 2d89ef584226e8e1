"""Motions that are passed round, and wardens that are replaced."""

import re
import shutil
import subprocess

from harness import KEELHOLD, Cluster, keelhold
from harness import stores
from harness.disks import is_empty
from harness.machines import Machines, People, admin, join, make_key, wait_until_whole
from harness.processes import Process
from harness.waiting import wait_until

FIRST_OF_TERM_1 = 1_000_000_001


def test_no_one_holds_every_key_and_a_stolen_warden_is_shut_out(scratch, request):
    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)
    people, machines = People(scratch, cluster.shape, cluster.dir), Machines(scratch / "machines", request)
    origin = scratch / "origin"
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    assert not (origin / "keys").exists() and not list(origin.rglob("key")) + list(origin.rglob("key.new"))
    founding = origin / "founding.motion"
    assert "FOUNDS" in admin("show", founding)["text"][0]
    people.sign(founding, who=[1])
    assert "1 more" in admin("submit", founding, "--dir", origin, check=False)["error"]
    people.sign(founding, who=[1, 2])
    admin("submit", founding, "--dir", origin)
    join(origin, cluster.dir)
    machines.start(origin)
    wait_until_whole(cluster)
    load = cluster.start_load()

    motion = scratch / "gateway.motion"
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", cluster.shape.gateways, "--institution", 0,
          "--public-key", make_key(scratch / "newcomer" / "key"), "--propose", motion)
    people.sign(motion)
    assert admin("submit", motion, "--dir", cluster.dir) == admin("submit", motion, "--dir", cluster.dir)

    # The thief has the warden's machine, and it runs on. Only the new machine is given the new list.
    part, heir, motion = "wardens/seat2", scratch / "heir", scratch / "warden.motion"
    thief, old = machines.running[part], cluster.seat(2)
    old_processes = [Process.of(process["pid"]) for process in [old, *old["vaults"]]]
    join(origin, heir)
    admin("replace-warden", "--dir", heir, "--seat", 2, "--propose", motion)
    assert "motion that appoints it" in keelhold("warden", "--config", heir / part / "warden.toml", check=False).stderr
    people.sign(motion)
    admin("submit", motion, "--dir", heir)
    config = heir / part / "warden.toml"
    config.write_text(config.read_text().replace(':9000"\nconsole', ':9500"\nconsole'))
    machines.run(heir, part)
    wait_until("the old warden finds itself replaced", lambda: thief.poll() is not None)
    wait_until("all that it started is gone", lambda: not any(process.alive() for process in old_processes))
    shutil.copy(config, cluster.dir / part)
    shutil.copy(heir / "warden-list", cluster.dir)
    wait_until_whole(cluster)
    assert cluster.seat(2)["incarnation"] == FIRST_OF_TERM_1

    # The seat counts again: without it nothing would settle now.
    for other in machines.parts[:6]:
        machines.running[other].kill()
    (cluster.dir / "warden-list").unlink()
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()


def test_a_warden_that_lost_its_key_and_state_signs_nothing_until_it_is_replaced(new_cluster):
    cluster = new_cluster(rebuild_period="20s")
    load = cluster.start_load()
    store = stores.store_of(cluster, 1)
    stored = wait_until("the store has segments", lambda: stores.objects_in(store))
    home, warden = cluster.dir / "wardens" / "seat1", cluster.warden(1)
    old = cluster.seat(1)
    warden.pause()
    old_key = admin("show", home / "key")["public_key"]
    (home / "state").unlink()
    (home / "key").unlink()
    warden.kill()
    wait_until("it says what to do", lambda: "admin replace-warden" in cluster.log(1))
    assert "window of vulnerability -\n" in cluster.run("status", check=False).stdout

    replace = ["replace-warden", "--dir", cluster.dir, "--seat", 1]
    assert "make a new one" in admin(*replace, "--public-key", old_key, check=False)["error"]
    assert admin(*replace)["wardens"][0]["term"] == 1
    wait_until("the new warden's replica votes", lambda: (seat := cluster.seat(1))["voting"] and seat["incarnation"] >= FIRST_OF_TERM_1)
    wait_until("the old disk is wiped", lambda: is_empty(old["data_dir"]))
    wait_until_whole(cluster)
    assert stores.holds_all(store, stored) and stores.vault_of(cluster, 1)["incarnation"] >= FIRST_OF_TERM_1
    cluster.prove_that_it_votes(1)
    load.finish()
    cluster.verify()


def test_two_replacements_that_are_proposed_at_once_cannot_leave_an_old_key_counting(new_cluster, scratch):
    cluster = new_cluster()
    motions, elsewhere = {seat: scratch / f"seat{seat}.motion" for seat in (1, 2)}, scratch / "elsewhere"
    for seat, motion in motions.items():
        admin("replace-warden", "--dir", cluster.dir, "--seat", seat, "--propose", motion)
        for operator in (0, 1):
            admin("sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")
    elsewhere.mkdir()
    shutil.copy(cluster.dir / "genesis", elsewhere)

    def takes_over(seat):
        wait_until("its replica votes", lambda: (now := cluster.seat(seat))["voting"] and now["incarnation"] >= FIRST_OF_TERM_1)

    def lists_differ():
        return "warden_lists_differ" in str(cluster.seat(0)["alarms"])

    admin("submit", motions[2], "--dir", elsewhere)
    in_the_same_moment = (elsewhere / "warden-list").rename(scratch / "warden-list")
    admin("submit", motions[1], "--dir", cluster.dir)
    takes_over(1)
    assert "propose it again" in admin("submit", motions[2], "--dir", elsewhere, check=False).get("error", "")
    assert not lists_differ()

    in_the_same_moment.rename(cluster.dir / "warden-list")
    wait_until("the alarm is raised", lists_differ)
    # Its leases could not say that seat 1's warden is replaced, so it signs none.
    wait_until("it has stood idle", lambda: "state_unwitnessed" in str(cluster.seat(2)["alarms"]))
    assert not cluster.seat(2)["voting"]
    assert [(one["seat"], one["term"]) for one in admin("replace-warden", "--dir", cluster.dir, "--seat", 2)["wardens"]] == [(1, 1), (2, 2)]
    takes_over(2)
    wait_until("the alarm ends", lambda: not lists_differ())


def test_a_second_warden_is_not_replaced_while_the_first_seat_is_still_empty(new_cluster, scratch):
    cluster = new_cluster()
    first, second = (admin("make-key", scratch / name)["public_key"] for name in ("first", "second"))
    admin("replace-warden", "--dir", cluster.dir, "--seat", 1, "--public-key", first)
    refused = admin("replace-warden", "--dir", cluster.dir, "--seat", 2, "--public-key", second, check=False)
    assert "stops the cluster for good" in refused.get("error", "")
    assert bytes.fromhex(second) not in (cluster.dir / "warden-list").read_bytes()


def test_a_new_warden_does_not_start_while_another_seat_is_still_empty(cluster, scratch):
    """Both motions are submitted, on different machines, before either takes effect."""
    heir = scratch / "heir"
    config = heir / "wardens" / "seat2" / "warden.toml"
    config.parent.mkdir(parents=True)
    shutil.copy(cluster.dir / "genesis", heir)
    shutil.copy(cluster.dir / "wardens" / "seat2" / "warden.toml", config)
    admin("replace-warden", "--dir", heir, "--seat", 2, "--propose", motion := scratch / "seat2.motion")
    for operator in (0, 1):
        admin("sign", motion, "--key", cluster.dir / "keys" / f"operator-{operator}")
    admin("submit", motion, "--dir", heir)
    admin("replace-warden", "--dir", cluster.dir, "--seat", 1, "--public-key", make_key(scratch / "first" / "key"))
    cluster.rebuild(3)  # so that a lease tells of that replacement
    assert "stops the cluster for good" in keelhold("warden", "--config", config, check=False).stderr
    assert (config.parent / "key.new").exists()
    assert cluster.transfer(0, 1, 1)["outcome"] == "ok"


def test_bad_motions_and_keys_say_what_to_change(new_cluster, scratch):
    cluster = new_cluster()
    motion, operator = scratch / "fund.motion", cluster.dir / "keys" / "operator-0"
    fund = ["fund", "--dir", cluster.dir, "--account", 3, "--amount", 255]
    assert "CREATE 255 minor units of money in account 3" in admin(*fund, "--propose", motion)["text"][1]
    admin("sign", motion, "--key", operator)
    assert admin("sign", motion, "--key", operator)["signatures_missing"] == 1

    def complaint(*arguments):
        return admin(*arguments, check=False)["error"]

    def altered(change):
        (scratch / "altered").write_text(change(motion.read_text()))
        return scratch / "altered"

    make_key(scratch / "stranger")
    assert "never written over" in complaint("make-key", operator)
    assert "another name" in complaint(*fund, "--propose", motion)
    assert "not an operator's key" in complaint("sign", motion, "--key", scratch / "stranger")
    assert "not one secret key" in complaint("sign", motion, "--key", cluster.dir / "keys" / "gateways")
    assert "not a motion" in complaint("sign", operator, "--key", operator)
    assert "ask for it again" in complaint("show", altered(lambda text: text[:-9]))
    more_money = altered(lambda text: text.replace("0300000000000000ff00", "0300000000000000ffff"))
    assert "changed since operator 0 signed" in complaint("sign", more_money, "--key", operator)
    assert "1 more" in complaint("submit", motion, "--dir", cluster.dir)
    assert "no seat 4" in complaint("replace-warden", "--dir", cluster.dir, "--seat", 4)

    admin("sign", motion, "--key", cluster.dir / "keys" / "operator-1")
    other = new_cluster()
    assert "another cluster" in complaint("submit", motion, "--dir", other.dir)
    assert "do not act on it" in complaint("show", motion, "--dir", other.dir)
    assert "nor its clerk's" in complaint("submit", motion, "--dir", cluster.dir, "--key", scratch / "stranger")
    assert cluster.json("audit")["funded"] == 0
    admin("submit", motion, "--dir", cluster.dir)
    assert cluster.json("audit")["funded"] == 255


def test_a_replaced_warden_that_was_away_is_told_so(new_cluster, scratch):
    """R49. No other warden confirms its clock any more, so it asks no replica."""
    cluster = new_cluster(doors=0)
    home = shutil.copytree(cluster.dir / "wardens" / "seat1", scratch / "old" / "wardens" / "seat1",
                           ignore=shutil.ignore_patterns("state*"))
    shutil.copy(cluster.dir / "genesis", scratch / "old")
    config = home / "warden.toml"
    config.write_text(re.sub(r'listen = "(.*):\d+"', r'listen = "\1:29999"', config.read_text()))
    admin("replace-warden", "--dir", cluster.dir, "--seat", 1)
    wait_until("the new warden's replica fills the seat", lambda: cluster.seat(1).get("incarnation", 0) >= FIRST_OF_TERM_1)
    with subprocess.Popen([KEELHOLD, "warden", "--config", config], stderr=(home / "log").open("w")) as old:
        try:
            wait_until("the old warden exits", lambda: old.poll() is not None)
        finally:
            old.kill()
    assert "have replaced this warden" in (home / "log").read_text()
