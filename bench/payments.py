#!/usr/bin/python3
"""Times payments by routing number and offers beside plain transfers, on a fresh cluster of four seats. Prints one JSON object a case.

Member 0 pays member 1, whose program accepts every offer as soon as its feed shows it. Every answer is checked.
"""

import argparse
import json
import multiprocessing
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from http_trial import PROGRAMS, SHAPE, ask, gateway, run

CLIENTS = Path(__file__).resolve().parents[1] / "clients"
sys.path.insert(0, str(CLIENTS / "python"))
from keelhold import Accept, Gateway, Party, Payment, RoutedPayment, new_key  # type: ignore[import]  # noqa: E402

KEELHOLD = PROGRAMS / "keelhold"
ROUTING = "121042882", "231380104"
KINDS: dict[str, list[str]] = {"transfer": [], "payment": ["--routing", ROUTING[1]], "offer": ["--routing", ROUTING[1], "--wait", "20"]}
TYPESCRIPT = """
import { Gateway, newKey } from "keelhold";
const [gateway, kind, waits] = [new Gateway(process.argv[1]), process.argv[2], []];
const transfer = { debit: 0n, credit: 1n, amount: 1n };
const payment = { debit: 0n, amount: 1n, creditor: { routing: "231380104", account: "1" }, wait: kind === "offer" ? 20n : undefined };
while (waits.length < Number(process.argv[3])) {
  const began = performance.now();
  const outcome = await (kind === "transfer" ? gateway.transfer(newKey(), transfer) : gateway.pay(newKey(), payment));
  if (outcome.status !== "settled") throw new Error(outcome.status);
  waits.push(performance.now() - began);
}
console.log(JSON.stringify(waits));
"""


def accept_all(url: str) -> None:
    payee, after = Gateway(url), ask(f"{url}/v1/member")["sequence"]
    with ThreadPoolExecutor(16) as pool:
        while True:
            page = ask(f"{url}/v1/events?after={after}&limit=1000&wait=20")
            after = page["next_after"]
            if answers := [Accept(int(event["position"]), 41) for event in page["events"] if "wait" in event]:
                pool.submit(payee.answer, new_key(), answers)


def timed(pay: Callable[[], Any], count: int) -> list[float]:
    waits = []
    for _ in range(count):
        began = time.monotonic()
        assert pay() == "settled"
        waits.append((time.monotonic() - began) * 1000)
    return waits


def one_by_one(cluster: Path, url: str, kind: str, count: int) -> dict[str, list[float]]:
    """The median and the longest wait of each interface, in ms. For HTTP, the second is the p99."""
    client, wait = Gateway(url), 20 if kind == "offer" else None
    order = RoutedPayment(debit=0, amount=1, creditor=Party(routing=ROUTING[1], account="1"), wait=wait)
    words = ["transfer", "0", "1", "1"] if kind == "transfer" else ["pay", "0", f"{ROUTING[1]}:1", "1"] + KINDS[kind][2:]
    call, sent = (client.transfer, Payment(0, 1, 1)) if kind == "transfer" else (client.pay, order)
    script = subprocess.check_output(["node", "--no-warnings", "--input-type=module", "-e", TYPESCRIPT, url, kind, str(count)],
                                     cwd=cluster.parent / "clients" / "typescript")
    waits = {"python": timed(lambda: call(new_key(), sent).status, count),
             "command": timed(lambda: run(KEELHOLD, *words, "--dir", cluster, "--json")["status"], count), "typescript": json.loads(script)}
    http = under_load(url, kind, "--connections", "1", "--seconds", "2")
    figures = {name: [round(statistics.median(taken), 1), round(max(taken), 1)] for name, taken in waits.items()}
    return {"http": [http["p50_ms"], http["p99_ms"]]} | figures


def under_load(url: str, kind: str, *flags: str) -> dict[str, float]:
    figures = run(PROGRAMS / "keelhold-http-load", "--port", url.rsplit(":", 1)[1], *SHAPE, *KINDS[kind], *flags)
    assert figures["paid"]["wrong"] == figures["retried"]["wrong"] == 0, figures
    return dict(figures["paid"])


def found(cluster: Path) -> None:
    run(KEELHOLD, "up", "--dir", cluster, "--detach", "--json", *SHAPE, "--gateways", "600", "--opening-balance", str(10**12))
    (cluster / "envelope-keys").mkdir()
    for member, routing in enumerate(ROUTING):
        key = run(KEELHOLD, "admin", "make-key", "--json", cluster / "envelope-keys" / routing)["public_key"]
        run(KEELHOLD, "admin", "set-member", "--dir", cluster, "--json", "--institution", str(member), "--name", "Member",
            "--routing", routing, "--inbox", str(member), "--envelope-key", key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=3000, help="of the timed requests, through one HTTP gateway")
    parser.add_argument("--background", type=int, default=27000, help="plain transfers a second, from 600 gateways")
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--count", type=int, default=30, help="of each interface's calls, one at a time")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="keelhold-payments-") as home:
        cluster = Path(home) / "cluster"
        subprocess.run(["tsc", "--project", shutil.copytree(CLIENTS, Path(home) / "clients") / "typescript"], check=True)
        try:
            found(cluster)
            payer = gateway(KEELHOLD, cluster, "--connections", "8000")
            with payer as (_, url), gateway(KEELHOLD, cluster, "--gateway", "1") as (_, payee):
                (accepting := multiprocessing.Process(target=accept_all, args=(payee,), daemon=True)).start()
                for kind in KINDS:
                    print(json.dumps({f"one {kind} at a time": one_by_one(cluster, url, kind, options.count)}), flush=True)
                load = [str(word) for word in (KEELHOLD, "bench", "--dir", cluster, "--json", "--rate", options.background,
                                               "--seconds", options.seconds + 2)]
                for kind in list(KINDS) * options.rounds:
                    with subprocess.Popen(load, stdout=subprocess.PIPE) as others:
                        time.sleep(1)
                        figures = under_load(url, kind, "--rate", str(options.rate), "--seconds", str(options.seconds),
                                             "--connections", str(options.rate // (2 if kind == "offer" else 8)))
                        print(json.dumps({kind: figures, "background_p99_ms": json.loads(others.communicate()[0])["p99_ms"]}), flush=True)
                accepting.terminate()
        finally:
            run(KEELHOLD, "down", "--dir", cluster, "--json")


if __name__ == "__main__":
    main()
