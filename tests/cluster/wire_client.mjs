// Makes one transfer as gateway 0, using nothing but docs/developer/wire-protocol.md, and prints a receipt for it.
// It verifies nothing itself: the test gives the receipt to `keelhold receipt verify`.
//
//   node wire_client.mjs D/genesis D/keys/gateways [ADDRESS]

import assert from "node:assert/strict";
import { createHash, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:tls";

const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
const u32 = (value) => u64(value).subarray(0, 4);
const digestOf = (domain, encoding) => createHash("sha256").update(join(domain, [0], encoding)).digest();

const genesis = readFileSync(process.argv[2]);
const cluster = digestOf("keelhold/genesis/1", genesis);
const seed = readFileSync(process.argv[3]).subarray(0, 32);
const key = createPrivateKey({ key: join(Buffer.from("302e020100300506032b657004220420", "hex"), seed), format: "der", type: "pkcs8" });
const publicKey = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32);

// The first seat's door hosts, or its replica hosts if it has none. Not every one of them has a process.
function entryAddresses() {
  let offset = 32 + 4 + 32;
  const list = (width) => {
    const count = genesis.readUInt32LE(offset);
    const first = offset + 4;
    offset = first + count * width;
    return Array.from({ length: count }, (_, index) => genesis.subarray(first + index * width));
  };
  const [replicas, , doors] = [list(12), list(6), list(12)];
  return (doors.length > 0 ? doors : replicas).map((host) => `${[9, 8, 7, 6].map((at) => host[at]).join(".")}:${host.readUInt16LE(10)}`);
}

async function connectToAny(addresses) {
  for (const [host, port] of addresses.map((address) => address.split(":"))) {
    const socket = connect({
      host,
      port: Number(port),
      minVersion: "TLSv1.3",
      ciphers: "TLS_AES_128_GCM_SHA256",
      pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }),
      checkServerIdentity: () => undefined,
    });
    if (await once(socket, "secureConnect").catch(() => false)) return socket;
  }
  throw new Error("no door answers");
}

const socket = await connectToAny(process.argv[4] ? [process.argv[4]] : entryAddresses());

async function* frames() {
  let rest = Buffer.alloc(0);
  for await (const piece of socket) {
    for (rest = join(rest, piece); rest.length >= 4 && rest.length >= 4 + rest.readUInt32LE(); ) {
      const end = 4 + rest.readUInt32LE();
      yield rest.subarray(4, end);
      rest = rest.subarray(end);
    }
  }
}
const incoming = frames();
const send = (...parts) => socket.write(join(u32(join(...parts).length), ...parts));

/** The next message that is no Greeting, which must be of this kind. */
async function receive(kind) {
  const frame = (await incoming.next()).value;
  if (frame[0] === 0) return receive(kind);
  assert.equal(frame[0], kind);
  return frame.subarray(1);
}

const binding = socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding");
const callee = join([0], socket.remoteAddress.split(".").map(Number).reverse(), u32(socket.remotePort).subarray(0, 2));
send(publicKey, sign(null, join("keelhold/dialler", binding, callee), key), u32(0));
// A process in a sandbox hangs up with a reset.
const proof = await incoming.next().catch((error) => (assert.equal(error.code, "ECONNRESET"), {}));
assert.equal(proof.value?.length, 32 + 64 + 4, "the other end proved no key");

/** Signs a command of one operation or read. Returns its answer, from the result's `admissions` on. */
async function execute(admissions, body) {
  const command = join([2, 0], u32(0), publicKey, randomBytes(16), admissions, [1, 0], u32(body.length), body);
  const request = digestOf("keelhold/gateway-command", command);
  send([0, 0], command, sign(null, join(cluster, request), key), u32(0));
  const answer = await receive(1);
  assert.deepEqual(answer.subarray(0, 34), join(request, [0, 0]));
  return answer.subarray(34);
}

const book = await execute(u64(0), join(u32(0), u32(1), [2], u32(0)));
const lastId = book.subarray(8 + 8 + 4 + 4 + 1).subarray(0, 8);
const transfer = join([0], u64(0), u64(1), u64(25), "by hand".padEnd(16, "\0"), [0], u32(0), u32(0));
const call = join(u32(0), randomBytes(16), lastId, [0], u32(1), transfer);
const result = (await execute(book.subarray(0, 8), join(u32(1), call, u32(0)))).subarray(8 + 8 + 4);
assert.equal(result[0], 0);
const id = result.readBigUInt64LE(1);

const path = result.subarray(36 + 4 + 4);
const stages = path.subarray(4 + 32 * path.readUInt32LE());
const attested = stages.subarray(4 + 4 * stages.readUInt32LE());
const journalSize = attested.subarray(8 + 32 + 32 + 8 + 8 + 4 + 32).subarray(0, 8);

const question = join(u32(0), u32(0), u64(id), journalSize);
const claim = digestOf("keelhold/history-query", join([1], u64(0), question, Buffer.alloc(64)));
send([3], u64(7), question, sign(null, join(cluster, claim), key));
const entries = await receive(4);
assert.deepEqual(entries.subarray(0, 12), join(u64(7), u32(1)));
console.log(`keelhold-receipt-2:${join(cluster, entries.subarray(12, 20), entries.subarray(21), attested).toString("hex")}`);
socket.destroy();
