"""C6: a stranger's 64 KiB can hold 5,000 probes. A door answers only what the strangers' quota allows."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import Process

# node - SECONDS CONNECTIONS PROBES ADDRESS. Each stranger proves a key that it has just made, writes its probes
# once a second and reads nothing. One that is hung up on calls again.
STRANGERS = r"""
const { generateKeyPairSync, sign } = require("node:crypto");
const { connect, createSecureContext } = require("node:tls");
const [seconds, connections, probes, address] = process.argv.slice(2);
const [host, port] = address.split(":");
const u32 = (value) => Buffer.from(Uint32Array.of(value).buffer);
const frame = (...parts) => Buffer.concat([u32(Buffer.concat(parts).length), ...parts]);
const callee = Buffer.concat([Buffer.of(0), Buffer.from(host.split(".").map(Number).reverse()), u32(Number(port)).subarray(0, 2)]);
const burst = Buffer.concat(Array(Number(probes)).fill(frame(Buffer.of(1), Buffer.alloc(8))));
const secureContext = createSecureContext({ minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256" });
let sent = 0;

function stranger() {
  const { privateKey, publicKey } = generateKeyPairSync("ed25519");
  const socket = connect({ host, port: Number(port), localAddress: "127.66.0.1", secureContext, checkServerIdentity: () => undefined,
                           pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }) });
  const more = () => socket.write(burst, (error) => { if (!error) { sent += burst.length; setTimeout(more, 1000); } });
  socket.on("error", () => {});
  socket.on("close", () => setTimeout(stranger, 10));
  socket.on("secureConnect", () => {
    const subject = Buffer.concat([Buffer.from("keelhold/dialler"), socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding"), callee]);
    socket.write(frame(publicKey.export({ format: "der", type: "spki" }).subarray(-32), sign(null, subject, privateKey), u32(0)));
    socket.once("data", () => { socket.pause(); more(); });
  });
}
for (let made = 0; made < connections; made++) setTimeout(stranger, 3 * made);
setTimeout(() => { console.log(sent); process.exit(0); }, seconds * 1000);
"""
SECONDS = 15
CONNECTIONS = 200  # at each door


def peak_memory_mb(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


# One probe a second from each is the control.
@pytest.mark.parametrize("probes", [1, 5000])
def test_strangers_probes_cost_a_door_only_their_quota(new_cluster, scratch, request, probes):
    cluster = new_cluster(doors=1)
    flood_with_probes(cluster, [door for seat in cluster.seats() for door in seat["doors"]], scratch, request, probes)


@pytest.mark.soak
def test_nor_more_at_a_replica_that_is_its_own_door(new_cluster, scratch, request):
    cluster = new_cluster(doors=0)
    doors = [{"pid": seat["pid"], "gateway_address": "{}:{}".format(*max(Process.of(seat["pid"]).listening_addresses()))}
             for seat in cluster.seats()]
    flood_with_probes(cluster, doors, scratch, request, 5000)


def flood_with_probes(cluster, doors, scratch, request, probes):
    script = scratch / "strangers.cjs"
    script.write_text(STRANGERS)
    load = cluster.start_load()
    floods = [subprocess.Popen(["node", script, str(SECONDS), str(CONNECTIONS), str(probes), door["gateway_address"]],
                               stdout=subprocess.PIPE, text=True) for door in doors]
    for flood in floods:
        request.addfinalizer(flood.kill)
    sent = sum(int(flood.communicate(timeout=SECONDS + 60)[0]) for flood in floods)
    peaks = [peak_memory_mb(door["pid"]) for door in doors]
    report = load.finish()
    print(f"strangers sent {sent / len(doors) / SECONDS / 1e6:.1f} MB a second to each door; the doors' peak memory was {peaks} MB;"
          f" members waited {report['p50_ms']} ms at p50, {report['p99_ms']} at p99, and {report['max_ms']} at most")
    cluster.verify()
    assert sent > 0, "the strangers got no session"
    assert max(peaks) < 150, "a quota of 2,000 probes a second needs no such memory"
