"""The clearing house's commands, with each outcome that docs/operator/clearing.md lists."""

import csv
import shutil
from unittest.mock import ANY

from harness import Shape, check_records
from harness.machines import admin, make_key


class House:
    """`office` has what the clerk has, and no operator's key."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.office = cluster.home / "office"
        (self.office / "keys").mkdir(parents=True)
        for name in ("genesis", "gateway-public-keys", "keys/clerk"):
            shutil.copy(cluster.dir / name, self.office / name)

    def outcome(self, *arguments, directory=None):
        said = admin(*arguments, "--dir", directory or self.cluster.dir, check=False)
        assert ("error" not in said) == (said["outcome"] in ("ok", "already")) and said["position"] >= 0, said
        return said["outcome"]

    def clerk(self, *arguments):
        return self.outcome(*arguments, directory=self.office)

    def signed(self, *arguments, shows):
        motion = self.office / f"{len(list(self.office.iterdir()))}.motion"
        admin(*arguments, "--dir", self.office, "--propose", motion)
        for operator in (0, 1):
            assert "must sign" in admin("submit", motion, "--dir", self.office, check=False)["error"]
            assert shows in " ".join(admin("sign", motion, "--key", self.cluster.dir / "keys" / f"operator-{operator}")["text"])
        return motion

    def pay(self, debit, credit, amount, *flags):
        return self.cluster.json("transfer", debit, credit, amount, *flags, check=False).get("outcome")

    def window(self, number):
        return admin("show-window", "--window", number, "--dir", self.office)


def check_suspensions(house):
    member = ["--institution", 1]
    abandoned = house.signed("suspend-member", *member, shows="SUSPEND institution 1")
    assert house.clerk("submit", house.signed("withdraw", abandoned, shows="WITHDRAW every unused stop order")) == "ok"
    assert house.clerk("submit", abandoned) == "undone"
    stop = house.signed("suspend-member", *member, shows="SUSPEND institution 1")
    assert house.outcome("resume-member", *member) == house.outcome("suspend-member", "--institution", 999) == "invalid"
    funding = house.signed("fund", "--account", 3, "--amount", 1, shows="CREATE 1 ")
    assert house.clerk("submit", stop) == "ok"
    assert house.outcome("suspend-member", *member) == "already"
    size = house.cluster.position()
    assert house.clerk("submit", stop) == "already"
    assert house.cluster.position() == size
    assert house.clerk("submit", funding) == "ok", "the stop order took its serial"
    assert (house.pay(1, 0, 1), house.pay(0, 1, 1)) == ("member_suspended", "credit_blocked")

    serial = admin("fund", "--account", 3, "--amount", 1, "--dir", house.cluster.dir)["serial"]
    resume, stale = (house.signed("resume-member", *member, "--serial", serial + n, shows=f"position {size - 1}") for n in (1, 2))
    assert house.clerk("submit", resume) == house.clerk("submit", resume) == "ok"
    assert house.clerk("submit", stop) == "undone" and house.pay(1, 0, 1) == "ok"
    assert house.outcome("suspend-member", *member) == "ok"
    assert (house.clerk("submit", stale), house.clerk("submit", resume), house.pay(1, 0, 2)) == ("invalid", "undone", "member_suspended")
    assert house.outcome("resume-member", *member) == "ok"


def check_revocations(house):
    gateway = ["--gateway", 2]
    abandoned = house.signed("revoke-gateway", "--gateway", 9, shows="SHUT gateway 9 OUT")
    (house.office / "present").write_bytes((house.cluster.dir / "keys" / "gateways").read_bytes()[9 * 32:][:32])
    for same in ([], ["--public-key", admin("show", house.office / "present")["public_key"]]):
        assert "takes a new key" in admin("withdraw", abandoned, *same, "--dir", house.cluster.dir, check=False)["error"]
    withdrawal = house.signed("withdraw", abandoned, "--public-key", make_key(house.office / "new"), shows="as gateway 9")
    assert (house.clerk("submit", withdrawal), house.clerk("submit", abandoned)) == ("ok", "undone")
    assert house.pay(2, 0, 1, *gateway) == "ok"

    stop = house.signed("revoke-gateway", *gateway, shows="SHUT gateway 2 OUT")
    assert [house.clerk("submit", stop) for _ in range(2)] == ["ok", "already"]
    assert house.pay(2, 0, 2, *gateway, "--timeout", 1) != "ok"
    assert house.outcome("admit-gateway", *gateway, "--institution", 2, "--public-key", make_key(house.office / "key")) == "ok"
    assert house.clerk("submit", stop) == "undone"
    assert house.outcome("revoke-gateway", "--gateway", 9999) == "invalid"


def check_members_and_money(house):
    assert [house.outcome("add-member", "--institution", 4_000_000_000) for _ in range(2)] == ["ok", "invalid"]
    assert house.outcome("open-accounts", "--institution", 999, "--count", 1) == "invalid"
    assert house.outcome("set-limits", "--institution", 999, "--max-holds", 1) == "invalid"
    for account, amount in ((9999, 1), (4, 0), (4, 1001)):
        assert house.outcome("defund", "--account", account, "--amount", amount) == "invalid"
    assert house.outcome("defund", "--account", 4, "--amount", 1000, "--reference", "RTGS 17") == "ok"
    assert house.cluster.json("balance", 4)["balance"] == 0
    assert house.outcome("raise-version", "--to", 2) == "already"
    serial = admin("set-time", "--dir", house.cluster.dir)["serial"]
    too_new = house.signed("raise-version", "--to", 5, "--serial", serial + 1, shows="STOPS")
    assert "would stop its replicas" in admin("submit", too_new, "--dir", house.office, check=False)["error"]


def check_caps_and_windows(house):
    assert house.outcome("set-limits", "--institution", 5, "--net-debit-cap", 100) == "ok"
    assert house.outcome("set-limits", "--institution", 5, "--max-holds", 3) == "ok"
    assert (house.pay(5, 6, 100), house.pay(5, 6, 1)) == ("ok", "exceeds_net_debit_cap")
    settle = ["settle-window", "--reference", "CB-2027-001", "--window"]
    assert house.outcome(*settle, 1) == "invalid"
    was_open = house.window(1)
    assert [house.clerk("close-window", "--window", number) for number in (2, 1, 1)] == ["too_early", "ok", "already"]
    assert house.pay(5, 6, 2) == "exceeds_net_debit_cap"
    assert was_open["state"] == "open" and "closed_at" not in was_open
    assert house.window(1) == {"window": "1", "state": "closed", "closed_at": ANY, "members": was_open["members"]}
    members = was_open["members"]
    assert [member["institution"] for member in members] == [*range(300), 4_000_000_000]
    assert sum(int(member["net"]) for member in members) == 0 and (members[3]["funded"], members[4]["defunded"]) == (2, "1000")
    assert members[5] == {"institution": 5, "paid": {"count": "1", "sum": "100"}, "received": {"count": "0", "sum": "0"},
                          "net": "-100", "funded": 0, "defunded": "0"}
    assert "there is no window 3" in admin("show-window", "--window", 3, "--dir", house.office, check=False)["error"]

    assert [house.clerk("close-window", "--window", number) for number in range(2, 34)] == 31 * ["ok"] + ["too_early"]
    assert [house.outcome(*settle, number) for number in (2, 1, 1)] == ["invalid", "ok", "invalid"]
    assert house.clerk("close-window", "--window", 33) == "ok" and house.window(1)["state"] == "settled"
    assert (house.pay(5, 6, 100), house.pay(5, 6, 3)) == ("ok", "exceeds_net_debit_cap")
    assert house.outcome("set-limits", "--institution", 5, "--net-debit-cap", "none") == house.pay(5, 6, 4) == "ok"


def check_exports(house):
    cluster, file, state = house.cluster, house.office / "rows.csv", ["--state", house.office / "state"]

    def exported(*flags):
        cluster.run("audit", "--export", file, *flags)
        with file.open(newline="") as text:
            return list(csv.DictReader(text))

    assert [house.outcome("settle-window", "--reference", "CB", "--window", number) for number in (2, 3)] == ["ok", "ok"]
    cluster.run("audit", *state)
    shutil.copy(state[1], house.office / "older")
    assert house.clerk("close-window", "--window", 34) == house.pay(6, 5, 7, "--reference", '=A1,"x"') == house.pay(5, 7, 2) == "ok"
    assert house.clerk("close-window", "--window", 35) == house.pay(6, 5, 8) == "ok"
    rows = exported("--institution", 5, "--window", 35)
    assert [(row["type"], row["net"], row["gateway"] != "", row["reference"]) for row in rows] == [
        ("transfer", "7", False, '\'=A1,"x"'), ("transfer", "-2", True, ""), ("window", "", False, "")]
    assert house.window(35)["members"][5]["net"] == "5" and " net=5 " in rows[-1]["details"]
    assert exported("--institution", 5, "--window", 35, *state) == rows
    for flags, reason in ((["--window", 37], "there is no window 37"), (["--institution", 999], "there is no institution 999"),
                          (["--window", 34, "--state", house.office / "older"], "had begun")):
        assert reason in cluster.json("audit", "--export", file, *flags, check=False)["error"]
    assert len(exported("--detailed")) == cluster.position()
    (house.office / "empty").write_text(f"{cluster.shape.header()} first_position={cluster.position()}\n")
    check_records(file, [house.office / "empty"])


def test_each_command_has_the_outcomes_that_the_guide_lists(new_cluster):
    """With 300 members, a window's totals lie in two segments."""
    house = House(new_cluster(shape=Shape(accounts=300, gateways=600, institutions=300)))
    for check in (check_suspensions, check_revocations, check_members_and_money, check_caps_and_windows, check_exports):
        check(house)
    assert house.cluster.json("audit")["money"] == 300 * 1000 + 2 - 1000


def test_a_settlement_names_whom_it_puts_over_a_cap_and_version_3_puts_nobody_there(new_cluster):
    cluster = new_cluster(version=2)
    house = House(cluster)

    def spend_a_closed_credit(window):
        assert house.pay(0, 1, 300) == house.clerk("close-window", "--window", window) == "ok"
        return house.pay(1, 2, 400)

    def settle(window, *flags):
        return admin("settle-window", "--dir", cluster.dir, "--window", window, "--reference", "CB", *flags)["over_cap"]

    assert house.outcome("set-limits", "--institution", 1, "--net-debit-cap", 100) == spend_a_closed_credit(1) == "ok"
    over = [{"institution": 1, "debt": "400", "net_debit_cap": "100"}]
    assert settle(1, "--propose", house.office / "settle") == over and settle(1) == over
    assert house.clerk("close-window", "--window", 2) == "ok" and settle(2) == []
    cluster.raise_version(3)
    assert spend_a_closed_credit(3) == "exceeds_net_debit_cap" and settle(3) == []

    hold = cluster.json("hold", 0, 2, 5, "--hold-timeout", 3600)["position"]
    assert house.clerk("submit", house.signed("set-time", shows="version 2, THAT ENDS EVERY OPEN HOLD")) == "ok"
    assert cluster.json("capture", hold, "--gateway", 0)["outcome"] == "ok"
    cluster.run("audit", "--export", house.office / "rows", "--detailed")
    (house.office / "empty").write_text(f"{cluster.shape.header()} first_position={cluster.position()}\n")
    check_records(house.office / "rows", [house.office / "empty"])


def test_bench_sends_a_share_of_its_transfers_as_holds_and_captures_each(cluster):
    assert cluster.json("bench", "--rate", 500, "--seconds", 1, "--holds", 10)["unknown"] == 0
    cluster.run("audit", "--export", cluster.home / "rows", "--detailed")
    rows = list(csv.DictReader((cluster.home / "rows").read_text().splitlines()))
    holds = [row for row in rows if row["type"] == "hold"]
    assert 0.05 < len(holds) / sum(row["type"] != "capture" for row in rows) < 0.15
    captured = [row["related"] for row in rows if (row["type"], row["outcome"]) == ("capture", "ok")]
    assert sorted(captured) == sorted(row["position"] for row in holds if row["outcome"] == "ok") != []
