"""Whatever happens to the HTTP gateway or the cluster, a key pays once, and no answer is taken back."""

import http.client
import itertools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE_S, Shape, paused, wait_until
from harness.gateway import exported, payment

CLIENTS = 12
KILLS = 15


class Shoppers:
    """Clients that retry each key until its outcome is final. Every payment has an amount of its own."""

    def __init__(self, gateway):
        self.gateway = gateway
        self.ending = threading.Event()
        self.paid = {}
        self.lock = threading.Lock()
        # After a request was cut off: whether it had paid.
        self.was_saved = Counter()

    def shop(self, client):
        """Clients come in pairs that send the very same requests, so that a key also races with itself."""
        for turn in itertools.count():
            if self.ending.is_set():
                return
            first = 1 + (turn * CLIENTS + client // 2) * 10
            amounts = range(first, first + (10 if turn % 4 == 0 else 1))
            answers = self.insist(f"order-{first}", [payment(0, 1, amount) for amount in amounts])
            with self.lock:
                for amount, answer in zip(amounts, answers, strict=True):
                    assert answer["status"] == "settled"
                    assert self.paid.setdefault(amount, answer) == answer

    def insist(self, key, payments):
        request = ("/v1/batches", key, {"transfers": payments}) if payments[1:] else ("/v1/transfers", key, payments[0])
        was_cut_off, deadline = False, time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                reply = self.gateway.post(*request)
            except ConnectionRefusedError:
                time.sleep(0.01)
                continue
            except (ConnectionError, http.client.HTTPException):
                was_cut_off = True
                continue
            assert reply.code in (200, 202, 503)
            if reply.code == 200:
                with self.lock:
                    self.was_saved["Idempotent-Replayed" in reply.headers] += was_cut_off
                return reply.body.get("transfers", [reply.body])
        raise AssertionError(f"{key} never got an outcome")


def test_killed_again_and_again_under_load_it_pays_each_key_exactly_once(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10**15))
    gateway = new_gateway(cluster)
    shoppers, chance = Shoppers(gateway), random.Random(0)
    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(shoppers.shop, client) for client in range(CLIENTS)]
        try:
            for _ in range(KILLS):
                target = len(shoppers.paid) + chance.randrange(20, 100)
                wait_until("payments settle", lambda: len(shoppers.paid) >= target or any(c.done() for c in clients),
                           interval_s=0.003)
                gateway.kill()
                gateway.start()
        finally:
            shoppers.ending.set()
    for client in clients:
        client.result()

    assert shoppers.was_saved[True] > 0, "no kill came between a key's payment and its answer"
    told = [[answer["position"], "0", answer["id"], "0", "1", str(amount), "ok"] for amount, answer in shoppers.paid.items()]
    assert sorted(exported(cluster)) == sorted(told)
    assert gateway.balance(0) == 10**15 - sum(shoppers.paid)


def test_an_unknown_outcome_is_never_a_failure_not_even_after_a_crash(cluster, new_gateway):
    gateway = new_gateway(cluster, "--timeout", 1)
    batch = {"transfers": [payment(0, 1, 20), payment(0, 1, 30)]}

    def ask_all():
        return [gateway.pay("one", 0, 1, 10), gateway.post("/v1/batches", "many", batch), gateway.get("/v1/transfers/1")]

    wait_until("it has heard from the cluster", lambda: gateway.get("/v1/health").code == 200)
    with paused(cluster.seat_processes(0, 1)):
        assert [reply.code for reply in ask_all()] == [202] * 3
        assert gateway.get("/v1/accounts/0/balance").code == 503
        gateway.kill()
        gateway.start()
        assert [reply.code for reply in ask_all()] == [503, 503, 202]
        assert gateway.pay("never-retried", 0, 1, 500).code == 503

    wait_until("the keys get their verdicts", lambda: all(reply.code == 200 for reply in ask_all()))
    assert sorted(row[5:] for row in exported(cluster)) == [["10", "ok"], ["20", "ok"], ["30", "ok"]]


def test_in_a_stall_it_takes_262144_payments_and_refuses_the_next_without_using_up_its_key(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10**6), segment_bits=16)
    gateway = new_gateway(cluster, "--timeout", PATIENCE_S)
    files = [(f"file-{index}", {"transfers": [payment(0, 1, 1)] * (1000 if index else 144)}) for index in range(263)]

    def send(key, body):
        return gateway.send("POST", "/v1/batches", json.dumps(body), {"Content-Type": "application/json", "Idempotency-Key": key}).code

    wait_until("it has heard from the cluster", lambda: gateway.get("/v1/health").code == 200)
    with ThreadPoolExecutor(len(files)) as pool, paused(cluster.seat_processes(0, 1)):
        calls = [pool.submit(send, *file) for file in files]
        wait_until("all wait", lambda: "keelhold_gateway_unsettled 262144\n" in gateway.get("/metrics").body)
        refused = gateway.pay("one-too-many", 0, 1, 7)
        assert refused.code == 503 and "Too many transfers are waiting" in refused.body["detail"]

    assert [call.result() for call in calls] == [200] * len(files)
    paid = gateway.insist("/v1/transfers", "one-too-many", payment(0, 1, 7))
    assert paid.body["status"] == "settled" and paid.body["id"] == "262145"
