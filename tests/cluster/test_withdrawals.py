"""A withdrawal voids its motion, and is itself void once what it restates has changed."""

import re
import shutil

import pytest
from harness import wait_until
from harness.known_bug import expect, known_bug
from harness.machines import admin, join
from harness.motions import attempt, new_key, outcome, signed

ELSEWHERE = "127.255.255.66:9000"  # only ever written into files


def text_of(cluster, motion):
    return admin("show", motion, "--dir", cluster.dir)["text"]


def test_a_withdrawn_delegation_brings_no_dismissed_officer_back(new_cluster):
    cluster = new_cluster(version=3)
    staff = [new_key(cluster)[1] for _ in range(5)]
    assert outcome(cluster, "delegate", *(f"--officer={key}" for key in staff), "--threshold", 1) == "ok"
    clerk = attempt(cluster, "show-officers")["clerk"]

    def abandon(skipped):
        number = attempt(cluster, "show-officers")["delegation"] + 1 + skipped
        return signed(cluster, "delegate", "--officer", new_key(cluster)[1], "--threshold", 1, "--clerk", clerk, "--number", number)

    for skipped in 0, 7:
        abandoned = abandon(skipped)
        assert outcome(cluster, "submit", signed(cluster, "withdraw", abandoned)) == "ok"
        assert outcome(cluster, "submit", abandoned) == "undone"

        abandoned = abandon(skipped)
        withdrawal = signed(cluster, "withdraw", abandoned)
        assert outcome(cluster, "delegate", "--dismiss", staff.pop()) == "ok"
        for motion in withdrawal, abandoned:
            assert outcome(cluster, "submit", motion) == "undone"
        assert attempt(cluster, "show-officers")["officers"] == staff


@known_bug("C2212")
def test_a_withdrawal_that_skips_numbers_undoes_no_dismissal_that_was_proposed_before_it(cluster):
    dismissed, kept, clerk = (new_key(cluster)[1] for _ in range(3))
    assert outcome(cluster, "delegate", "--officer", dismissed, "--officer", kept, "--threshold", 1) == "ok"
    abandoned = signed(cluster, "delegate", "--officer", kept, "--threshold", 1, "--clerk", clerk, "--number", 9)
    dismissal, withdrawal = signed(cluster, "delegate", "--dismiss", dismissed), signed(cluster, "withdraw", abandoned)
    assert "would undo this" in attempt(cluster, "submit", dismissal)["warning"]
    attempt(cluster, "submit", withdrawal)
    expect(attempt(cluster, "show-officers")["officers"] == [kept], "the dismissed officer stays out")


def test_a_withdrawn_list_of_addresses_restates_only_what_is_signed_and_in_force(cluster, scratch):
    office, other = scratch / "office", scratch / "other"
    for directory in office, other:
        join(cluster.dir, directory)
        shutil.copytree(cluster.dir / "keys", directory / "keys", dirs_exist_ok=True)

    def propose(*words, directory=office):
        return signed(cluster, *words, directory=directory)

    def submit(motion):
        return attempt(cluster, "submit", motion, directory=office).get("address_list")

    founded = text_of(cluster, propose("set-addresses"))
    config = office / "wardens" / "seat2" / "warden.toml"
    sound = config.read_text()
    config.write_text(re.sub(r'(role = "vault"\nagent = )"[^"]*"', rf'\1"{ELSEWHERE}"', sound, count=1))
    abandoned = propose("set-addresses")
    withdrawal = propose("withdraw", abandoned)
    assert text_of(cluster, withdrawal) == founded != text_of(cluster, abandoned)
    assert (submit(withdrawal), submit(abandoned)) == (1, None)

    config.write_text(sound)
    skipping = propose("set-addresses", "--number", 9)
    shutil.copy(office / "address-list", cluster.dir)
    wait_until("every host has the list", lambda: all(seat["address_list"] == 1 for seat in cluster.seats()))
    for words in ["withdraw", skipping], ["set-addresses"], ["submit", abandoned]:
        assert "later list" in attempt(cluster, *words, directory=other)["error"]
    withdrawal = propose("withdraw", skipping)
    assert (submit(propose("set-addresses")), submit(withdrawal), submit(skipping)) == (10, None, None)


def test_a_wardens_replacement_outranks_a_withdrawal_that_is_on_its_way(cluster):
    def appoint(*words):
        motion = signed(cluster, *words, "--public-key", new_key(cluster)[1])
        return motion, int(re.search(r"seat 2, term (\d+)", " ".join(text_of(cluster, motion)))[1])

    abandoned, first = appoint("replace-warden", "--seat", 2)
    assert first < appoint("withdraw", abandoned)[1] < appoint("replace-warden", "--seat", 2)[1]


def test_a_stop_orders_withdrawal_keeps_the_keys_rights(cluster):
    admit = ["admit-gateway", "--institution", 0, "--gateway", 0, "--public-key"]
    assert outcome(cluster, *admit, new_key(cluster)[1], "--rights", "read,pay", "--max-paid", 1000) == "ok"
    for flags, rights, limit in ([], ["read", "pay"], "1000"), (["--rights", "read"], ["read"], None):
        stop, (file, key) = signed(cluster, "revoke-gateway", "--gateway", 0), new_key(cluster)
        assert outcome(cluster, "withdraw", stop, "--public-key", key, *flags) == "ok"
        assert (outcome(cluster, "submit", stop), outcome(cluster, "withdraw", stop)) == ("undone", "already")
        said = cluster.json("rights", "--gateway", 0, "--key", file)
        assert (said["rights"], said.get("max_paid")) == (rights, limit)

    stop = signed(cluster, "revoke-gateway", "--gateway", 4)
    assert "gateway 0 has or had that key" in attempt(cluster, "withdraw", stop, "--public-key", key)["error"]

    stop = signed(cluster, "revoke-gateway", "--gateway", 0)
    withdrawal = signed(cluster, "withdraw", stop, "--public-key", new_key(cluster)[1])
    assert [outcome(cluster, "submit", motion) for motion in (stop, withdrawal)] == ["ok", "invalid"]
    assert "STOPPED" in attempt(cluster, "withdraw", stop)["error"]

    stop = signed(cluster, "revoke-gateway", "--gateway", 1)
    assert outcome(cluster, "revoke-gateway", "--gateway", 1, "--serial", 5) == "ok"
    assert "can still stop its key" in attempt(cluster, "withdraw", stop, "--public-key", new_key(cluster)[1])["error"]


@pytest.mark.parametrize("target", ["member", "gateway"])
def test_a_renewal_is_withdrawn(cluster, target):
    stop, lift = {"member": (["suspend-member", "--institution", 2], ["resume-member", "--institution", 2]),
                  "gateway": (["revoke-gateway", "--gateway", 2],
                              ["admit-gateway", "--gateway", 2, "--institution", 2, "--public-key", new_key(cluster)[1]])}[target]
    assert outcome(cluster, *stop) == "ok"
    abandoned = signed(cluster, *stop)
    assert outcome(cluster, "withdraw", abandoned) == "already"
    lifting = signed(cluster, *lift)
    assert [outcome(cluster, "submit", motion) for motion in (abandoned, lifting)] == ["already", "ok"]
