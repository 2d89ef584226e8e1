// What the client makes of a gateway that fails. tests/cluster/test_clients.py runs it against a real one.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { EventEmitter, once } from "node:events";
import http from "node:http";
import https from "node:https";
import { Readable } from "node:stream";
import test from "node:test";

import { Gateway, newKey, verifyReceipt } from "keelhold";

import { against } from "./server.js";

const payment = { debit: 0n, credit: 1n, amount: 2n ** 62n + 1n };

const answer = (status, type, body) => (response) =>
  response.writeHead(status, { "Content-Type": type, Connection: "close" }).end(JSON.stringify(body));
const problem = (status) => answer(status, "application/problem+json", { type: "urn:keelhold:problem:x", status });
const verdict = { id: "7", status: "settled", position: "9", debit: "0", credit: "1", amount: String(payment.amount) };
const settled = answer(200, "application/json", verdict);
const unknown = answer(202, "application/json", { id: "7", status: "unknown" });
const hangUp = (response) => response.destroy();

const via = { gateway: 6 };
const pay = (gateway) => gateway.transfer("rent", payment, via);

test("it retries the very same request until the outcome is final, and loses no digit", async () => {
  const [outcome, seen] = await against([hangUp, problem(503), answer(408, "text/html", ""), unknown, settled], pay);
  assert.deepEqual(outcome, { id: 7n, status: "settled", position: 9n, ...payment });
  assert.deepEqual(seen, Array(5).fill('6 rent {"debit":"0","credit":"1","amount":"4611686018427387905"}'));
});

test("a number that JSON would drop is not sent", async () => {
  for (const credit_member of [NaN, Infinity]) {
    const refused = (gateway) => assert.rejects(gateway.transfer("rent", { ...payment, credit_member }), TypeError);
    assert.deepEqual((await against([settled], refused))[1], []);
  }
});

test("patience beyond the longest timer aborts no attempt", async () => {
  // An abort is only noted, since a call with such patience would otherwise never end.
  const aborted = [];
  const serve = async (_, signal) => {
    await new Promise((resume) => setTimeout(resume, 20));
    aborted.push(signal.aborted);
    return verdict;
  };
  for (const patienceMs of [2 ** 32, Infinity]) await withNetwork(serve, () => pay(new Gateway("http://bank", { patienceMs })));
  assert.deepEqual(aborted, [false, false]);
  assert.throws(() => new Gateway(undefined, { patienceMs: NaN }), TypeError);
});

test("the URL may have a path and end in a slash, and one that would be misread is refused", async () => {
  const asked = await withNetwork(async () => ({ account: "7", balance: "0" }), async () => {
    for (const url of ["http://bank/pay/", new URL("http://bank")]) await new Gateway(url).balance(7n);
  });
  assert.deepEqual(asked, ["http://bank/pay/v1/accounts/7/balance", "http://bank/v1/accounts/7/balance"]);
  for (const url of ["", "localhost:8470", "http://bank/?a=1", "http://bank/#a"]) assert.throws(() => new Gateway(url), TypeError);
  assert.throws(() => new Gateway(undefined, { token: "" }), TypeError);
});

test("without a key, or with a book that is no number, nothing is sent", async () => {
  const [, seen] = await against([settled], async (gateway) => {
    for (const key of [undefined, null, "", " ", 17, {}, "two words"]) {
      await assert.rejects(gateway.transfer(key, payment, via), TypeError);
      await assert.rejects(gateway.batch(key, [payment], via), TypeError);
    }
    for (const named of [6, null, { book: 6 }, { gateway: undefined }, { gateway: NaN }, { gateway: -1 }]) {
      await assert.rejects(gateway.transfer("rent", payment, named), TypeError);
      await assert.rejects(gateway.lookUp(7n, named), TypeError);
    }
  });
  assert.deepEqual(seen, []);
});

test("an option that would be passed over is refused, and nothing is sent", async (t) => {
  const mistakes = [
    () => new Gateway("http://bank", { book: 4 }),
    () => new Gateway("http://bank", { gateway: 4 }),
    () => new Gateway("http://bank", new URL("http://second")),
    (gateway) => gateway.transfer("rent", payment, { gateway: 6, credit_member: 1 }),
    (gateway) => gateway.transfer("rent", payment, { atomic: true }),
    (gateway) => gateway.batch("fees", [payment], { gateway: 6, atomically: true }),
    (gateway) => gateway.events({ next_after: "5-aa" }),
    (gateway) => gateway.events("5-aa"),
    (gateway) => gateway.events(5n),
    () => verifyReceipt(new Uint8Array(), "", { warden_list: new Uint8Array() }),
    () => verifyReceipt(new Uint8Array(), "", new Date()),
  ];
  for (const mistake of mistakes) {
    const refused = (gateway) => assert.rejects(async () => mistake(gateway), { name: "TypeError", message: /Give an object with any of/ });
    await t.test(String(mistake), async () => assert.deepEqual((await against([problem(422)], refused))[1], []));
  }
});

test("with no book named, none is sent, and a batch may be atomic", async () => {
  const one = answer(200, "application/json", { transfers: [{ id: "7", status: "settled", position: "9", amount: "1" }] });
  const [, seen] = await against([one], (gateway) => gateway.batch("fees", [{ amount: 1n }], { atomic: true }));
  assert.deepEqual(seen, ['undefined fees {"transfers":[{"amount":"1"}],"atomic":true}']);
});

test("an id without a verdict stays one word", async () => {
  const [outcome] = await against([answer(202, "application/json", { id: "7-8812", status: "unknown" })], pay, 1000);
  assert.equal(outcome.id, "7-8812");
});

test("a new key is a UUIDv7 with the present time", () => {
  const [before, key, after] = [Date.now(), newKey(), Date.now()];
  assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  const date = parseInt(key.replace("-", "").slice(0, 12), 16);
  assert.ok(before <= date && date <= after);
  assert.equal(new Set(Array.from({ length: 10_000 }, newKey)).size, 10_000);
});

/** Runs `call` with `serve` in the place of the network. Returns the URLs that were asked for. */
async function withNetwork(serve, call) {
  const [realRequest, asked] = [http.request, []];
  http.request = (url, { signal }, onResponse) => {
    asked.push(String(url));
    const request = new EventEmitter();
    const head = { statusCode: 200, headers: { "content-type": "application/json" } };
    const respond = (body) => onResponse(Object.assign(Readable.from([JSON.stringify(body)]), head));
    return Object.assign(request, { end: () => (async () => serve(url, signal))().then(respond, (error) => request.emit("error", error)) });
  };
  await call().finally(() => (http.request = realRequest));
  return asked;
}

test("an answer that stops halfway is given up", async () => {
  const stall = (response) => response.writeHead(200, { "Content-Type": "application/json", "Content-Length": 99 }).write("{");
  const [outcome] = await against([stall], pay, 200);
  assert.equal(outcome.status, "unknown");
});

test("it goes past a dead and a silent gateway, and stays with the one that answers", async () => {
  const serve = async ({ host }, signal) => {
    if (host === "silent") await once(signal, "abort");
    if (host !== "good") throw new Error("no answer");
    return verdict;
  };
  const gateway = new Gateway(["http://dead", "http://silent", "http://good"], { attemptMs: 50 });
  const asked = await withNetwork(serve, async () => {
    for (const _ of [1, 2]) assert.equal((await pay(gateway)).status, "settled");
  });
  assert.deepEqual(asked.map((url) => new URL(url).host), ["dead", "silent", "good", "good"]);
});

test("by default a silent connection to the only gateway is given up, and the request repeated", async () => {
  const realTimeout = globalThis.setTimeout;
  globalThis.setTimeout = (action, ms) => realTimeout(action, ms === 15_000 ? 1 : ms);
  let attempts = 0;
  const serve = async (_, signal) => {
    if (++attempts > 1) return verdict;
    await once(signal, "abort");
    throw new Error("no answer");
  };
  await withNetwork(serve, async () => assert.equal((await pay(new Gateway("http://bank"))).status, "settled"))
    .finally(() => (globalThis.setTimeout = realTimeout));
});

test("a follower goes on from each cursor, and yields no empty page", async () => {
  const pages = [
    { events: [{ sequence: "1", net_debit_cap: null }], next_after: "1-aa" },
    { events: [], next_after: "1-aa" },
    { events: [{ sequence: "2", net: "-5", paid: { count: "1", sum: "5" } }], next_after: "2-bb" },
  ];
  const events = [];
  const asked = await withNetwork(() => pages.shift(), async () => {
    for await (const page of new Gateway("http://bank").follow()) if (events.push(...page.events) === 2) break;
  });
  assert.deepEqual(events, [{ sequence: 1n, net_debit_cap: null }, { sequence: 2n, net: -5n, paid: { count: 1n, sum: 5n } }]);
  assert.deepEqual(asked.map((url) => new URL(url).searchParams.get("after")), ["0", "1-aa", "1-aa"]);
});

test("a follower waits less once a poll is cut off", async () => {
  const empty = { events: [], next_after: "0" };
  const pages = [{}, empty, empty, { events: [{ sequence: "1" }], next_after: "1-aa" }];
  const asked = await withNetwork(() => pages.shift(), () => new Gateway("http://bank").follow().next());
  assert.deepEqual(asked.map((url) => new URL(url).searchParams.get("wait")), ["20", null, "10", "10"]);
});

test("a verdict is compared with what was sent, in any form, whatever becomes of the caller's object", async () => {
  const order = { ...payment, reference: "4A6F".padEnd(32, "0"), remittance: undefined };
  const serve = () => ((order.amount = 1n), { ...verdict, reference: "Jo" });
  await withNetwork(serve, async () => assert.equal((await new Gateway("http://bank", { patienceMs: 1000 }).transfer("rent", order)).status, "settled"));
});

test("over https, an agent brings a private CA and a client certificate, and the default trusts no stranger", async () => {
  const selfSigned = (name) => execFileSync("openssl", [
    "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", "-", "-subj", `/CN=${name}`, "-addext", "subjectAltName=IP:127.0.0.1",
  ], { stdio: "pipe" });
  // Each holds a key and its certificate.
  const [bank, teller] = [selfSigned("bank"), selfSigned("teller")];
  const callers = [];
  // It lets in a caller without a certificate, so that only the client's own check keeps one away.
  const tls = { key: bank, cert: bank, ca: teller, requestCert: true, rejectUnauthorized: false };
  const server = https.createServer(tls, (request, response) => {
    callers.push(request.socket.authorized && request.socket.getPeerCertificate().subject.CN);
    request.resume().on("end", () => settled(response));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `https://127.0.0.1:${server.address().port}`;
  try {
    const own = { ca: bank, key: teller, cert: teller };
    assert.equal((await pay(new Gateway(url, { agent: new https.Agent(own) }))).status, "settled");
    assert.equal((await pay(new Gateway(url, { patienceMs: 500 }))).status, "unknown");
    assert.deepEqual(callers, ["teller"]);
    for (const agent of [own, null, false]) assert.throws(() => new Gateway(url, { agent }), TypeError);
  } finally {
    server.close();
    server.closeAllConnections();
  }
});
