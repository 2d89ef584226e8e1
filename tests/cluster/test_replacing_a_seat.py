"""Every machine of a seat is lost under load, and replaced as docs/operator/replacing-a-seat.md says."""

import json
import shutil
import subprocess

import pytest

from harness import Cluster, Process, keelhold, paused, wait_until
from harness.machines import Machines, People, admin, join, make_key, wait_until_whole


def test_on_many_machines_that_speak_only_ipv6(network, scratch, request):
    subprocess.run(["ip", "-batch", "-"], input="".join(f"address add fd00:1::{n} dev lo\n" for n in range(1, 41)), text=True, check=True)
    cluster, origin = Cluster(scratch), scratch / "origin"
    request.addfinalizer(cluster.destroy)
    people, machines = People(scratch, cluster.shape, cluster.dir), Machines(scratch / "machines", request, "[fd00:1::{}]:9000")
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    join(origin, cluster.dir)
    machines.start(origin)
    wait_until_whole(cluster)
    load = cluster.start_load()

    warden, *hosts = lost = [part for part in machines.parts if "seat2" in part]
    for part in lost:
        machines.running[part].kill()
        machines.running[part].wait()
    joining, named = ["join", "--from", origin, "--cluster", admin("show", origin / "genesis")["cluster"], "--json"], []
    for part in hosts:
        machine = scratch / "new" / part
        make_key(machine / part / "key")
        assert "--replacement" in keelhold(*joining, "--dir", machine, check=False).stdout
        named += ["--host", *json.loads(keelhold(*joining, "--dir", machine, "--replacement").stdout)["hosts"]]
        machines.run(machine, part)
    heir, motion = scratch / "heir", scratch / "seat.motion"
    join(origin, heir)
    replace = ["replace-seat", "--dir", heir, "--seat", 2, "--propose", motion]
    assert "no host named seat1-" in admin(*replace, "--host", named[1].replace("seat2", "seat1"), check=False)["error"]
    assert "another host's" in admin(*replace, *named[:3], named[1].replace("replica0", "vault0"), check=False)["error"]
    assert [host["new"] for host in admin(*replace, *named)["hosts"]] == [True] * len(hosts)
    people.sign(motion)
    admin("submit", motion, "--dir", heir)
    machines.run(heir, warden)
    shutil.copy(heir / "warden-list", cluster.dir)
    wait_until_whole(cluster)

    # Without the new seat nothing would settle now.
    for part in machines.parts[:7]:
        machines.running[part].kill()
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()


@pytest.mark.parametrize("flags", [[], ["--keep-warden"]], ids=["whole", "hosts"])
def test_on_one_machine_it_is_one_command(cluster, flags):
    cluster.down()
    supervisor = Process.of(cluster.json("up", "--detach")["supervisor_pid"])
    load = cluster.start_load()
    before = cluster.seat(2)["incarnation"]
    with paused([supervisor]):
        lost = cluster.seat_processes(2)
        for process in lost:
            process.kill()
        wait_until("they are gone", lambda: not any(process.alive() for process in lost))
        for pattern in ["hosts/seat2-*", "stores/seat2", *([] if flags else ["wardens/seat2"])]:
            for home in cluster.dir.glob(pattern):
                shutil.rmtree(home)
        assert all(host["new"] for host in admin("replace-seat", "--dir", cluster.dir, "--seat", 2, *flags)["hosts"])
    wait_until("a new replica votes", lambda: (seat := cluster.seat(2))["voting"] and seat["incarnation"] > before)
    wait_until_whole(cluster)
    cluster.prove_that_it_votes(2)
    load.finish()
    cluster.verify()


@pytest.mark.soak
def test_a_host_that_is_not_named_is_said_to_have_its_founding_key(cluster):
    said = keelhold("admin", "replace-seat", "--dir", cluster.dir, "--seat", 2, "--propose", cluster.home / "motion").stdout
    assert "keeps the key" not in said and "has its founding key" in said and "name it too" in said
