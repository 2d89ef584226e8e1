"""Open bugs of gateways, clients and members' keys. Each mark names an entry of journal/bugs."""

import re
import shutil
import signal
import socket
import threading
import time

import keelhold
import pytest
from harness.gateway import dated_key, own_machine, payment, said
from harness.known_bug import expect, expect_within, known_bug
from harness.listings import ROUTING, list_member
from harness.machines import admin, make_key
from harness.programs import KEELHOLD, ROOT, from_json, run
from test_open_bugs_of_files import secret

pytestmark = pytest.mark.soak


@known_bug("G2211")
def test_a_gateway_without_its_listed_envelope_key_is_not_healthy(cluster, new_gateway):
    for member in 0, 1:
        list_member(cluster, member)
    machine = own_machine(cluster, "payee", 1)
    make_key(machine / "envelope-keys" / "unlisted")
    payee = new_gateway(cluster, "--gateway", 1, "--key", machine / "key", directory=machine)
    position = cluster.json("pay", 4, f"{ROUTING[1]}:0012345", 25)["position"]
    assert payee.get(f"/v1/entries/{position}").body["envelope"] == "unreadable"
    assert said(payee.insist("/v1/transfers", dated_key(), payment(1, 2, 1))) == "settled"
    expect_within(20, lambda: payee.get("/v1/health").code != 200, "it can open no payment, and says that it is healthy")


@known_bug("G2819")
def test_a_machine_without_the_old_outbox_can_cancel_its_own_key(network, old_cluster, scratch):
    def command(*words):
        acting = ["--dir", office, "--gateway", 16, "--key", old.home / "member16/key", "--book", 16, "--json"]
        return from_json(run(KEELHOLD, [*words, *acting], check=False).stdout)

    old, office = old_cluster("stopped"), scratch / "office"
    old.upgrade()
    old.start()
    (office / "gateways").mkdir(parents=True, mode=0o700)
    shutil.copy(old.dir / "genesis", office)
    time.sleep(65)  # a key's date is trusted only to a minute
    timeout_s = 0.05
    for amount in range(1, 200):
        if (told := command("transfer", 26, 0, amount, "--timeout", f"{timeout_s:.4f}")).get("outcome") == "unknown":
            break
        timeout_s *= 0.8 if "position" in told else 1.2
    assert told.get("outcome") == "unknown", "no run's time ended between its note and its answer"
    cancelled = command("cancel", "--id", told["id"])
    expect("may have paid before" not in cancelled.get("error", ""), str(cancelled))


@known_bug("W1310")
def test_the_ledger_takes_no_return_beyond_its_payment(cluster):
    original = cluster.transfer(1, 0, 5)["position"]
    claim = f'u64({original}), u64(500), u64({int(time.time() - 60) * 10**6}), "AC04", u32(0)'
    call = f"const transfer = join([4], u64(0), u64(1), u64(25), Buffer.alloc(16), {claim});"
    client = cluster.home / "liar.mjs"
    client.write_text(re.sub("const transfer = .*", call, (ROOT / "tests/cluster/wire_client.mjs").read_text()))
    run("node", [client, cluster.dir / "genesis", cluster.dir / "keys" / "gateways"], check=True)
    expect(cluster.json("balance", 1)["balance"] == 995, "a return of 25 has settled, of a payment of 5")


@known_bug("W1584")
def test_the_exception_of_a_handler_that_deletes_its_arguments_ends_the_call():
    def interrupt(number, frame):
        del number, frame
        raise TimeoutError

    before = signal.signal(signal.SIGUSR1, interrupt)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        client = keelhold.Gateway(f"http://127.0.0.1:{silent.getsockname()[1]}", patience=5)
        threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
        try:
            outcome = client.transfer(dated_key(), keelhold.Payment(debit=0, credit=1, amount=5))
        except TimeoutError:
            outcome = None
        finally:
            signal.signal(signal.SIGUSR1, before)
    expect(outcome is None, f"the call went on, and ended with {outcome}")


@known_bug("C2820")
def test_a_default_gateway_pays_for_no_stranger_on_its_machine(cluster, new_gateway):
    gateway = new_gateway(cluster)
    caller = ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups", "curl", "-qsS", "--noproxy", "*", "--retry", 9]
    run(caller[0], [*caller[1:], f"{gateway.url}/v1/transfers", "-H", f"Idempotency-Key: {dated_key()}",
                    "--json", '{"debit": "0", "credit": "1", "amount": "900"}'], check=True)
    expect(cluster.json("balance", 0)["balance"] == 1000, "another user of the machine has spent the member's money")


@known_bug("C2820")
def test_a_token_that_cannot_pay_uses_up_no_other_callers_key(cluster, new_gateway):
    gateway = new_gateway(cluster, "--token-file", secret(cluster.home / "tokens", f"inbox answer {32 * 'a'}\npayroll pay {32 * 'p'}\n"))
    gateway.token = 32 * "a"
    gateway.insist("/v1/cancellations", "order-1", {})
    gateway.token = 32 * "p"
    expect((status := said(gateway.insist("/v1/transfers", "order-1", payment(0, 1, 5)))) == "settled", f"the payment is {status}")


class Teller:
    """A key that may pay 100 in each window, and has."""

    def __init__(self, cluster):
        self.cluster, self.key = cluster, cluster.home / "teller"
        self.public = make_key(self.key)
        self.admit("--rights", "read,pay", "--max-paid", 100)
        assert self.pays() and not self.pays()

    def admit(self, *flags, check=True):
        admin("admit-gateway", "--dir", self.cluster.dir, "--gateway", 16, "--institution", 0, "--public-key", self.public, *flags,
              check=check)

    def pays(self):
        return self.cluster.json("transfer", 0, 1, 100, "--gateway", 16, "--key", self.key, check=False)["outcome"] == "ok"


@known_bug("C2821")
def test_the_clerks_key_does_not_renew_a_keys_limit(cluster):
    teller = Teller(cluster)
    for key in cluster.dir.glob("keys/operator-*"):
        key.unlink()
    admin("close-window", "--dir", cluster.dir, "--window", 1)
    expect(not teller.pays(), "a thief with both keys has paid twice the limit")


@known_bug("C2821")
def test_a_change_of_rights_does_not_lift_a_keys_limit(cluster):
    teller = Teller(cluster)
    teller.admit("--rights", "read,pay,answer", check=False)
    expect(not teller.pays(), "the limit is gone")
