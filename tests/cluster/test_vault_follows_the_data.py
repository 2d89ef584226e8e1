"""On a real deployment each vault host has a store of its own, and each store has a vault."""

import random

from harness import Cluster, keelhold, wait_until
from harness.machines import Machines, People, admin, join, wait_until_whole
from harness.stores import STORE_ALARMS, alarmed
from harness.trace import mixed_rows


def test_history_is_served_while_any_store_of_each_seat_is_up(scratch, request):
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
    for host in "vault0", "vault1":
        wait_until("every store has everything", lambda: not alarmed(cluster, *STORE_ALARMS) and all(
            [one["stored"] == one["sealed"] for one in seat["vaults"] if one.get("serving")] == [True, True] for seat in cluster.seats()))
        late = [part for part in machines.parts if part.endswith(host)]
        for part in late:
            machines.running[part].kill()
        wait_until("each seat misses a store", lambda: alarmed(cluster, "store_failing") == {0, 1, 2, 3})
        pay()
        cluster.run("audit")
        assert not alarmed(cluster, "history_lost", "vault_down")
        for part in late:
            machines.running[part] = machines.run(machines.dir(part), part)
        wait_until_whole(cluster)
    wait_until("the alarms have ended", lambda: not alarmed(cluster, *STORE_ALARMS))
    cluster.verify()
