"""Holds, returns, accounts and windows over HTTP. The harness holds every exchange to clients/openapi.yaml."""

from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE_S, paused, wait_until
from harness.gateway import dated_key, own_machine, payment, said
from harness.machines import admin
from harness.processes import Process


class Member:
    def __init__(self, gateway):
        self.gateway = gateway

    def read(self, target):
        return wait_until(target, lambda: (reply := self.gateway.get(target)).code not in (202, 503) and reply)

    def call(self, target, body):
        """The verdict without its id and time, once a retry, a look-up and the feed have all said the same."""
        key = dated_key()
        first, again = (self.gateway.insist(target, key, body) for _ in range(2))
        assert first.code == 200 and again.body == first.body and again.headers["Idempotent-Replayed"]
        assert self.read(f"/v1/transfers/{first.body['id']}").body == first.body
        assert self.read(f"/v1/entries/{first.body['position']}").body.items() >= first.body.items()
        self.position = first.body["position"]
        return {name: value for name, value in first.body.items() if name not in ("id", "time", "position")}

    def reason(self, target, body):
        return self.call(target, body)["reason"]

    def refusal(self, target, body, key=None):
        reply = self.gateway.insist(target, key or dated_key(), body)
        return reply.code, said(reply), reply.body.get("pointer")

    def hold(self, debit, credit, amount, timeout=2592000):
        assert self.call("/v1/transfers", payment(debit, credit, amount, pending=True, timeout=str(timeout)))["status"] == "pending"
        return self.position

    def money(self, account):
        body = self.read(f"/v1/accounts/{account}/balance").body
        return tuple(int(body[name]) for name in ("balance", "reserved", "available"))

    def events(self):
        return self.read("/v1/events?limit=1000").body["events"]


def check_holds(payer, payee, other):
    hold = payer.hold(0, 1, 700)
    capture, void = f"/v1/entries/{hold}/capture", f"/v1/entries/{hold}/void"
    assert payer.money(0) == (1000, 700, 300)
    assert payer.reason("/v1/transfers", payment(0, 1, 301)) == "insufficient_funds"
    assert payer.reason(void, {}) == "forbidden"
    assert other.call(capture, {}) == other.call(void, {}) == {"status": "declined", "reason": "no_open_hold", "hold": hold}
    assert payee.reason(capture, {"amount": "701"}) == "exceeds_pending_amount"
    assert payee.call(capture, {"amount": "200"}) == {"status": "settled", "hold": hold, **payment(0, 1, 200)}
    assert payer.reason(capture, {}) == "no_open_hold" and payer.money(0) == (800, 0, 800)

    hold = payer.hold(0, 1, 50)
    assert payer.call(f"/v1/entries/{hold}/capture", {"amount": None}) == {"status": "settled", "hold": hold, **payment(0, 1, 50)}
    hold = payer.hold(0, 1, 60)
    assert payee.call(f"/v1/entries/{hold}/void", {}) == {"status": "done", "hold": hold, **payment(0, 1, 60)}
    hold = payer.hold(0, 1, 70, timeout=1)
    wait_until("the hold expires", lambda: payer.money(0) == (750, 0, 750))
    assert [(one.events()[-1]["type"], one.events()[-1]["hold"]) for one in (payer, payee)] == [("expiry", hold)] * 2
    assert [(line["type"], "id" in line) for line in payee.read("/v1/accounts/1/statement").body["transfers"]] == [
        ("capture", False), ("capture", True)]

    mixed = {"atomic": True, "transfers": [payment(8, 12, 5, pending=True, timeout="3600"), payment(8, 12, 1, pending=False)]}
    assert [one["status"] for one in payer.gateway.insist("/v1/batches", "mixed", mixed).body["transfers"]] == ["pending", "settled"]
    largest = {"transfers": [payment(12, 8, 1, pending=True, timeout="3600", credit_member=1, remittance="ab")] * 1000}
    assert {one["reason"] for one in other.gateway.insist("/v1/batches", "largest", largest).body["transfers"]} == {"forbidden"}


def check_returns(payer, payee, other):
    payer.call("/v1/transfers", payment(4, 5, 100))
    original, body = payer.position, {"amount": "60", "code": "AC04", "reference": "back", "remittance": "Geschäft zu"}
    returns = f"/v1/entries/{original}/returns"
    assert payer.refusal(returns, body) == other.refusal(returns, body) == (404, "not-found", None)
    assert payee.call(returns, body) == {"status": "settled", "original": original, "debit": "5", "credit": "4", **body}
    wrong = [payee.position, payer.hold(4, 5, 1), 2**64 - 1]
    assert payee.reason("/v1/transfers", payment(5, 9, 10**6)) == "insufficient_funds"
    for position in [*wrong, payee.position]:
        assert payee.refusal(f"/v1/entries/{position}/returns", body, "unused") == (404, "not-found", None)
    assert payee.reason(returns, {**body, "amount": "41"}) == "exceeds_returnable_amount"
    assert said(payee.gateway.insist(returns, "unused", {**body, "amount": "40"})) == "settled"
    assert payee.refusal(returns, {**body, "amount": "40", "code": "AC01"}, "unused")[:2] == (422, "idempotency-key-reused")
    assert payer.money(4) == (1000, 1, 999)
    for capturer in payer, payee:
        capturer.call(f"/v1/entries/{payer.hold(4, 5, 7)}/capture", {})
        returns = f"/v1/entries/{capturer.position}/returns"
        assert payer.refusal(returns, body)[0] == 404
        assert payee.call(returns, {"amount": "7", "code": "MD06"}).items() >= {"status": "settled", **payment(5, 4, 7)}.items()


def check_accounts(owner, other, first):
    assert owner.call("/v1/accounts", {}) == {"status": "done", "account": str(first), "count": "1", "reference": ""}
    assert owner.call("/v1/accounts", {"count": "1000", "reference": "staff"})["account"] == str(first + 1)
    state = f"/v1/accounts/{first}/state"
    for name, reason in ("closed", "credit_closed"), ("frozen", "credit_blocked"), ("debits_blocked", None):
        assert owner.call(state, {"state": name}) == {"status": "done", "account": str(first), "state": name}
        assert owner.read(f"/v1/accounts/{first}/balance").body["state"] == name
        assert owner.call("/v1/transfers", payment(0, first, 1)).get("reason") == reason
        assert owner.reason("/v1/transfers", payment(first, 0, 1)) == "debit_blocked"
    assert owner.reason(state, {"state": "closed"}) == "not_empty"
    assert other.reason(state, {"state": "active"}) == "forbidden"
    assert owner.reason("/v1/accounts/99999999/state", {"state": "active"}) == "invalid"


def check_refusals(member):
    for target, field, bodies in [
        ("/v1/transfers", "timeout", [payment(0, 1, 1, pending=True, timeout=one) for one in (None, "0", "2592001", 60, str(2**32 + 1))]),
        ("/v1/transfers", "timeout", [payment(0, 1, 1, pending=one, timeout="60") for one in (None, False)]),
        ("/v1/transfers", "pending", [payment(0, 1, 1, pending="true", timeout="60")]),
        ("/v1/entries/0/capture", "amount", [{"amount": one} for one in ("0", 5, "", str(2**63))]),
        ("/v1/entries/0/returns", "code", [{"amount": "1", "code": one} for one in (None, "ac04", "AC0", "AC045", 1234)]),
        ("/v1/entries/0/returns", "amount", [{"code": "AC04"}]),
        ("/v1/accounts", "count", [{"count": one} for one in ("0", "1001", 1)]),
        ("/v1/accounts/0/state", "state", [{}, {"state": "Frozen"}, {"state": 2}]),
    ]:
        assert {member.refusal(target, body) for body in bodies} == {(422, "bad-field", f"#/{field}")}
        assert member.refusal(target, {"colour": "red"}) == (422, "bad-field", "#")
        assert member.refusal(target + "?dry_run=1", {})[:2] == (400, "bad-parameter")
        assert said(member.gateway.post(target, None, {})) == "bad-idempotency-key"
    assert member.refusal("/v1/entries/0/void", {"amount": "1"}) == (422, "bad-field", "#")
    assert member.refusal("/v1/entries/0-5/void", {})[:2] == (400, "bad-parameter")
    assert said(member.gateway.insist("/v1/accounts", "k", {}, {"Keelhold-Gateway": "1"})) == "wrong-gateway"
    member.gateway.insist("/v1/cancellations", "given-up", {})
    assert said(member.gateway.insist("/v1/accounts", "given-up", {})) == "discarded"


def check_standing(cluster, payer, payee):
    def order(command, *flags):
        admin(command, "--dir", cluster.dir, *flags)

    quotas = dict.fromkeys(["max_accounts", "max_holds", "max_returns"], "10000")
    assert payee.read("/v1/member").body == {"member": 1, "status": "active", "sequence": str(len(payee.events())), "window": "1",
                                             "debt": "-250", "net_debit_cap": None, **quotas}
    assert payer.read("/v1/member").body["debt"] == "251", "a hold of 1 is open"
    totals = {"window": "1", "paid": {"count": "5", "sum": "364"}, "received": {"count": "4", "sum": "114"}, "net": "-250",
              "funded": "0", "defunded": "0"}
    assert payer.read("/v1/windows/1").body == {**totals, "state": "open"}
    assert [said(payer.read(f"/v1/windows/{n}")) for n in (0, 2, "x")] == ["not-found", "not-found", "bad-parameter"]

    order("close-window", "--window", 1)
    event = payer.events()[-1]
    assert event.items() >= {**totals, "type": "window", "status": "done"}.items()
    assert payer.read("/v1/windows/1").body == {**totals, "state": "closed", "position": event["position"]}
    order("settle-window", "--window", 1, "--reference", "RTGS-1")
    assert [payee.read(f"/v1/windows/{n}").body[name] for n in (1, 2) for name in ("state", "net")] == ["settled", "250", "open", "0"]
    order("set-limits", "--institution", 0, "--net-debit-cap", 10, "--max-accounts", 1001)
    assert payer.reason("/v1/transfers", payment(0, 1, 10)) == "exceeds_net_debit_cap"
    assert payer.call("/v1/accounts", {}) == {"status": "declined", "reason": "exceeds_quota", "count": "1", "reference": ""}
    order("suspend-member", "--institution", 0)
    assert payer.reason("/v1/accounts/0/state", {"state": "frozen"}) == "member_suspended"
    assert payer.read("/v1/member").body.items() >= {"status": "suspended", "window": "2", "debt": "1", "net_debit_cap": "10"}.items()


def test_a_members_calls_and_reads(cluster, new_gateway):
    payer, payee, other = (Member(new_gateway(cluster, "--gateway", number)) for number in range(3))
    check_holds(payer, payee, other)
    check_returns(payer, payee, other)
    check_accounts(payer, other, cluster.shape.accounts)
    check_refusals(payer)
    check_standing(cluster, payer, payee)
    cluster.run("audit")


def test_a_return_that_came_during_a_revocation_is_not_paid_after_it(cluster, new_gateway):
    home = own_machine(cluster, "member")
    gateway = new_gateway(cluster, "--gateway", 0, "--key", home / "key", "--timeout", PATIENCE_S, directory=home)
    request = f"/v1/entries/{cluster.transfer(1, 0, 400)['position']}/returns", "loot", {"amount": "400", "code": "AC04"}
    gateway.insist("/v1/cancellations", "opens-the-book", {})
    with ThreadPoolExecutor() as pool, paused([Process.of(gateway.process.pid)]):
        admin("revoke-gateway", "--dir", cluster.dir, "--gateway", 0)
        loot = pool.submit(gateway.post, *request)
        admin("admit-gateway", "--dir", cluster.dir, "--gateway", 0, "--institution", 0,
              "--public-key", admin("show", home / "key")["public_key"])
    assert said(loot.result()) in ("unknown", "unavailable")
    assert said(gateway.insist("/v1/cancellations", "loot", {})) == "discarded" and gateway.balance(0) == 1400
