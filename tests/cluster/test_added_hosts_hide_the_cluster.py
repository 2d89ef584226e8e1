"""Once door hosts have been added as installing.md says, and the doors rebuilt, a new gateway must still find the cluster."""

import json
import random
import re
import subprocess

import pytest

from harness import KEELHOLD, keelhold, wait_until

SEATS = range(4)


class Deployment:
    """A trial's plan with the fewest hosts, and one more door host for each of `growing`. The default schedule."""

    def __init__(self, home, request, growing):
        self.dir, self._request = home / "D", request
        block = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
        self.address = lambda seat, number, port=7400: f"{block}.{20 * seat + number}:{port}"
        plan = ["accounts = 100", "gateways = 4", "institutions = 2", "opening_balance = 500", "doors = 1", "door_bays = 2"]
        for seat in SEATS:
            at = [self.address(seat, number) for number in range(1, 8)]
            plan += ["[[seat]]", f"warden = '{at[0]}'", f"replica_hosts = {at[1:4]}", f"vault_hosts = {at[4:6]}",
                     f"door_hosts = {at[6:]}"]
        (home / "plan.toml").write_text("\n".join(plan))
        keelhold("deploy", "--plan", home / "plan.toml", "--dir", self.dir)
        for host in (self.dir / "hosts").iterdir():
            keelhold("provision", "--dir", self.dir, "--host", host.name)
        for seat in growing:
            self.add_door_host(seat)
        bays = [self.address(seat, 8, port) for seat in growing for port in (7401, 7402)]
        for file in self.dir.glob("hosts/*-replica*/agent.toml"):
            file.write_text(re.sub(r"more_doors = \[\]", f"more_doors = {json.dumps(bays)}", file.read_text()))
        for config in [*self.dir.glob("hosts/*/agent.toml"), *self.dir.glob("wardens/*/warden.toml")]:
            self.start(config)

    def add_door_host(self, seat):
        home = self.dir / "hosts" / f"seat{seat}-door1"
        key = json.loads(keelhold("admin", "make-key", home / "key", "--json").stdout)["public_key"]
        text = (self.dir / "hosts" / f"seat{seat}-door0" / "agent.toml").read_text()
        (home / "agent.toml").write_text(text.replace("door0", "door1").replace(self.address(seat, 7), self.address(seat, 8)))
        with (self.dir / "wardens" / f"seat{seat}" / "warden.toml").open("a") as file:
            file.write(f'\n[[host]]\nname = "{home.name}"\nrole = "door"\nagent = "{self.address(seat, 8)}"\nkey = "{key}"\nbays = 2\n')

    def start(self, config):
        with config.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([KEELHOLD, config.stem, "--config", config], stderr=log)
        self._request.addfinalizer(lambda: (process.kill(), process.wait()))

    def seats(self):
        return json.loads(keelhold("status", "--dir", self.dir, "--json", check=False).stdout).get("seats", [])

    def is_well(self):
        seats = self.seats()
        return len(seats) == 4 and all(seat["voting"] and not seat["alarms"] and len(seat["doors"]) == 1 for seat in seats)

    def door_host(self, seat):
        return [door["host"] for door in self.seats()[seat]["doors"]]

    def doors(self, seat):
        return {door["incarnation"] for door in self.seats()[seat]["doors"]}


# The first case is the control: one seat has no host but that of the genesis file.
@pytest.mark.parametrize("growing", [
    pytest.param(SEATS[1:], id="three_seats"),
    pytest.param(SEATS, id="every_seat"),
])
def test_a_new_gateway_finds_doors_on_added_hosts(scratch, request, growing):
    bank = Deployment(scratch, request, growing)
    wait_until("every seat is well", bank.is_well)
    keelhold("transfer", "--dir", bank.dir, 0, 1, 1)
    # Each seat's next turn would do the same. A door that has started on the added host is left there.
    for seat in growing:
        if bank.door_host(seat) != [f"seat{seat}-door1"]:
            before = bank.doors(seat)
            keelhold("rebuild", "--dir", bank.dir, "--seat", seat)
            wait_until("its door has been rebuilt", lambda: (now := bank.doors(seat)) and not now & before)
    wait_until("every seat is well", bank.is_well)

    said = keelhold("balance", "--dir", bank.dir, 1, "--timeout", 40, "--json", check=False)
    assert said.returncode == 0, f"no answer, though no seat raises an alarm ({bank.is_well()}): {said.stdout}{said.stderr}"
