"""Frames of closed links once waited for a decoder without limit, so one hostile seat could fill an honest replica's memory (C4)."""

import re
import subprocess
import time
from pathlib import Path

import pytest

from harness import Process
from harness.callees import peer_at

# node SCRIPT KIND HOST:PORT CALLEE GENESIS WARDEN_KEY SEAT SECONDS. It links again and again as a new vault of that seat, and sends one
# frame of 4 MiB on each link. Either kind is malformed. A "costly" one is news that announces a million leases.
PEER = r"""
const crypto = require("node:crypto"), { readFileSync } = require("node:fs"), tls = require("node:tls");
const [kind, address, callee, genesis, wardenKey, seat, seconds] = process.argv.slice(2);
const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
const u32 = (value) => u64(value).subarray(0, 4);
const counted = (...parts) => join(u32(join(...parts).length), ...parts);
const digestOf = (domain, encoding) => crypto.createHash("sha256").update(join(domain, [0], encoding)).digest();
const cluster = digestOf("keelhold/genesis/1", readFileSync(genesis));
const warden = crypto.createPrivateKey({ format: "der", type: "pkcs8",
  key: join(Buffer.from("302e020100300506032b657004220420", "hex"), readFileSync(wardenKey).subarray(0, 32)) });
const frame = counted(kind === "costly" ? [1] : [9], u32(1100000), Buffer.alloc(4 * 1024 * 1024 - 5, 255));
const secureContext = tls.createSecureContext({ minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256" });
const [host, port] = address.split(":");
let links = 0, sent = 0, under_way = 0;

function link() {
  const { privateKey, publicKey } = crypto.generateKeyPairSync("ed25519");
  const own = publicKey.export({ format: "der", type: "spki" }).subarray(-32), now = Date.now() * 1000;
  const terms = join(u64(seat).subarray(0, 2), [1, 0], u64(1e6), u64(now + ++links), own, Buffer.alloc(32 + 12), u64(now), u64(now + 600e6), u64(0));
  const lease = join(terms, crypto.sign(null, join(cluster, digestOf("keelhold/lease", terms)), warden));
  const socket = tls.connect({ host, port: Number(port), secureContext, checkServerIdentity: () => undefined,
                               pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }) });
  let done = () => { done = () => {}; under_way--; };
  socket.on("error", () => {}).on("close", () => done());
  socket.on("secureConnect", () => {
    const subject = join("keelhold/dialler", socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding"), Buffer.from(callee, "hex"));
    socket.write(counted(own, crypto.sign(null, subject, privateKey), counted(lease)));
    socket.once("data", () => socket.write(frame, (error) => { sent += error ? 0 : 1; done(); if (sent >= 3000) end(); }));
  });
}

// No faster than the replica reads, or a link is displaced before its frame is whole. TCP's window would tell that too.
const hexPort = ":" + Number(port).toString(16).toUpperCase().padStart(4, "0");
const unread = () => readFileSync("/proc/net/tcp", "utf8").split("\n").map((line) => line.trim().split(/ +/))
  .filter((row) => row[3] === "01" && (row[1] + row[2]).includes(hexPort) && row[4].split(":").some((bytes) => parseInt(bytes, 16) > 10000)).length;
setInterval(() => { for (const waiting = unread(); under_way + waiting < 12; under_way++) link(); }, 10);
const end = () => { console.log(sent); process.exit(0); };
process.on("SIGTERM", end);
setTimeout(end, seconds * 1000);
"""
SECONDS = 120
# Four decoders at 256 MB each, and 64 links with a frame each, are 1,300 MB.
MOST_MB = 3000


def memory_mb(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


@pytest.mark.soak
@pytest.mark.parametrize("kind", ["control", "costly"])
def test_frames_of_closed_links_take_bounded_memory(network, cluster, scratch, request, kind):
    cluster.wait_until_whole()
    seat = cluster.seat(0)
    replica = Process.of(seat["pid"])
    script = scratch / "peer.cjs"
    script.write_text(PEER)
    peer = subprocess.Popen(["node", script, kind, seat["address"], peer_at(0, seat["address"]), cluster.dir / "genesis",
                             cluster.dir / "wardens" / "seat3" / "key", "3", str(SECONDS)], stdout=subprocess.PIPE, text=True)
    request.addfinalizer(peer.kill)
    sizes = [memory_mb(replica)]
    while peer.poll() is None and sizes[-1] < MOST_MB:
        time.sleep(2)
        sizes.append(memory_mb(replica))
    peer.terminate()
    sent = int(peer.communicate()[0])
    print(f"{sent} frames were sent; the replica's memory, every 2 s, in MB: {sizes}")
    assert sent > 100, "the links are taken"
    assert max(sizes) < MOST_MB
