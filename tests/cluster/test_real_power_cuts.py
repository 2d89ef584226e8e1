"""The power of a whole cluster is cut for real, under load: its file system drops what was not synced."""

import random
import shutil
import time

from harness import Cluster


def test_saved_transfers_survive_real_power_cuts(drive, scratch, request):
    cluster = Cluster(scratch, segment_bits=6, rebuild_period="20s")
    servers, clients = drive.root / "cluster", scratch / "clients"
    cluster.dir = servers
    request.addfinalizer(cluster.destroy)
    cluster.up()
    shutil.copytree(servers / "keys", clients / "keys")
    shutil.copy(servers / "genesis", clients)
    cluster.dir = clients
    load = cluster.start_load(rate=300)
    cluster.dir = servers
    delays = random.Random(1)
    for _ in range(6):
        cluster.wait_for_progress()
        time.sleep(delays.uniform(0, 8))
        drive.cut_power(cluster.kill_everything)
        cluster.up()
        assert not any("unfit" in cluster.log(seat) for seat in range(4))
    load.finish(all_answered=False)
    shutil.copytree(clients / "gateways", servers / "gateways", dirs_exist_ok=True)
    cluster.verify()
