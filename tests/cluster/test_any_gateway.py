"""A key pays once and keeps its answer, at any gateway of its member, whatever becomes of a gateway's disk, process or signing key."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import PATIENCE_S, keelhold, paused, wait_until
from harness.gateway import dated_key, exported, own_machine, payment, said
from harness.machines import admin
from harness.processes import Process
from harness.stores import lose_disks
from test_behind_nginx import turn_the_ring_over

RENT = payment(0, 1, 25)
BOOK_0 = {"Keelhold-Gateway": "0"}
UNNAMED = {"Keelhold-Gateway": None}


@pytest.fixture
def new_machine(new_gateway):
    def start(cluster, name, number, *flags):
        home = own_machine(cluster, name, number)
        gateway = new_gateway(cluster, "--gateway", number, "--key", home / "key", *flags, directory=home)
        wait_until("it is well", lambda: gateway.get("/v1/health").code == 200)
        return gateway

    return start


def test_a_retry_gets_the_first_answer_at_a_twin_and_at_a_sibling(cluster, new_machine):
    first, twin, sibling, stranger = (new_machine(cluster, f"m{index}", number) for index, number in enumerate((0, 0, 4, 1)))
    for key in "rent", dated_key():
        paid = first.insist("/v1/transfers", key, RENT).body
        for gateway in twin, sibling:
            for headers in BOOK_0, UNNAMED:
                again = gateway.insist("/v1/transfers", key, RENT, headers)
                assert (again.body, again.headers["Idempotent-Replayed"]) == (paid, "true")
                assert gateway.get(f"/v1/transfers/{paid['id']}", headers).body == paid
                assert said(gateway.insist("/v1/transfers", key, {**RENT, "remittance": "May"}, headers)) == "idempotency-key-reused"
    cursor = first.get("/v1/accounts/0/statement?limit=1").body["next_cursor"]
    assert [line["id"] for line in sibling.get(f"/v1/accounts/0/statement?cursor={cursor}").body["transfers"]] == ["1"]
    refused = [stranger.post("/v1/transfers", "rent", RENT, BOOK_0), first.post("/v1/transfers", "rent", RENT, {"Keelhold-Gateway": "00"})]
    refused += [stranger.get(path, BOOK_0) for path in ("/v1/transfers/1", "/v1/transfers/1/receipt", "/v1/events", "/v1/health")]
    assert {said(reply) for reply in refused} == {"wrong-gateway"}
    assert first.balance(0) == 950
    assert "Idempotent-Replayed" not in sibling.insist("/v1/transfers", "rent", RENT).headers, "another book has its own keys"
    assert first.balance(0) == 925


def test_a_machine_is_lost_with_its_disk_and_its_member_goes_on_with_no_operator(cluster, new_machine):
    lost, sibling = new_machine(cluster, "lost", 0), new_machine(cluster, "sibling", 4, "--books", 0)
    told = {key: lost.insist("/v1/transfers", key, RENT, UNNAMED).body for key in ("rent", dated_key())}
    lost.kill()
    shutil.rmtree(lost.dir)
    told["water"] = sibling.insist("/v1/transfers", "water", RENT, UNNAMED).body
    for gateway in sibling, new_machine(cluster, "replacement", 0):
        assert {key: gateway.insist("/v1/transfers", key, RENT, UNNAMED).body for key in told} == told
        assert said(gateway.insist("/v1/transfers", dated_key(), RENT, UNNAMED)) == "settled"
    assert [row[2] for row in exported(cluster)] == ["1", "2", "3", "4", "5"]


def test_a_cancellation_and_its_payment_race_and_exactly_one_wins(cluster, new_machine):
    payer, canceller = new_machine(cluster, "payer", 0), new_machine(cluster, "canceller", 4, "--books", 0)
    batch = {"transfers": [payment(0, 1, 1)] * 2}
    cancelled = canceller.insist("/v1/cancellations", "early", {}, BOOK_0).body
    assert cancelled["status"] == "discarded" and payer.get("/v1/transfers/1").body == cancelled
    assert payer.insist("/v1/batches", "early", batch).body == {"transfers": [cancelled] * 2}
    assert said(payer.insist("/v1/transfers", "late", payment(0, 1, 5000))) == "declined"
    assert said(canceller.insist("/v1/cancellations", "late", {}, BOOK_0)) == "already-decided"
    with ThreadPoolExecutor(8) as pool:
        races = [(pool.submit(payer.insist, "/v1/transfers", f"k{turn}", payment(0, 1, 1)),
                  pool.submit(canceller.insist, "/v1/cancellations", f"k{turn}", {}, BOOK_0)) for turn in range(50)]
    outcomes = [tuple(said(call.result()) for call in race) for race in races]
    assert set(outcomes) <= {("settled", "already-decided"), ("discarded", "discarded")}
    assert payer.balance(0) == 1000 - outcomes.count(("settled", "already-decided"))


def test_an_id_without_a_verdict_leads_to_that_payment_alone_at_any_gateway(cluster, new_machine):
    first = new_machine(cluster, "first", 0, "--timeout", 1)
    batch = {"transfers": [payment(0, 1, 20), payment(0, 2, 30)]}
    cluster.down()
    names = [one["id"] for one in first.post("/v1/batches", "file", batch).body["transfers"]]
    rent, water, heat = (first.post("/v1/transfers", key, RENT).body["id"] for key in ("rent", "water", "heat"))
    first.kill()
    cluster.up()
    sibling = new_machine(cluster, "sibling", 4)
    verdicts = sibling.insist("/v1/batches", "file", batch, BOOK_0).body["transfers"]
    assert said(sibling.insist("/v1/transfers", "rent", payment(0, 2, 777), BOOK_0)) == "settled"
    assert said(sibling.insist("/v1/cancellations", "water", {}, BOOK_0)) == "discarded"

    assert [sibling.get(f"/v1/transfers/{name}", BOOK_0).body for name in names] == verdicts
    assert [said(sibling.get(f"/v1/transfers/{name}", BOOK_0)) for name in (rent, water, heat)] == ["unknown", "discarded", "unknown"]
    assert [sibling.get(f"/v1/transfers/{name}/receipt", BOOK_0).code for name in (rent, heat)] == [404, 404]
    (cluster.home / "receipt").write_text(sibling.get(f"/v1/transfers/{names[1]}/receipt", BOOK_0).body)
    assert "Settled: 30" in keelhold("receipt", "verify", "--genesis", cluster.dir / "genesis", cluster.home / "receipt").stdout


def test_a_key_from_the_future_is_refused_and_not_used_up(cluster, new_gateway):
    gateway = new_gateway(cluster)
    assert said(gateway.insist("/v1/transfers", dated_key(20), RENT)) == "settled"
    assert said(gateway.post("/v1/transfers", dated_key(3600), RENT)) == "idempotency-key-dated-ahead"
    assert len(exported(cluster)) == 1


def test_nothing_that_came_during_a_revocation_is_paid_after_it(cluster, new_machine):
    """The gateway is stopped meanwhile, so the requests still wait when it learns of the new admission."""
    gateway = new_machine(cluster, "member", 0, "--timeout", PATIENCE_S)
    before = gateway.insist("/v1/transfers", "before", RENT).body
    with ThreadPoolExecutor() as pool, paused([Process.of(gateway.process.pid)]):
        admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
        loot = [pool.submit(gateway.post, "/v1/transfers", "loot", payment(0, 1, 400), {"Keelhold-Gateway": book}) for book in "04"]
        admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0,
              "--public-key", admin("show", gateway.dir / "key")["public_key"])
    assert {said(call.result()) for call in loot} <= {"unknown", "unavailable"}
    assert gateway.insist("/v1/transfers", "before", RENT).body == before
    for book in "04":
        assert said(gateway.insist("/v1/transfers", "later", RENT, {"Keelhold-Gateway": book})) == "settled"
    assert [row[5] for row in exported(cluster)] == ["25"] * 3


def test_a_sibling_serves_the_book_of_a_revoked_gateway(cluster, new_machine):
    revoked, sibling = new_machine(cluster, "revoked", 0, "--timeout", 2), new_machine(cluster, "sibling", 4)
    before = revoked.insist("/v1/transfers", "before", RENT).body
    admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
    assert revoked.post("/v1/transfers", "after", RENT).code in (202, 503)
    assert revoked.get("/v1/health").code == 503
    assert sibling.insist("/v1/transfers", "before", RENT, UNNAMED).body == before
    assert "Idempotent-Replayed" not in sibling.insist("/v1/transfers", "after", RENT, UNNAMED).headers
    assert sibling.balance(0) == 950


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_what_a_recovery_lost_is_paid_again_once_in_its_order_and_only_on_a_retry(cluster, new_gateway, how):
    """The batch's last payment is good only after its first."""
    batch = {"transfers": [payment(0, 4, 900), *[payment(0, 3, 1)] * 30, payment(4, 1, 1500)]}
    gateway = new_gateway(cluster)
    kept = gateway.insist("/v1/transfers", "kept", RENT).body
    kept_cursor = gateway.get("/v1/events").body["next_after"]
    survivor = cluster.followers()[-1]
    for _ in range(2):  # the second time round, the first is in its log
        cluster.position()
        reached = max(seat["executed"] for seat in cluster.seats())
        wait_until("the survivor has the payment", lambda reached=reached: cluster.seat(survivor)["executed"] >= reached)
    for process in cluster.seat_processes(survivor):
        process.pause()
    lost = gateway.insist("/v1/batches", "lost", batch).body["transfers"]
    lost_cursor = gateway.get("/v1/events").body["next_after"]
    getattr(gateway.process, how)()
    gateway.process.communicate()
    cluster.kill_everything()
    lose_disks(cluster, *set(range(4)) - {survivor})
    cluster.run("recover", "--trust-seat", survivor)
    cluster.up()

    gateway.start()
    assert gateway.insist("/v1/transfers", "kept", RENT).body == kept
    assert gateway.balance(0) == 975
    again = gateway.insist("/v1/batches", "lost", batch).body
    assert {one["status"] for one in again["transfers"]} == {"settled"}
    assert gateway.insist("/v1/batches", "lost", batch).body == again
    assert (gateway.balance(0), gateway.balance(4)) == (45, 400)
    assert said(gateway.get(f"/v1/transfers/{lost[0]['id']}")) == "unknown"
    assert gateway.get(f"/v1/transfers/{lost[0]['id']}/receipt").code == 404, "that an id is void says nothing of its payment"
    assert said(gateway.get(f"/v1/events?after={lost_cursor}")) == "cursor-lost"
    assert {event["type"] for event in gateway.get(f"/v1/events?after={kept_cursor}").body["events"]} == {"void_ids", "transfer"}


def test_keys_outlast_write_errors_and_a_power_cut_of_the_gateways_disk(drive, new_cluster, new_gateway):
    cluster = new_cluster()
    home = shutil.move(own_machine(cluster, "member"), drive.root / "member")
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", directory=home)

    def pay(keys):
        return {key: gateway.insist("/v1/transfers", key, payment(0, 1, 1)).body for key in keys}

    told = pay(f"before-{number}" for number in range(200))
    subprocess.run(["sync", "--file-system", drive.root], check=True)
    drive.fail_writes(True)
    told |= pay(["rent"])
    drive.fail_writes(False)
    told |= pay(["water"])
    drive.cut_power(gateway.kill)
    gateway.start()
    assert pay(told) == told
    assert gateway.balance(0) == 1000 - len(told)


@pytest.mark.soak
def test_keys_that_the_ledger_has_forgotten_outlast_a_key_file_that_never_reached_the_disk(drive, new_cluster, new_gateway):
    """A gateway saves its keys once a minute, and never syncs them. So it learns of the error only when it reads them back."""
    cluster = new_cluster(segment_bits=14)
    home = shutil.move(own_machine(cluster, "member"), drive.root / "member")
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", directory=home)

    def pay(keys):
        return {key: gateway.insist("/v1/transfers", key, payment(0, 1, 1)).body for key in keys}

    def file_up_to(last_id):
        return wait_until("the keys are in one file", lambda: list(home.rglob(f"keys-*-0-0-{last_id}-{'?' * 16}")), 60 + PATIENCE_S)[0]

    told = pay(f"before-{number}" for number in range(200))
    file_up_to(200)
    subprocess.run(["sync", "--file-system", drive.root], check=True)
    told |= pay(f"during-{number}" for number in range(200))
    with file_up_to(400).open("rb", buffering=0) as merged:
        drive.fail_writes(True)
        written = merged.read()
        with pytest.raises(OSError):
            os.fdatasync(merged.fileno())
        drive.fail_writes(False)
        os.posix_fadvise(merged.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with suppress(OSError):  # the file is now wrong or unreadable
            assert os.pread(merged.fileno(), len(written), 0) != written
    turn_the_ring_over(cluster)
    assert pay(told) == told
    told |= pay(["water"])
    drive.cut_power(gateway.kill)
    gateway.start()
    assert pay(told) == told
    assert gateway.balance(0) == 1000 - len(told)
