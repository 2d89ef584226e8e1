"""Connections to one gateway, which are safe across threads, forks and signals."""

import os
import selectors
import ssl
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPSConnection
from urllib.parse import quote, urlsplit

# Well within the time for which a gateway or a proxy keeps an idle one.
MAX_IDLE = 5.0


class Connections:
    """A connection belongs to one call, or lies idle. There is no lock or count that a fork or an exception could leave wrong."""

    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        base = urlsplit(url)
        if base.scheme not in ("http", "https") or not base.hostname or "@" in base.netloc or set(url) & set("?#"):
            raise ValueError("The gateway's URL must begin with http:// or https://, and have no query, fragment or user.")
        self.url = url.rstrip("/")
        self.path = quote(base.path.rstrip("/"), safe="/%:@!$&'()*+,;=")
        self._tls = (tls or ssl.create_default_context()) if base.scheme == "https" else None
        self._host, self._port = base.hostname, base.port or (443 if self._tls else 80)
        self._idle: deque[tuple[HTTPConnection, int, float]] = deque()

    @contextmanager
    def borrow(self, timeout: float) -> Iterator[HTTPConnection]:
        """It is used again only if the block ends without an exception, and so has read all of its own answer."""
        process = os.getpid()
        connection = self._take_idle(process) or self._new()
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            self._idle.append((connection, process, time.monotonic()))

    def close(self) -> None:
        self._take_idle(None)

    def _new(self) -> HTTPConnection:
        return HTTPSConnection(self._host, self._port, context=self._tls) if self._tls else HTTPConnection(self._host, self._port)

    def _take_idle(self, process: int | None) -> HTTPConnection | None:
        """Closes each that it passes over. Closing one that a fork has copied sends nothing, so its owner can go on."""
        while True:
            try:
                connection, owner, since = self._idle.pop()
            except IndexError:
                return None
            if owner == process and time.monotonic() - since < MAX_IDLE and _is_quiet(connection):
                return connection
            connection.close()


def _is_quiet(connection: HTTPConnection) -> bool:
    """Otherwise the peer has hung up, or has sent what nobody asked for."""
    with selectors.DefaultSelector() as watch:
        watch.register(connection.sock, selectors.EVENT_READ)
        return not watch.select(0)
