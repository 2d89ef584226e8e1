"""On a real deployment each vault host has a store of its own, and each store has a vault."""

import random
import re

import pytest

from harness import KEELHOLD, Cluster, keelhold, wait_until
from harness.fixtures import needs_release, release_at
from harness.machines import Machines, People, admin, join, wait_until_whole
from harness.programs import BUILD
from harness.stores import STORE_ALARMS, alarmed, objects_in
from harness.trace import mixed_rows
from harness.trouble import TroubledCluster
from test_rolling_upgrade import Office


@pytest.mark.soak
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


class WithSeparateStores(TroubledCluster):
    """Each first vault host has its seat's history so far."""

    def create(self, *more_flags):
        super().create(*more_flags)
        for file in self.dir.glob("wardens/*/warden.toml"):
            file.write_text(re.sub(r"(?m)^shared_store = .*\n", "", file.read_text()))
        for file in self.dir.glob("hosts/*-vault*/agent.toml"):
            file.write_text(re.sub(r"(?m)^store = .*", 'store = "store"', file.read_text()))
            if file.parent.name.endswith("vault0"):
                (self.dir / "stores" / file.parent.name.partition("-")[0]).rename(file.parent / "store")


@needs_release
def test_the_last_releases_idle_stores_fill_while_it_is_upgraded(network, mounts, new_cluster):
    old = release_at("7164d066")
    cluster = new_cluster(WithSeparateStores, program=old, rebuild_period="40s", segment_bits=8)
    office, load = Office(cluster, KEELHOLD), cluster.start_load(rate=200)
    cluster.wait_for_progress(2000)
    assert not list(cluster.dir.glob("hosts/*-vault1/store/segment"))
    for seat in range(4):
        office.restart(seat, KEELHOLD)
    office.restart(2, old)
    office.restart(2, KEELHOLD)
    office("admin", "approve-images", "--images", BUILD / "images")
    wait_until("a period's rebuilds leave only this release", lambda: "every seat can run version 3" in office("status").stdout)
    load.finish()
    stores = list(cluster.dir.glob("hosts/*-vault*/store"))
    wait_until("all eight stores are alike", lambda: len(stores) == 8 and all(objects_in(one) == objects_in(stores[0]) for one in stores))
    assert all(list(store.glob("checkpoint/*")) for store in stores)
    cluster.program = KEELHOLD
    cluster.verify()
