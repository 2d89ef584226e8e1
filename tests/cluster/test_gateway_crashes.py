"""Whatever happens to the HTTP gateway or the cluster, a key pays once, and no answer is taken back."""

import csv
import http.client
import itertools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE_S, Row, Shape, paused, wait_until
from harness.gateway import payment
from harness.programs import KEELHOLD, run

CLIENTS = 12
KILLS = 15


def journal(cluster):
    cluster.run("audit", "--export", cluster.home / "export")
    return list(csv.reader((cluster.home / "export").read_text().splitlines()))


class Shoppers:
    """Clients that retry each key until its outcome is final. Every payment has an amount of its own."""

    def __init__(self, gateway):
        self.gateway = gateway
        self.ending = threading.Event()
        self.paid = {}
        self.lock = threading.Lock()
        # After a request was cut off: whether the gateway had saved its key.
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

    assert shoppers.was_saved[True] > 0, "no kill came between a key's commit and its answer"
    told = [[answer["position"], "0", answer["id"], "0", "1", str(amount), "ok"] for amount, answer in shoppers.paid.items()]
    assert sorted(journal(cluster)) == sorted(told)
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
        assert [reply.code for reply in ask_all()] == [202] * 3
        assert gateway.pay("never-retried", 0, 1, 500).code == 503

    # Nobody asks, and yet they settle.
    wait_until("all three settle", lambda: gateway.get("/v1/accounts/0/balance").body.get("balance") == "940")
    wait_until("the keys get their verdicts", lambda: all(reply.code == 200 for reply in ask_all()))
    assert [row[5:] for row in journal(cluster)] == [["10", "ok"], ["20", "ok"], ["30", "ok"]]


def test_other_programs_that_act_as_the_gateway_meanwhile_cannot_confuse_a_key(cluster, new_gateway):
    gateway = new_gateway(cluster, "--timeout", 1)

    def leave_unsent(key, amount):
        wait_until("it has heard from the cluster", lambda: gateway.get("/v1/health").code == 200)
        cluster.down()
        assert gateway.pay(key, 0, 1, amount).code == 202
        gateway.kill()
        cluster.up()

    def outcome(key, amount):
        gateway.start()
        return wait_until("the outcome is final", lambda: (reply := gateway.pay(key, 0, 1, amount)).code == 200 and reply.body)

    leave_unsent("before-transfer", 10)
    by_hand = cluster.json("transfer", 0, 1, 10, "--gateway", 0, "--timeout", PATIENCE_S)
    settled = outcome("before-transfer", 10)
    assert settled["status"] == "settled" and int(settled["id"]) != by_hand["id"]

    leave_unsent("before-bench", 7)
    cluster.ask([Row(0, 0, "transfer", 0, 1, 100)])
    gateway.start()
    wait_until("it is held back", lambda: gateway.pay("before-bench", 0, 1, 7).body.get("status") == "held")
    assert sorted(int(row[5]) for row in journal(cluster)) == [10, 10, 100]


def test_in_a_stall_it_takes_100000_payments_and_refuses_the_next_without_using_up_its_key(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10**6), segment_bits=16)
    gateway = new_gateway(cluster, "--timeout", 1)
    files = [(f"file-{index}", {"transfers": [payment(0, 1, 1)] * (1000 if index else 999)}) for index in range(100)]

    wait_until("it has heard from the cluster", lambda: gateway.get("/v1/health").code == 200)
    with paused(cluster.seat_processes(0, 1)):
        def send(key, body):
            return gateway.send("POST", "/v1/batches", json.dumps(body),
                                {"Content-Type": "application/json", "Idempotency-Key": key}).code

        with ThreadPoolExecutor(25) as pool:
            assert list(pool.map(lambda file: send(*file), files)) == [202] * len(files)
        assert gateway.pay("the-last", 0, 1, 1).code == 202
        refused = gateway.pay("one-too-many", 0, 1, 7)
        assert refused.code == 503 and "100000 transfers are waiting" in refused.body["detail"]
        assert gateway.pay("the-last", 0, 1, 1).code == 202

    wait_until("all settle", lambda: gateway.get("/v1/accounts/0/balance").body.get("balance") == "900000")
    paid = wait_until("the refused key pays", lambda: (reply := gateway.pay("one-too-many", 0, 1, 7)).code == 200 and reply)
    assert paid.body["status"] == "settled" and paid.body["id"] == "100001"


def test_transfer_does_not_repeat_what_a_killed_run_left_in_the_outbox(cluster):
    """W92. One thread syncs the log of the outbox for its header, for the session, and then for the payment."""
    def spent():
        return cluster.shape.opening_balance - cluster.json("balance", 0, "--timeout", PATIENCE_S)["balance"]

    def kill_at(file, sync, *arguments):
        killed = run("strace", ["-f", "-o", "/dev/null", "-P", cluster.dir / "gateways" / file, "-e", f"inject=fdatasync:signal=KILL:when={sync}",
                                KEELHOLD, "transfer", "--dir", cluster.dir, *arguments, *flags], False)
        assert killed.returncode != 0
        return killed.stdout

    flags = ["--gateway", 0, "--timeout", PATIENCE_S]
    cluster.run("transfer", 0, 1, 5, *flags)
    assert not kill_at("outbox-0.sqlite-wal", 3, 0, 1, 70) and spent() == 5
    with paused(cluster.seat_processes(0, 1)):
        said = cluster.json("transfer", 0, 1, 70, "--gateway", 0, "--timeout", 0.5, check=False)
    assert said["earlier"]["outcome"] == "unknown"
    said = cluster.run("transfer", 0, 1, 70, *flags, check=False)
    assert spent() == 75
    assert said.returncode != 0 and "nothing new was sent" in said.stderr and "id 2, which is ok" in said.stderr
    cluster.run("transfer", 0, 1, 70, *flags)
    assert spent() == 145
    # The file itself is synced once as it opens, and again as it closes. By then the payment is forgotten.
    assert json.loads(kill_at("outbox-0.sqlite", 2, 0, 1, 1, "--json") or "{}").get("outcome") == "ok"
