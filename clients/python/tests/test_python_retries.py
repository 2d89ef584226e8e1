"""What the client makes of a gateway that fails. tests/cluster/test_clients.py runs it against a real one."""

import json
import math
import threading
import time
import uuid
from contextlib import contextmanager
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path

import pytest

from keelhold import Gateway, Hold, OtherEvent, Payment, ProblemError, UnavailableError, new_key

SHARED = json.loads((Path(__file__).parents[2] / "retry-cases.json").read_text())


def answers_to(call):
    echoed = SHARED["echoed"].get(call, {})
    return {name: one | {"body": echoed | one["body"]} if "echoes" in one else one for name, one in SHARED["answers"].items()}


ANSWERS = answers_to("transfer")
PAYMENT = Payment(0, 1, 2**62 + 1)
CALLS = {
    "transfer": lambda gateway: [gateway.transfer("rent", PAYMENT)],
    "batch": lambda gateway: gateway.batch("rent", [PAYMENT, PAYMENT]),
    "hold": lambda gateway: [gateway.hold("rent", Hold(0, 1, PAYMENT.amount, timeout=60))],
    "capture": lambda gateway: [gateway.capture("rent", 3)],
    "void": lambda gateway: [gateway.void_hold("rent", 3)],
    "return": lambda gateway: [gateway.return_payment("rent", 3, 5, "AC04")],
    "open": lambda gateway: [gateway.open_accounts("rent")],
    "state": lambda gateway: [gateway.set_account_state("rent", 0, "frozen")],
    "cancel": lambda gateway: [gateway.cancel("rent")],
    "nacha": lambda gateway: [gateway.pay_nacha(b"101")],
    "balance": lambda gateway: [gateway.balance(0)],
}


@contextmanager
def serving(*script):
    """Yields the URL of a server that gives these answers, and the list of its requests."""
    seen, ended = [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            seen.append((self.headers["Keelhold-Gateway"], self.headers["Idempotency-Key"], self.path, body))
            answer = script[min(len(seen), len(script)) - 1]
            if answer.get("fault") == "silence":
                ended.wait()
            if "fault" not in answer:
                self.send_response(answer["status"])
                self.send_header("Content-Type", answer["type"])
                if "tag" in answer:
                    self.send_header("Request-Tag", answer["tag"])
                self.end_headers()
                self.wfile.write(answer.get("text", json.dumps(answer.get("body"))).encode())

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.005]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", seen
        finally:
            ended.set()
            server.shutdown()


@pytest.mark.parametrize("case, call, script", [pytest.param(case, call, script, id=f"{case['rule']}: {call}, {script}")
                                                for case in SHARED["cases"] for call in case["calls"] for script in case["scripts"]])
def test_shared_case(case, call, script):
    error = {"refused": ProblemError, "unavailable": UnavailableError}.get(case["outcome"])
    answers = map(answers_to(call).get, script)
    with serving(*answers) as (url, seen), Gateway(url, book=6, patience=case.get("patience_ms", 60_000) / 1000) as client:
        if error:
            pytest.raises(error, CALLS[call], client)
        else:
            outcomes = CALLS[call](client)
            assert [one.status for one in outcomes] == [case["outcome"]] * (2 if call == "batch" else 1)
            assert "id" not in case or str(outcomes[0].id) == case["id"]
            assert "detail" not in case or outcomes[0].detail.endswith(case["detail"])
    if "patience_ms" not in case:
        assert seen == [("6", None if call in ("balance", "nacha") else "rent", *seen[0][2:])] * len(script)


def test_no_digit_is_lost_and_the_url_may_have_a_path():
    with serving(ANSWERS["settled"]) as (url, seen):
        assert Gateway(url + "/pay/", patience=math.inf).transfer("rent", PAYMENT).amount == PAYMENT.amount
    [(book, _, path, body)] = seen
    assert (book, path, json.loads(body)) == (None, "/pay/v1/transfers", {"debit": "0", "credit": "1", "amount": "4611686018427387905"})


def test_what_would_be_misread_is_never_sent():
    with serving(ANSWERS["settled"]) as (url, seen), Gateway(url) as gateway:
        for key in None, "", "two words", "line\n", 17, uuid.uuid4():
            pytest.raises(TypeError, gateway.transfer, key, PAYMENT)
        for amount in 25.0, Decimal(25), "25", True, None:
            pytest.raises(TypeError, gateway.transfer, "rent", Payment(0, 1, amount))
        pytest.raises(TypeError, gateway.hold, "rent", PAYMENT)
        pytest.raises(TypeError, gateway.transfer, "rent", Hold(0, 1, 5, timeout=60))
    assert seen == []
    for url in "", [], "localhost:8470", "http://bank/?a=1", "http://bank/#a", "http://me@bank":
        pytest.raises(ValueError, Gateway, url)
    for options in {"token": ""}, {"token": "secret\n"}, {"patience": math.nan}, {"attempt_timeout": 0}:
        pytest.raises(ValueError, Gateway, **options)


def test_it_goes_past_a_dead_gateway_and_stays_with_the_one_that_answers():
    with serving(ANSWERS["hang-up"]) as (dead, at_dead), serving(ANSWERS["settled"]) as (good, at_good), Gateway([dead, good]) as gateway:
        assert [gateway.transfer("rent", PAYMENT).status for _ in range(2)] == ["settled"] * 2
    assert (len(at_dead), len(at_good)) == (1, 2)


def test_it_goes_past_a_silent_gateway():
    with serving(ANSWERS["silence"]) as (silent, _), serving(ANSWERS["settled"]) as (good, _):
        assert Gateway([silent, good], attempt_timeout=0.3).transfer("rent", PAYMENT).status == "settled"


def test_by_default_a_silent_connection_to_the_only_gateway_is_given_up(monkeypatch):
    monkeypatch.setattr("keelhold.transport.ATTEMPT_TIMEOUT", 0.3)
    with serving(ANSWERS["silence"], ANSWERS["settled"]) as (url, _):
        assert Gateway(url).transfer("rent", PAYMENT).status == "settled"


def test_a_follower_goes_on_from_each_cursor_and_yields_no_empty_page():
    def page(cursor, *events):
        common = {"sequence": cursor[0], "position": "5", "time": "2027-05-01T09:30:00Z", "status": "done"}
        return {"status": 200, "type": "application/json", "body": {"events": [common | one for one in events], "next_after": cursor}}

    script = page("1-aa", {"type": "limits", "net_debit_cap": None}), page("1-aa"), ANSWERS["503"], page("2-bb", {"type": "new", "x": 1})
    with serving(*script) as (url, seen):
        [limits], [later] = (one.events for one in islice(Gateway(url).follow(), 2))
    assert limits.changes == {"net_debit_cap": None} and isinstance(later, OtherEvent) and later.sequence == 2
    assert [path.split("&")[0] for _, _, path, _ in seen] == [f"/v1/events?after={one}" for one in ("0", "1-aa", "1-aa", "1-aa")]


def test_a_follower_waits_less_once_a_poll_is_cut_off():
    empty = {"status": 200, "type": "application/json", "body": {"events": [], "next_after": "0"}}
    with serving(ANSWERS["a proxy's 408"], empty, empty, ANSWERS["403"]) as (url, seen):
        pytest.raises(ProblemError, next, Gateway(url).follow())
    assert [path.partition("&wait=")[2] for _, _, path, _ in seen] == ["20", "", "10", "10"]


def test_a_reference_in_hexadecimal_digits_may_come_back_as_text():
    answer = ANSWERS["settled"] | {"body": ANSWERS["settled"]["body"] | {"reference": "Jo"}}
    with serving(answer) as (url, _), Gateway(url, patience=1) as gateway:
        assert gateway.transfer("rent", Payment(0, 1, PAYMENT.amount, reference="4A6F" + "0" * 28)).status == "settled"


def test_a_new_key_is_a_uuid7_with_the_present_time():
    before, key, after = time.time_ns() // 10**6, uuid.UUID(new_key()), time.time_ns() // 10**6
    assert key.version == 7 and before <= key.int >> 80 <= after
    assert len({new_key() for _ in range(10_000)}) == 10_000
