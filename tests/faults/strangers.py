"""What somebody without a key can send: endless HTTP headers, mangled requests, and other processes' handshakes."""

import queue
import select
import socket
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

# A listener waits 5 s for the end of a handshake.
HANDSHAKE_KEEPS_S = 4


def listening_addresses():
    """All in this network namespace."""
    rows = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    found = {row[1] for row in rows if row[3] == "0A"}
    return sorted((socket.inet_ntoa(bytes.fromhex(one[:8])[::-1]), int(one[9:], 16)) for one in found)


def send_endless_header(address, tls, megabytes=8, seconds=6):
    """Each piece ends in the first byte of a field, where a parser may forget what it has counted. Returns the bytes taken."""
    sent, piece, deadline = 0, b":\r\na" * 120, time.monotonic() + seconds
    with suppress(OSError), socket.create_connection(address, timeout=1, source_address=("127.0.2.1", 0)) as plain:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with tls.wrap_socket(plain, server_hostname=address[0]) if tls else plain as stranger:
            stranger.sendall(b"GET /v1/health HTTP/1.1\r\na")
            while sent < megabytes << 20 and time.monotonic() < deadline:
                stranger.sendall(piece)
                sent += len(piece)
                if not tls:
                    time.sleep(0.0001)  # so that pieces are read one by one
    return sent


def send_mangled_requests(address, tls, chance, count=150, seconds=6):
    """None has an idempotency key, so none can pay."""
    head = b"POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    requests = [head + b"Transfer-Encoding: chunked\r\n\r\n2;a=\"b\"\r\n{}\r\n0\r\nA: b\r\n\r\n", head + b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n{}",
                b"GET /v1/accounts/0/statement?limit=1&cursor=1-%41 HTTP/1.1\r\nHost: localhost\r\nKeelhold-Gateway: 1\r\n b\r\n\r\n"]
    deadline = time.monotonic() + seconds  # the listener may be paused, and the round's other faults last until this returns
    for _ in range(count):
        if time.monotonic() > deadline:
            break
        request = bytearray(chance.choice(requests))
        for _ in range(chance.randint(1, 3)):
            place = chance.randrange(chance.choice([0, len(request) * 3 // 4]), len(request))
            request[place:place + chance.randrange(3)] = chance.choice([b"", b"\r", b"\n", b"\r\n", b";", b"0", b"f" * 17, chance.randbytes(1)])
        with suppress(OSError), socket.create_connection(address, timeout=1, source_address=("127.0.2.1", 0)) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(plain, server_hostname=address[0]) if tls else plain as stranger:
                stranger.settimeout(0.005)
                cut = chance.randrange(len(request))
                for piece in request[:cut], request[cut:]:
                    stranger.sendall(piece)
                    with suppress(TimeoutError):
                        stranger.recv(4096)


@contextmanager
def relaying(addresses, targets, counts):
    """Listens at those of `addresses` that are free, and passes a handshake from the host H on to targets[H].

    Its last message is kept until the target has closed the last such connection, which it does when the true link is back.
    """
    ended, held = threading.Event(), {host: queue.Queue() for host in targets}

    def begin(dialled, host):
        with dialled, suppress(OSError, KeyError):
            dialled.settimeout(1)
            onward = socket.create_connection(targets[host], timeout=1)
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            onward.sendall(dialled.recv(65536))
            dialled.sendall(onward.recv(65536))
            held[host].put((time.monotonic(), onward, dialled.recv(65536)))
            counts["relayed handshakes"] += 1

    def accept():
        while not ended.is_set():
            for listener in select.select(listeners, [], [], 0.2)[0]:
                dialled, (host, _) = listener.accept()
                begin(dialled, host)

    def finish(handshakes):
        while not ended.is_set():
            with suppress(queue.Empty, OSError):
                begun, onward, last_message = handshakes.get(timeout=0.2)
                with onward:
                    if time.monotonic() < begun + HANDSHAKE_KEEPS_S:
                        onward.sendall(last_message)
                        onward.settimeout(HANDSHAKE_KEEPS_S)
                        while onward.recv(65536) and not ended.is_set():
                            pass

    listeners = []
    for address in addresses:
        with suppress(OSError):
            listeners.append(socket.create_server(address))
    threads = [threading.Thread(target=accept, daemon=True)]
    threads += [threading.Thread(target=finish, args=[handshakes], daemon=True) for handshakes in held.values()]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        ended.set()
        threads[0].join()
        for listener in listeners:
            listener.close()
