"""`keelhold audit` on a running cluster. Journals that are attested and yet wrong are in tests/unit/audit."""

import csv
import hashlib
import shutil
import subprocess
from collections import Counter

from harness import KEELHOLD, keelhold, machines, stores, wait_until


def tamper_with_the_first_segment(cluster):
    """Changes its first chunk in every copy."""
    copies = [file for seat in range(cluster.replicas) for file in stores.copies_of(stores.store_of(cluster, seat), 0)]
    assert len(copies) >= cluster.replicas
    for copy in copies:
        stores.flip_a_bit(copy, segment_bits=16, chunk=0)
    for copy in cluster.dir.glob("hosts/*/disks/*/segment_0_0_0_0-*"):
        if copy.stat().st_size == copies[0].stat().st_size:
            stores.flip_a_bit(copy, segment_bits=16, chunk=0)
        else:  # its replica was stopped while it wrote it
            copy.unlink()


def test_audit_is_clean_under_load_and_through_rebuilds(new_cluster):
    cluster = new_cluster(history="20MB", rebuild_period="20s")
    load = cluster.start_load()

    def audit_and_look():
        report = cluster.json("audit")
        assert report["accounts_compared"] == cluster.shape.accounts
        assert report["entries"] * 86 >= 20_000_000
        return all(seat["rebuilds"] >= 1 for seat in cluster.seats())

    wait_until("every seat has been rebuilt", audit_and_look, interval_s=0.5)
    load.finish()
    cluster.verify()


def test_audit_moves_on_from_a_door_that_hangs(new_cluster):
    cluster = new_cluster(history="20MB")
    for seat in range(cluster.replicas):
        cluster.wait_until_whole()
        replica = cluster.replica(seat)
        replica.pause()
        assert cluster.json("audit")["accounts_compared"] == cluster.shape.accounts
        replica.resume()


def test_a_door_that_shows_an_old_header_does_not_shorten_the_audit(new_cluster):
    cluster = new_cluster(drill=True)
    clerk = bytes.fromhex(machines.admin("show", cluster.dir / "keys" / "clerk")["public_key"])

    def rank(seat):
        """A caller goes first to the seat that ranks lowest for its key, as in client/core/seat_ranking.cpp."""
        return int.from_bytes(hashlib.sha256(clerk + seat.to_bytes(2, "little")).digest()[:8], "little")

    cluster.run("attack", "--seat", min(range(cluster.replicas), key=rank), "lie")
    # With no gateway's key, the auditor reads no balance, which would have brought it a newer header.
    keys = (cluster.dir / "keys" / "gateways").rename(cluster.home / "gateways")
    for saved in range(1, 9):
        keys = keys.rename(cluster.dir / "keys" / "gateways")
        cluster.run("transfer", 0, 1, 1)
        keys = keys.rename(cluster.home / "gateways")
        assert cluster.json("audit")["settled"] == saved


def test_audit_fails_when_every_copy_of_an_entry_is_tampered_with(new_cluster):
    cluster = new_cluster(history="20MB")
    assert cluster.json("audit")["ok"]
    cluster.down()
    tamper_with_the_first_segment(cluster)
    cluster.up()
    result = cluster.run("audit", "--timeout", 10, check=False)
    assert result.returncode != 0
    assert "from position 0 on" in result.stderr


def test_audit_needs_no_vault_for_what_its_copy_has_and_does_not_trust_the_copy(new_cluster):
    cluster = new_cluster(history="20MB")
    copy = cluster.home / "copy"
    cluster.run("provision", "--export-history", copy)
    cluster.down()
    tamper_with_the_first_segment(cluster)
    cluster.up()
    cluster.transfer(0, 1, 5)
    longer = cluster.home / "longer"
    assert cluster.json("audit", "--copy", copy, "--save-copy", longer)["accounts_compared"] == cluster.shape.accounts
    assert longer.stat().st_size > copy.stat().st_size and cluster.json("audit", "--copy", longer)["ok"]
    assert ",0,1,5,ok\n" in cluster.run("audit", "--copy", longer, "--export", "/dev/stdout").stdout
    assert "would write over" in cluster.run("audit", "--copy", copy, "--save-copy", copy, check=False).stderr
    # No rule looks at a transfer's reference, so only the hashes can tell.
    with open(copy, "r+b") as file:
        file.seek(100 * 86 + 40)
        file.write(b"altered")
    result = cluster.run("audit", "--copy", copy, check=False)
    assert result.returncode != 0 and "do not hash to the root" in result.stderr


def test_audits_that_resume_see_each_entry_once_under_load_and_through_kills(new_cluster):
    cluster = new_cluster(history="20MB")
    state, export = cluster.home / "state", cluster.home / "export"
    rows, net, ends = [], Counter(), [0]

    def resume():
        report = cluster.json("audit", "--state", state, "--export", export)
        assert report["complete"] and int(report["resumed_at"]) == report["net_positions"]["from"] == ends[-1]
        rows.extend(export.read_text().splitlines())
        net.update({row["institution"]: int(row["net"]) for row in report["net_positions"]["institutions"]})
        ends.append(report["entries"])
        return report

    load = cluster.start_load()
    for seat in range(cluster.replicas):
        resume()
        cluster.wait_until_whole()
        cluster.replica(seat).kill()
        cluster.wait_for_progress()
    load.finish()
    last, whole = resume(), cluster.json("audit", "--export", export)
    assert rows == export.read_text().splitlines() and ends == sorted(set(ends))
    assert dict(net) == {row["institution"]: int(row["net"]) for row in whole["net_positions"]["institutions"]}
    assert all(last[field] == whole[field] for field in ("journal_root", "settled", "declined", "money"))
    assert state.stat().st_mode & 0o077 == 0
    assert "leave --state out" in cluster.run("audit", "--state", state, "--from", 5, check=False).stderr

    # It fetches nothing old.
    cluster.down()
    tamper_with_the_first_segment(cluster)
    cluster.up()
    resume()


def test_an_audit_whose_report_is_lost_can_be_repeated(cluster):
    state, export = cluster.home / "state", cluster.home / "export"
    cluster.transfer(0, 1, 5)
    for flags in [], ["--json"]:
        with open("/dev/full", "w") as full:
            command = [KEELHOLD, "audit", "--dir", cluster.dir, "--state", state, "--export", export, *flags]
            assert subprocess.run(command, stdout=full).returncode == 1
    assert int(cluster.json("audit", "--state", state, "--export", export)["resumed_at"]) == 0
    assert len(export.read_text().splitlines()) == 1
    assert cluster.run("audit", "--state", "/proc/state", check=False).returncode == 1


def test_an_audit_that_resumes_passes_no_store_unread(cluster):
    state, copy = cluster.home / "state", cluster.home / "copy"
    cluster.run("audit", "--save-copy", copy)
    wait_until("the store is not empty", lambda: any(vault["has_checkpoint"] for vault in cluster.seat(0)["vaults"]))
    cluster.run("audit", "--state", state, "--store", stores.store_of(cluster, 0))
    for source in ["--store", stores.store_of(cluster, 0)], ["--copy", copy]:
        assert "leave --state out" in cluster.json("audit", "--state", state, *source, check=False)["error"]


def test_bad_founding_keys_fail_an_audit_only_once_an_entry_needs_them(cluster):
    auditor = cluster.home / "auditor"
    (auditor / "keys").mkdir(parents=True)
    for name in "genesis", "keys/clerk":
        shutil.copy(cluster.dir / name, auditor / name)
    file, right = auditor / "gateway-public-keys", (cluster.dir / "gateway-public-keys").read_bytes()

    def audit():
        return keelhold("audit", "--dir", auditor, check=False)

    def audits_with_bad_keys():
        file.mkdir()
        unreadable = audit()
        file.rmdir()
        file.write_bytes(right[:-1] + bytes([right[-1] ^ 1]))
        stale = audit()
        file.unlink()
        return unreadable, stale

    cluster.transfer(0, 1, 5)
    for early in audits_with_bad_keys():
        assert early.returncode == 0, early.stderr
    admitted = machines.admin("admit-gateway", "--dir", cluster.dir, "--gateway", cluster.shape.gateways, "--institution", 0,
                              "--public-key", machines.make_key(cluster.home / "teller"), "--rights", "read")
    for late in audits_with_bad_keys():
        assert late.returncode == 1 and f"position {admitted['position']} names a key's rights" in late.stderr
        assert "`gateway-public-keys` beside the genesis file is missing, unreadable, or not the one" in late.stderr
    file.write_bytes(right)
    assert audit().returncode == 0


def test_an_audit_resumes_over_a_recovery_only_if_that_lost_nothing(cluster):
    early, late = cluster.home / "early", cluster.home / "late"
    cluster.transfer(0, 1, 5)
    cluster.run("audit", "--state", early)
    cluster.down()
    backup = shutil.copytree(cluster.dir / "hosts", cluster.home / "backup")
    cluster.up()
    for _ in range(cluster.shape.gateways + 2):  # one more than the recovery adds
        cluster.transfer(0, 1, 6)
    cluster.run("audit", "--state", late)
    saved = late.read_bytes()
    cluster.down()
    stores.lose_tails(cluster)
    shutil.rmtree(cluster.dir / "hosts")
    backup.rename(cluster.dir / "hosts")
    cluster.run("recover")
    cluster.up()
    for _ in range(3):  # with fewer entries than were audited, as many, and more
        assert cluster.json("audit", "--state", early)["ok"]
        assert "a recovery has lost" in cluster.run("audit", "--state", late, check=False).stderr
        cluster.run("transfer", 1, 2, 7)
    assert late.read_bytes() == saved


def test_net_positions_are_those_of_the_exported_rows(cluster):
    load = cluster.start_load()
    cluster.wait_for_progress()
    load.finish()
    first, end, export = 10, cluster.position() - 10, cluster.home / "export"
    reported = cluster.json("audit", "--from", first, "--to", end, "--export", export)["net_positions"]

    net = Counter()
    for position, _, _, debit, credit, amount, outcome in csv.reader(export.read_text().splitlines()):
        if first <= int(position) < end and outcome == "ok":
            net[int(debit) % cluster.shape.institutions] -= int(amount)
            net[int(credit) % cluster.shape.institutions] += int(amount)
    assert any(net.values())
    assert {row["institution"]: int(row["net"]) for row in reported["institutions"]} == dict(net)
    assert (reported["from"], reported["to"], reported["closed"]) == (first, end, True)

    assert cluster.json("audit", "--to", "2001-01-01")["net_positions"]["institutions"] == []
    assert not cluster.json("audit", "--to", "2999-01-01")["net_positions"]["closed"]
    assert "--from takes" in cluster.run("audit", "--from", "2027-02-31", check=False).stderr
