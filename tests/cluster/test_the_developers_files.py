"""The guide's nginx block and the OpenAPI file, just as a developer would copy them."""

import http.client
import json
import re
import subprocess
from contextlib import closing

import jsonschema

from harness import PATIENCE_S
from harness.gateway import PUBLISHED_OPENAPI, dated_key, payment
from harness.programs import ROOT
from keelhold import Gateway, Payment

NGINX = """
daemon off; master_process off; pid nginx.pid;
events {}
http {
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    access_log off;
    %s
}
"""


def test_behind_the_guides_nginx_no_caller_takes_a_gateway_from_the_others(network, cluster, new_gateway):
    """W1306."""
    home = cluster.home
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", home / "tls.key", "-out", home / "tls.pem",
                    "-subj", "/CN=gateway.example", "-addext", "subjectAltName=DNS:gateway.example"], check=True, capture_output=True)
    token = "0123456789abcdef" * 3
    (home / "token").touch(0o600)
    (home / "token").write_text(token)
    block = re.search(r"```nginx\n(.*?)```", (ROOT / "docs" / "developer" / "README.md").read_text(), re.S)[1]
    gateways = [new_gateway(cluster, "--gateway", number, "--timeout", PATIENCE_S, "--tls-cert", home / "tls.pem",
                            "--tls-key", home / "tls.key", "--token-file", home / "token") for number in (0, 4)]
    for address, gateway in zip(["10.0.0.1:8470", "10.0.0.2:8470"], gateways, strict=True):
        block = block.replace(address, f"{gateway.host}:{gateway.port}")
    assert "10.0.0." not in block
    (home / "nginx.conf").write_text(NGINX % block.replace("/etc/nginx/gateways-ca.pem", str(home / "tls.pem")))

    def pay_once(key):
        connection = http.client.HTTPConnection("127.0.0.1:8470", timeout=PATIENCE_S)
        headers = {"Idempotency-Key": key, "Content-Type": "application/json", "Authorization": f"Bearer {token}"}
        with closing(connection):
            connection.request("POST", "/v1/transfers", json.dumps(payment(0, 1, 1)), headers)
            return connection.getresponse().status

    with subprocess.Popen(["/usr/sbin/nginx", "-p", home, "-c", "nginx.conf", "-e", "error.log"]) as nginx:
        try:
            with Gateway(token=token, patience=PATIENCE_S) as client:
                assert client.transfer(dated_key(), Payment(0, 1, 1)).status == "settled"
            for _ in range(3):
                assert [pay_once(dated_key(300)), pay_once(dated_key())] == [503, 200]
            gateways[0].kill()
            assert [pay_once(dated_key()) for _ in range(2)] == [200, 200]
        finally:
            nginx.kill()


def test_the_openapi_file_lets_answers_gain_fields_and_promises_no_absent_one():
    """W1308. Generators take a property with a default to be always there."""

    def objects_in(part):
        if isinstance(part, (dict, list)):
            yield from [part] if isinstance(part, dict) and "properties" in part else []
            for one in part.values() if isinstance(part, dict) else part:
                yield from objects_in(one)

    assert not [name for one in objects_in(PUBLISHED_OPENAPI) for name, field in one["properties"].items() if "default" in field]
    schemas = PUBLISHED_OPENAPI["components"]["schemas"]
    answers = [[operation["responses"] for item in PUBLISHED_OPENAPI["paths"].values() for operation in item.values()],
               [schema for name, schema in schemas.items() if name != "Payment"]]
    assert not [one for one in objects_in(answers) if "additionalProperties" in one]
    later = {"id": "1", "status": "settled", "position": "0", "time": "2027-05-01T09:30:00Z", **payment(0, 1, 5, reference=""), "fee": "1"}
    jsonschema.validate(later, {**schemas["Final"], "components": PUBLISHED_OPENAPI["components"]})
    assert not jsonschema.Draft202012Validator({**schemas["Payment"], **PUBLISHED_OPENAPI}).is_valid(payment(0, 1, 5, fee="1"))
