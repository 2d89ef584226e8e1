#!/usr/bin/python3
"""Times a member's index on a fresh cluster of four seats. Prints one JSON object for each case.

Member 0 makes --events payments, each with its own end-to-end id, a third of them from one account. Every answer is checked.
"""

import argparse
import json
import random
import re
import statistics
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from http_trial import PROGRAMS, SHAPE, ask, cpu_seconds, gateway, run

KEELHOLD = PROGRAMS / "keelhold"
BATCH = 500
OPENING = 10**12
MEMBERS = 40


def text_of(request: str | urllib.request.Request) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return str(response.read().decode())


def payment(number: int) -> tuple[int, int, int]:
    """Its debit account, credit account and amount."""
    mixed = number * 0x9e3779b97f4a7c15 >> 20
    return mixed % 50_000 * MEMBERS if number % 3 else 0, (mixed >> 16) % 50_000 * MEMBERS + 1 + number % 39, 1 + (mixed >> 32) % 100_000


def pay(url: str, numbers: range) -> None:
    def batch(first: int) -> None:
        rows = ",".join('{"debit":"%d","credit":"%d","amount":"%d","end_to_end_id":"E%d"}' % (*payment(number), number)
                        for number in range(first, first + BATCH))
        request = urllib.request.Request(f"{url}/v1/batches", f'{{"transfers":[{rows}]}}'.encode(),
                                         {"Idempotency-Key": f"batch-{first}", "Content-Type": "application/json"})
        while '"unknown"' in (answer := text_of(request)):
            pass
        assert answer.count('"settled"') == BATCH, answer[:500]

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(batch, numbers[::BATCH]))


def timed(count: int, step: Callable[[], None]) -> dict[str, float]:
    waits = []
    for _ in range(count):
        began = time.monotonic()
        step()
        waits.append((time.monotonic() - began) * 1000)
    waits.sort()
    return {"p50_ms": round(statistics.median(waits), 1), "p99_ms": round(waits[count * 99 // 100], 1), "max_ms": round(waits[-1], 1)}


def take_in(pid: int, url: str, events: int, began: float, index: Path) -> dict[str, Any]:
    while int(re.findall(r"^keelhold_gateway_indexed_events (\d+)", text_of(f"{url}/metrics"), re.M)[0]) < events:
        time.sleep(0.1)
    return {"events": events, "events_a_second": round(events / (time.monotonic() - began)),
            "cpu_us_an_event": round(cpu_seconds(pid) * 1e6 / events, 1),
            "bytes_an_event": round(sum(file.stat().st_size for file in index.iterdir()) / events, 1)}


def questions(cluster: Path, url: str, events: int, halfway: str, count: int) -> dict[str, Any]:
    closing = OPENING - sum(amount for debit, _, amount in map(payment, range(events // 2)) if debit == 0)

    def find(by_command: bool = False) -> None:
        number = random.randrange(events)
        [hit] = (run(KEELHOLD, "find", "--dir", cluster, "--gateway", "0", "--json", "--end-to-end-id", f"E{number}") if by_command
                 else ask(f"{url}/v1/entries?end_to_end_id=E{number}"))["entries"]
        assert tuple(int(hit[name]) for name in ("debit", "credit", "amount")) == payment(number)

    def past_balance() -> None:
        assert int(ask(f"{url}/v1/accounts/0/balance?at={halfway}")["balance"]) == closing

    def statement(account: int, limit: int) -> None:
        page = ask(f"{url}/v1/accounts/{account}/statement?to={halfway}&limit={limit}")
        assert int(page["opening_balance"]) == OPENING == int(page["closing_balance"]) + int(page["debits"]["sum"])

    def export(*flags: str) -> int:
        began = time.monotonic()
        said = run(KEELHOLD, "export", "--dir", cluster, "--account", "0", "--json", "--output", cluster.parent / "statement", *flags)
        return round(int(said["debits"]["count"]) / (time.monotonic() - began))

    return {"find": timed(count, find), "find by command": timed(count // 10, lambda: find(True)),
            "past balance of the busy account": timed(count // 10, past_balance),
            "1,000 lines of the busy account": timed(count // 10, lambda: statement(0, 1000)),
            "statement of a quiet account": timed(count // 10, lambda: statement(random.randrange(1, 50_000) * MEMBERS, 100)),
            "lines a second": {"csv": export("--window", "1"),
                               "camt.053": export("--window", "1", "--format", "camt.053", "--currency", "USD")}}


def transfers(url: str, rate: int) -> dict[str, float]:
    paid = run(PROGRAMS / "keelhold-http-load", "--port", url.rsplit(":", 1)[1], *SHAPE, "--rate", str(rate), "--connections", "256",
               "--seconds", "3")["paid"]
    assert paid["wrong"] == 0, paid
    return {name: paid[name] for name in ("p50_ms", "p99_ms")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=10_000_000, help="a multiple of 50,000")
    parser.add_argument("--count", type=int, default=300, help="of searches, one at a time")
    parser.add_argument("--rate", type=int, default=3000, help="of the transfers that are timed with and without an index")
    options = parser.parse_args()
    events = options.events
    with tempfile.TemporaryDirectory(prefix="keelhold-searches-") as home:
        cluster = Path(home) / "cluster"
        index = cluster / "gateways" / "index"
        try:
            run(KEELHOLD, "up", "--dir", cluster, "--detach", "--json", *SHAPE, "--gateways", "40", "--opening-balance", str(OPENING))
            with gateway(KEELHOLD, cluster) as (_, plain):
                pay(plain, range(events // 50))
                run(KEELHOLD, "admin", "close-window", "--dir", cluster, "--window", "1", "--json")
                pay(plain, range(events // 50, events // 2))
                time.sleep(1)
                halfway = f"{datetime.now(UTC):%FT%T.%f}Z"
                time.sleep(1)
                pay(plain, range(events // 2, events))
                began = time.monotonic()
                with gateway(KEELHOLD, cluster, "--index", str(index)) as (process, url):
                    print(json.dumps({"taking in": take_in(process.pid, url, events, began, index)}), flush=True)
                    print(json.dumps(questions(cluster, url, events, halfway, options.count)), flush=True)
            for flags in [(), ("--index", str(index))] * 3:
                with gateway(KEELHOLD, cluster, *flags) as (_, url):
                    print(json.dumps({f"transfers {'with' if flags else 'without'} an index": transfers(url, options.rate)}), flush=True)
        finally:
            run(KEELHOLD, "down", "--dir", cluster, "--json")


if __name__ == "__main__":
    main()
