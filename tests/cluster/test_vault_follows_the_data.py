"""On a real deployment each vault host has a store of its own, and a warden waits five minutes for one that is away."""

import random

import pytest

from harness import PATIENCE_S, Cluster, keelhold, wait_until
from harness.machines import Machines, People, admin, join, wait_until_whole
from harness.stores import STORE_ALARMS, alarmed
from harness.trace import mixed_rows


@pytest.mark.soak
def test_history_is_served_again_when_the_stores_hosts_come_back_late(scratch, request):
    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)
    people, machines = People(scratch, cluster.shape, cluster.dir), Machines(scratch / "machines", request)
    origin = scratch / "origin"
    keelhold("deploy", "--plan", machines.write_plan(people), "--dir", origin)
    people.sign(origin / "founding.motion")
    admin("submit", origin / "founding.motion", "--dir", origin)
    join(origin, cluster.dir)
    machines.start(origin)
    wait_until_whole(cluster)

    def pay():
        """Without statements, which old history must be there for."""
        shape = cluster.shape.without_spare_gateways()
        load = cluster.start((row for row in mixed_rows(shape, 400, random.Random(0)) if row.op != "statement"), shape)
        cluster.wait_for_progress(6000)
        load.finish()

    pay()
    late = [part for part in machines.parts if part.endswith("vault0")]
    for part in late:
        machines.running[part].kill()
    wait_until("every vault has moved to an empty store", lambda: alarmed(cluster, "history_lost") == {0, 1, 2, 3},
               300 + PATIENCE_S, interval_s=2)
    pay()
    for part in late:
        machines.running[part] = machines.run(machines.dir(part), part)
    wait_until_whole(cluster)
    wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))
    cluster.verify()
