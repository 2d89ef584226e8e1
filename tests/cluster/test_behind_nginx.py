"""Three gateways stand behind nginx, which repeats requests by itself.

Every key pays once and keeps its answer, while they and the replicas fail.
"""

import http.client
import itertools
import json
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import PATIENCE_S, Process, Row, Shape, paused, wait_until
from harness.gateway import dated_key, exported, own_machine, payment, transfers_in
from storm.network import cut_off

# The test has a network of its own, so these are free.
FRONT = "127.0.0.10:8470"
ADDRESSES = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
NOBODY = "127.0.0.14"
NUMBERS = [0, 0, 4]
CALLERS = 8
RING = 2**18

NGINX = """
daemon off; master_process off; pid nginx.pid; error_log error.log;
events {}
http {
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    log_format attempts $upstream_status;
    access_log attempts.log attempts;
    upstream gateways { random; %s }
    server {
        listen %s;
        location / {
            proxy_pass http://gateways;
            proxy_set_header Host localhost;
            proxy_connect_timeout 500ms;
            proxy_read_timeout 1500ms;
            proxy_next_upstream error timeout http_503 non_idempotent;
        }
    }
}
"""


@contextmanager
def nginx(home):
    home.mkdir()
    (home / "nginx.conf").write_text(NGINX % (" ".join(f"server {address}:8470 max_fails=0;" for address in ADDRESSES), FRONT))
    with subprocess.Popen(["/usr/sbin/nginx", "-p", home, "-c", "nginx.conf", "-e", "error.log"]) as process:
        try:
            yield home / "attempts.log"
        finally:
            process.kill()


class Callers:
    """They follow the guide, and also repeat each other's keys, settled or not. Every payment has an amount of its own."""

    def __init__(self):
        self.ending = threading.Event()
        self.amounts = itertools.count(1)
        self.orders = []
        self.answers = {}

    def call(self, seed):
        chance = random.Random(seed)
        while not self.ending.is_set():
            # A payment to its own account is declined.
            payments = [payment(0, chance.choice([0, 1, 1, 2]), next(self.amounts)) for _ in range(chance.choice([1, 1, 1, 10]))]
            key = chance.choice([dated_key(), f"order-{payments[0]['amount']}"])
            order = ("/v1/batches", key, {"transfers": payments}) if payments[1:] else ("/v1/transfers", key, payments[0])
            self.orders.append(order)
            self.insist(*order)
            self.insist(*chance.choice([self.orders[-1], chance.choice(self.orders)]))

    def insist(self, path, key, body):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection(FRONT, timeout=PATIENCE_S)
            try:
                connection.request("POST", path, json.dumps(body), {"Idempotency-Key": key, "Content-Type": "application/json"})
                response = connection.getresponse()
                code, text = response.status, response.read()
            except (ConnectionError, http.client.HTTPException):
                code, text = 502, b""
            finally:
                connection.close()
            if code == 200:
                assert self.answers.setdefault(key, text) == text
                return
            assert code in (202, 502, 503, 504), text
            time.sleep(0.05)
        raise AssertionError(f"{key} never got an outcome")


def kill(gateway, meanwhile):
    gateway.kill()
    meanwhile()
    gateway.start()


def empty(gateway, meanwhile):
    kill(gateway, lambda: (shutil.rmtree(gateway.dir / "gateways"), meanwhile()))


def restore(gateway, meanwhile):
    with paused([Process.of(gateway.process.pid)]):
        copy = shutil.copytree(gateway.dir / "gateways", gateway.dir / "copy")
    meanwhile()
    empty(gateway, lambda: copy.rename(gateway.dir / "gateways"))


def freeze(gateway, meanwhile):
    """It comes back with old memory, and with requests that nginx has since sent elsewhere."""
    with paused([Process.of(gateway.process.pid)]):
        meanwhile()


def cut_from_the_cluster(gateway, meanwhile):
    with cut_off([NOBODY], lambda: [gateway.process]):
        meanwhile()


def cut_from_everybody(gateway, meanwhile):
    with cut_off([gateway.host], lambda: [gateway.process]):
        meanwhile()


def turn_the_ring_over(cluster):
    """Another member makes so many calls that the ledger forgets every key so far. Then only the gateways' caches know them."""
    cluster.start([Row(turn * 100, 3 + 4 * (turn % 3), "transfer", 3, 7, 1) for turn in range(RING + 1000)]).wait()


@pytest.mark.parametrize("rounds", [1, pytest.param(5, marks=pytest.mark.soak)])
def test_every_key_pays_once_and_keeps_its_answer(network, new_cluster, new_gateway, rounds):
    cluster = new_cluster(shape=Shape(opening_balance=10**15), segment_bits=8 if rounds == 1 else 14)
    gateways = []
    for address, number in zip(ADDRESSES, NUMBERS, strict=True):
        home = own_machine(cluster, address, number)
        gateways.append(new_gateway(cluster, "--gateway", number, "--key", home / "key", "--books", 0, "--timeout", 3,
                                    "--listen", f"{address}:8470", directory=home))
    callers, chance = Callers(), random.Random(0)

    def let_keys_settle():
        target = len(callers.answers) + chance.randrange(20, 40)
        wait_until("keys settle", lambda: len(callers.answers) >= target or any(job.done() for job in jobs), interval_s=0.01)

    def trouble_the_replicas():
        for seat in itertools.cycle(range(4)):
            cluster.replica(cluster.leader()).kill()
            cluster.wait_until_whole()
            cluster.rebuild(seat)
            if callers.ending.wait(2):
                return

    with nginx(cluster.home / "nginx") as attempts, ThreadPoolExecutor(CALLERS + 1) as pool:
        jobs = [pool.submit(callers.call, seed) for seed in range(CALLERS)] + [pool.submit(trouble_the_replicas)]
        try:
            for turn in range(rounds):
                if turn % 2 == 1:
                    wait_until("each has saved keys", lambda: all(any((one.dir / "gateways" / "keys").iterdir()) for one in gateways))
                    restore(gateways[0], lambda: freeze(chance.choice(gateways[1:]), lambda: turn_the_ring_over(cluster)))
                for fault in kill, empty, restore, freeze, cut_from_the_cluster, cut_from_everybody:
                    first, second = chance.sample(gateways, 2)
                    let_keys_settle()
                    fault(first, lambda second=second: (let_keys_settle(), chance.choice([kill, empty])(second, let_keys_settle)))
        finally:
            callers.ending.set()
        for job in jobs:
            job.result()
        list(pool.map(lambda order: callers.insist(*order), callers.orders))

    assert any(line.endswith(", 200") for line in attempts.read_text().splitlines()), "nginx never repeated a request"
    told = []
    for _, key, body in callers.orders:
        for sent, answer in zip(transfers_in(body), transfers_in(json.loads(callers.answers[key])), strict=True):
            assert answer.items() >= sent.items()
            told.append([answer["position"], "0", answer["id"], *sent.values(), answer.get("reason", "ok")])
    print(f"{len(callers.orders)} keys, {len(told)} transfers, {attempts.read_text().count(',')} repeats by nginx")
    assert sorted(row for row in exported(cluster) if row[3] == "0") == sorted(told)
