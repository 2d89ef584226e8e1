#!/usr/bin/python3
"""Measures one `keelhold gateway` through HTTP, on a fresh cluster of four seats. Prints one JSON object for each case.

Every key is paid and then retried. Each answer is checked, and the journal must grow by exactly what was settled.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PROGRAMS = Path(__file__).resolve().parents[1] / "build" / "bin"
SHAPE = ["--accounts", "2000000", "--institutions", "40"]
CASES = {
    "latency": ["--rate", "1000", "--connections", "128"],
    "singles": ["--connections", "500"],
    "crowd": ["--connections", "2000"],
    "batches": ["--connections", "16", "--batch", "1000"],
}


def run(*command: str | Path) -> Any:
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=300).stdout)


def ask(request: str | urllib.request.Request) -> Any:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return json.load(response)


def cpu_seconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


@contextmanager
def gateway(keelhold: Path, cluster: Path, *flags: str) -> Iterator[tuple["subprocess.Popen[str]", str]]:
    command: list[str | Path] = [keelhold, "gateway", "--dir", cluster, "--listen", "127.0.0.1:0", *flags]
    with (cluster / "gateway.log").open("a") as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process:
        try:
            assert process.stdout
            url = process.stdout.readline().split()[-1]
            run("curl", "-sf", "--noproxy", "*", "--retry", "200", "--retry-delay", "1", f"{url}/v1/health")
            yield process, url
        finally:
            process.kill()


def measure(pid: int, url: str, flags: list[str]) -> dict[str, Any]:
    def position() -> int:
        return int(ask(f"{url}/v1/accounts/0/balance")["position"])

    first, cpu = position(), cpu_seconds(pid)
    figures: dict[str, Any] = run(PROGRAMS / "keelhold-http-load", "--port", url.rsplit(":", 1)[1], *SHAPE, *flags)
    paid, retried = figures["paid"], figures["retried"]
    assert paid["wrong"] == retried["wrong"] == 0, figures
    assert paid["unanswered"] or position() - first == paid["transfers"], figures
    return figures | {"gateway_cpu_us": round((cpu_seconds(pid) - cpu) * 1e6 / (paid["transfers"] + retried["transfers"]), 1)}


def failover_ms(first: "subprocess.Popen[str]", first_url: str, sibling_url: str) -> float:
    """From the death of a gateway to a sibling's answer about the last key that it paid."""
    def pay(url: str) -> Any:
        headers = {"Content-Type": "application/json", "Idempotency-Key": "failover"}
        return ask(urllib.request.Request(f"{url}/v1/transfers", b'{"debit":"0","credit":"1","amount":"1"}', headers))

    answer, died = pay(first_url), time.monotonic()
    first.kill()
    assert pay(sibling_url) == answer
    return round((time.monotonic() - died) * 1000, 1)


def catch_up(url: str, seconds: float) -> dict[str, Any]:
    """Reads the feed that the earlier cases wrote, from its start."""
    began, count, after = time.monotonic(), 0, "0"
    while time.monotonic() < began + seconds and (page := ask(f"{url}/v1/events?limit=1000&after={after}"))["events"]:
        count, after = count + len(page["events"]), page["next_after"]
        assert page["events"][-1]["sequence"] == str(count)
    return {"events": count, "per_second": round(count / (time.monotonic() - began))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keelhold", type=Path, default=Path(os.environ.get("KEELHOLD_BUILD", PROGRAMS.parent), "bin", "keelhold"),
                        help="of this or another release")
    parser.add_argument("--seconds", default="10")
    parser.add_argument("--cases", default="bench,latency,failover,singles,crowd,batches,feed",
                        help="607c68a6 has no failover, crowd or feed")
    options = parser.parse_args()
    more = ["--seconds", options.seconds]
    with tempfile.TemporaryDirectory(prefix="keelhold-http-") as home:
        keelhold, cluster = options.keelhold.resolve(), Path(home) / "cluster"
        try:
            run(keelhold, "up", "--dir", cluster, "--detach", "--json", *SHAPE, "--gateways", "80", "--opening-balance", str(10**12))
            for case in options.cases.split(","):
                if case == "bench":
                    said = run(keelhold, "bench", "--dir", cluster, "--json", "--rate", "1000", "--gateways", "1", *more)
                    figures = {name: said[name] for name in ("p50_ms", "p99_ms")}
                elif case == "feed":
                    with gateway(keelhold, cluster, "--gateway", "40") as (_, url):
                        figures = catch_up(url, float(options.seconds))
                elif case == "failover":
                    sibling = gateway(keelhold, cluster, "--gateway", "40", "--books", "0")
                    with gateway(keelhold, cluster) as (first, url), sibling as (_, other):
                        measure(first.pid, url, CASES["latency"] + more)
                        figures = {"ms": failover_ms(first, url, other)}
                else:
                    with gateway(keelhold, cluster, *(["--connections", "2048"] if case == "crowd" else [])) as (process, url):
                        figures = measure(process.pid, url, CASES[case] + more)
                print(json.dumps({case: figures}, separators=(",", ":")), flush=True)
        finally:
            run(keelhold, "down", "--dir", cluster, "--json")


if __name__ == "__main__":
    main()
