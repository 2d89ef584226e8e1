"""A caller without the token could once make the HTTP gateway keep any amount of header (C3).

Beast 1.81 applies header_limit to each piece that it parses, not to the whole. It has consumed a field once it has seen the
first byte of the next. So a piece that ends in that byte leaves only that in the buffer, and no limit is ever reached.
"""

import re
import secrets
import socket
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

MEGABYTES = 8


def peak_megabytes(process):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


# The first case is the control, and is refused.
@pytest.mark.parametrize("start, piece", [(b"abcde", b":\r\nabcde" * 60), (b"a", b":\r\na" * 120)],
                         ids=["cut_after_a_fields_fifth_byte", "cut_after_a_fields_first_byte"])
def test_headers_without_end_are_refused(cluster, new_gateway, start, piece):
    home = cluster.home
    (home / "token").write_text(secrets.token_hex(32))
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", home / "tls.key", "-out", home / "tls.pem",
                    "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
    gateway = new_gateway(cluster, "--tls-cert", home / "tls.pem", "--tls-key", home / "tls.key", "--token-file", home / "token")
    before = peak_megabytes(gateway.process)

    sent, answer = 0, b""
    tls = ssl.create_default_context(cafile=home / "tls.pem")
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", gateway.port), timeout=40), server_hostname="127.0.0.1") as stranger:
        with suppress(OSError):
            stranger.sendall(b"GET /v1/health HTTP/1.1\r\n" + start)
            while sent < MEGABYTES << 20:
                stranger.sendall(piece)  # one TLS record, and so one read
                sent += len(piece)
            stranger.sendall(b":\r\n\r\n")
        with suppress(OSError):
            answer = stranger.recv(100).split(b"\r\n")[0]

    grown = peak_megabytes(gateway.process) - before
    assert grown < 32, f"{sent >> 20} MB of header, where 8 KB is the limit, took {grown} MB of memory; the answer was {answer}"
