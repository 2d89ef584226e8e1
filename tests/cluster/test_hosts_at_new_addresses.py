"""Nothing but a new gateway needs an address in the genesis file to be still in use."""

import json
import re

from harness import keelhold, wait_until


def move_every_host(cluster):
    """Lists the new addresses as installing.md says. The disks move too, which saves a round of rebuilds."""
    agents = sorted(cluster.dir.glob("hosts/*/agent.toml"))
    moves, added = {}, {"replica": [], "vault": [], "door": []}
    for number, agent in enumerate(agents):
        text = agent.read_text()
        block, last, port = re.search(r'listen = "(.*)\.(\d+):(\d+)"', text).groups()
        role, bays = re.search(r'role = "(.*)"\nbays = (\d+)', text).groups()
        ip = f"{block}.{200 + number}"
        moves[f'"{block}.{last}:{port}"'] = f'"{ip}:{port}"'
        added[role] += [f"{ip}:{int(port) + 1 + bay}" for bay in range(int(bays) if role == "door" else 1)]
    for file in [*agents, *cluster.dir.glob("wardens/*/warden.toml")]:
        text = re.sub(r'"[\d.:]+"', lambda address: moves.get(address[0], address[0]), file.read_text())
        file.write_text(re.sub(r"more_(\w+)s = \[\]", lambda key: f"more_{key[1]}s = {json.dumps(added[key[1]])}", text))


def test_a_cluster_whose_hosts_have_all_moved_restarts_rebuilds_and_takes_orders(cluster):
    cluster.transfer(0, 1, 5)
    cluster.down()
    move_every_host(cluster)
    cluster.up()
    wait_until("a seat is rebuilt", lambda: any(seat["rebuilds"] > 0 and seat["voting"] for seat in cluster.seats()))

    keelhold("admin", "fund", "--dir", cluster.dir, "--account", 1, "--amount", 7)
    cluster.run("audit")
    wait_until("no alarm is raised, unless about new gateways",
               lambda: {alarm["name"] for seat in cluster.seats() for alarm in seat["alarms"]} <= {"doors_hidden"})
