"""`keelhold gateway`, and a client that holds every exchange with it to clients/openapi.yaml."""

import http.client
import json
import re
import shutil
import subprocess
import time
import uuid
from typing import NamedTuple

import jsonschema
import yaml

from .programs import KEELHOLD, ROOT
from .waiting import PATIENCE_S, wait_until


def _closed(part):
    """The file lets answers gain fields, but this release's have only those that it lists."""
    if isinstance(part, list):
        return [_closed(one) for one in part]
    if not isinstance(part, dict):
        return part
    return {name: _closed(one) for name, one in part.items()} | ({"additionalProperties": False} if "properties" in part and "type" in part else {})


PUBLISHED_OPENAPI = yaml.safe_load((ROOT / "clients" / "openapi.yaml").read_text())
OPENAPI = _closed(PUBLISHED_OPENAPI)


class Reply(NamedTuple):
    code: int
    headers: http.client.HTTPMessage
    body: object


class HttpGateway:
    def __init__(self, directory, log, flags):
        listen = [] if "--listen" in flags else ["--listen", "127.0.0.1:0"]
        self._command = [KEELHOLD, "gateway", "--dir", directory, *listen, *map(str, flags)]
        self.dir = directory
        self._log = log
        self.process = None
        self.tls = None
        self.token = None

    def start(self):
        with self._log.open("a") as log:
            self.process = subprocess.Popen(self._command, stdout=subprocess.PIPE, stderr=log, text=True)
        said = self.process.stdout.readline()
        assert "serves at" in said, self._log.read_text()
        self.number = said.split()[1]
        self.url = said.split()[-1]
        self.host = self.url.split("//")[1].split(":")[0]
        self.port = int(self.url.rsplit(":", 1)[1])

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()

    def stop(self):
        self.process.terminate()
        self.process.communicate()
        self.process = None

    def restart_with(self, program):
        self.stop()
        self._command[0] = program
        self.start()

    def send(self, method, target, body=None, headers=()):
        """Anything at all, unchecked. It names this gateway, unless `headers` name another, or None."""
        if self.tls:
            connection = http.client.HTTPSConnection(self.host, self.port, timeout=PATIENCE_S, context=self.tls)
        else:
            connection = http.client.HTTPConnection(self.host, self.port, timeout=PATIENCE_S)
        token = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        fields = {"Keelhold-Gateway": self.number, **token, **dict(headers)}
        try:
            connection.request(method, target, body, {name: value for name, value in fields.items() if value is not None})
            response = connection.getresponse()
            text = response.read().decode()
        finally:
            connection.close()
        is_json = text and response.headers["Content-Type"].endswith("json")
        return Reply(response.status, response.headers, json.loads(text) if is_json else text)

    def get(self, target, headers=()):
        return _checked(operation_of("get", target), self.send("GET", target, headers=headers))

    def post(self, target, key, body, headers=()):
        """`body` is sent as it is if it is bytes. Otherwise the gateway must take it only if the schema does."""
        operation = operation_of("post", target)
        sent = {"Content-Type": "application/json", **({} if key is None else {"Idempotency-Key": key}), **dict(headers)}
        reply = self.send("POST", target, body if isinstance(body, bytes) else json.dumps(body), sent)
        if reply.code < 300 and not isinstance(body, bytes):
            validate(body, operation["requestBody"]["content"]["application/json"]["schema"])
        return _checked(operation, reply)

    def pay(self, key, debit, credit, amount, **more):
        return self.post("/v1/transfers", key, payment(debit, credit, amount, **more))

    def insist(self, target, key, body, headers=()):
        """Repeats a POST as the guide says. Returns the first reply that does not ask for that."""
        return wait_until(f"{key} is answered", lambda: (reply := self.post(target, key, body, headers)).code not in (202, 503) and reply)

    def balance(self, account):
        return int(self.get(f"/v1/accounts/{account}/balance").body["balance"])


def own_machine(cluster, name, number=0):
    """A directory with the genesis file and that gateway's key."""
    directory = cluster.home / name
    directory.mkdir()
    shutil.copy(cluster.dir / "genesis", directory)
    (directory / "key").write_bytes((cluster.dir / "keys" / "gateways").read_bytes()[32 * number:][:32])
    return directory


def payment(debit, credit, amount, **more):
    return {"debit": str(debit), "credit": str(credit), "amount": str(amount), **more}


def dated_key(seconds_ahead=0):
    """A UUIDv7."""
    date = f"{int((time.time() + seconds_ahead) * 1000):012x}"
    return f"{date[:8]}-{date[8:]}-7{str(uuid.uuid4())[15:]}"


def said(reply):
    """Its `status`, or the kind of its problem."""
    return reply.body["status"] if reply.code < 400 else reply.body["type"].removeprefix("urn:keelhold:problem:")


def transfers_in(body):
    return body.get("transfers", [body])


def exported(cluster):
    """The journal's payments, from a clean audit."""
    cluster.run("audit", "--export", cluster.home / "export")
    return [line.split(",") for line in (cluster.home / "export").read_text().splitlines()]


def validate(value, schema):
    jsonschema.Draft202012Validator({**schema, "components": OPENAPI["components"]}).validate(value)


def operation_of(method, target):
    path = target.split("?")[0]
    return next(item[method] for pattern, item in OPENAPI["paths"].items()
                if re.fullmatch(re.sub(r"{\w+}", "[^/]+", pattern), path))


def _resolved(item):
    if "$ref" not in item:
        return item
    *_, kind, name = item["$ref"].split("/")
    return OPENAPI["components"][kind][name]


def _checked(operation, reply):
    responses = operation["responses"]
    promised = _resolved(responses.get(str(reply.code)) or responses[f"{reply.code // 100}XX"])
    validate(reply.body, promised["content"][reply.headers.get_content_type()]["schema"])
    for name, header in promised.get("headers", {}).items():
        if name in reply.headers or _resolved(header).get("required"):
            validate(reply.headers[name], _resolved(header)["schema"])
    assert reply.code < 400 or reply.body["status"] == reply.code
    return reply
