"""The steps of docs/operator/rolling-upgrades.md, under load, with a second build that differs in messages and in a record."""

import http.client
import threading
import time

import pytest

from harness import KEELHOLD, Shape, disks, next_release, wait_until
from harness.gateway import dated_key, own_machine, payment
from harness.programs import from_json, run

LONGEST_WAIT_S = 1


def test_the_next_release_can_still_be_made_of_this_one():
    assert all(next_release.edited(name) for name in next_release.EDITS)


class Member(threading.Thread):
    """Pays through two gateways that share a book, and repeats a key at the other if one does not answer."""

    def __init__(self, gateways, book):
        super().__init__(daemon=True)
        self.gateways, self.book, self.ending, self.answers = gateways, book, threading.Event(), []
        self.has_finished = False
        self.start()

    def run(self):
        turn = 0
        while not self.ending.wait(0.02):
            key, sent, reply = dated_key(), time.monotonic(), None
            while not reply or reply.code in (202, 503):
                turn += 1
                try:
                    reply = self.gateways[turn % 2].post("/v1/transfers", key, payment(0, 1, 1), {"Keelhold-Gateway": str(self.book)})
                except (OSError, http.client.HTTPException):
                    reply = None
            self.answers.append((sent, time.monotonic(), reply.body))
        self.has_finished = True

    def finish(self, cluster):
        """Leaves a record for the checker, and returns the longest wait."""
        self.ending.set()
        wait_until("the last payment is answered", lambda: self.has_finished)
        with (cluster.home / "http.record").open("w") as record:
            print(cluster.shape.header(), "first_position=0", file=record)
            for sent, done, body in self.answers:
                assert body["status"] == "settled", body
                print(*(int(at * 1e6) for at in (sent, sent, done)), self.book, "transfer", body["id"], 0, 1, 1, "ok", body["position"], "",
                      sep=",", file=record)
        return max(done - sent for sent, done, _ in self.answers)


@pytest.mark.soak
def test_an_upgrade_rolls_under_load_and_peak_waits_stay_below_a_second(troubled_cluster, new_gateway):
    next_release.build()
    old, new = KEELHOLD, next_release.KEELHOLD
    cluster = troubled_cluster(rebuild_period="60s", shape=Shape(accounts=2000, gateways=204, opening_balance=10**9))

    def office(*words, check=True):
        return run(new, [*words, "--dir", cluster.dir], check)

    def status():
        return from_json(office("status", "--json").stdout)

    def restart(seat, program):
        cluster.restart_with(seat, program)
        cluster.wait_until_whole()
        wait_until("every seat is healthy", lambda: (now := status())["spare_healthy_seats"] == 1 and not any(
            one["rebuild"] or one["alarms"] for one in now["seats"]))

    book = cluster.shape.spare_gateway(0)
    machines = [own_machine(cluster, name, book) for name in ("first", "second")]
    gateways = [new_gateway(cluster, "--gateway", book, "--key", machine / "key", directory=machine) for machine in machines]
    load, member = cluster.start_load(rate=3000), Member(gateways, book)

    for seat in range(4):
        restart(seat, new)
    assert "the replica on seat0" in office("admin", "raise-version", "--to", 3, check=False).stderr
    office("admin", "approve-images", "--images", next_release.IMAGES)
    wait_until("a period's rebuilds leave only the next release",
               lambda: all(one["releases"] == next_release.NAME for one in status()["seats"]))

    # Until the version is raised, a seat can go back.
    restart(2, old)
    wait_until("only that seat lacks the new field", lambda: [one.get("added") for one in status()["seats"]] == [7, 7, 0, 7])
    assert "seat 2 is not ready for version 3: the warden" in office("admin", "raise-version", "--to", 3, check=False).stderr
    restart(2, new)

    gateways[0].restart_with(new)
    assert "ledger version 2, and every seat can run version 3" in office("status").stdout
    office("admin", "raise-version", "--to", 3)
    wait_until("the old release's command sees it too", lambda: (cluster.status()["ledger"] or {}).get("version") == 3)
    cluster.rebuild(1)
    gateways[1].restart_with(new)
    cluster.wait_for_progress()

    longest_by_http = member.finish(cluster)
    offered = load.finish()["offered"]
    longest = max(row.done_us - row.due_us for row in load.rows()) / 1e6
    print(f"{offered} rows, longest {longest:.3f} s; {len(member.answers)} by HTTP, longest {longest_by_http:.3f} s")
    assert "later release" in cluster.run("audit", check=False).stderr
    cluster.verify(auditor=new)
    assert not any(one["crashes"] for one in status()["seats"])

    # Now the old release stops at the new record, and leaves it.
    cluster.power_off(0)
    home = cluster.dir / "wardens" / "seat0"
    before = disks.contents_under(home)
    assert "`state` is from another release" in run(old, ["warden", "--config", home / "warden.toml"], check=False).stderr
    assert disks.contents_under(home) == before
    assert max(longest, longest_by_http) < LONGEST_WAIT_S
