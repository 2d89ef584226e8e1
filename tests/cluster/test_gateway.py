"""`keelhold gateway`, as a member's developer meets it. The harness checks each exchange against the OpenAPI file."""

import contextlib
import json
import re
import secrets
import shutil
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import ANY

import jsonschema
import pytest

from harness import PATIENCE_S, Shape, keelhold, wait_until
from harness.gateway import OPENAPI, payment, validate
from harness.listings import list_member


def problem(reply):
    return reply.body["type"].removeprefix("urn:keelhold:problem:")


def test_transfers_batches_and_look_ups(cluster, new_gateway):
    gateway = new_gateway(cluster)
    first = gateway.pay("rent", 0, 1, 250, reference="May's rent")
    assert first.body == {"id": "1", "status": "settled", **payment(0, 1, 250), "reference": "May's rent", "position": "0", "time": ANY}
    assert "Idempotent-Replayed" not in first.headers
    again = gateway.pay("rent", 0, 1, 250, reference="May's rent")
    assert (again.body, again.headers["Idempotent-Replayed"]) == (first.body, "true")
    assert gateway.get("/v1/transfers/1").body == first.body
    for other in ({"reference": "June's rent"}, {}):
        assert problem(gateway.pay("rent", 0, 1, 250, **other)) == "idempotency-key-reused"
    assert gateway.balance(0) == 750

    # The last can be paid only after the one before it.
    batch = {"transfers": [payment(0, 0, 1), payment(1, 0, 1), payment(0, 1, 751),
                           payment(4, 0, 1, reference="00ff" * 8), payment(0, 1, 751)]}
    verdicts = gateway.post("/v1/batches", "payroll", batch).body["transfers"]
    assert [one.get("reason") for one in verdicts] == ["invalid", "forbidden", "insufficient_funds", None, None]
    assert verdicts[3]["reference"] == "00ff" * 8
    assert gateway.post("/v1/batches", "payroll", batch).body["transfers"] == verdicts
    assert problem(gateway.post("/v1/batches", "payroll", {"transfers": batch["transfers"][:4]})) == "idempotency-key-reused"
    assert gateway.balance(0) == 0

    receipt = cluster.home / "receipt"
    receipt.write_text(gateway.get("/v1/transfers/1/receipt").body)
    assert "Settled: 250" in keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", receipt).stdout
    assert gateway.get("/v1/health").body.items() >= {"gateway": 0, "position": "6", "unsettled": 0}.items()
    metrics = gateway.get("/metrics").body
    assert 'keelhold_gateway_transfers_total{status="settled"} 3\n' in metrics
    assert 'keelhold_gateway_responses_total{route="/v1/transfers",code="422"} 2\n' in metrics


def test_a_statement_is_paged_without_gaps_while_the_account_is_in_use(cluster, new_gateway):
    gateway = new_gateway(cluster)
    batch = {"transfers": [payment(0, 1, 1, reference=str(n)) for n in range(1000)]}
    paid = gateway.post("/v1/batches", "largest", batch).body
    assert gateway.post("/v1/batches", "largest", batch).body == paid
    page = gateway.get("/v1/accounts/0/statement?limit=300").body
    cursor, lines = page["next_cursor"], page["transfers"]
    while "next_cursor" in page:
        assert gateway.pay(page["next_cursor"], 4, 0, 1).body["status"] == "settled"
        page = gateway.get(f"/v1/accounts/0/statement?limit=300&cursor={page['next_cursor']}").body
        lines += page["transfers"]
    assert [line["reference"] for line in lines] == [str(n) for n in reversed(range(1000))]
    assert problem(gateway.get(f"/v1/accounts/4/statement?cursor={cursor}")) == "bad-parameter"


def test_amounts_lose_no_digits(new_cluster, new_gateway):
    gateway = new_gateway(new_cluster(shape=Shape(accounts=8, opening_balance=2**59)))
    assert gateway.pay("large", 0, 4, 2**58 + 1).body["amount"] == str(2**58 + 1)
    assert gateway.balance(4) == 2**59 + 2**58 + 1


def test_every_mistake_is_told_what_to_change_and_moves_nothing(cluster, new_gateway):
    gateway = new_gateway(cluster)
    good = payment(0, 1, 5)
    wrong_fields = [("amount", value) for value in (5, 5.5, None, "", "0", "-5", "+5", "05", "5.00", "1e3", " 5", "1" * 20)]
    wrong_fields += [("debit", 0), ("credit", "one"), ("reference", "x" * 17), ("reference", "é"), ("reference", 7)]
    wrong_fields += [("end_to_end_id", value) for value in ("", "x" * 36, "é", "a\tb", 7)]
    wrong_fields += [("remittance", value) for value in ("", "é" * 141, 7)]
    wrong_fields += [("credit_member", value) for value in ("1", -1, 2**32, 1.5, True)]
    for name, value in wrong_fields:
        reply = gateway.post("/v1/transfers", "k", {**good, name: value})
        assert (problem(reply), reply.body["pointer"]) == ("bad-field", f"#/{name}") and name in reply.body["detail"]
        with pytest.raises(jsonschema.ValidationError):
            validate({**good, name: value}, OPENAPI["components"]["schemas"]["Payment"])

    def transfer(body, key="k", **headers):
        return gateway.post("/v1/transfers", key, body, headers)

    def batch(transfers):
        return gateway.post("/v1/batches", "k", {"transfers": transfers})

    mistakes = [
        (transfer({**good, "amount": str(2**63)}), "bad-field", "minor units"),
        (transfer({**good, "debit": str(2**64)}), "bad-field", "debit"),
        (transfer({"debit": "0", "credit": "1"}), "bad-field", "amount"),
        (transfer({**good, "ammount": "5"}), "bad-field", "Remove `ammount`"),
        (transfer([good]), "bad-field", "an object"),
        (batch([]), "bad-field", "1 to 1000"),
        (batch([good] * 1001), "bad-field", "1 to 1000"),
        (batch([good, {**good, "amount": 5}]), "bad-field", "#/transfers/1/amount"),
        (batch([{**good, "remittance": "€"}] * 985), "bad-field", "62055 bytes"),
        (gateway.post("/v1/batches", "k", {"transfers": [good], "atomic": "true"}), "bad-field", "#/atomic"),
        (gateway.post("/v1/cancellations", "k", good), "bad-field", "empty object"),
        (transfer(b'{"debit":"0","credit":"1","amount":"5"} {}'), "bad-json", "line 1"),
        (transfer(b'{"debit":"0","credit":"1","amount":"5","\\u0061mount":"500"}'), "bad-json", "only once"),
        (transfer(b'{"debit":"0","credit":"1","amount":"5","remittance":"\\ud800"}'), "bad-json", "column 60"),
        (gateway.get("/v1/events?after=x"), "bad-parameter", "`next_after`"),
        (gateway.get("/v1/events?wait=31"), "bad-parameter", "0 to 30"),
        (gateway.get("/v1/events?limit=0"), "bad-parameter", "1 to 1000"),
        (gateway.get("/v1/entries/1-2"), "bad-parameter", "digits"),
        (transfer(b""), "bad-json", "line 1"),
        (transfer(b'{"debit": "0",\n credit}'), "bad-json", "line 2"),
        (transfer(b'"\xff"'), "bad-json", "UTF-8"),
        (transfer(b'{"amount": 1e999}'), "bad-json", "1e999"),
        (transfer(b'{"debit":"0","credit":"1","amount":"5","amount":"500"}'), "bad-json", "only once"),
        (transfer(b'{"debit":"0","credit":"1","amount":"5"}\0{'), "bad-json", "zero byte"),
        (transfer(b"[" * 100_000), "bad-json", "nested"),
        (transfer(b" " * 2_000_000), "too-large", "bytes"),
        (transfer(good, Padding="x" * 10_000), "too-large", "headers"),
        (transfer(good, key=None), "bad-idempotency-key", "UUID"),
        (transfer(good, key="two words"), "bad-idempotency-key", "spaces"),
        (transfer(good, key="k" * 256), "bad-idempotency-key", "255"),
        (transfer(good, **{"Content-Type": "text/plain"}), "wrong-media-type", "application/json"),
        (transfer(good, Host="127.0.0.1.example.com"), "wrong-host", "localhost"),
        (gateway.get("/v1/accounts/1/balance"), "forbidden", "another institution"),
        (gateway.get("/v1/accounts/999/balance"), "not-found", "999"),
        (gateway.get("/v1/accounts/-1/balance"), "bad-parameter", "digits"),
        (gateway.get("/v1/accounts/0/statement?limit=1001"), "bad-parameter", "1 to 1000"),
        (gateway.get("/v1/accounts/0/statement?count=5"), "bad-parameter", "`limit`"),
        (gateway.get("/v1/transfers/1"), "not-found", "id 1"),
        (gateway.get("/v1/transfers/1/receipt"), "not-found", "no verdict"),
        (gateway.send("DELETE", "/v1/transfers"), "wrong-method", "POST"),
    ]
    for reply, kind, advice in mistakes:
        assert problem(reply) == kind and advice in reply.body["detail"] + reply.body.get("pointer", ""), reply.body
    with socket.create_connection(("127.0.0.1", gateway.port)) as stranger:
        stranger.sendall(b"\x16\x03\x01 hello\r\n\r\n")
        assert b"problem:bad-http" in stranger.makefile("rb").read()
    assert transfer(good).body.items() >= {"id": "1", "position": "0"}.items(), "neither the key nor an id was used up"


def test_the_openapi_file_has_every_route_and_examples_that_work(cluster, new_gateway):
    gateway = new_gateway(cluster)
    served = set(re.findall(r"[A-Z]+ /[\w/{}]+", gateway.send("GET", "/").body["detail"]))
    assert served == {f"{method.upper()} {re.sub(r'{[a-z]+}', '{}', path)}"
                      for path, item in OPENAPI["paths"].items() for method in item}
    paid = gateway.pay("to-return", 4, 0, 1).body["position"]
    for member in (0, 1):
        list_member(cluster, member)
    for path, item in OPENAPI["paths"].items():
        # That one takes a file, which test_nacha.py sends.
        if "post" in item and path != "/v1/nacha":
            example = item["post"]["requestBody"]["content"]["application/json"]["example"]
            assert gateway.post(path.format(position=paid, account=0), path, example).code == 200


def test_on_its_own_machine_with_tls_and_a_token(cluster, new_gateway):
    own = cluster.home / "member"
    own.mkdir()
    shutil.copy(cluster.dir / "genesis", own)
    (own / "key").write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[32:64])
    (own / "token").write_text(secrets.token_hex(32) + "\n")
    (own / "short").write_text("password\n")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", own / "tls.key", "-out",
                    own / "tls.pem", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"],
                   check=True, capture_output=True)
    identity = ["--gateway", 1, "--key", own / "key"]
    (own / "comment").write_text("#" * 40 + "\n")
    (own / "rights").write_text("reader,read," + "r" * 32 + "\n")
    tls, token = ["--tls-cert", own / "tls.pem", "--tls-key", own / "tls.key"], ["--token-file", own / "token"]

    for flags, advice in [(["--listen", "0.0.0.0:0"], "--tls-cert"),
                          (["--listen", "0.0.0.0:0", *tls], "--token-file"),
                          (["--listen", "0.0.0.0:0", *token], "--tls-cert"),
                          (["--listen", "8470"], "127.0.0.1:"),
                          (["--token-file", own / "short"], "openssl rand"),
                          (["--token-file", own / "comment"], "has no token"),
                          (["--token-file", own / "rights"], "write a name, rights and a token"),
                          (tls[:2], "--tls-key"),
                          (["--books", "1,x"], "commas"),
                          (["--books", "1,2"], "member 1 has no open book 2"),
                          (["--tls-cert", own / "token", *tls[2:]], "certificate chain"),
                          ([*tls[:2], "--tls-key", own / "token"], "private key")]:
        refused = keelhold("gateway", "--dir", own, *identity, *flags, check=False)
        assert refused.returncode != 0 and advice in refused.stderr and len(refused.stderr.splitlines()) == 1

    gateway = new_gateway(cluster, *identity, *tls, *token, directory=own)
    with pytest.raises(ConnectionError):
        gateway.get("/v1/health")
    gateway.tls = ssl.create_default_context(cafile=own / "tls.pem")
    for gateway.token in (None, secrets.token_hex(32)):
        assert problem(gateway.pay("k", 1, 2, 5)) == problem(gateway.get("/metrics")) == "unauthorized"
    gateway.token = (own / "token").read_text().strip()
    assert wait_until("it pays", lambda: gateway.pay("k", 1, 2, 5).body["status"] == "settled")
    assert gateway.balance(1) == 995
    gateway.process.terminate()
    assert gateway.process.wait() == 0


def test_trailers_after_a_chunked_body_are_no_headers_and_harm_nothing(cluster, new_gateway):
    gateway = new_gateway(cluster)

    def status_of(headers, trailers):
        body = json.dumps(payment(0, 1, 5))
        with socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S) as caller:
            caller.sendall("POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                           f"Transfer-Encoding: chunked\r\n{headers}\r\n{len(body):x}\r\n{body}\r\n0\r\n{trailers}\r\n".encode())
            return caller.makefile().readline().split()[1:2]

    key = "Idempotency-Key: k\r\n"
    assert status_of(key, f"Note: {'a' * 70_000}\r\n") == ["431"]
    assert status_of("", key) == ["400"]
    assert status_of(key, "Note: a\r\n") == ["200"]


def test_strangers_who_hold_every_connection_keep_nobody_out(cluster, new_gateway):
    (cluster.home / "token").write_text(secrets.token_hex(32))
    gateway = new_gateway(cluster, "--token-file", cluster.home / "token")
    gateway.token = (cluster.home / "token").read_text()
    with contextlib.ExitStack() as held:
        strangers = [held.enter_context(socket.create_connection(("127.0.0.1", gateway.port))) for _ in range(520)]
        with ThreadPoolExecutor(1) as pool:
            paying = pool.submit(gateway.pay, "k", 0, 1, 5)
            deadline = time.monotonic() + PATIENCE_S
            while not paying.done() and time.monotonic() < deadline:
                for stranger in strangers[:512]:
                    with contextlib.suppress(ConnectionError):
                        stranger.sendall(b"GET /v1/health HTTP/1.1\r\nHost: x\r\n\r\n")
                time.sleep(0.2)
            assert paying.result().code in (200, 202)
