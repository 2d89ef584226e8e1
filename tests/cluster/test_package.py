"""What deploy/ gives an operator. test_systemd.py, in the soak, boots it."""

import json
import shutil

import pytest

from harness import Cluster, keelhold
from harness.package import build_package
from harness.programs import ROOT, run

# The most that `systemd-analyze security` may give, out of 100. A unit without any hardening gets 96.
UNITS = {"keelhold-warden@.service": 12, "keelhold-agent@.service": 24, "keelhold-console.service": 12,
         "keelhold-gateway@.service": 12, "keelhold-recycle@.service": 22, "keelhold-container@.service": 62}


def test_the_unpacked_package_runs_a_cluster(scratch, request):
    root = scratch / "root"
    run("dpkg-deb", ["--extract", build_package(scratch), root], check=True)
    assert not list(root.rglob("*drill*/keelhold-*"))
    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)

    def installed(command, *arguments):
        return json.loads(run(root / "usr/bin/keelhold", [command, "--dir", cluster.dir, *arguments, "--json"], True).stdout)

    installed("up", "--detach")
    assert installed("transfer", 0, 1, 5)["outcome"] == "ok"
    assert len({seat["variant"] for seat in installed("status")["seats"]}) == 4
    bench = installed("bench", "--rate", 50, "--seconds", 1)
    assert bench["answered"] == bench["offered"] > 0
    assert "equivocate" in run(root / "usr/bin/keelhold", ["attack", "--list"], True).stdout.split()
    assert "--seconds" in run(root / "usr/bin/keelhold", ["demo", "--help"], True).stdout
    assert installed("relink")["processes"]
    installed("down")

    units = root / "usr/lib/systemd/system"
    assert {unit.name for unit in units.iterdir()} == UNITS.keys()
    shutil.copy("/usr/lib/systemd/system/sysinit.target", units)
    for name, most in UNITS.items():
        verified = run("systemd-analyze", ["verify", f"--root={root}", "--man=no", name.replace("@", "@a")], True)
        assert verified.stdout + verified.stderr == ""
        run("systemd-analyze", ["security", "--offline=yes", f"--threshold={most}", units / name], True)


@pytest.fixture(scope="module")
def deployed(tmp_path_factory):
    """From the commented plan, as it is shipped."""
    directory = tmp_path_factory.mktemp("deployed")
    keelhold("deploy", "--plan", ROOT / "deploy" / "cluster.toml", "--dir", directory)
    yield directory
    shutil.rmtree(directory)


def test_bad_configuration_says_what_to_change(deployed):
    warden = ("warden", deployed / "wardens/seat0/warden.toml")
    agent = ("agent", deployed / "hosts/seat0-replica1/agent.toml")
    for (command, file), old, new, advice in [
        (warden, "rebuild_period", "rebuild_periode", "no setting named rebuild_periode; here there are"),
        (warden, '"16m"', '"soon"', "rebuild_period: 'soon' is not a length of time, such as 20s"),
        (warden, '"16m"', '"25m"', "the most is 19m"),
        (warden, "kill_first = false", 'kill_first = "no"', "kill_first: must be true or false"),
        (warden, "seat = 0", "seat = 1", "not the key of seat 1's warden"),
        (warden, "seat = 0", "", "seat is missing: it must be a whole number"),
        (warden, '"10.0.0.1:7000"', '"localhost"', "not an address like 127.0.0.1:7000"),
        (warden, '"10.0.0.1:7000"', '"192.0.2.1:7000"', "set `listen`"),
        (agent, '"10.0.0.11:7000"', '"192.0.2.1:7000"', "set `listen`"),
        (agent, "seat = 0", "seat = 9", "set `seat`"),
        (agent, 'role = "replica"', 'role = "leader"', 'role: must be "replica", "vault" or "door"'),
        (agent, 'role = "replica"', "role = replica", "agent.toml, line 5"),
        (agent, "/genesis", "/genesys", "genesys"),
    ]:
        good = file.read_text()
        assert old in good
        file.write_text(good.replace(old, new, 1))
        refused = keelhold(command, "--config", file, check=False)
        file.write_text(good)
        assert refused.returncode == 1 and advice in refused.stderr.splitlines()[-1], refused
