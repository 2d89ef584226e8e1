"""Officers, the clerk and addresses change while the cluster serves, as docs/operator/officers.md and moving.md say."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, keelhold, wait_until
from harness.machines import Machines, People, admin, join, make_key, wait_until_whole
from harness.networked import NetworkedMachines
from harness.programs import check_records, from_json

SEATS = range(4)


class Office:
    """It appoints Ann, Bob and Cy, and later puts Di in Ann's place, with a new clerk. A thief has Ann's and Bob's keys."""

    def __init__(self, cluster: Cluster, root: list[Path]) -> None:
        self.cluster, self.dir, self.root, self._motions = cluster, cluster.dir, root, 0
        self.key = {name: cluster.home / "people" / name for name in ("ann", "bob", "cy", "di", "clerk")}
        self.public = {name: make_key(file) for name, file in self.key.items()}
        self.thief = cluster.home / "thief"

    def signed(self, keys: list[Path], *words: object) -> Path:
        self._motions += 1
        motion = self.cluster.home / f"{self._motions}.motion"
        admin(*words, "--dir", self.dir, "--propose", motion)
        for key in keys:
            admin("sign", motion, "--key", key, "--dir", self.dir)
        return motion

    def carry_out(self, keys: list[Path], *words: object) -> dict:
        return admin("submit", self.signed(keys, *words), "--dir", self.dir)

    def officers(self, *names: str) -> list[Path]:
        return [self.key[name] for name in names]

    def appoint(self) -> None:
        self.carry_out(self.root, "delegate", *(word for name in ("ann", "bob", "cy") for word in ("--officer", self.public[name])))
        assert self.carry_out(self.officers("cy", "ann"), "add-member", "--institution", 70)["outcome"] == "ok"
        self.stolen = [self.signed(self.officers("ann", "bob"), "add-member", "--institution", 66),
                       self.signed(self.officers("ann", "bob"), "suspend-member", "--institution", 70)]
        (self.thief / "keys").mkdir(parents=True)
        for name in "genesis", "delegation", "keys/clerk":
            shutil.copy(self.dir / name, self.thief / name)

    def dismiss(self) -> None:
        self.dismissal = self.signed(self.root, "delegate", "--dismiss", self.public["ann"], "--appoint", self.public["di"],
                                     "--clerk", self.public["clerk"])
        assert admin("submit", self.dismissal, "--dir", self.dir)["delegation"] == 2
        shutil.copy(self.key["clerk"], self.dir / "keys" / "clerk")

    def see_dismissed_keys_refused(self) -> None:
        for name in "genesis", "address-list":
            if (self.dir / name).exists():
                shutil.copy(self.dir / name, self.thief / name)
        assert admin("show-officers", "--dir", self.dir)["officers"] == [self.public[name] for name in ("bob", "cy", "di")]
        for words in ["audit", "--key", self.key["ann"]], ["admin", "close-window", "--window", 1]:
            assert keelhold(*words, "--dir", self.thief, "--timeout", 1, check=False).returncode == 1
        # The thief's directory knows no better, and Bob is still let in.
        for motion in self.stolen:
            said = admin("submit", motion, "--dir", self.thief, "--key", self.key["bob"], check=False)
            assert "void" in said["error"] or "another order" in said["error"], said
        members = admin("show-members", "--dir", self.dir)["members"]
        assert len(members) == self.cluster.shape.institutions + 1 and {member["status"] for member in members} == {"active"}
        assert self.cluster.status()["ledger"]["open_window"] == 1

    def sign_stolen_orders_again(self) -> None:
        """For a recovered cluster. With a serial and an old note of who is in force, proposing asks nobody."""
        shutil.copy(self.dir / "genesis", self.thief / "genesis")
        (self.thief / "address-list").unlink(missing_ok=True)
        admin("add-member", "--institution", 66, "--serial", 2, "--dir", self.thief, "--propose", motion := self.thief / "again")
        admin("sign", motion, "--key", self.key["ann"], "--key", self.key["bob"])
        self.stolen = [motion]

    def verify(self) -> None:
        """With no key but the clerk's."""
        auditor = self.cluster.home / "auditor"
        shutil.copytree(self.dir, auditor, dirs_exist_ok=True, ignore=lambda folder, names: set(names) - {
            "genesis", "gateway-public-keys", "delegation", "address-list", "keys", "clerk"})
        audit = keelhold("audit", "--dir", auditor, "--export", auditor / "journal", "--detailed", "--json")
        assert audit.returncode == 0 and from_json(audit.stdout)["accounts_compared"] == self.cluster.shape.accounts
        check_records(auditor / "journal", sorted(self.cluster.home.glob("*.record")), "--whole-journal",
                      "--gateway-keys", auditor / "gateway-public-keys")


def test_a_dismissed_key_is_refused_also_after_a_recovery_from_disks_that_lack_the_dismissal(cluster, scratch):
    office = Office(cluster, [cluster.dir / "keys" / f"operator-{index}" for index in (0, 2)])
    cluster.transfer(0, 1, 5)
    office.appoint()
    rival = scratch / "rival.motion"
    draft = ["delegate", "--dir", cluster.dir, "--propose", rival, "--number", 2, "--officer", make_key(scratch / "officer")]
    assert "--clerk" in admin(*draft, check=False)["error"]
    admin(*draft, "--threshold", 1, "--clerk", make_key(scratch / "clerk"))
    for key in office.root:
        admin("sign", rival, "--key", key)
    cluster.down()
    shutil.copytree(cluster.dir / "hosts", scratch / "old-hosts")
    cluster.up()
    office.dismiss()
    office.see_dismissed_keys_refused()
    assert "only officers sign" in admin("fund", "--dir", cluster.dir, "--account", 0, "--amount", 1, check=False,
                                         *(word for key in office.root for word in ("--key", key)))["error"]

    cluster.down()
    for name in "hosts", "stores":
        shutil.rmtree(cluster.dir / name)
    (scratch / "old-hosts").rename(cluster.dir / "hosts")
    assert "another delegation 2" in cluster.run("recover", "--delegation", rival, check=False).stderr
    assert cluster.json("recover")["delegation"] == 2
    cluster.up()
    office.sign_stolen_orders_again()
    office.see_dismissed_keys_refused()
    assert office.carry_out(office.officers("di", "bob"), "suspend-member", "--institution", 70)["outcome"] == "ok"
    office.verify()


def deploy(cluster: Cluster, machines: Machines) -> Office:
    origin = cluster.home / "origin"
    people = People(cluster.home, cluster.shape, cluster.dir)
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    join(origin, cluster.dir)
    machines.start(origin)
    wait_until_whole(cluster)
    return Office(cluster, people.operators[1:])


def add_door_host(machines: Machines, office: Office, seat: int) -> None:
    """Edits no file but the seat's own warden.toml, of which the office gets a copy."""
    old, new, warden = f"hosts/seat{seat}-door0", f"hosts/seat{seat}-door1", f"wardens/seat{seat}"
    machines.add(new, f"{machines.addresses[old].rpartition('.')[0]}.{100 + seat}:9000")
    home = machines.dir(new) / new
    key = make_key(home / "key")
    shutil.copy(machines.dir(old) / "genesis", machines.dir(new))
    shutil.copytree(machines.dir(old) / "images", machines.dir(new) / "images", copy_function=os.link)
    text = (machines.dir(old) / old / "agent.toml").read_text()
    (home / "agent.toml").write_text(text.replace("door0", "door1").replace(machines.addresses[old], machines.addresses[new]))
    machines.running[new] = machines.run(machines.dir(new), new)
    with (config := machines.dir(warden) / warden / "warden.toml").open("a") as file:
        file.write(f'\n[[host]]\nname = "{home.name}"\nrole = "door"\nagent = "{machines.addresses[new]}"\nkey = "{key}"\nbays = 2\n')
    shutil.copy(config, office.dir / warden)
    machines.running[warden].kill()
    machines.running[warden].wait()
    machines.running[warden] = machines.run(machines.dir(warden), warden)


def move_every_door(machines: Machines, office: Office) -> None:
    for seat in SEATS:
        add_door_host(machines, office, seat)
    office.carry_out(office.root, "set-addresses", *(f"--without=seat{seat}-door0" for seat in SEATS))
    shutil.copy(office.dir / "address-list", machines.dir("wardens/seat2"))
    wait_until("every host has the list, and every door has moved", lambda: all(
        seat["address_list"] == 1 and [door["host"] for door in seat["doors"]] == [f"seat{seat['seat']}-door1"]
        for seat in office.cluster.seats()))
    for part in (f"hosts/seat{seat}-door0" for seat in SEATS):
        machines.running.pop(part).kill()
        machines.unplug(part)
    assert {alarm["name"] for seat in office.cluster.seats() for alarm in seat["alarms"]}.isdisjoint({"forbidden_address", "doors_hidden"})


def see_a_gateway_that_was_away_find_the_doors(machines: Machines, office: Office) -> None:
    member = office.cluster.home / "member"
    (member / "gateways").mkdir(parents=True)
    shutil.copy(office.dir / "genesis", member)
    read = ["balance", 0, "--dir", member, "--gateway", 0, "--key", office.cluster.home / "gateways" / "0"]
    assert "no open door" in keelhold(*read, "--timeout", 1, check=False).stderr
    host = machines.addresses["hosts/seat1-door1"].partition(":")[0]
    latest = max(office.cluster.home.glob("*.motion"), key=lambda file: int(file.stem))
    doors = [line.rpartition(" ")[2] for line in admin("show", latest)["text"] if f"gateways at {host}:" in line]
    keelhold(*read, "--timeout", 60, *(f"--door={door}" for door in doors))
    keelhold(*read, "--timeout", 60)


def test_every_door_moves_and_no_other_seats_file_is_edited(scratch, request):
    cluster, machines = Cluster(scratch), Machines(scratch / "machines", request)
    request.addfinalizer(cluster.destroy)
    office = deploy(cluster, machines)
    load = cluster.start_load()
    move_every_door(machines, office)
    cluster.wait_for_progress()
    load.finish()
    see_a_gateway_that_was_away_find_the_doors(machines, office)
    cluster.verify()


@pytest.mark.soak
def test_an_officer_is_dismissed_and_every_door_moves_with_no_long_wait(network, scratch, request):
    cluster, machines = Cluster(scratch), NetworkedMachines(scratch / "machines", request)
    request.addfinalizer(cluster.destroy)
    office = deploy(cluster, machines)
    office.carry_out(office.root, "raise-version", "--to", 3)

    def under_load(what: str, change: Callable[[], object]) -> None:
        load = cluster.start_load()
        change()
        cluster.wait_for_progress(200)
        load.finish()
        waits = [row.done_us - row.due_us for row in load.rows()]
        print(f"{what}: {len(waits)} requests, the longest wait {max(waits) / 1000:.0f} ms")
        assert max(waits) < 1_000_000

    under_load("dismissal", lambda: (office.appoint(), office.dismiss(), office.see_dismissed_keys_refused()))
    under_load("moving", lambda: move_every_door(machines, office))
    see_a_gateway_that_was_away_find_the_doors(machines, office)

    for seat in SEATS:
        cluster.rebuild(seat)
    office.see_dismissed_keys_refused()
    (machines.dir("wardens/seat2") / "address-list").unlink()
    machines.stop()
    machines.running = {part: machines.run(machines.dir(part), part) for part in machines.running}
    wait_until_whole(cluster)
    office.see_dismissed_keys_refused()
    assert office.carry_out(office.officers("di", "bob"), "suspend-member", "--institution", 70)["outcome"] == "ok"
    office.verify()
