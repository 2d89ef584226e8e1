"""Each kind of order is killed at each of its steps. Whoever follows its last message has it carried out once."""

import itertools
import re
import signal
import subprocess

import pytest
from harness import KEELHOLD, PATIENCE_S, keelhold
from harness.listings import ROUTING
from harness.machines import admin, make_key
from harness.programs import from_json


class Office:
    """Each of `orders` prepares the ledger for one more order of its kind, and returns that command."""

    def __init__(self, cluster):
        self.cluster, self.count = cluster, itertools.count(1)
        self.windows = itertools.count(1)
        fund, defund = (lambda *more, verb=verb: [verb, "--account", 1, "--amount", 1, *more] for verb in ("fund", "defund"))
        self.orders = {
            "raise-version": lambda: ["raise-version", "--to", 4],
            "fund": fund,
            "fund --institution": lambda: fund("--institution", 1),
            "fund --reference": lambda: fund("--institution", 1, "--reference", "RTGS 17"),
            "defund": defund,
            "defund --institution": lambda: defund("--institution", 1),
            "open-accounts": lambda: ["open-accounts", "--institution", 1, "--count", 1],
            "add-member": lambda: ["add-member", "--institution", 100 + next(self.count)],
            "set-limits": lambda: ["set-limits", "--institution", 1, "--max-holds", 5],
            "set-time": lambda: ["set-time"],
            "set-time --not-before": lambda: ["set-time", "--not-before", "2020-01-01T00:00:00Z"],
            "set-member": lambda: ["set-member", "--institution", 0, "--name", "A", "--routing", ROUTING[0], "--inbox", 0,
                                   "--envelope-key", self.key()],
            "admit-gateway": lambda: self.admission(0),
            "admit-gateway --stop": lambda: self.admission(0, "--stop", "none"),
            "admit-gateway --rights": lambda: self.admission(1, "--rights", "read"),
            "admit-gateway after a stop": lambda: self.after(["revoke-gateway", "--gateway", 2], self.admission(2)),
            "revoke-gateway --serial": lambda: ["revoke-gateway", "--gateway", 3, "--serial", self.next_serial()],
            "resume-member": lambda: self.after(["suspend-member", "--institution", 2], ["resume-member", "--institution", 2]),
            "settle-window": self.settlement,
            "withdraw": lambda: ["withdraw", self.proposed("set-time")],
            "withdraw a stop order": lambda: ["withdraw", self.proposed("suspend-member", "--institution", 3)],
        }

    def admin(self, *words):
        return admin(*words, "--dir", self.cluster.dir)

    def key(self):
        return make_key(self.cluster.home / f"key-{next(self.count)}")

    def proposed(self, *words):
        self.admin(*words, "--propose", motion := self.cluster.home / f"{next(self.count)}.motion")
        return motion

    def after(self, preparation, order):
        self.admin(*preparation)
        return order

    def admission(self, gateway, *more):
        return ["admit-gateway", "--gateway", gateway, "--institution", gateway, "--public-key", self.key(), *more]

    def settlement(self):
        window = next(self.windows)
        return self.after(["close-window", "--window", window], ["settle-window", "--window", window, "--reference", "CB"])

    def next_serial(self):
        said = self.admin("set-time", "--propose", self.cluster.home / f"{next(self.count)}.motion")
        return int(re.search(r"order number (\d+)", " ".join(said["text"]))[1])

    def run_until(self, step, words):
        """Kills it as it sends for the `step`th time. Returns the command that it has advised, and whether it was killed."""
        done = subprocess.run(
            ["strace", "-qq", "-o", "/dev/null", "-e", "trace=sendto", "-e", f"inject=sendto:signal=KILL:when={step}",
             KEELHOLD, "admin", *map(str, words), "--dir", self.cluster.dir, "--json"],
            capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        assert done.returncode in (0, -signal.SIGKILL), (words, done.stderr)
        advice = "".join(re.findall(r"ask again by (.*)\.\n", done.stderr)[-1:])
        if file := re.fullmatch(r"giving (.*) to `keelhold admin submit`", advice):
            return ["submit", file[1]], done.returncode != 0
        assert advice in ("", "running this again") or advice.startswith("adding ")
        return words + (advice.split()[1:] if advice.startswith("adding ") else []), done.returncode != 0

    def interrupt_at_each_step(self, steps, order, number):
        """The last run is not killed, but only its advice is read. So is the run that follows each one's advice."""
        for step in steps:
            words = order()
            before = number()
            advised, was_killed = self.run_until(step, words)
            advised, _ = self.run_until(step, advised)
            said = from_json(keelhold("admin", *advised, "--dir", self.cluster.dir, "--json").stdout)
            assert said["outcome"] in ("ok", "already", "withdrawn") and number() == before + 1, (step, advised, said)
            if not was_killed:
                assert step > 1, "nothing was killed"
                return


STRIDES = [4, pytest.param(1, marks=pytest.mark.soak)]


@pytest.mark.parametrize("stride", STRIDES)
def test_a_numbered_order_is_carried_out_once(new_cluster, stride):
    office = Office(new_cluster(version=3))
    office.cluster.wait_until_whole()
    for index, order in enumerate(office.orders.values()):
        office.interrupt_at_each_step(itertools.count(1 + index % stride, stride), order, office.next_serial)


@pytest.mark.parametrize("stride", STRIDES)
def test_a_delegation_is_carried_out_once_and_noted(cluster, stride):
    office = Office(cluster)

    def number():
        shown = office.admin("show-officers")["delegation"]
        assert (cluster.dir / "delegation").exists() == (shown > 0)
        return shown

    office.interrupt_at_each_step(itertools.count(1, stride), lambda: ["delegate", "--officer", office.key(), "--threshold", 1], number)


def test_an_order_that_is_not_carried_out_has_an_outcome(cluster):
    def outcome(*words):
        return admin("set-limits", "--institution", 0, *words, "--dir", cluster.dir, check=False)["outcome"]

    assert outcome("--max-holds", 1) == "ok"
    assert outcome("--max-holds", 2, "--serial", 1) == "serial_taken"
    assert outcome("--max-holds", 2, "--serial", 3) == "too_early"
    assert outcome("--max-holds", 2, "--key", cluster.dir / "keys" / "operator-0") == "not_sent"
