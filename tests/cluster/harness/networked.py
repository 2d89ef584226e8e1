"""A deployment with a network namespace for each machine."""

import subprocess
from pathlib import Path

import pytest

from .machines import HOSTS, Machines


def ip(script: str, on: tuple[str, ...] = ()) -> None:
    subprocess.run([*on, "ip", "-batch", "-"], input=script, text=True, check=True)


class NetworkedMachines(Machines):
    """For a network of the test's own."""

    def __init__(self, home: Path, request: pytest.FixtureRequest, hosts: list[str] = HOSTS) -> None:
        super().__init__(home, request, "10.9.0.{}:9000", hosts)
        ip("link add switch up type bridge\naddress add 10.9.0.200/24 dev switch")
        for part, address in list(self.addresses.items()):
            self.add(part, address)

    def add(self, part: str, address: str) -> None:
        super().add(part, address)
        self.on[part] = self._plug_in(address.partition(":")[0])

    def unplug(self, part: str) -> None:
        """Its address then swallows connections."""
        ip("link set eth0 down", self.on[part])

    def _plug_in(self, address: str) -> tuple[str, ...]:
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._request.addfinalizer(holder.communicate)
        holder.stdout.readline()
        ip(f"link add v{holder.pid} up master switch type veth peer name eth0 netns {holder.pid}")
        on = "nsenter", "--net", "--target", str(holder.pid)
        ip(f"link set lo up\naddress add {address}/24 dev eth0\nlink set eth0 up", on)
        return on
