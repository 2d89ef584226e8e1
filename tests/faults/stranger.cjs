// node stranger.cjs SEED ADDRESSES DIR [GENESIS WARDEN_KEY SEAT]
// Calls each address once for each tail below: a good proof of a new key, and behind it TLS records that no library would
// send. With a warden's key it also calls under a door's and a vault's lease of that seat. Prints how the calls ended.
const crypto = require("node:crypto"), { readFileSync, readdirSync } = require("node:fs"), { Duplex } = require("node:stream");
const [seed, addresses, dir, genesis, wardenKey, seat] = process.argv.slice(2);
const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
const counted = (...parts) => join(u64(join(...parts).length).subarray(0, 4), ...parts);
const digestOf = (domain, encoding) => crypto.createHash("sha256").update(join(domain, [0], encoding)).digest();
let drawn = 0;
const noise = (size) => crypto.createHash("shake256", { outputLength: size }).update(`${seed}/${drawn++}`).digest();

const [ALERT, HANDSHAKE, DATA] = [21, 22, 23];
// Each gives the records to send, as [type, contents].
const tails = {
  "nothing": (proof) => [[DATA, proof]],
  "half a key update": (proof) => [[DATA, proof], [HANDSHAKE, [24, 0, 0, 1]]],
  "one byte of a message": (proof) => [[DATA, proof], [HANDSHAKE, [24]]],
  "a key update": (proof) => [[DATA, proof], [HANDSHAKE, [24, 0, 0, 1, 1]]],
  "half a long message": (proof) => [[DATA, proof], [HANDSHAKE, join([noise(1)[0] % 26, 0, 60, 0], noise(900))]],
  "half a message first": (proof) => [[HANDSHAKE, [24, 0, 0, 1]], [DATA, proof]],
  "a close": (proof) => [[DATA, proof], [ALERT, [1, 0]]],
  "a fatal alert": (proof) => [[DATA, proof], [ALERT, [2, 40]]],
  "empty records": (proof) => [[DATA, proof], ...Array(40).fill([DATA, []])],
  "one-byte records": (proof) => [...join(proof, counted(noise(60)))].map((byte) => [DATA, [byte]]),
  "a huge frame": (proof) => [[DATA, proof], [DATA, join([255, 255, 255, 127], noise(4000))]],
  "noise": (proof) => [[DATA, proof], [DATA, counted(noise(1 + noise(1)[0]))]],
};

const keyIn = (file) => crypto.createPrivateKey({ format: "der", type: "pkcs8",
  key: join(Buffer.from("302e020100300506032b657004220420", "hex"), readFileSync(file).subarray(0, 32)) });

// Wardens and agents answer to their public keys, which are no secret.
const holders = {};
for (const [folder, config] of [["wardens", "warden.toml"], ["hosts", "agent.toml"]]) {
  for (const home of readdirSync(`${dir}/${folder}`).map((name) => `${dir}/${folder}/${name}`)) {
    try {
      holders[readFileSync(`${home}/${config}`, "utf8").match(/^listen = "(.*)"/m)[1]] =
        crypto.createPublicKey(keyIn(`${home}/key`)).export({ format: "der", type: "spki" }).subarray(-32);
    } catch { /* a fault has taken its files */ }
  }
}

// Whom a call to that address may be for: `Callee` in src/net/session.hpp.
function callees(address, role) {
  if (holders[address]) return [join([2], holders[address])];
  const [host, port] = address.split(":"), at = join(host.split(".").map(Number).reverse(), u64(port).subarray(0, 2));
  return [join([0], at), ...(role ? readdirSync(`${dir}/wardens`).map((_, number) => join([1, number, 0], at)) : [])];
}

function lease(role, own, slot) {
  const now = Date.now() * 1000;
  const terms = join(u64(seat).subarray(0, 2), { door: [2, slot], vault: [1, 0], replica: [0, 0] }[role], u64(1), u64(1), own, Buffer.alloc(32 + 12),
                     u64(now), u64(now + 10e6), u64(0));
  const subject = join(digestOf("keelhold/genesis/1", readFileSync(genesis)), digestOf("keelhold/lease", terms));
  return join(terms, crypto.sign(null, subject, keyIn(wardenKey)));
}

function seal(secret, number, type, contents) {
  const expand = (label, size) => crypto.createHmac("sha256", secret)
    .update(join([0, size, 6 + label.length], "tls13 " + label, [0, 1])).digest().subarray(0, size);
  const nonce = expand("iv", 12), size = contents.length + 1 + 16, header = join([23, 3, 3, size >> 8, size & 255]);
  nonce.writeUInt16BE(nonce.readUInt16BE(10) ^ number, 10);
  const cipher = crypto.createCipheriv("aes-128-gcm", expand("key", 16), nonce).setAAD(header);
  return join(header, cipher.update(join(contents, [type])), cipher.final(), cipher.getAuthTag());
}

function proof(socket, callee, role, slot = 9) {
  const { privateKey, publicKey } = crypto.generateKeyPairSync("ed25519");
  const own = publicKey.export({ format: "der", type: "spki" }).subarray(-32);
  const subject = join("keelhold/dialler", socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding"), callee);
  return counted(own, crypto.sign(null, subject, privateKey), counted(role ? lease(role, own, slot) : []));
}

const call = (address, callee, tail, role) => new Promise((resolve) => {
  const [host, port] = address.split(":");
  const raw = require("node:net").connect({ host, port: Number(port), localAddress: "127.0.2.1", noDelay: true });
  const wire = new Duplex({ read() {}, write: (bytes, _, done) => raw.write(bytes, done) });
  const end = (outcome) => { raw.destroy(); resolve(outcome); };
  setTimeout(end, 1000, "silence");
  raw.on("data", (bytes) => wire.push(bytes)).on("error", () => {}).on("close", () => setTimeout(end, 10, "hung up"));
  const socket = require("node:tls").connect({ socket: wire, minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256",
    checkServerIdentity: () => undefined, pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }) });
  let secret;
  socket.on("keylog", (line) => {
    const [name, , value] = line.toString().trim().split(" ");
    if (name === "CLIENT_TRAFFIC_SECRET_0") secret = Buffer.from(value, "hex");
  });
  socket.on("error", () => {}).on("data", () => setTimeout(end, 10, "answered"));
  socket.on("secureConnect", () => setTimeout(() => raw.destroyed || raw.write(
    join(...tails[tail](proof(socket, callee, role)).map((record, number) => seal(secret, number, ...record)))), 20));
});

module.exports = { call, callees, counted, join, proof, u64 };

const outcomes = {}, waiting = addresses.split(",");
if (require.main === module) Promise.all(Array.from({ length: 12 }, async () => {
  for (let address; (address = waiting.pop());) {
    for (const role of wardenKey ? ["", "door", "vault"] : [""]) {
      // Where a good proof gets no session, the tail is tried all the same, but only in its worst form.
      let callee, control;
      for (callee of callees(address, role)) if ((control = await call(address, callee, "nothing", role)) !== "hung up") break;
      const name = `${role || "stranger"} ${control}`;
      outcomes[name] = (outcomes[name] || 0) + 1;
      if (control === "silence") break;
      for (const tail of control === "answered" ? Object.keys(tails).slice(1) : ["half a key update"]) await call(address, callee, tail, role);
    }
  }
})).then(() => { console.log(JSON.stringify(outcomes)); process.exit(0); });
