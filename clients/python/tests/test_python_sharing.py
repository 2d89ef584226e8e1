"""W1301: one Gateway serves forks and threads, and outlasts signals."""

import json
import multiprocessing
import pkgutil
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from keelhold import Gateway, Payment

STALLED = 10**6


class Server(ThreadingHTTPServer):
    """Settles anything, and like a gateway of 0.3.2 echoes no tag. A verdict's position is the port of its caller."""

    request_queue_size = 128

    def handle_error(self, *_):
        pass


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_POST(self):
        sent = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if sent["amount"] == str(STALLED):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        body = json.dumps(sent | {"id": "1", "status": "settled", "position": str(self.client_address[1])}).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture
def gateway(monkeypatch):
    global shared
    monkeypatch.setattr("keelhold.connections.MAX_IDLE", 3600)
    with Server(("127.0.0.1", 0), Handler) as server, Gateway(f"http://127.0.0.1:{server.server_port}") as shared:
        threading.Thread(target=server.serve_forever, args=[0.005]).start()
        yield shared
        server.shutdown()


def pay(amount):
    return shared.transfer(f"key-{amount}", Payment(0, 1, amount))


def test_forked_workers_leave_the_parents_connection_to_it(gateway):
    own = pay(1).position
    with multiprocessing.get_context("fork").Pool(4) as pool:
        outcomes = pool.map(pay, range(1, 41), 1)
    assert [one.amount for one in outcomes] == [*range(1, 41)]
    assert own not in {one.position for one in outcomes} and pay(2).position == own


def test_each_thread_gets_its_own_verdict(gateway):
    with ThreadPoolExecutor(16) as pool:
        assert [one.amount for one in pool.map(pay, range(1, 301))] == [*range(1, 301)]


def test_a_call_that_a_signal_cuts_short_leaves_nothing_behind(gateway):
    class Interrupted(Exception):
        pass

    def interrupt(*_):
        raise Interrupted

    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        for amount in range(1, 301):
            pytest.raises(Interrupted, pay, STALLED)
            assert pay(amount).amount == amount
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("kind", [TimeoutError, ConnectionError, ValueError])
@pytest.mark.parametrize("step", ["http.client.HTTPConnection.getresponse", "json.loads"])
def test_a_handlers_exception_is_not_taken_for_the_gateways_trouble(gateway, monkeypatch, kind, step):
    def interrupt(*_):
        monkeypatch.undo()
        raise kind

    def signalled(*args, real=pkgutil.resolve_name(step)):
        if threading.current_thread() is threading.main_thread():
            signal.raise_signal(signal.SIGUSR1)
        return real(*args)

    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        monkeypatch.setattr(step, signalled)
        pytest.raises(kind, pay, 1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert pay(2).amount == 2


def test_nor_is_one_that_the_parser_has_wrapped(gateway):
    def interrupt(number, frame):
        raise TimeoutError

    def parse(_):
        try:
            signal.raise_signal(signal.SIGUSR1)
        except TimeoutError as error:
            raise ExceptionGroup("while structuring", [error]) from None

    before = signal.signal(signal.SIGUSR1, interrupt)
    try:
        pytest.raises(TimeoutError, gateway._transport.insist, "/", parse, key="key", body={"amount": "1"})
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_a_request_does_not_wait_for_an_acknowledgement(gateway):
    pay(1)
    with gateway._transport._gateways[0].borrow(1) as connection:
        assert connection.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
