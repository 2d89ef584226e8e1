"""Nothing that a stranger sends can end a process or stop the service."""

import random
import select
import socket
from contextlib import ExitStack, suppress

from harness import PATIENCE_S, Process

# A stranger may be hung up on or ignored at any point, so it does not wait for long.
STRANGER_TIMEOUT_S = 2
IDLE_CONNECTIONS = 20


def garbage(seed):
    noise = random.Random(seed).randbytes
    return [b"", b"\0" * 4096, b"\xff" * 4096, b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\xff\xff" + noise(100),
            noise(1 << 20), *(size.to_bytes(4, order) + noise(64) for size in (0, 1, 64, 1 << 20, 1 << 31)
                              for order in ("little", "big"))]


def every_address(cluster):
    listeners = cluster.seat_processes(*range(cluster.replicas))
    listeners = [process for process in listeners if process.program() != "bwrap" and not process.is_watchdog()]
    assert not any(process.listening_addresses() for process in listeners if process.is_checker())
    addresses = [process.listening_addresses() for process in listeners if not process.is_checker()]
    assert all(addresses), "every warden, agent, replica, door and vault listens somewhere"
    return sorted(set().union(*addresses))


def genuine_hello(cluster):
    """What a real gateway sends first, overheard by standing in for the doors of a cluster that is down."""
    doors = [address for seat in cluster.seats() for door in seat["doors"]
             for address in Process.of(door["pid"]).listening_addresses()]
    cluster.down()
    with ExitStack() as held:
        listeners = [held.enter_context(socket.create_server(address)) for address in doors]
        cluster.run("balance", 0, "--timeout", 3, check=False)
        called, _, _ = select.select(listeners, [], [], 0)
        hello = held.enter_context(called[0].accept()[0]).recv(1 << 16)
    return hello


def handshake_garbage(hello, seed):
    """The hello cut short or with a byte changed; or whole, and followed by records that decrypt to nothing."""
    chosen = random.Random(seed)
    for offset in chosen.sample(range(len(hello)), 8):
        yield hello[:offset]
        yield hello[:offset] + bytes([hello[offset] ^ 0xFF]) + hello[offset + 1:]
    for size in 0, 64, 1 << 14, (1 << 16) - 1:
        yield hello + b"\x17\x03\x03" + size.to_bytes(2, "big") + chosen.randbytes(size)
    yield hello * 10


def test_garbage_to_every_port(new_cluster):
    hello = genuine_hello(new_cluster())
    cluster = new_cluster()
    load = cluster.start_load()
    cluster.wait_until_whole()
    processes = cluster.processes()
    for seed, address in enumerate(every_address(cluster)):
        with socket.create_connection(address, PATIENCE_S) as connection:
            connection.sendall(hello)
            assert connection.recv(1) == b"\x16", "the hello gets as far as a handshake"
        for payload in *garbage(seed), *handshake_garbage(hello, seed):
            with socket.create_connection(address, PATIENCE_S) as connection, suppress(OSError):
                connection.settimeout(STRANGER_TIMEOUT_S)
                connection.sendall(payload)
    cluster.wait_for_progress()
    assert cluster.processes() == processes
    load.finish()
    cluster.verify()


def test_idle_connections_to_every_port_stop_no_rebuild(cluster):
    load = cluster.start_load()
    with ExitStack() as held:
        for address in every_address(cluster) * IDLE_CONNECTIONS:
            held.enter_context(socket.create_connection(address, STRANGER_TIMEOUT_S)).send(b"\x16\x03")
        cluster.rebuild(0)
        cluster.prove_that_it_votes(0)
    load.finish()
    cluster.verify()
