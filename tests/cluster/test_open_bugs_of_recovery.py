"""Open bugs of backups and recoveries. Each mark names an entry of journal/bugs."""

import shutil
import time

import pytest
from harness import Cluster, keelhold, stores, wait_until
from harness.gateway import payment
from harness.known_bug import expect, known_bug
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import entries_in, nacha
from storm.network import own_network
from test_kept_stores_are_used_again import lose_every_replica
from test_nacha import ADA, counts, pay as pay_file

pytestmark = pytest.mark.soak
SEGMENT_BITS = 6


@pytest.fixture
def bank(new_cluster):
    return new_cluster(segment_bits=SEGMENT_BITS)


def fill_a_segment(cluster):
    """All that came before is then in every store."""
    number, used = divmod(cluster.json("audit")["entries"], 2**SEGMENT_BITS)
    (rows := cluster.home / "filler.csv").write_text("credit,amount\n" + "7,1\n" * (2**SEGMENT_BITS - used))
    cluster.run("pay-file", rows, "--gateway", 3, "--debit", 3, "--name", f"filler-{number}")
    wait_until("every store has it", lambda: all(stores.copies_of(stores.store_of(cluster, seat), number) for seat in range(4)))


def restore(cluster, *gateways, outage_s=0):
    for gateway in gateways:
        gateway.stop()
    cluster.down()
    lose_every_replica(cluster)
    time.sleep(outage_s)
    cluster.run("recover", "--trust-seat", 0)
    cluster.up()
    for gateway in gateways:
        gateway.start()


def close(cluster, window):
    return admin("close-window", "--dir", cluster.dir, "--window", window)


@known_bug("W2801")
def test_payments_of_two_lost_windows_can_be_repeated_under_the_cap(bank, new_gateway):
    def pay(window):
        return gateway.insist("/v1/transfers", f"order-{window}", payment(4 * window, 5, 800)).body["status"]

    admin("set-limits", "--dir", bank.dir, "--institution", 0, "--net-debit-cap", 1000)
    fill_a_segment(bank)
    gateway = new_gateway(bank)
    for window in 1, 2:
        assert pay(window) == "settled"
        close(bank, window)
        admin("settle-window", "--dir", bank.dir, "--window", window, "--reference", f"cash-{window}")
    restore(bank, gateway)
    assert pay(1) == "settled"
    expect(pay(2) == "settled", "a payment whose cash was paid is declined for good")


@known_bug("W2801")
def test_a_posted_windows_number_never_names_another_file(bank, new_gateway):
    def pay(account):
        order = {"debit": "4", "amount": "310", "creditor": {"routing": ROUTING[1], "account": account}}
        assert gateway.insist("/v1/payments", account, order).body["status"] == "settled"

    def credits():
        said = bank.run("export", "--gateway", 1, "--window", 1, "--format", "nacha", check=False)
        return said.stdout and [one.account for one in entries_in(said.stdout)]

    for member in 0, 1:
        list_member(bank, member)
    fill_a_segment(bank)
    gateway = new_gateway(bank)
    pay("ADA")
    close(bank, 1)
    assert credits() == ["ADA"]
    restore(bank, gateway)
    pay("GRACE")
    pay("ADA")
    admin("close-window", "--dir", bank.dir, "--window", 1, check=False)
    expect(credits() in ("", ["ADA"]), "posting it credits Ada twice, and skipping it misses Grace")


@known_bug("W2802")
def test_a_lost_capture_can_be_repeated_though_its_hold_ran_out_in_the_outage(bank, new_gateway):
    def capture():
        return payee.insist(f"/v1/entries/{hold['position']}/capture", "checkout", {}).body["status"]

    payer, payee = (new_gateway(bank, "--gateway", number) for number in (0, 1))
    hold = payer.insist("/v1/transfers", "reserve", payment(4, 5, 900, pending=True, timeout="60")).body
    runs_out = time.monotonic() + 60
    fill_a_segment(bank)
    assert capture() == "settled"
    restore(bank, payer, payee, outage_s=max(0, runs_out - time.monotonic()))
    assert payer.insist("/v1/transfers", "later", payment(8, 9, 1)).body["status"] == "settled"
    expect(capture() == "settled", "the payee has nothing")


@known_bug("W2353")
def test_a_lost_capture_can_be_repeated_though_its_payers_key_is_revoked_again(bank, new_gateway):
    def capture():
        return payee.insist(f"/v1/entries/{hold['position']}/capture", "checkout", {}).body["status"]

    hold = bank.json("hold", "--gateway", 0, 4, 5, 700, "--hold-timeout", 3600)
    payee = new_gateway(bank, "--gateway", 1)
    fill_a_segment(bank)
    assert capture() == "settled"
    admin("revoke-gateway", "--dir", bank.dir, "--gateway", 0)
    payee.stop()
    bank.down()
    lose_every_replica(bank)
    bank.run("recover", "--trust-seat", 0)
    bank.up(opens=False)
    admin("revoke-gateway", "--dir", bank.dir, "--gateway", 0)
    bank.open_ledger()
    payee.start()
    expect(capture() == "settled", "the payee has nothing")


@known_bug("W2402")
def test_a_return_that_was_handed_on_before_a_restore_is_not_paid_after_it(bank):
    def send_back():
        return pay_file(bank, nacha([ADA.returned()], bank=ROUTING[1]), "--rest", bank.home / "rest.ach", debit=1)

    for member in 0, 1:
        list_member(bank, member)
    fill_a_segment(bank)
    assert counts(send_back()) == {"rest": 1}
    restore(bank)
    assert counts(pay_file(bank, nacha([ADA]), "--earlier", "none")) == {"paid": 1}
    send_back()
    expect(bank.json("balance", 4)["balance"] == 1000 - ADA.amount, "it went to the ACH operator, and is now paid in the ledger too")


@known_bug("W2803")
def test_a_cluster_that_is_only_cut_off_gets_no_twin(network, bank, scratch, request):
    fill_a_segment(bank)
    office, twin = scratch / "office", Cluster(scratch / "twin")
    request.addfinalizer(twin.destroy)
    for name in "images", "keys", "stores/seat0":
        shutil.copytree(bank.dir / name, office / name)
    for name in "genesis", "cluster.toml", "gateway-public-keys":
        shutil.copy(bank.dir / name, office)
    twin.home.mkdir()
    with own_network():
        keelhold("recover", "--dir", office, "--trust-seat", 0, "--into", twin.dir, "--plan", office / "cluster.toml")
        twin.up()
        there = twin.transfer(4, 6, 1000)["outcome"]
    expect({there, bank.transfer(4, 5, 1000)["outcome"]} != {"ok"}, "one balance is spent in both ledgers")
