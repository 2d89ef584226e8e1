"""Open bugs of a gateway's jobs and its index. Each mark names an entry of journal/bugs."""

import http.client
import os
import re
import resource
import shutil
import socket
import subprocess
from contextlib import ExitStack, closing, suppress

import pytest
from harness import KEELHOLD, PATIENCE_S, keelhold, wait_until
from harness.gateway import dated_key, own_machine, payment, said
from harness.known_bug import expect, known_bug
from harness.machines import admin, make_key
from test_nacha import bank  # noqa: F401
from test_open_bugs_of_files import DRY_RUN, NACHA, payroll

pytestmark = pytest.mark.soak


def move_every_door(cluster, request):
    """As docs/operator/moving.md says. Returns the flags that name seat 0's new door."""
    for seat in reversed(range(4)):
        home, text = cluster.dir / f"hosts/seat{seat}-door2", (cluster.dir / f"hosts/seat{seat}-door0/agent.toml").read_text()
        address, block, port = re.search(r'(?m)^listen = "(([\d.]+)\.\d+:(\d+))"', text).groups()
        key, host = make_key(home / "key"), f"{block}.{100 + seat}"
        (home / "agent.toml").write_text(text.replace("door0", "door2").replace(address, f"{host}:{port}").replace("bays = 1", "bays = 2"))
        agent = subprocess.Popen([KEELHOLD, "agent", "--config", home / "agent.toml"], stderr=subprocess.DEVNULL)
        request.addfinalizer(lambda agent=agent: (agent.kill(), agent.wait()))
        with (cluster.dir / f"wardens/seat{seat}/warden.toml").open("a") as file:
            file.write(f'\n[[host]]\nname = "{home.name}"\nrole = "door"\nagent = "{host}:{port}"\nkey = "{key}"\nbays = 2\n')
        (warden := cluster.warden(seat)).kill()
        wait_until("the warden is back", lambda seat=seat, warden=warden: cluster.warden(seat) != warden)
    admin("set-addresses", "--dir", cluster.dir, *(f"--without=seat{seat}-door{door}" for seat in range(4) for door in (0, 1)))
    wait_until("every door has moved", lambda: all(
        [door["host"] for door in seat["doors"]] == [f"seat{seat['seat']}-door2"] for seat in cluster.seats()))
    return [f"--door={host}:{int(port) + step}" for step in range(1, 6)]


@known_bug("G2823")
def test_a_running_gateway_takes_files_after_the_doors_have_moved(bank, new_gateway, request):  # noqa: F811
    machine = own_machine(bank, "member")
    shutil.copytree(bank.dir / "envelope-keys", machine / "envelope-keys")
    gateway = new_gateway(bank, "--gateway", 0, "--key", machine / "key", directory=machine)
    assert gateway.insist(DRY_RUN, None, payroll(1), NACHA).code == 200
    move_every_door(bank, request)
    assert said(gateway.insist("/v1/transfers", dated_key(), payment(4, 5, 1))) == "settled"
    expect((reply := gateway.send("POST", DRY_RUN, payroll(1), NACHA)).code == 200, str(reply.body))


@known_bug("G2823")
def test_the_commands_of_an_index_keep_the_list_of_addresses(cluster, request):
    machine = own_machine(cluster, "office")
    (machine / "gateways").mkdir(0o700)
    accounts = ["accounts", "--dir", machine, "--gateway", 0, "--key", machine / "key", "--timeout", 30]
    keelhold(*accounts, *move_every_door(cluster, request))
    expect((again := keelhold(*accounts, check=False)).returncode == 0, again.stderr)


@known_bug("C2824")
def test_a_file_does_not_end_a_gateway_that_is_short_of_descriptors(bank, new_gateway):  # noqa: F811
    def send():
        caller.request("POST", DRY_RUN, payroll(1), NACHA)
        response = caller.getresponse()
        response.read()
        return response.status

    gateway, limit = new_gateway(bank), 512
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
    with ExitStack() as opened:
        caller = opened.enter_context(closing(
            http.client.HTTPConnection(gateway.host, gateway.port, timeout=PATIENCE_S, source_address=("127.0.0.2", 0))))
        wait_until("it takes a file", lambda: send() == 200)
        for _ in range(limit + 100):
            opened.enter_context(socket.create_connection((gateway.host, gateway.port)))
        wait_until("it has no descriptor left", lambda: len(os.listdir(f"/proc/{gateway.process.pid}/fd")) >= limit)
        with suppress(ConnectionError):
            send()
    with suppress(subprocess.TimeoutExpired):
        gateway.process.wait(10)
    expect(gateway.process.returncode is None, f"it ended with {gateway.process.returncode}")
