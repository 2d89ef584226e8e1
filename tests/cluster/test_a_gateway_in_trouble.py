"""A gateway keeps serving beside lost history, callers that hang up, and a certificate that is unreadable for a while."""

import json
import os
import socket

from harness import PATIENCE_S, paused, wait_until
from harness.gateway import payment, said
from test_a_segment_is_gone_in_every_seat import files_of
from test_http_habits import connect, issue


def test_a_killed_gateway_pays_although_its_last_payment_is_lost_in_every_seat(cluster, new_gateway):
    """G665."""
    gateway, other = new_gateway(cluster), new_gateway(cluster, "--gateway", 1)
    assert said(gateway.insist("/v1/transfers", "rent", payment(0, 1, 25))) == "settled"
    batches = iter(range(10**6))

    def only_stores_have_it():
        other.insist("/v1/batches", f"day-{next(batches)}", {"transfers": [payment(1, 2, 1)] * 100})
        return len(files_of(cluster, 4)) == 4 and not any(cluster.dir.glob("hosts/*-replica*/disks/*/segment_0_0_0_0-*"))

    wait_until("only the stores have the first segment", only_stores_have_it)
    gateway.kill()
    with paused(cluster.processes()):
        for file in files_of(cluster, 0):
            file.unlink()
    gateway.start()
    assert said(gateway.insist("/v1/transfers", "fees", payment(0, 1, 5))) == "settled"
    wait_until("it is healthy", lambda: gateway.get("/v1/health").code == 200)


def test_callers_that_have_hung_up_give_up_their_places(cluster, new_gateway):
    """G671."""
    gateway = new_gateway(cluster, "--connections", 4, "--timeout", 10 * PATIENCE_S)
    body = json.dumps(payment(0, 1, 1))
    gateway.insist("/v1/transfers", "first", body.encode())
    with paused(cluster.seat_processes(0, 1)):
        for number in range(12):
            with socket.create_connection((gateway.host, gateway.port)) as link:
                link.sendall(f"POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: key-{number}\r\n"
                             f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        assert gateway.get("/metrics").code == 200


def test_a_certificate_is_loaded_once_it_can_be_though_its_date_stays(cluster, new_gateway):
    """G672. As after chown, which changes no modification time either."""
    def is_served():
        with connect(gateway) as link:
            return b"spring" in link.getpeercert(binary_form=True)

    gateway = new_gateway(cluster, *issue(cluster.home, "winter", 30))
    new = cluster.home / "new"
    new.mkdir()
    _, certificate, _, key = issue(new, "spring", 30)
    unusable = new / "unusable"
    unusable.write_text("no certificate")
    for file in certificate, unusable:
        os.utime(file, ns=(10**18, 10**18))
    key.rename(cluster.home / key.name)
    unusable.rename(cluster.home / certificate.name)
    wait_until("it says what is wrong", lambda: "must hold a certificate chain" in (cluster.home / "gateway.log").read_text())
    certificate.rename(cluster.home / certificate.name)
    wait_until("it serves the new one", is_served)
