"""Upgrading a cluster, and running one whose machines each have only their own part of it."""

import json
import random
import shutil
import subprocess

from harness.images import copy_images
from harness.programs import BUILD, KEELHOLD, keelhold
from harness.waiting import wait_until


def running_variants(seats):
    return {process["variant"] for seat in seats for process in [seat, *seat["vaults"]]}


def test_approving_images_upgrades_every_replica_and_vault(new_cluster, scratch):
    cluster = new_cluster(rebuild_period="20s")
    load = cluster.start_load()
    copy_images(BUILD / "images", scratch / "images", "new-")

    approve = ["admin", "approve-images", "--dir", cluster.dir, "--images", scratch / "images"]
    one_key = ["--key", cluster.dir / "keys" / "operator-0"]
    refused = keelhold(*approve, *one_key, check=False)
    assert refused.returncode != 0 and "2 operators" in refused.stderr

    assert json.loads(keelhold(*approve, "--json").stdout)["version"] == 2
    wait_until("only new images run", lambda: all(name.startswith("new-") for name in running_variants(cluster.seats())))
    load.finish()
    cluster.verify()


def write_plan(path):
    block = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
    lines = ['accounts = 100', 'gateways = 4', 'segment_bits = 8', 'history = "1MB"']
    for seat in range(4):
        addresses = [f"{block}.{10 * seat + machine + 1}:9000" for machine in range(6)]
        lines += ["[[seat]]", f'warden = "{addresses[0]}"', f"replica_hosts = {addresses[1:4]}",
                  f"vault_hosts = {addresses[4:]}"]
    path.write_text("\n".join(lines))


def hand_out(origin, part, machine):
    """What docs/operator/operating.md says to copy: the public files, and one machine's own home."""
    shutil.copytree(origin, machine, ignore=shutil.ignore_patterns("keys", "hosts", "images", "key.new"))
    (machine / "images").symlink_to(origin / "images")
    shutil.copytree(origin / part, machine / part, dirs_exist_ok=True)


def test_machines_that_share_no_secret_form_a_cluster(scratch, request):
    origin = scratch / "origin"
    write_plan(scratch / "plan.toml")
    parts = json.loads(keelhold("deploy", "--plan", scratch / "plan.toml", "--dir", origin, "--json").stdout)["machines"]
    for part in parts:
        name = part.split("/")[1]
        machine = scratch / name
        hand_out(origin, part, machine)
        command = "agent" if part.startswith("hosts") else "warden"
        if command == "agent":
            keelhold("provision", "--dir", machine, "--host", name)
            assert keelhold("provision", "--dir", machine, "--host", name, check=False).returncode != 0
        with (scratch / f"{name}.log").open("w") as log:
            process = subprocess.Popen([KEELHOLD, command, "--config", machine / part / f"{command}.toml"], stderr=log)
        request.addfinalizer(lambda process=process: (process.kill(), process.wait()))

    def seats():
        return json.loads(keelhold("status", "--dir", origin, "--json").stdout)["seats"]

    wait_until("every seat is whole", lambda: all(seat["voting"] and seat["history_complete"] for seat in seats()))
    assert all(seat["history_bytes"] >= 1_000_000 for seat in seats())
    before = seats()[1]
    keelhold("rebuild", "--dir", origin, "--seat", 1)
    wait_until("the seat is rebuilt", lambda: seats()[1]["rebuilds"] == 1 and seats()[1]["voting"])
    assert seats()[1]["host"] != before["host"]
    bench = json.loads(keelhold("bench", "--dir", origin, "--rate", 50, "--seconds", 1, "--json").stdout)
    assert bench["answered"] == bench["offered"] > 0
    keelhold("audit", "--dir", origin)
