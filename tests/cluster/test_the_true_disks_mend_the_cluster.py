"""P13: two seats come back with old wardens' directories. Once the true ones are put back, the cluster serves again."""

import shutil
import subprocess
import time

from harness import KEELHOLD, paused
from harness.processes import families

SWAPPED = (0, 1)


def restore(copy, directory):
    shutil.rmtree(directory)
    shutil.copytree(copy, directory)


def test_the_true_directories_of_two_wardens_mend_the_cluster(cluster):
    homes = [cluster.dir / "wardens" / f"seat{seat}" for seat in range(4)]
    cluster.transfer(4, 5, 1)
    cluster.wait_until_whole()
    configs = [*(home / "warden.toml" for home in homes), *cluster.dir.glob("hosts/*/agent.toml")]
    with paused(cluster.seat_processes(*SWAPPED)):
        for seat in SWAPPED:
            shutil.copytree(homes[seat], cluster.home / f"old{seat}")
    time.sleep(11)  # a warden saves its state at least every 10 s
    assert cluster.transfer(0, 1, 10)["outcome"] == "ok"
    confirmed = cluster.json("balance", 1)["balance"]
    time.sleep(3)
    cluster.kill_everything()

    def serves(timeout_s):
        """Without `up`, which would stop at once."""
        with (cluster.home / "boot.log").open("a") as log:
            started = [subprocess.Popen([KEELHOLD, config.stem, "--config", config], stderr=log) for config in configs]
        try:
            said = cluster.json("balance", 1, "--timeout", timeout_s, check=False)
            assert said.get("balance", confirmed) == confirmed, "a confirmed transfer is gone"
            return "balance" in said
        finally:
            family = families([process.pid for process in started])
            for process in family:
                process.pause()
            for process in family:
                process.kill()
            for process in started:
                process.wait()

    for seat in SWAPPED:
        shutil.copytree(homes[seat], cluster.home / f"true{seat}")
        restore(cluster.home / f"old{seat}", homes[seat])
    serves(15)
    for seat in SWAPPED:
        restore(cluster.home / f"true{seat}", homes[seat])
    assert serves(30), "the true directories are back, and the cluster stays silent"
