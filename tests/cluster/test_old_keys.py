"""Keys and ids that the release 607c68a6 gave out, asked about after the upgrade."""

import json
import shutil

import pytest
from harness import PATIENCE_S, keelhold, wait_until
from harness.gateway import exported, own_machine, payment, said, transfers_in


@pytest.fixture
def upgraded(network, old_cluster):
    def start(name):
        old = old_cluster(name)
        old.upgrade()
        old.start()
        return old

    return start


def identity(old, number):
    place = old.answers["gateways"][str(number)]
    key = ["--key", old.home / place["key"]] if "key" in place else []
    return old.home / place["dir"], ["--gateway", number, *key, "--timeout", PATIENCE_S]


def start(old, new_gateway, number):
    directory, flags = identity(old, number)
    return new_gateway(old.cluster, *flags, directory=directory)


def saved_key(old, number, key):
    return next(one for one in old.answers["keys"] if (one["gateway"], one["key"]) == (number, key))


def retry(gateway, saved, **changes):
    request = saved["target"], saved["key"], {**saved["request"], **changes}, {"Keelhold-Gateway": str(saved["gateway"])}
    return wait_until("it is answered", lambda: "unavailable" not in (reply := gateway.post(*request)).body.get("type", "") and reply)


def sibling_with(old, new_gateway, name, number, outbox):
    home = own_machine(old.cluster, name, number)
    (home / "gateways").mkdir(mode=0o700)
    if outbox:
        shutil.copy(outbox, home / "gateways")
    return new_gateway(old.cluster, "--gateway", number, "--key", home / "key", "--timeout", PATIENCE_S, directory=home)


@pytest.mark.parametrize("name", ["stopped", "killed", "recovered", "recovered-never-started", "seven-seats", "many-machines"])
def test_old_keys_and_ids_get_their_old_answers_and_only_what_waited_is_paid(upgraded, new_gateway, name):
    def is_old(transfer):
        return "position" in transfer and int(transfer["position"]) < old.answers["examine"]["entries"]

    old = upgraded(name)
    assert old.answers["keys"]
    outboxes = {file: file.read_bytes() for file in old.home.rglob("outbox-*.sqlite*")}
    rows_before, paid_now = len(exported(old.cluster)), []
    for number, place in old.answers["gateways"].items():
        if place.get("revoked"):
            continue
        gateway, verdicts = start(old, new_gateway, number), {}
        for saved in (one for one in old.answers["keys"] if one["gateway"] == int(number)):
            reply = retry(gateway, saved)
            assert reply.code == 200 and ("Idempotent-Replayed" in reply.headers) == saved["retried"]["replayed"], saved
            assert retry(gateway, saved).body == reply.body
            for now, was in zip(transfers_in(reply.body), transfers_in(saved["retried"]["body"]), strict=True):
                if is_old(was):
                    assert now == was, saved
                elif was["status"] == "held":
                    assert now["status"] == "discarded", saved
                    verdicts[was["id"]] = now
                else:
                    assert (now["status"], now["amount"]) == (was["status"], was["amount"]), saved
                    paid_now.append(now["position"])
            if saved["told"]:
                verdicts |= zip((one["id"] for one in transfers_in(saved["told"]["body"])), transfers_in(reply.body), strict=True)
        for id_told, was in old.answers["ids"][number].items():
            if is_old(was["body"]) or "-" in id_told:
                assert gateway.get(f"/v1/transfers/{id_told}").body == (was["body"] if is_old(was["body"]) else verdicts[id_told]), id_told
        assert gateway.get("/v1/health").code == 200
        gateway.stop()
    assert [row[0] for row in exported(old.cluster)[rows_before:]] == paid_now
    assert {file: file.read_bytes() for file in old.home.rglob("outbox-*.sqlite*")} == outboxes


def test_siblings_with_any_good_copy_of_the_outbox_agree(upgraded, new_gateway):
    old = upgraded("stopped")
    own = start(old, new_gateway, 4)
    full = sibling_with(old, new_gateway, "full", 0, old.dir / "gateways" / "outbox-4.sqlite")
    early = sibling_with(old, new_gateway, "early", 12, old.home / "outbox-copies" / "before-waiting-4" / "outbox-4.sqlite")
    settled, waiting, batch = (saved_key(old, 4, key) for key in ("settled", "waiting", "waiting-batch"))

    assert own.post(settled["target"], "settled", settled["request"], {"Keelhold-Gateway": None}).body == settled["told"]["body"]
    assert said(own.post("/v1/cancellations", "settled", {})) == "already-decided"
    assert said(own.get(f"/v1/transfers/{settled['told']['body']['id']}-77")) == "unknown", "that origin was another payment's"
    for saved in settled, waiting:
        for change in {"amount": "99"}, {"remittance": "new"}:
            assert said(retry(own, saved, **change)) == "idempotency-key-reused"
    assert said(own.get(f"/v1/transfers/{waiting['told']['body']['id']}")) == "unknown"
    # A copy that lacks a waiting key takes it for a new one. Then the journal's contents count everywhere.
    paid = retry(early, waiting, amount="99").body
    assert paid["status"] == "settled" and retry(own, waiting, amount="99").body == paid
    assert said(retry(own, waiting)) == "idempotency-key-reused"
    assert said(own.get(f"/v1/transfers/{waiting['told']['body']['id']}")) == "unknown"
    paid = retry(full, batch).body
    assert paid["transfers"][0]["status"] == "settled" and retry(early, batch).body == retry(own, batch).body == paid


def test_what_was_held_can_be_listed_and_cancelled_and_a_revoked_book_is_closed(upgraded, new_gateway):
    old = upgraded("stopped")
    directory, flags = identity(old, 5)
    listed = json.loads(keelhold("outbox", "list", "--dir", directory, *flags, "--json").stdout)["held"]
    assert {(one["key"], one["id"]) for one in listed} == {
        (saved["key"], one["id"]) for saved in old.answers["keys"] if saved["gateway"] == 5
        for one in transfers_in(saved["told"]["body"]) if "position" not in one}
    gateway = start(old, new_gateway, 5)
    for key in "held", "waiting", "discarded":
        cancelled = gateway.insist("/v1/cancellations", key, {}).body
        assert cancelled["status"] == "discarded" and retry(gateway, saved_key(old, 5, key)).body == cancelled
    for key in "released", "mixed-batch":
        assert said(gateway.post("/v1/cancellations", key, {})) == "already-decided"
    assert said(retry(start(old, new_gateway, 10), saved_key(old, 6, "waiting"))) == "wrong-gateway"
    refused = keelhold("gateway", "--dir", directory, *flags, "--listen", "127.0.0.1:0", "--forget-old-keys", check=False)
    assert refused.returncode != 0 and "31 days after the upgrade" in refused.stderr


def test_without_a_good_outbox_a_book_pays_nothing_and_reads_go_on(upgraded, new_gateway):
    def assert_refuses(gateway, saved):
        book = {"Keelhold-Gateway": str(saved["gateway"])}
        replies = [retry(gateway, saved), gateway.post("/v1/transfers", "new", saved["request"], book),
                   gateway.post("/v1/cancellations", saved["key"], {}, book)]
        assert {said(reply) for reply in replies} == {"outbox-unsafe"}
        assert "keelhold_gateway_outbox_unsafe 1\n" in gateway.get("/metrics").body
        assert gateway.get(f"/v1/transfers/{saved['told']['body']['id']}", book).body == saved["told"]["body"]

    old = upgraded("stopped")
    rows, settled = exported(old.cluster), saved_key(old, 4, "settled")
    copies = old.home / "outbox-copies"
    assert_refuses(sibling_with(old, new_gateway, "missing", 0, None), settled)
    assert_refuses(sibling_with(old, new_gateway, "behind", 1, copies / "behind-5" / "outbox-5.sqlite"), saved_key(old, 5, "settled"))
    assert_refuses(sibling_with(old, new_gateway, "damaged", 0, copies / "damaged-8" / "outbox-8.sqlite"), saved_key(old, 8, "order-4711"))

    file = old.dir / "gateways" / "outbox-4.sqlite"
    good = file.read_bytes()
    # SQLite quotes the damaged text in its error, which is then not UTF-8.
    file.write_bytes(good.replace(b"CREATE TABLE pinned", b"CREATE T\xc1BLE pinned"))
    gateway = start(old, new_gateway, 4)
    assert_refuses(gateway, settled)
    assert said(gateway.get("/v1/health")) == "outbox-unsafe"
    assert exported(old.cluster) == rows
    gateway.stop()
    file.write_bytes(good)
    gateway.start()
    assert retry(gateway, settled).body == settled["told"]["body"]
    assert said(gateway.post("/v1/transfers", "new", payment(0, 1, 1))) == "settled"


@pytest.mark.parametrize("lost", ["after", "before"])
def test_a_trial_that_has_lost_its_default_book_pays_no_unnamed_retry(network, old_cluster, new_gateway, lost):
    """W300, W311. It is lost before the upgrade, or after it."""
    old = old_cluster("stopped")
    if lost == "after":
        old.upgrade()
    for note in old.dir.glob("default-*"):
        note.unlink()
    old.upgrade()
    old.start()
    rows, settled = exported(old.cluster), saved_key(old, 4, "settled")
    for number in [4, 0, 12] if lost == "after" else [4]:
        gateway = new_gateway(old.cluster, "--gateway", number, "--timeout", PATIENCE_S)
        unnamed = gateway.post(settled["target"], "settled", settled["request"], {"Keelhold-Gateway": None})
        assert retry(gateway, settled).body == settled["told"]["body"]
        assert exported(old.cluster) == rows
        assert said(unnamed) == "wrong-gateway"
