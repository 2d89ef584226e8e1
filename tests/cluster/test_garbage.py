"""Nothing that a stranger sends can end a process or stop the service."""

import random
import socket
import ssl
import subprocess
from contextlib import ExitStack, suppress

import pytest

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
    addresses = [process.listening_addresses() for process in listeners if process.program() != "bwrap"]
    assert all(addresses), "every warden, agent, replica and vault listens somewhere"
    return sorted(set().union(*addresses))


@pytest.fixture
def stranger(tmp_path):
    """TLS with a key of the right kind that nobody has leased or admitted."""
    key, certificate = tmp_path / "key", tmp_path / "certificate"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=stranger",
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(certificate, key)
    return context


@pytest.mark.parametrize("inside_tls", [False, True], ids=["plain", "inside-tls"])
def test_garbage_to_every_port(cluster, stranger, inside_tls):
    load = cluster.start_load()
    processes = cluster.processes()
    addresses, reached = every_address(cluster), set()
    for seed, address in enumerate(addresses):
        for payload in garbage(seed):
            with suppress(OSError), socket.create_connection(address, STRANGER_TIMEOUT_S) as plain:
                with stranger.wrap_socket(plain) if inside_tls else plain as connection:
                    reached.add(address)
                    connection.sendall(payload)
    assert reached == set(addresses)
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
