"""The steps of docs/operator/rolling-upgrades.md, under load, from the last release to this one, and from this to a made-up next."""

import http.client
import threading
import time

import pytest

from harness import KEELHOLD, Shape, disks, next_release, wait_until
from harness.fixtures import needs_release, release_at
from harness.gateway import dated_key, own_machine, payment
from harness.programs import BUILD, from_json, run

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


class Office:
    """The operators, who have the new release."""

    def __init__(self, cluster, program):
        self.cluster, self.program = cluster, program

    def __call__(self, *words, check=True):
        return run(self.program, [*words, "--dir", self.cluster.dir], check)

    def status(self):
        return from_json(self("status", "--json").stdout)

    def restart(self, seat, program):
        self.cluster.restart_with(seat, program)
        self.cluster.wait_until_whole()
        wait_until("every seat is healthy", lambda: (now := self.status())["spare_healthy_seats"] == 1 and not any(
            one["rebuild"] or one["alarms"] for one in now["seats"]))


def two_gateways(cluster, new_gateway):
    book = cluster.shape.spare_gateway(0)
    machines = [own_machine(cluster, name, book) for name in ("first", "second")]
    return [new_gateway(cluster, "--gateway", book, "--key", machine / "key", directory=machine) for machine in machines], book


def longest_wait(load):
    load.finish()
    return max(row.done_us - row.due_us for row in load.rows()) / 1e6


@needs_release
@pytest.mark.parametrize("commit, version, its_newest", [("7164d066", 2, 2), ("fe86f21e", 2, 3), ("fe86f21e", 3, 3)])
def test_a_cluster_of_the_last_release_rolls_over_while_gateways_of_both_pay(troubled_cluster, new_gateway, commit, version, its_newest):
    old = release_at(commit)
    cluster = troubled_cluster(program=old, version=version, rebuild_period="40s",
                               shape=Shape(accounts=2000, gateways=204, opening_balance=10**9))
    office = Office(cluster, KEELHOLD)
    gateways, book = two_gateways(cluster, new_gateway)
    gateways[0].restart_with(old)
    old_load, member = cluster.start_load(rate=1000), Member(gateways, book)

    for seat in range(4):
        office.restart(seat, KEELHOLD)
    assert "is not ready for version" in office("admin", "raise-version", "--to", its_newest + 1, check=False).stderr
    office("admin", "approve-images", "--images", BUILD / "images")
    wait_until("a period's rebuilds leave only this release", lambda: "every seat can run version 4" in office("status").stdout)
    office.restart(2, old)
    office.restart(2, KEELHOLD)
    cluster.raise_version()
    for seat in range(4):
        cluster.rebuild(seat)
    cluster.wait_for_progress()
    waits = [longest_wait(old_load)]

    cluster.program = KEELHOLD
    new_load = cluster.start_load(rate=1000)
    cluster.rebuild(cluster.leader())
    waits += [longest_wait(new_load), member.finish(cluster)]
    print("the longest waits of the old bench, the new bench, and HTTP, in seconds:", *waits)
    assert "later release" in run(old, ["audit", "--dir", cluster.dir], check=False).stderr
    cluster.verify()
    assert not any(one["crashes"] for one in office.status()["seats"])


@pytest.mark.soak
def test_an_upgrade_rolls_under_load_and_peak_waits_stay_below_a_second(troubled_cluster, new_gateway):
    next_release.build()
    old, new = KEELHOLD, next_release.KEELHOLD
    cluster = troubled_cluster(rebuild_period="60s", shape=Shape(accounts=2000, gateways=204, opening_balance=10**9))
    office = Office(cluster, new)
    status, restart = office.status, office.restart
    gateways, book = two_gateways(cluster, new_gateway)
    load, member = cluster.start_load(rate=3000), Member(gateways, book)

    for seat in range(4):
        restart(seat, new)
    assert "the replica on seat0" in office("admin", "raise-version", "--to", 5, check=False).stderr
    office("admin", "approve-images", "--images", next_release.IMAGES)
    wait_until("a period's rebuilds leave only the next release",
               lambda: all(one["releases"] == next_release.NAME for one in status()["seats"]))

    # Until the version is raised, a seat can go back.
    restart(2, old)
    wait_until("only that seat lacks the new field", lambda: [one.get("added") for one in status()["seats"]] == [7, 7, 0, 7])
    assert "seat 2 is not ready for version 5: the warden" in office("admin", "raise-version", "--to", 5, check=False).stderr
    restart(2, new)

    gateways[0].restart_with(new)
    assert "ledger version 4, and every seat can run version 5" in office("status").stdout
    office("admin", "raise-version", "--to", 5)
    wait_until("the old release's command sees it too", lambda: (cluster.status()["ledger"] or {}).get("version") == 5)
    cluster.rebuild(1)
    gateways[1].restart_with(new)
    cluster.wait_for_progress()

    longest_by_http = member.finish(cluster)
    longest = longest_wait(load)
    print(f"{len(load.rows())} rows, longest {longest:.3f} s; {len(member.answers)} by HTTP, longest {longest_by_http:.3f} s")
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
