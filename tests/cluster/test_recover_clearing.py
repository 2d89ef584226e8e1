"""Holds, returns, limits, stops and windows outlive a recovery from replicas' disks, and then one from a store alone."""

import shutil
from dataclasses import replace

from keelhold import Gateway, Hold, Payment

from harness import PATIENCE_S, Shape, wait_until
from harness.machines import admin
from harness.stores import lose_disks, store_of
from test_clearing_house import House


def outcome(answer):
    return getattr(answer, "reason", answer.status)


def test_all_that_clearing_keeps_outlives_two_recoveries(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(accounts=8))
    house, running = House(cluster), []

    def start_members():
        shutil.copy(cluster.dir / "genesis", house.office)
        running[:] = [new_gateway(cluster, "--gateway", number) for number in range(4)]
        return [Gateway(gateway.url, book=int(gateway.number), patience=PATIENCE_S) for gateway in running]

    def state():
        # A recovery may add an event to each feed, for the ids that it skips.
        return ([replace(api.member(), sequence=0) for api in members], [house.window(number) for number in (1, 2, 3)],
                [replace(members[account % 4].balance(account), position=0) for account in range(9)])

    members = payer, payee, stopped, bystander = start_members()
    paid = payer.transfer("rent", Payment(0, 1, 100))
    assert house.clerk("close-window", "--window", 1) == "ok"
    unreturned = payer.transfer("wages", Payment(0, 1, 200))
    holds = payer.batch("holds", 3 * [Hold(0, 1, 50, timeout=86400)])
    assert [outcome(answer) for answer in (
        payee.void_hold("void", holds[2].position), payee.return_payment("refund", paid.position, 60, "AC04"),
        payer.open_accounts("open"), payee.set_account_state("freeze", 5, "frozen"))] == ["done", "settled", "done", "done"]
    for order in (["set-limits", "--institution", 0, "--net-debit-cap", 250, "--max-accounts", 1, "--max-holds", 2],
                  ["set-limits", "--institution", 1, "--max-returns", 1], ["add-member", "--institution", 9],
                  ["defund", "--account", 4, "--amount", 5], ["suspend-member", "--institution", 2], ["revoke-gateway", "--gateway", 7],
                  ["close-window", "--window", 2], ["settle-window", "--window", 1, "--reference", "CB-1"]):
        assert house.outcome(*order) == "ok"
    assert outcome(payer.transfer("late", Payment(0, 1, 1))) == "settled" and payer.member().debt == 200 + 2 * 50 - 60 + 1
    before, old_stop = state(), house.signed("suspend-member", "--institution", 3, shows="SUSPEND")

    for from_store in (False, True):
        if from_store:
            # Payments within one member change no total, and push all the rest into a sealed segment.
            last = cluster.json("audit")["entries"]
            bystander.batch("filler", 150 * [Payment(3, 7, 1), Payment(7, 3, 1)])
            more = -(last + 300) % 256
            bystander.batch("declines", (more + 256) * [Payment(3, 3, 1)])
            wait_until("a store has them", lambda end=last + 300 + more: len(list(store_of(cluster, 0).glob("segment/*/*/*/*"))) > end >> 8)
        for gateway in running:
            gateway.stop()
        cluster.kill_everything()
        lose_disks(cluster, 2, 3)
        for disks in cluster.dir.glob("hosts/seat*-replica*/disks") if from_store else ():
            shutil.rmtree(disks)
        cluster.run("recover", *(["--trust-seat", 0] if from_store else ["--accept-locks", 0, "--accept-locks", 1]))
        cluster.up()
        members = payer, payee, stopped, bystander = start_members()
        assert state() == before

    assert "another cluster" in admin("submit", old_stop, "--dir", house.office, check=False)["error"]
    assert payer.batch("holds", 3 * [Hold(0, 1, 50, timeout=86400)]) == holds
    assert [outcome(answer) for answer in (
        payer.transfer("over", Payment(0, 1, 10)), payer.hold("third", Hold(0, 1, 1, timeout=9)), payer.open_accounts("second"),
        payer.transfer("frozen", Payment(0, 5, 1)), stopped.transfer("stopped", Payment(2, 3, 1)),
        payee.return_payment("too-much", paid.position, 41, "AC04"), payee.return_payment("other", unreturned.position, 1, "AC04"),
        payee.return_payment("rest", paid.position, 40, "AC04"), payee.capture("voided", holds[2].position),
        payee.capture("capture", holds[0].position), payee.void_hold("free", holds[1].position),
    )] == ["exceeds_net_debit_cap", "exceeds_quota", "exceeds_quota", "credit_blocked", "member_suspended", "exceeds_returnable_amount",
           "exceeds_quota", "settled", "no_open_hold", "settled", "done"]
    assert house.outcome("revoke-gateway", "--gateway", 7) == house.clerk("close-window", "--window", 2) == "already"
    assert [house.outcome("settle-window", "--window", number, "--reference", "CB") for number in (1, 2)] == ["invalid", "ok"]
    assert payer.member().debt == 1 - 40 + 50
    assert house.outcome("resume-member", "--institution", 2) == "ok" and outcome(stopped.transfer("back", Payment(2, 3, 1))) == "settled"
    assert cluster.json("audit")["complete"]
