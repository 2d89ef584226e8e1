"""Strangers play C1, C3, C6 and C7 at every port while f seats play C2 and C4, all at once and under a recorded load.

The attacker holds f seats until all the others have been rebuilt. It then lets them go, and once they are whole takes f others."""

import json
import re
import secrets
import ssl
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import pytest

from harness import Process, paused, wait_until
from harness.console import Console
from harness.programs import ROOT
from harness.rebuilds import SHORT_PERIOD
from test_relayed_handshakes_cut_honest_links import address_of, between, relaying

FAULTS = ROOT / "tests" / "faults"
sys.path.append(str(FAULTS))
from strangers import listening_addresses, send_endless_header, send_mangled_requests  # noqa: E402

# Rebuilds move processes to other ports, so the attacks look for ports anew this often.
ROUND_S = 8
MOST_ROUNDS = 20
# Shorter than a round, or an attack that stops the service would pass because it pauses between two.
LONGEST_WAIT_MS = 6000
REBUILDS = ("rebuilds", "door_rebuilds", "vault_rebuilds")
# In use, at most. A replica's is its target without a flood.
MOST_MB = {"keelhold-replica": 1000, "keelhold-vault": 200, "keelhold-door": 400, "keelhold": 300}
# Half of the default `max_memory`.
MOST_MAPPED_MB = 8000


def node(script, first, addresses, cluster, seat=None):
    lease = [] if seat is None else [cluster.dir / "genesis", cluster.dir / "wardens" / f"seat{seat}" / "key", seat]
    words = ["node", FAULTS / script, first, ",".join(addresses), cluster.dir, *lease]
    return Counter(json.loads(subprocess.check_output(list(map(str, words)), timeout=120)))


def every_port():
    return [f"{host}:{port}" for host, port in listening_addresses()]


def headers(tls_at, chance):
    addresses = listening_addresses()
    with ThreadPoolExecutor(8) as pool:
        taken = sum(pool.map(lambda address: send_endless_header(address, tls_at.get(address), seconds=2), addresses))
    for address, tls in tls_at.items():
        send_mangled_requests(address, tls, chance, seconds=1)
    return Counter({"endless headers": len(addresses), "bytes of header": taken})


@contextmanager
def repeating(totals, *attacks):
    """Each attack is played again and again, and returns what it counted."""
    ended, lock = threading.Event(), threading.Lock()

    def repeat(attack):
        while not ended.wait(0.5):
            counted = attack()
            with lock:
                totals.update(counted)

    with ThreadPoolExecutor(len(attacks)) as pool:
        running = [pool.submit(repeat, attack) for attack in attacks]
        try:
            yield
        finally:
            ended.set()
    for one in running:
        one.result()


def note_memory(processes, peaks):
    for process in processes:
        with suppress(OSError):
            for name, size in re.findall(r"(VmHWM|VmPeak):\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                if (program := process.program()) in MOST_MB:
                    peaks[program, name] = max(peaks[program, name], int(size) // 1024)
    return {}


def hold(cluster, hostile, totals):
    """Those seats' own processes stop, and the attacker speaks in their place until every other seat has been rebuilt."""
    before = cluster.seats()
    honest = [seat for seat in range(cluster.replicas) if seat not in hostile]
    settings = [tomllib.loads((cluster.dir / "wardens" / f"seat{seat}" / "warden.toml").read_text()) for seat in hostile]
    agents = [address_of(host["agent"]) for one in settings for host in one["host"] if host["role"] == "replica"]
    # Replicas call the first port after a replica host's agent's, and wardens the second.
    for_replicas, for_wardens = ([(host, port + offset) for host, port in agents] for offset in (1, 2))
    pairs = list(zip(honest[::2], honest[1::2]))
    wardens = between(pairs, [seat["warden_pid"] for seat in before], settings[0]["wardens"])
    stopped = cluster.seat_processes(*hostile)
    with paused(stopped), ThreadPoolExecutor(len(hostile)) as pool:
        for process in stopped:
            if process.program() == "keelhold-replica":
                process.kill()
        for _ in range(MOST_ROUNDS):
            seats = cluster.seats()
            if all(seats[seat][count] > before[seat][count] + 1 for seat in honest for count in REBUILDS):
                return
            peers = [one["address"] for seat in honest for one in (seats[seat], *seats[seat]["vaults"], *seats[seat]["doors"])]
            replicas = between(pairs, [seat["pid"] for seat in seats], [seat["address"] for seat in seats])
            with relaying(for_replicas, replicas) as of_replicas, relaying(for_wardens, wardens) as of_wardens:
                sent = list(pool.map(lambda seat: node("floods.cjs", ROUND_S, peers, cluster, seat), hostile))
            totals.update(sum(sent, Counter({"replicas' handshakes": len(of_replicas), "wardens' handshakes": len(of_wardens)})))
        pytest.fail(f"not every honest seat was rebuilt twice: {[[seat[count] for count in REBUILDS] for seat in seats]}")


def endings(cluster, seat):
    """Of processes that their agent did not kill."""
    return [line for line in cluster.log(seat).splitlines() if re.search(r"the process in bay \d+ ended", line)]


@pytest.mark.soak
@pytest.mark.parametrize("replicas", [4, 7])
def test_a_siege_stops_no_payment_no_rebuild_and_no_process(network, new_cluster, new_gateway, replicas):
    cluster = new_cluster(replicas=replicas, rebuild_period=SHORT_PERIOD)
    cluster.wait_until_whole()
    home = cluster.home
    (home / "token").write_text(secrets.token_hex(32))
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", home / "tls.key", "-out", home / "tls.pem",
                    "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
    gateway = new_gateway(cluster, "--gateway", cluster.shape.spare_gateway(1),
                          "--tls-cert", home / "tls.pem", "--tls-key", home / "tls.key", "--token-file", home / "token")
    gateway.tls, gateway.token = ssl.create_default_context(cafile=home / "tls.pem"), (home / "token").read_text()
    keepers = [Process.of(pid) for seat in cluster.seats() for pid in (seat["warden_pid"], *(host["agent_pid"] for host in seat["hosts"]))]
    by_strangers, by_seats, peaks, chance, began = Counter(), Counter(), Counter(), Random(1), time.monotonic()

    def read_by_http():
        gateway.balance(1)
        return {"reads by HTTP": 1}

    load = cluster.start_load()
    with Console(cluster) as console:
        tls_at = {("127.0.0.1", gateway.port): gateway.tls, address_of(console.url.split("/")[2]): None}
        servers = {Process.of(gateway.process.pid), Process.of(console.pid)}
        with repeating(by_strangers, read_by_http,
                       lambda: node("stranger.cjs", chance.random(), every_port(), cluster),
                       lambda: node("floods.cjs", ROUND_S, every_port(), cluster),
                       lambda: headers(tls_at, chance),
                       lambda: note_memory(cluster.processes() | servers, peaks)):
            first, second = range(cluster.f), range(cluster.f, 2 * cluster.f)
            hold(cluster, first, by_seats)
            assert not [line for seat in range(cluster.f, replicas) for line in endings(cluster, seat)]
            rebuilt = [cluster.seat(seat)["rebuilds"] for seat in first]
            wait_until("the seats that were let go are rebuilt",
                       lambda: all(cluster.seat(seat)["rebuilds"] > count for seat, count in zip(first, rebuilt)), interval_s=1)
            cluster.wait_until_whole()
            excused = {line for seat in first for line in endings(cluster, seat)}
            assert not [line for seat in second for line in endings(cluster, seat)]
            hold(cluster, second, by_seats)
            assert not {line for seat in range(replicas) if seat not in second for line in endings(cluster, seat)} - excused
        assert len(console.state()["seats"]) == replicas
    report = load.finish()
    cluster.wait_until_whole()
    print(f"in {time.monotonic() - began:.0f} s: {dict(by_strangers + by_seats)}\nthe load: { {name: report[name] for name in ('offered', 'answered', 'p50_ms', 'p99_ms', 'max_ms')} }\nmemory at most, in MB: {dict(peaks)}\n"
          f"{REBUILDS} by seat: {[[seat[count] for count in REBUILDS] for seat in cluster.seats()]}")
    assert all(process.alive() for process in keepers) and gateway.process.poll() is None
    gateway.stop()
    cluster.verify()
    assert report["max_ms"] < LONGEST_WAIT_MS
    assert all(by_strangers[name] > 0 for name in ("stranger answered", "bytes of header", "probes", "tiny records")), "each attack was played"
    assert all(by_seats[name] > 0 for name in ("replicas' handshakes", "wardens' handshakes", "costly frames")), "each attack was played"
    assert all(peaks[program, "VmHWM"] < most and peaks[program, "VmPeak"] < MOST_MAPPED_MB for program, most in MOST_MB.items())
