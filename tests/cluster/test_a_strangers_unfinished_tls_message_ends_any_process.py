"""A proof of a key, followed by the first four bytes of a TLS handshake message, once aborted whoever listened (C1)."""

import subprocess
import time

import pytest

from harness import Process
from harness.callees import holder_of, listener_at, peer_at

# node SCRIPT TAIL HOST:PORT CALLEE [GENESIS WARDEN_KEY SEAT]. TLS and the proof are as in docs/developer/wire-protocol.md. The records
# after the handshake are sealed by hand, since no library sends half a message. With a warden's key it first makes itself
# a lease, which stands for the one that a hostile door or vault has.
CALLER = r"""
const crypto = require("node:crypto"), { readFileSync } = require("node:fs"), { Duplex } = require("node:stream");
const [tail, address, callee, genesis, wardenKey, seat, role] = process.argv.slice(2);
const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
const u32 = (value) => u64(value).subarray(0, 4);
const counted = (...parts) => join(u32(join(...parts).length), ...parts);
const digestOf = (domain, encoding) => crypto.createHash("sha256").update(join(domain, [0], encoding)).digest();
const { privateKey, publicKey } = crypto.generateKeyPairSync("ed25519");
const own = publicKey.export({ format: "der", type: "spki" }).subarray(-32);

function lease() {
  const key = join(Buffer.from("302e020100300506032b657004220420", "hex"), readFileSync(wardenKey).subarray(0, 32));
  const now = Date.now() * 1000;
  const terms = join(u64(seat).subarray(0, 2), role === "door" ? [2, 9] : [1, 0], u64(1), u64(1), own, Buffer.alloc(32 + 12),
                     u64(now), u64(now + 60e6), u64(0));
  const subject = join(digestOf("keelhold/genesis/1", readFileSync(genesis)), digestOf("keelhold/lease", terms));
  return join(terms, crypto.sign(null, subject, crypto.createPrivateKey({ key, format: "der", type: "pkcs8" })));
}

let secret;
function record(number, type, contents) {
  const expand = (label, size) => crypto.createHmac("sha256", secret)
    .update(join([0, size, 6 + label.length], "tls13 " + label, [0, 1])).digest().subarray(0, size);
  const nonce = expand("iv", 12), size = contents.length + 1 + 16, header = join([23, 3, 3, size >> 8, size & 255]);
  nonce[11] ^= number;
  const cipher = crypto.createCipheriv("aes-128-gcm", expand("key", 16), nonce).setAAD(header);
  return join(header, cipher.update(join(contents, [type])), cipher.final(), cipher.getAuthTag());
}

const [host, port] = address.split(":");
const raw = require("node:net").connect({ host, port: Number(port), noDelay: true });
const wire = new Duplex({ read() {}, write: (bytes, _, done) => raw.write(bytes, done) });
const end = (outcome) => { console.log(outcome); process.exit(0); };
raw.on("data", (bytes) => wire.push(bytes)).on("error", () => {}).on("close", () => setTimeout(end, 200, "hung up"));
const socket = require("node:tls").connect({ socket: wire, minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256",
  checkServerIdentity: () => undefined, pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }) });
socket.on("keylog", (line) => {
  const [name, , value] = line.toString().trim().split(" ");
  if (name === "CLIENT_TRAFFIC_SECRET_0") secret = Buffer.from(value, "hex");
});
socket.on("error", () => {}).on("data", () => end("answered"));
socket.on("secureConnect", () => setTimeout(() => {
  const subject = join("keelhold/dialler", socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding"), Buffer.from(callee, "hex"));
  const proof = record(0, 23, counted(own, crypto.sign(null, subject, privateKey), counted(wardenKey ? lease() : [])));
  // The header of a KeyUpdate, without its one byte of body.
  raw.write(tail === "unfinished" ? join(proof, record(1, 22, Buffer.of(24, 0, 0, 1))) : proof);
}, 50));
"""


def listener(cluster, kind):
    """Seat 0's process of that kind, where it listens, the name that it answers to, and the role of the lease that a caller needs there, if any."""
    seat = cluster.seat(0)
    if kind == "door":
        door = seat["doors"][0]
        return Process.of(door["pid"]), door["gateway_address"], listener_at(door["gateway_address"]), None
    if kind in ("replica", "vault"):
        one = seat if kind == "replica" else seat["vaults"][0]
        return Process.of(one["pid"]), one["address"], peer_at(0, one["address"]), "door" if kind == "replica" else "vault"
    process = Process.of(seat[f"{kind}_pid"])
    key = cluster.dir / ("wardens/seat0" if kind == "warden" else f"hosts/{seat['host']}") / "key"
    return process, "{}:{}".format(*min(process.listening_addresses())), holder_of(key), None


@pytest.mark.parametrize("tail", ["control", "unfinished"])
@pytest.mark.parametrize("kind", ["warden", "agent", "door", "replica", "vault"])
def test_half_a_handshake_message_behind_the_proof_ends_no_process(cluster, scratch, kind, tail):
    cluster.wait_until_whole()
    script = scratch / "caller.cjs"
    script.write_text(CALLER)
    process, address, callee, role = listener(cluster, kind)
    leased = [cluster.dir / "genesis", cluster.dir / "wardens" / "seat3" / "key", "3", role] if role else []
    said = subprocess.run(["node", script, tail, address, callee, *leased], capture_output=True, text=True, timeout=60, check=True).stdout
    assert tail != "control" or said == "answered\n", "the control gets a session"
    time.sleep(3)
    assert process.alive(), [line for line in cluster.log(0).splitlines() if "encrypt" in line]
    assert tail == "control" or "a caller's handshake failed" in cluster.log(0)
