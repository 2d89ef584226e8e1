"""`recover` takes an empty `disks`, `witness` or store for a volume that is not mounted, so no kill may leave one."""

import os
import shutil
import signal
import subprocess

from harness import KEELHOLD, Process, paused, wait_until
from harness.programs import run
from harness.stores import store_of


def killing_at(call, number):
    return ["-f", "-b", "execve", "-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={number}"]


def kill_an_agent_as_it_makes_its_first_disk(cluster):
    def agent_of(home):
        return next(one for one in cluster.processes() if f"\0agent\0--config\0{home}/" in one.command() and not one.is_watchdog())

    agents = [agent_of(home) for home in cluster.dir.glob("hosts/seat0-replica*") if not (home / "disks").exists()]
    tracers = [subprocess.Popen(["strace", *killing_at("mkdir", 2), "-p", str(agent.pid)], stderr=subprocess.PIPE, text=True)
               for agent in agents]
    try:
        assert all("attached" in tracer.stderr.readline() for tracer in tracers)
        with paused([Process.of(cluster.status()["supervisor_pid"])]):
            tracers.append(subprocess.Popen([KEELHOLD, "rebuild", "--dir", cluster.dir, "--seat", "0"]))
            wait_until("an agent is killed", lambda: not all(agent.alive() for agent in agents))
            cluster.kill_everything()
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.communicate()


def test_recover_goes_on_after_agents_were_killed_as_they_made_their_folders(new_cluster):
    cluster = new_cluster(doors=0)
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    kill_an_agent_as_it_makes_its_first_disk(cluster)

    def kill_agent(host, call, number):
        agent = [KEELHOLD, "agent", "--config", cluster.dir / "hosts" / host / "agent.toml"]
        assert run("strace", [*killing_at(call, number), *agent], check=False).returncode == -signal.SIGKILL

    # The witness's own process has not started by then.
    shutil.rmtree(cluster.dir / "hosts/seat1-vault0/witness")
    kill_agent("seat1-vault0", "listen", 1)
    shutil.rmtree(store_of(cluster, 2))
    (cluster.dir / "hosts/seat2-vault0/store-in-use").unlink()
    kill_agent("seat2-vault0", "mkdir", 2)
    cluster.run("recover")
