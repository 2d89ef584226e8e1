// node floods.cjs SECONDS ADDRESSES DIR [GENESIS WARDEN_KEY SEAT]
// As strangers, it floods each address with probes and with one-byte TLS records. With a warden's key, it instead links to each
// as that seat's vaults, doors and replicas, and sends the frames that cost most to refuse. Prints how much it sent.
const tls = require("node:tls");
const { call, callees, counted, join, proof, u64 } = require("./stranger.cjs");
const [seconds, addresses, , , wardenKey] = process.argv.slice(2);
const secureContext = tls.createSecureContext({ minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256" });
const totals = {}, count = (name, more = 1) => { totals[name] = (totals[name] || 0) + more; };
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const write = (socket, bytes) => new Promise((resolve) => socket.write(bytes, (error) => resolve(!error)));

const probes = Buffer.concat(Array(5000).fill(counted([1], Buffer.alloc(8))));
// News that announces as many leases as may be allocated, under each limit on a frame's length and on what it decodes to.
const costly = [[4, 1100000], [4, 170000], [1, 270000], [1, 44000]].map(
  ([mib, leases]) => counted([1], u64(leases).subarray(0, 4), Buffer.alloc(mib * 1024 * 1024 - 5, 255)));
let next = 0;
const manners = {
  async probes(socket) {
    for (socket.pause(); await write(socket, probes); await pause(1000)) count("probes", 5000);
  },
  async "tiny records"(socket) {
    for (const byte of counted(Buffer.alloc(1000))) if (await write(socket, Buffer.of(byte))) count("tiny records"); else return;
  },
  async "costly frames"(socket) {
    if (await write(socket, costly[next++ % costly.length])) count("costly frames");
  },
};

// Calls again and again. Where no stranger gets a session, it sends all the same.
async function flood(address, callee, manner, role, slot, gap_ms) {
  const [host, port] = address.split(":");
  for (await pause(Math.random() * 1000); ; await pause(gap_ms)) {
    const socket = tls.connect({ host, port: Number(port), localAddress: role ? "127.0.3.1" : "127.0.2.1", secureContext,
      checkServerIdentity: () => undefined, pskCallback: () => ({ identity: "keelhold/1", psk: Buffer.alloc(32) }) });
    socket.setNoDelay().on("error", () => {}).on("secureConnect", () => {
      socket.write(proof(socket, callee, role, slot));
      if (role) socket.once("data", () => manners[manner](socket)); else manners[manner](socket);
    });
    await new Promise((resolve) => socket.on("close", resolve));
  }
}

async function besiege(address, role) {
  let callee, is_answered;
  for (callee of callees(address, role)) if ((is_answered = await call(address, callee, "nothing", role) === "answered")) break;
  if (role) {
    for (let slot = 9; is_answered && slot < 12; slot++) flood(address, callee, "costly frames", role, slot, 10);
    return;
  }
  // Only a door answers to its address, and keeps a stranger's connection.
  const [connections, gap_ms] = is_answered && callee[0] === 0 ? [50, 500] : [1, 1000];
  for (const manner of ["probes", "tiny records"]) for (let made = 0; made < connections; made++) flood(address, callee, manner, "", 0, gap_ms);
}

for (const address of addresses.split(",")) for (const role of wardenKey ? ["vault", "door", "replica"] : [""]) besiege(address, role);
setTimeout(() => { console.log(JSON.stringify(totals)); process.exit(0); }, seconds * 1000);
