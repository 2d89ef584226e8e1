"""G130, C131, G131: HTTP and HTTPS as proxies, libraries and certificate authorities use them."""

import email.utils
import json
import signal
import socket
import ssl
import subprocess
import time

import pytest

from harness import PATIENCE_S, wait_until
from harness.gateway import payment

END = b"Host: localhost\r\nConnection: close\r\n\r\n"


def test_ordinary_variations_of_a_request_are_served(cluster, new_gateway):
    gateway = new_gateway(cluster)

    def ask(request):
        with socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S) as link:
            link.sendall(request)
            return link.makefile("rb").read()

    metrics = gateway.get("/metrics")
    assert 'keelhold_gateway_transfers_total{status="unknown"} 0\n' in metrics.body, "or its first rise raises no alert"
    assert abs(email.utils.parsedate_to_datetime(metrics.headers["Date"]).timestamp() - time.time()) < PATIENCE_S
    head = ask(b"HEAD /v1/health HTTP/1.1\r\n" + END)
    assert head.startswith(b"HTTP/1.1 200") and head.endswith(b"\r\n\r\n")
    for start in (b"GET http://localhost/v1/accounts/4/balance", b"\r\nGET /v1/accounts/4/balance", b"GET //v1/accounts/4/balance/",
                  b"GET /v1/accounts/%34/balance?", b"GET /v1/accounts/4/statement?limit=%31&"):
        assert b'{"account":"4","balance":"1000"' in ask(start + b" HTTP/1.1\r\n" + END), start
    assert b"wrong-host" in ask(b"GET http://bank.example/v1/health HTTP/1.1\r\n" + END)
    assert b"not-found" in ask(b"GET /v1/accounts/4%2Fbalance HTTP/1.1\r\n" + END)
    for target in (b"http:\xb5", b"/%", b"/%4", b"http://", b"http://u@localhost/v1/health", b"/v1/health?%zz"):
        assert ask(b"GET %s HTTP/1.1\r\n" % target + END).startswith(b"HTTP/1.1 400"), target
    for host in ("localhost.", "[::1]:8470"):
        assert gateway.get("/v1/health", {"Host": host}).code == 200

    body = json.dumps(payment(0, 1, 1, reference=None)).encode()
    post = b"POST /v1/transfers/ HTTP/1.0\r\nContent-Type: application/json; charset=utf-8\r\nContent-Length: %d\r\n" % len(body)
    assert b"bad-idempotency-key" in ask(post + b"Idempotency-Key:\r\nIdempotency-Key: tea\r\n" + END + body)
    paid = ask(post + b"Idempotency-Key: tea\r\nExpect: 100-continue\r\n" + END + body)
    assert paid.startswith(b"HTTP/1.1 200") and b'"id":"1","status":"settled"' in paid
    assert gateway.pay("tea", 0, 1, 1, reference=None).headers["Idempotent-Replayed"] == "true"


def issue(home, name, days, kind="ec"):
    options = {"ec": "ec -pkeyopt ec_paramgen_curve:P-256", "rsa": "rsa:2048"}[kind]
    subprocess.run(f"openssl req -newkey {options} -nodes -keyout tls.key -subj /CN={name} -out tls.csr && "
                   f"openssl x509 -req -in tls.csr -key tls.key -days {days} -out tls.pem",
                   shell=True, cwd=home, check=True, capture_output=True)
    return ["--tls-cert", home / "tls.pem", "--tls-key", home / "tls.key"]


def connect(gateway, ciphers=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    if ciphers:
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(ciphers)
    return context.wrap_socket(socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S), suppress_ragged_eofs=False)


def test_https_has_forward_secrecy_and_obeys_the_machines_policy(cluster, new_gateway, monkeypatch):
    tls = issue(cluster.home, "gateway", 30, "rsa")
    gateway = new_gateway(cluster, *tls)
    for weak in ("AES128-SHA", "AES256-GCM-SHA384", "ECDHE-RSA-AES128-SHA", "ALL:!ECDHE"):
        with pytest.raises(ssl.SSLError):
            connect(gateway, weak)
    for ciphers in (None, "ECDHE-RSA-AES128-GCM-SHA256", "ECDHE-RSA-CHACHA20-POLY1305"):
        with connect(gateway, ciphers) as link:
            link.sendall(b"GET /v1/health HTTP/1.1\r\n" + END)
            assert link.makefile("rb").read().startswith(b"HTTP/1.1 200"), "and it ends with close_notify"

    policy = cluster.home / "openssl.cnf"
    monkeypatch.setenv("OPENSSL_CONF", str(policy))
    for rule, allowed in (("CipherString = ECDHE-RSA-AES256-GCM-SHA384:AES128-SHA\nMaxProtocol = TLSv1.2", "ECDHE-RSA-AES256-GCM-SHA384"),
                          ("MinProtocol = TLSv1.3", None)):
        policy.write_text(f"openssl_conf = top\n[top]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n[policy]\n{rule}\n")
        gateway.stop()
        gateway.start()
        with pytest.raises(ssl.SSLError):
            connect(gateway, "ECDHE-RSA-AES128-GCM-SHA256:AES128-SHA")
        with connect(gateway, allowed) as link:
            link.sendall(b"GET /v1/health HTTP/1.1\r\n" + END)
            assert link.recv(12) == b"HTTP/1.1 200", "the policy has no say in the links to the cluster"


def test_a_renewed_certificate_is_loaded_and_an_expired_one_is_reported(cluster, new_gateway):
    def is_served(name):
        with connect(gateway) as link:
            return name.encode() in link.getpeercert(binary_form=True)

    def seconds_left():
        with connect(gateway) as link:
            link.sendall(b"GET /metrics HTTP/1.1\r\n" + END)
            return float(link.makefile().read().split("\nkeelhold_gateway_certificate_left_seconds ")[1].split()[0])

    log = cluster.home / "gateway.log"
    tls = issue(cluster.home, "lapsed", -1)
    said = cluster.run("gateway", *tls[:3], cluster.home / "absent", "--listen", "127.0.0.1:0", check=False)
    assert "absent: No such file" in said.stderr
    gateway = new_gateway(cluster, *tls)
    wait_until("it warns", lambda: "tls.pem expired at" in log.read_text())
    assert seconds_left() < 0

    issue(cluster.home, "spring", 30)
    wait_until("it serves the new one", lambda: is_served("spring"))
    assert 29 * 86400 < seconds_left() <= 30 * 86400
    loads = log.read_text().count("loaded a certificate")
    gateway.process.send_signal(signal.SIGHUP)
    wait_until("SIGHUP loads it again", lambda: log.read_text().count("loaded a certificate") > loads)
    (cluster.home / "tls.pem").write_text("half written")
    wait_until("it says what is wrong", lambda: "must hold a certificate chain" in log.read_text())
    assert is_served("spring")
