"""Sites, host names and the surroundings in which machines join."""

import json
import re
import stat
import subprocess

import pytest

from harness import KEELHOLD, Shape, keelhold
from harness.machines import Machines, People, admin
from harness.programs import ROOT

EXAMPLE = (ROOT / "deploy" / "cluster.toml").read_text().replace("2_000_000", "100").replace("6_000", "40")


def deploy(scratch, text):
    (scratch / "plan.toml").write_text(text)
    return json.loads(keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "made", "--json", check=False).stdout)


def with_sites(sites):
    head, seat = EXAMPLE.split("[[seat]]")[:2]
    seats = [seat.replace("10.0.0.", f"10.0.{number}.").replace("north", site) for number, site in enumerate(sites)]
    return "[[seat]]".join([head, *seats]).replace('site = ""', "")


@pytest.mark.parametrize("sites, losses", [
    ("abcd", [(site, True, 0, True) for site in "abcd"]),
    ("aabbccc", [("c", False, 0, True), ("a", True, 0, True), ("b", True, 0, True)]),
    ("aabbccd", [("a", True, 0, True), ("b", True, 0, True), ("c", True, 0, True), ("d", True, 1, True)]),
    ("aabb", [("a", False, 0, True), ("b", False, 0, True)]),
    ("aaab", [("a", False, 0, False), ("b", True, 0, True)]),
])
def test_deploy_says_which_losses_a_layout_withstands(scratch, sites, losses):
    said = deploy(scratch, with_sites(sites))["sites"]
    assert [(one["site"], one["payments_go_on"], one["spare_seats"], one["keeps_every_transfer"]) for one in said] == losses
    assert all(sites[seat] == one["site"] for one in said for seat in one["seats"])
    words = keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", scratch / "again").stdout
    assert ("payments STOP" in words) == ("use four or more" in words) == (not losses[0][1])
    assert 'site = "a"' in keelhold("admin", "show", scratch / "made" / "founding.motion").stdout


@pytest.mark.parametrize("site, complaint", [("", "seat 3 names no site"), ("A ", "spell them alike"), ("x\\ny", "ASCII letters")])
def test_a_site_that_could_mislead_is_refused(scratch, site, complaint):
    assert complaint in deploy(scratch, with_sites(["a", "b", "c", site]))["error"]


def test_host_names_are_looked_up_once_and_the_operators_sign_the_addresses(network, mounts, scratch):
    hosts = ["10.9.0.1 one both", "2001:db8::1 both", "2001:db8::2 six", "10.9.0.2 two", "10.9.0.3 two", "127.0.1.1 own"]
    (scratch / "hosts").write_text("\n".join([*hosts, ""]))
    (scratch / "host.conf").write_text("multi on\n")
    (scratch / "nsswitch.conf").write_text("hosts: files\n")
    for name in "hosts", "host.conf", "nsswitch.conf":
        subprocess.run(["mount", "--bind", scratch / name, f"/etc/{name}"], check=True)
    for name, complaint in ("two", "has 2 addresses"), ("own", "see /etc/hosts"), ("none", "cannot look up"), ("10.1", "not an address"):
        assert complaint in deploy(scratch, EXAMPLE.replace("10.0.0.1:", f"{name}:"))["error"]
    named = EXAMPLE.replace("10.0.0.1:", "one:").replace("10.0.0.10:7000", "both:8000").replace("10.0.0.11:", "six:")
    wanted = ["10.9.0.1:7000", "10.9.0.1:8000", "[2001:db8::2]:7000"]
    assert list(deploy(scratch, named)["machines"].values())[:3] == wanted
    shown = keelhold("admin", "show", scratch / "made" / "founding.motion").stdout
    assert all(address in shown for address in wanted) and not re.search('"(one|both|six):', shown)


def test_room_is_measured_where_the_store_is(scratch, move_to_tmpfs):
    deploy(scratch, 'history = "60MB"\n' + EXAMPLE)
    store = scratch / "made" / "stores" / "seat0"
    store.mkdir(parents=True)
    move_to_tmpfs(store, "8m")
    move_to_tmpfs(scratch / "made" / "hosts", "8m")
    assert "is free" in keelhold("provision", "--dir", scratch / "made", "--host", "seat0-vault0", check=False).stderr
    keelhold("provision", "--dir", scratch / "made", "--host", "seat1-vault0")


def test_a_strict_umask_shuts_no_unit_out_and_opens_no_secret(scratch, request):
    people, machines = People(scratch, Shape(), scratch / "office"), Machines(scratch / "machines", request)
    origin, part = scratch / "origin", "hosts/seat0-replica0"
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    machine = machines.dir(part)
    for folder in machine, machine / "hosts", machine / part:
        folder.chmod(0o700)
    identity = admin("show", origin / "genesis")["cluster"]
    subprocess.run([KEELHOLD, "join", "--from", origin, "--dir", machine, "--cluster", identity], umask=0o077, check=True)
    shut = {path for path in [machine, *machine.rglob("*")] if not path.stat().st_mode & (stat.S_IXOTH if path.is_dir() else stat.S_IROTH)}
    assert {machine / part, machine / part / "key"} <= shut
    assert [path for path in shut if not path.is_relative_to(machine / part)] == []
