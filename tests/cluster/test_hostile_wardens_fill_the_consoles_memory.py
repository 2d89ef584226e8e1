"""A hostile warden's status of 4 MiB once decoded to 256 MB. The console's unit allows 1 GiB, and without it no alert can fire (C5)."""

import re
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

from harness import wait_until
from harness.console import Console

# node SCRIPT HOST:PORT KEY_FILE HOSTS DELAY_MS. It answers as a warden, with a status that is all zeros and lists that many silent hosts.
WARDEN = r"""
const crypto = require("node:crypto");
const [address, keyFile, hosts, delay] = process.argv.slice(2);
const u32 = (value) => Buffer.from(Uint32Array.of(value).buffer);
const counted = (...parts) => Buffer.concat([u32(Buffer.concat(parts).length), ...parts]);
const seed = require("node:fs").readFileSync(keyFile).subarray(0, 32);
const key = crypto.createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
const own = crypto.createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32);
const BYTES_BEFORE_HOSTS = 236, BYTES_AFTER_HOSTS = 7;  // in WardenStatus (src/warden/status.hpp), as is 128 below
const status = counted(Buffer.alloc(BYTES_BEFORE_HOSTS), u32(hosts), Buffer.alloc(Number(hosts) + BYTES_AFTER_HOSTS));
// What a frame may decode to depends on its length, so a long reason for a rebuild makes room.
const padded = (size) => counted(status.subarray(4, 4 + 128), counted(Buffer.alloc(size, 65)), status.subarray(4 + 132));
const frame = padded(4 * 1024 * 1024 - status.length);

// Node would send a session ticket, which ends the connection. So all records after its first flight are sealed by hand.
function sealed(secret, plain) {
  const expand = (label, size) => crypto.createHmac("sha256", secret)
    .update(Buffer.concat([Buffer.of(0, size, 6 + label.length), Buffer.from("tls13 " + label), Buffer.of(0, 1)])).digest().subarray(0, size);
  const [cipherKey, iv, records] = [expand("key", 16), expand("iv", 12), []];
  for (let number = 0; number * 16384 < plain.length; number++) {
    const part = plain.subarray(number * 16384, (number + 1) * 16384), size = part.length + 17, nonce = Buffer.from(iv);
    nonce.writeUInt16BE(nonce.readUInt16BE(10) ^ number, 10);
    const header = Buffer.of(23, 3, 3, size >> 8, size & 255), cipher = crypto.createCipheriv("aes-128-gcm", cipherKey, nonce).setAAD(header);
    records.push(header, cipher.update(part), cipher.update(Buffer.of(23)), cipher.final(), cipher.getAuthTag());
  }
  return Buffer.concat(records);
}

const [host, port] = address.split(":");
require("node:net").createServer((raw) => {
  let secret, flights = 0;
  const wire = new (require("node:stream").Duplex)({ read() {}, write(bytes, _, done) { if (flights < 2) raw.write(bytes); done(); } });
  raw.on("error", () => {}).on("close", () => wire.destroy()).on("data", (bytes) => { flights++; wire.push(bytes); });
  require("node:tls").createServer({ minVersion: "TLSv1.3", ciphers: "TLS_AES_128_GCM_SHA256", pskCallback: () => Buffer.alloc(32) }, (socket) => {
    socket.on("error", () => {}).once("data", (proof) => {
      if (proof.length !== 4 + 32 + 64 + 4 + 4) return;  // another warden
      const subject = Buffer.concat([Buffer.from("keelhold/listener"), socket.exportKeyingMaterial(32, "EXPORTER-keelhold-binding"), Buffer.of(2), own]);
      const answer = counted(own, crypto.sign(null, subject, key), u32(0), proof.subarray(-4));  // the same versions
      setTimeout(() => raw.write(sealed(secret, Buffer.concat([answer, frame, frame]))), Number(delay));
    });
  }).on("keylog", (line) => {
    const [name, , value] = line.toString().trim().split(" ");
    if (name === "SERVER_TRAFFIC_SECRET_0") secret = Buffer.from(value, "hex");
  }).emit("connection", wire);
}).listen(Number(port), host);
"""
MEMORY_MAX_MB = 1024  # of keelhold-console.service


@pytest.mark.soak
@pytest.mark.parametrize("hosts", [10, 3_700_000], ids=["control", "hostile"])
def test_f_wardens_cannot_take_the_console_beyond_its_memory(network, new_cluster, scratch, request, hosts):
    cluster = new_cluster(replicas=7)
    script = scratch / "warden.cjs"
    script.write_text(WARDEN)
    for seat, delay_ms in (5, 0), (6, 400):
        home, warden = cluster.dir / "wardens" / f"seat{seat}", cluster.warden(seat)
        key = (home / "key").rename(scratch / f"key{seat}")
        warden.kill()
        wait_until("the warden is gone", lambda: not warden.alive())
        address = tomllib.loads((home / "warden.toml").read_text())["listen"]
        request.addfinalizer(subprocess.Popen(["node", script, address, key, str(hosts), str(delay_ms)]).kill)
    with Console(cluster) as console:
        status = Path(f"/proc/{console._process.pid}/status")
        peak, heard, deadline = 0, set(), time.monotonic() + 20
        while time.monotonic() < deadline:
            heard |= {seat["seat"] for seat in console.state()["seats"] if seat["answers"]}
            peak = int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) // 1024
            time.sleep(0.5)
    print(f"the console's peak memory was {peak} MiB")
    assert peak < MEMORY_MAX_MB
    assert hosts > 10 or {5, 6} <= heard, "in the control, their answers are taken"
