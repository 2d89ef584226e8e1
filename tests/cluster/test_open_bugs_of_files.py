"""Open bugs of NACHA and CSV files. Each mark names an entry of journal/bugs."""

import http.client
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress
from pathlib import Path

import keelhold
import pytest
from harness import PATIENCE_S, Process, Shape, paused, wait_until
from harness.known_bug import expect, known_bug
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import STRANGER, Entry, nacha
from harness.programs import ROOT
from test_nacha import ADA, GRACE, bank, counts, gains, pay  # noqa: F401

pytestmark = pytest.mark.soak
DRY_RUN = "/v1/nacha?debit=4&dry_run=true"
NACHA = {"Content-Type": "application/x-nacha"}


def payroll(entries, batches=1):
    return nacha(*batches * [[Entry(ROUTING[1], str(number), 1) for number in range(entries)]]).encode()


def secret(file, text):
    file.touch(0o600)
    file.write_text(text)
    return file


@known_bug("W2050")
def test_a_return_does_not_go_to_the_new_holder_of_its_routing_number(bank):  # noqa: F811
    """Member 0's payment went through ACH. Member 2 then gets its number, and pays an equal entry of another company."""
    list_member(bank, 2)
    keys = {one["routing"]: one["envelope_key"] for one in bank.json("members", "--gateway", 0)["members"]}
    for member, routing in (0, STRANGER), (2, ROUTING[0]):
        admin("set-member", "--dir", bank.dir, "--institution", member, "--routing", routing, "--name", "Merged", "--inbox", member,
              "--envelope-key", keys[ROUTING[member]])
    assert counts(pay(bank, nacha([ADA]).replace("1234567890", "2" * 10), debit=6)) == {"paid": 1}
    pay(bank, nacha([ADA.returned()], bank=ROUTING[1]), "--rest", bank.home / "rest.ach", debit=1)
    expect(gains(bank, 6) == [-ADA.amount], "member 2 got member 0's return")


@known_bug("W2804")
def test_a_file_that_is_made_anew_does_not_pay_again(bank):  # noqa: F811
    assert counts(pay(bank, nacha([ADA]))) == {"paid": 1}
    pay(bank, nacha([ADA]).replace("2501060900", "2501060905"))
    expect(gains(bank, 4) == [-ADA.amount], "the same payroll, written five minutes later, was paid again")


@known_bug("W2804")
def test_another_days_payroll_under_a_used_name_is_not_called_paid(bank):  # noqa: F811
    assert counts(pay(bank, nacha([ADA]))) == {"paid": 1}
    report = pay(bank, nacha([ADA], effective="250121"))
    expect("error" in report or counts(report) == {"paid": 1}, f"it pays nothing, and says {report}")


@known_bug("W2405")
def test_the_payers_passing_trouble_declines_no_entry_for_good(bank):  # noqa: F811
    """A limit on returns is the one trouble that no check before sending sees, so it needs no race."""
    assert counts(pay(bank, nacha([ADA, GRACE]))) == {"paid": 2}
    for limit in 1, 10:
        admin("set-limits", "--dir", bank.dir, "--institution", 1, "--max-returns", limit)
        report = pay(bank, nacha([ADA.returned(), GRACE.returned()], bank=ROUTING[1]), debit=1)
    expect("declined" not in counts(report), f"the part that was in flight stays declined: {counts(report)}")


@known_bug("W666")
@pytest.mark.parametrize("rows", ["Ada,5,310\nGrace,9,290\nAlan,13,170\nWorkshop,17,900\nEdsger,21,410\nBarbara,25,2530",
                                  "Ada,5,310,May\nGrace,9,4,250\nAlan,13,170,May"], ids=["stale-subtotal", "cut-amount"])
def test_a_misread_row_is_not_paid_without_a_control_total(bank, rows):  # noqa: F811
    (file := bank.home / "rows.csv").write_text("name,credit,amount" + ",note" * ("May" in rows) + f"\n{rows}\n")
    bank.run("pay-file", file, "--debit", 4, "--name", "may", check=False)
    expect(gains(bank, 4) == [0], "the workshop's old subtotal was paid, or Grace got 4 of 4,250")


@known_bug("C2805")
def test_four_large_files_fit_into_the_gateway_units_memory(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10**9))
    for member in 0, 1:
        list_member(cluster, member)
    gateway, file = new_gateway(cluster), payroll(100_000, batches=13)
    with ThreadPoolExecutor(4) as pool:
        assert 200 in list(pool.map(lambda _: gateway.send("POST", DRY_RUN, file, NACHA).code, range(4)))
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())[1]) << 10
    limit = int(re.search(r"(?m)^MemoryMax=(\d+)G", (ROOT / "deploy/systemd/keelhold-gateway@.service").read_text())[1]) << 30
    expect(peak < limit, f"it took {peak >> 20} MiB, so the kernel would have killed it")


@known_bug("G2806")
def test_a_steady_upload_may_take_more_than_30_seconds(bank, new_gateway):  # noqa: F811
    def steadily():
        for start in range(0, len(file), 20_000):
            time.sleep(0.1)
            yield file[start:start + 20_000]

    gateway, file, code = new_gateway(bank), payroll(80_000), None
    with suppress(ConnectionError):
        code = gateway.send("POST", DRY_RUN, steadily(), NACHA | {"Content-Length": len(file)}).code
    assert code in (None, 200)
    expect(code, "the gateway hung up")


@known_bug("G2806")
def test_the_guides_nginx_passes_a_file_of_over_a_megabyte(network, bank, new_gateway, request):  # noqa: F811
    home, token = bank.home, 32 * "t"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", home / "key.pem", "-out", home / "cert.pem",
                    "-subj", "/CN=gateway.example", "-addext", "subjectAltName=DNS:gateway.example"], check=True)
    gateway = new_gateway(bank, "--tls-cert", home / "cert.pem", "--tls-key", home / "key.pem", "--token-file", secret(home / "t", token))
    block = re.search(r"(?s)```nginx\n(.*?)```", (ROOT / "docs/developer/README.md").read_text())[1]
    block = re.sub(r"10\.0\.0\.\d:8470", f"127.0.0.1:{gateway.port}", block).replace("/etc/nginx/gateways-ca.pem", str(home / "cert.pem"))
    folders = " ".join(f"{kind}_temp_path temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (home / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ {folders} access_log off;\n{block} }}")
    nginx = subprocess.Popen(["/usr/sbin/nginx", "-p", home, "-c", "nginx.conf", "-e", "error.log"])
    request.addfinalizer(lambda: (nginx.kill(), nginx.wait()))
    wait_until("nginx listens", lambda: Process.of(nginx.pid).listening_addresses())
    client = keelhold.Gateway("http://127.0.0.1:8470", token=token, patience=30)
    assert isinstance(client.pay_nacha(payroll(10), debit=4, dry_run=True), keelhold.NachaReport)
    outcome = client.pay_nacha(payroll(12_000), debit=4, dry_run=True)
    expect(isinstance(outcome, keelhold.NachaReport), str(outcome))


@known_bug("G2806")
def test_a_wrong_token_is_not_called_a_large_file(bank, new_gateway):  # noqa: F811
    def code_for(file):
        with closing(http.client.HTTPConnection(gateway.host, gateway.port, timeout=PATIENCE_S)) as connection:
            with suppress(ConnectionError):
                connection.request("POST", DRY_RUN, file, NACHA | {"Authorization": f"Bearer {32 * 'x'}"})
            return connection.getresponse().status

    gateway = new_gateway(bank, "--token-file", secret(bank.home / "token", 32 * "t"))
    assert code_for(payroll(1000)) == 401
    expect((code := code_for(payroll(6000))) == 401, f"it got {code}")


@known_bug("G2807")
def test_retries_of_one_file_leave_a_job_for_another(bank, new_gateway):  # noqa: F811
    """The pause stands in for a search of 30 days, which outlasts the clients' attempts."""
    gateway = new_gateway(bank, "--timeout", PATIENCE_S)
    assert gateway.insist(DRY_RUN, None, payroll(1), NACHA).code == 200
    with ThreadPoolExecutor(1) as pool, paused(bank.seat_processes(*range(4))):
        for _ in range(4):
            with closing(http.client.HTTPConnection(gateway.host, gateway.port, timeout=2)) as attempt, pytest.raises(socket.timeout):
                attempt.request("POST", "/v1/nacha?debit=4", nacha([ADA], modifier="B"), NACHA)
                attempt.getresponse()
        wait([other := pool.submit(gateway.send, "POST", DRY_RUN, payroll(1), NACHA)], timeout=5)
    reply = other.result()
    assert reply.code == 200 or "4 files" in reply.body["detail"]
    expect(reply.code == 200, "one caller's retries have all four jobs")
