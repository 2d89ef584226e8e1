"""`keelhold upgrade` carries each saved cluster of an earlier release over, and all that it had answered stays true."""

import json
import os
import shutil

import pytest

from harness import PATIENCE_S, Row, check_records, keelhold, wait_until
from harness.fixtures import NAMES, SHAPE
from harness.machines import admin

END = "entries", "journal_root"


def end_of(said):
    return [str(said[field]) for field in END]


def transfers_in(body):
    return body.get("transfers", [body])


def pay_and_audit(old):
    """With a gateway that none of the saved keys use."""
    said = old.cluster.json("transfer", 12, 13, 1, "--gateway", 12, "--timeout", PATIENCE_S, check=False)
    assert said["outcome"] in ("ok", "insufficient_funds")
    old.cluster.run("audit")


def check_statements(old, new_gateway):
    end = old.answers["examine"]["entries"]
    readers = {number: new_gateway(old.cluster, "--gateway", number) for number in range(12, 16)}
    for account, was in old.answers["statements"].items():
        statement = readers[old.answers["balances"][account]["gateway"]].get(f"/v1/accounts/{account}/statement?limit=1000")
        assert statement.body["transfers"] == [one for one in was["transfers"] if int(one["position"]) < end]
    first, *rest = old.answers["statement_pages"]
    if rest and int(first["transfers"][0]["position"]) < end:
        again = readers[12].get("/v1/accounts/0/statement?limit=2").body
        assert again["transfers"] == first["transfers"]
        page = readers[12].get(f"/v1/accounts/0/statement?limit=2&cursor={again['next_cursor']}")
        assert page.body["transfers"] == rest[0]["transfers"]
    for reader in readers.values():
        reader.stop()


def check_receipts(old):
    for was in old.answers["receipts"]:
        if was["verified"]["position"] >= old.answers["examine"]["entries"]:
            continue
        fresh = old.home / "fresh-receipt"
        fresh.write_text(keelhold("receipt", "fetch", "--dir", old.dir, "--position", was["verified"]["position"]).stdout)
        proved = json.loads(keelhold("receipt", "verify", fresh, "--genesis", old.dir / "genesis", "--json").stdout)
        fields = "kind", "outcome", "gateway", "id", "debit", "credit", "amount", "reference", "time", "position"
        assert [str(proved[field]) for field in fields] == [str(was["verified"][field]) for field in fields]


def check_keys_and_ids(old, new_gateway):
    """What had executed is answered as the release answered it. What waited pays, and what was held does not."""
    def is_old(transfer):
        return int(transfer.get("position", 0)) < old.answers["examine"]["entries"]

    for number, place in old.answers["gateways"].items():
        if place.get("revoked"):
            continue
        key = ["--key", old.home / place["key"]] if "key" in place else []
        gateway = new_gateway(old.cluster, "--gateway", number, *key, "--timeout", PATIENCE_S, directory=old.home / place["dir"])
        assert gateway.get("/v1/health").code == 200
        for saved in (one for one in old.answers["keys"] if one["gateway"] == int(number)):
            reply = gateway.post(saved["target"], saved["key"], saved["request"])
            for now, was in zip(transfers_in(reply.body), transfers_in(saved["retried"]["body"]), strict=True):
                if was["status"] == "held":
                    assert now["status"] == "discarded", saved
                else:
                    assert now == was if is_old(was) else now["status"] in ("settled", "declined"), saved
        for name, was in old.answers["ids"][number].items():
            if "position" in was["body"] and is_old(was["body"]):
                assert gateway.get(f"/v1/transfers/{name}").body == was["body"]
        gateway.stop()


@pytest.mark.parametrize("name", NAMES)
def test_every_fixture_upgrades(network, old_cluster, new_gateway, name):
    old = old_cluster(name)
    before = old.contents()
    examined = old.cluster.json("upgrade", "--examine", *old.survivors())
    assert (examined["outcome"], end_of(examined)) == ("examined", end_of(old.answers["examine"]))
    assert examined["intact_logs"] == list(range(old.cluster.replicas))
    assert old.contents() == before

    assert old.upgrade() == {**examined, "outcome": "upgraded"}
    after = old.contents()
    lasting = [path for path in before if path.endswith("genesis") or "/keys/" in path or "/gateways/" in path]
    assert {path: after[path] for path in lasting} == {path: before[path] for path in lasting}
    # Nothing is deleted, or written over, but the TOML files.
    aside = "before-upgrade/" if old.format == 1 else "before-upgrade/format-2/"
    kept = {path.replace(aside, ""): file for path, file in sorted(after.items(), key=lambda one: aside in one[0])}
    assert [path for path, file in before.items()
            if file[1] and kept.get(path) != file and not path.endswith((".toml", "/key.new"))] == []
    assert old.cluster.json("upgrade") == {**examined, "outcome": "already_upgraded"}
    assert old.contents() == after

    old.start()
    old.check_serves_as_before()
    check_receipts(old)
    check_statements(old, new_gateway)
    check_keys_and_ids(old, new_gateway)
    old.cluster.rebuild(0)
    pay_and_audit(old)


def test_what_bench_was_told_before_the_kill_stays_true(network, old_cluster):
    old = old_cluster("killed")
    old.upgrade()
    old.start()
    old.check_serves_as_before()
    # The other transfers are the HTTP callers', of which no record tells.
    rows = (old.home / "export").read_text().splitlines()
    settled = {row.split(",")[0]: row for row in rows}
    told = [row.split(",") for row in (old.home / "load-3.record").read_text().splitlines()[1:]]
    confirmed = [row for row in told if row[4] == "transfer" and row[9] != "unknown"]
    assert len(confirmed) > 100
    for _, _, _, gateway, _, id, debit, credit, amount, outcome, position, _ in confirmed:
        assert settled[position] == ",".join([position, gateway, id, debit, credit, amount, outcome])


def test_an_upgraded_cluster_is_operated_as_any(network, old_cluster):
    old = old_cluster("stopped")
    cluster = old.cluster
    old.upgrade()
    old.start()
    seats = cluster.seats()
    assert [seat["incarnation"] // 10**6 for seat in seats] == [1, 1, 1001, 1]
    assert all(seat["rebuilds"] > 0 and not seat["alarms"] for seat in seats), seats

    before = int(cluster.json("balance", 2)["balance"])
    assert admin("submit", old.home / "motions" / "not-submitted.motion", "--dir", old.dir)["outcome"] == "ok"
    assert int(cluster.json("balance", 2)["balance"]) == before + 4242
    assert "error" in admin("submit", old.home / "motions" / "abandoned.motion", "--dir", old.dir, check=False)
    assert "error" in admin("submit", old.home / "motions" / "approve-images.motion", "--dir", old.dir, check=False)
    assert "error" in cluster.json("balance", 2, "--gateway", 6, "--timeout", 2, check=False)

    for seat in range(4):
        cluster.rebuild(seat)
    admin("replace-warden", "--dir", old.dir, "--seat", 1)
    wait_until("the new warden's replica votes", lambda: (seat := cluster.seat(1))["voting"] and seat["incarnation"] > 10**9)
    pay_and_audit(old)
    entries = cluster.json("audit")["entries"]
    cluster.down()
    found = cluster.json("recover")
    books = SHAPE.gateways + 1  # the fixture has admitted gateway 16
    assert (found["proved_entries"], found["entries"]) == (entries, entries + 1 + books)
    cluster.up()
    pay_and_audit(old)


def test_an_upgraded_cluster_outlasts_being_killed_under_load(network, old_cluster):
    old = old_cluster("never-started")
    old.upgrade()
    old.start()
    load = old.cluster.start_load()
    old.cluster.kill_everything()
    old.start()
    old.cluster.wait_for_progress()
    load.finish()
    old.cluster.ask([Row(0, old.cluster.shape.spare_gateway(account), "balance", account) for account in range(24)])
    old.cluster.run("audit", "--export", old.home / "export")
    check_records(old.home / "export", sorted(old.home.glob("*.record")))


def test_first_disks_that_were_leased_and_never_claimed_still_serve(network, old_cluster):
    """As if every first process had died between its grant and its first write."""
    old = old_cluster("stopped")
    old.upgrade()
    disks = list(old.dir.glob("hosts/*-replica0/disks"))
    for one in disks:
        shutil.copytree(one, one.with_name("unused"))
    old.start()
    old.stop()
    for one in disks:
        shutil.rmtree(one)
        one.with_name("unused").rename(one)
    old.start()
    old.check_serves_as_before()


def test_three_seats_suffice_and_a_late_one_catches_up(network, old_cluster):
    old = old_cluster("many-machines")
    handout = old.propose(seats=(0, 1, 2))
    late = [machine for machine in old.machines if machine.name.startswith("seat3")]
    for machine in [*old.machines, old.dir]:
        if machine not in late:
            old.apply(machine, handout)
    old.start(without={3})
    old.check_serves_as_before()
    old.cluster.ask([Row(index, 0, "transfer", 0, 1, 1) for index in range(100)])
    for machine in late:
        old.apply(machine, handout)
        old.start_machine(machine)
    wait_until("it is whole", lambda: (seat := old.cluster.seat(3))["voting"] and seat["history_complete"])
    pay_and_audit(old)


def test_a_store_takes_segments_from_other_hosts_or_else_from_other_seats(network, old_cluster):
    old = old_cluster("many-machines")
    handout, machines = old.propose(), old.home / "machines"
    for seat in 0, 1:
        (machines / f"seat{seat}-vault0/hosts/seat{seat}-vault0/disks").rename(
            machines / f"seat{seat}-vault1/hosts/seat{seat}-vault1/disks")
        before = old.contents()
        assert "--vault" in keelhold("upgrade", "--dir", machines / f"seat{seat}-vault0", "--from", handout, check=False).stderr
        assert old.contents() == before
    keelhold("upgrade", "--dir", machines / "seat1-vault0", "--from", handout, "--ignore-seat", 1)
    for machine in [*old.machines, old.dir]:
        old.apply(machine, handout)

    def objects(seat):
        store = machines / f"seat{seat}-vault0/stores/seat{seat}"
        return {path.relative_to(store) for path in store.rglob("*") if path.is_file() and not path.is_relative_to(store / "owner")}

    assert objects(0) == objects(2) != set() == objects(1)
    old.start()
    wait_until("the empty store is filled", lambda: objects(1) >= objects(2))
    old.check_serves_as_before()


@pytest.mark.parametrize("name", ["many-machines", "2-many-machines"])
def test_a_new_machine_joins_the_old_founding(network, old_cluster, name):
    old = old_cluster(name)
    old.upgrade()
    old.start()
    new = old.home / "new-warden"
    join = ["join", "--dir", new, "--from", old.home / "origin", "--cluster", old.answers["motions"]["origin/founding.motion"]["cluster"]]
    assert "keelhold upgrade" in keelhold(*join, check=False).stderr
    assert not any(new.iterdir())
    keelhold(*join, "--upgrade", old.home / "handout")
    motion = old.home / "warden.motion"
    admin("replace-warden", "--dir", new, "--seat", 1, "--propose", motion)
    for operator in 0, 1:
        admin("sign", motion, "--key", old.home / f"operator{operator}" / "key")
    admin("submit", motion, "--dir", new)
    shutil.copy(new / "warden-list", old.dir)
    old.replace_machine("seat1", new)
    wait_until("the new warden's replica votes", lambda: (seat := old.cluster.seat(1))["voting"] and seat["incarnation"] > 10**9)
    pay_and_audit(old)


@pytest.mark.parametrize("lost", ["state", "a new warden has not started"])
def test_a_warden_without_a_state_is_upgraded(network, old_cluster, lost):
    old = old_cluster("stopped")
    home = old.dir / "wardens" / "seat3"
    if lost == "state":
        (home / "state").unlink()
    else:
        motion = old.home / "motions" / "abandoned-warden.motion"
        admin("sign", motion, "--key", old.dir / "keys" / "operator-1")
        # What `admin submit` writes: the motion's list and signatures, which follow its genesis file and its kind.
        signed = bytes.fromhex(motion.read_text().split(":")[1])
        (old.dir / "warden-list").write_bytes(signed[len((old.dir / "genesis").read_bytes()) + 1:])
    old.upgrade()
    if lost == "state":
        old.start()
    else:
        old.cluster.up_without(3)
        old.wait_until_whole()
    old.check_serves_as_before()
    assert old.cluster.seat(3)["incarnation"] > (10**6 if lost == "state" else 10**9)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to give files away")
@pytest.mark.parametrize("host", ["seat0-replica0", "seat0-vault0"])
def test_a_units_user_gets_what_root_writes(network, old_cluster, host):
    old = old_cluster("many-machines")
    handout, machine = old.propose(), old.home / "machines" / host
    home = machine / "hosts" / machine.name
    for path in [home, *home.rglob("*")]:
        os.chown(path, 61234, 61234)
    old.apply(machine, handout)
    assert {path.name for path in [*home.rglob("*"), *machine.glob("stores/*/**/*")]
            if path.stat().st_uid != 61234} <= {"agent.toml", "upgraded"}
    assert all((home / name).stat().st_mode & 0o004 for name in ("agent.toml", "upgraded"))
