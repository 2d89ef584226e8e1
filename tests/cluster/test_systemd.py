"""Installs the package in a clean Debian 12, boots that, and follows docs/operator/installing.md.

It needs root and Debian's mirror. The container has its own network, and all the machines share it.
"""

import json
import os
import shutil
import subprocess

import pytest

from harness import PATIENCE_S, wait_until
from harness.package import build_package
from harness.processes import families
from harness.programs import run

pytestmark = [pytest.mark.soak, pytest.mark.skipif(os.geteuid() != 0, reason="booting a container needs root")]

DIR = "--dir /var/lib/keelhold"
BOOTSTRAP_S = 1200


class Machine:
    def __init__(self, root, log):
        self._container = subprocess.Popen(
            ["systemd-nspawn", "--boot", "--directory", root, "--private-network", "--register=no", "--keep-unit",
             "--system-call-filter=pidfd_getfd"],  # which a real machine has, and the container would refuse
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, "SYSTEMD_NSPAWN_UNIFIED_HIERARCHY": "1"})

    def await_boot(self):
        def init():
            assert self._container.poll() is None, "the container did not boot"
            return [process for process in families([self._container.pid]) if process.program() in ("init", "systemd")]

        self._init = wait_until("systemd runs", init)[0]
        wait_until("it has booted", lambda: self.run("systemctl is-system-running", False).strip() in ("running", "degraded"))

    def run(self, command, check=True):
        return run("nsenter", ["--target", self._init.pid, "--all", "sh", "-ec", command], check).stdout

    def seats(self):
        return json.loads(self.run(f"keelhold status {DIR} --json"))["seats"]

    def halt(self):
        self._container.terminate()
        self._container.wait(PATIENCE_S)


@pytest.fixture
def machine(scratch, request):
    root = scratch / "root"
    run("debootstrap", ["--variant=minbase", "--include=systemd,bubblewrap,lld-19,curl", "bookworm", root], True, BOOTSTRAP_S)
    shutil.copy(build_package(scratch), root / "keelhold.deb")
    with (scratch / "boot.log").open("w") as log:
        booted = Machine(root, log)
    request.addfinalizer(booted.halt)
    booted.await_boot()
    return booted


def test_the_hardened_units_carry_a_cluster(machine):
    machine.run("dpkg --install /keelhold.deb")
    machine.run(r"sed 's/10\.0\./127.1./g; s/2_000_000/1000/; s/6_000/40/' /usr/share/keelhold/cluster.toml > /plan.toml")
    machine.run(f"""keelhold deploy --plan /plan.toml {DIR}
        for host in $(ls /var/lib/keelhold/hosts); do
          keelhold provision {DIR} --host $host
          systemctl enable --now keelhold-agent@$host
        done
        for seat in $(ls /var/lib/keelhold/wardens); do systemctl enable --now keelhold-warden@$seat; done
        systemctl enable --now keelhold-console""")

    def is_whole():
        return all(seat["voting"] and seat["history_complete"] and not seat["alarms"] for seat in machine.seats())

    wait_until("every seat is whole, and none lacks its sandbox", is_whole)
    machine.run(f"keelhold transfer {DIR} 0 1 5")
    for rebuilds in (1, 2, 3):
        machine.run(f"keelhold rebuild {DIR} --seat 1")
        wait_until("the seat has run each variant", lambda: machine.seats()[1]["rebuilds"] == rebuilds and is_whole())
    wait_until("the old disk is wiped", lambda: not machine.seats()[1]["kept"])

    seat = machine.seats()[1]
    in_sandbox = machine.run(f"cd /proc/{seat['pid']}/root/var/lib/keelhold; ls -d * hosts/*/* images/*/*").split()
    assert [path.split("/")[-1] for path in sorted(in_sandbox)] == ["genesis", "hosts", "disks", "images", "keelhold-replica"]
    assert "Permission denied" in machine.run(
        "setpriv --reuid keelhold-agent cat /var/lib/keelhold/wardens/seat1/key 2>&1", check=False)
    wait_until("the console has the replica's memory",
               lambda: f'process="replica",host="{seat["host"]}"' in machine.run("curl -sf 127.0.0.1:7800/metrics"))
    log = machine.run(f"journalctl --output=cat _SYSTEMD_UNIT=keelhold-agent@{seat['host']}.service")
    assert {json.loads(line)["process"] for line in log.splitlines()} == {"agent", "replica"}

    machine.run("systemctl kill --signal=KILL 'keelhold-*'")
    assert json.loads(machine.run(f"keelhold balance {DIR} 1 --timeout {PATIENCE_S} --json"))["balance"] == "1000005"

    machine.run("keelhold admin make-key /var/lib/keelhold-gateway/40/key > /public-key")
    machine.run(f"""keelhold admin admit-gateway {DIR} --gateway 40 --institution 0 --public-key $(cat /public-key)
        cp /var/lib/keelhold/genesis /var/lib/keelhold-gateway/40
        systemctl enable --now keelhold-gateway@40""")
    pay = """curl -sSf --retry 9 --retry-all-errors 127.0.0.1:8470/v1/transfers -H 'Idempotency-Key: k' -H 'Keelhold-Gateway: 40' \
        --json '{"debit": "0", "credit": "2", "amount": "7"}'"""
    paid = machine.run(pay)
    machine.run("systemctl kill --signal=KILL keelhold-gateway@40")
    assert json.loads(paid)["status"] == "settled" and machine.run(pay) == paid

    machine.run("dpkg --purge keelhold; test -f /var/lib/keelhold/wardens/seat0/state")
    assert not machine.run("systemctl list-units --state=running --no-legend 'keelhold-*'")
