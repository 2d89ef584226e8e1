"""A cluster whose every key is made by its holder, in a directory that stands for the holder's own machine."""

import random
import shutil
import subprocess

from .programs import KEELHOLD, from_json, keelhold
from .waiting import wait_until

HOSTS = ["replica0", "replica1", "replica2", "vault0", "vault1", "door0"]


def admin(*arguments, check=True):
    result = keelhold("admin", *arguments, "--json", check=check)
    answer = from_json(result.stdout)
    advice = result.stderr.startswith("If this is interrupted")
    assert (result.returncode != 0) == ("error" in answer) and result.stderr.count("\n") <= 1 + advice
    return answer


def make_key(file):
    return admin("make-key", file)["public_key"]


class People:
    """Three operators, and an office that has the clerk's, the console's and the gateways' keys."""

    def __init__(self, home, shape, office):
        self.operators = [home / f"operator{index}" / "key" for index in range(3)]
        gateways = [home / "gateways" / str(index) for index in range(shape.gateways)]
        self.plan = [f"accounts = {shape.accounts}", f"institutions = {shape.institutions}",
                     f"opening_balance = {shape.opening_balance}", "segment_bits = 8",
                     f"operator_keys = {[make_key(file) for file in self.operators]}",
                     f"gateway_keys = {[make_key(file) for file in gateways]}",
                     f"clerk_key = '{make_key(office / 'keys' / 'clerk')}'",
                     f"console_key = '{make_key(office / 'keys' / 'console')}'"]
        (office / "keys" / "gateways").write_bytes(b"".join(file.read_bytes() for file in gateways))

    def sign(self, motion, who=(2, 0)):
        """Each on a copy of its own, beside nothing but its key."""
        for index in who:
            copy = shutil.copy(motion, self.operators[index].parent)
            admin("sign", copy, "--key", self.operators[index])
            shutil.move(copy, motion)


class Machines:
    """One for each warden and each host of four seats. `parts` are their homes, as in a cluster's directory."""

    def __init__(self, home, request, form=None, hosts=HOSTS):
        """`form` makes an address of a machine's number."""
        self.home, self._request, self.running = home, request, {}
        self.parts, self.plan, self.addresses = [], [], {}
        self.on = {}  # the words that run a command on a machine, if it has a network of its own
        block = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
        for seat in range(4):
            parts = [f"wardens/seat{seat}"] + [f"hosts/seat{seat}-{host}" for host in hosts]
            keys = [make_key(self.dir(part) / part / ("key" if "hosts" in part else "key.new")) for part in parts]
            addresses = [(form or block + ".{}:9000").format(10 * seat + index + 1) for index in range(len(parts))]
            self.parts += parts
            self.addresses |= dict(zip(parts, addresses))
            self.plan += ["[[seat]]", f"warden = '{addresses[0]}'", f"warden_key = '{keys[0]}'"]
            for role in "replica", "vault", "door":
                own = [index for index, part in enumerate(parts) if f"-{role}" in part]
                self.plan += [f"{role}_hosts = {[addresses[index] for index in own]}", f"{role}_host_keys = {[keys[index] for index in own]}"]

    def dir(self, part):
        return self.home / part.split("/")[1]

    def add(self, part: str, address: str) -> None:
        """A machine that the plan need not name."""
        self.addresses[part] = address

    def unplug(self, part: str) -> None:
        """On loopback there is no cable to pull."""

    def write_plan(self, people):
        plan = self.home / "plan.toml"
        plan.write_text("\n".join([*people.plan, "doors = 1", "door_bays = 2", *self.plan]))
        return plan

    def start(self, origin):
        """Has each machine join, and starts everything."""
        for part in self.parts:
            join(origin, self.dir(part))
            self.running[part] = self.run(self.dir(part), part)

    def run(self, machine, part):
        command = "agent" if part.startswith("hosts") else "warden"
        with machine.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([*self.on.get(part, ()), KEELHOLD, command, "--config", machine / part / f"{command}.toml"],
                                       stderr=log)
        self._request.addfinalizer(lambda: (process.kill(), process.wait()))
        return process

    def stop(self):
        for process in self.running.values():
            process.kill()
        for process in self.running.values():
            process.wait()


def join(origin, machine):
    keelhold("join", "--from", origin, "--dir", machine, "--cluster", admin("show", origin / "founding.motion")["cluster"])


def wait_until_whole(cluster):
    wait_until("every seat is whole", lambda: all(seat["voting"] and seat["history_complete"] for seat in cluster.seats()))
