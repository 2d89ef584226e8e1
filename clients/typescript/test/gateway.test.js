// What the client makes of a gateway that fails. tests/cluster/test_clients.py runs it against a real one.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import test from "node:test";

import { Gateway, ProblemError } from "keelhold";

const payment = { debit: 0n, credit: 1n, amount: 2n ** 62n + 1n };

const answer = (status, type, body) => (response) =>
  response.writeHead(status, { "Content-Type": type, Connection: "close" }).end(JSON.stringify(body));
const problem = (status) => answer(status, "application/problem+json", { type: "urn:keelhold:problem:x", status });
const settled = answer(200, "application/json", { id: "7", status: "settled", amount: String(payment.amount) });
const unknown = answer(202, "application/json", { id: "7", status: "unknown" });
const hangUp = (response) => response.destroy();
const silence = () => {};

/** Runs `call` against a server that answers as `script` says, and repeats the last answer. */
async function against(script, call, patienceMs = 60_000) {
  const seen = [];
  const server = createServer(async (request, response) => {
    let body = "";
    for await (const piece of request) body += piece;
    seen.push(`${request.headers["keelhold-gateway"]} ${request.headers["idempotency-key"]} ${body}`);
    script[Math.min(seen.length, script.length) - 1](response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  try {
    return [await call(new Gateway(`http://127.0.0.1:${server.address().port}`, { patienceMs })), seen];
  } finally {
    server.close();
    server.closeAllConnections();
  }
}

const via = { gateway: 6 };
const pay = (gateway) => gateway.transfer("rent", payment, via);

test("it retries the very same request until the outcome is final, and loses no digit", async () => {
  const [outcome, seen] = await against([hangUp, problem(503), answer(408, "text/html", ""), unknown, settled], pay);
  assert.deepEqual(outcome, { id: 7n, status: "settled", amount: payment.amount });
  assert.deepEqual(seen, Array(5).fill('6 rent {"debit":"0","credit":"1","amount":"4611686018427387905"}'));
});

test("when its patience ends the outcome is unknown, and nothing is thrown", async () => {
  for (const fault of [hangUp, silence, unknown, problem(503), answer(200, "text/html", "Please log in")]) {
    assert.equal((await against([fault], pay, 200))[0].status, "unknown");
  }
  const [outcomes] = await against([hangUp], (gateway) => gateway.batch("payroll", [payment, payment], via), 200);
  assert.deepEqual(outcomes.map((outcome) => outcome.status), ["unknown", "unknown"]);
});

test("patience beyond the longest timer aborts no attempt", async () => {
  // An abort is only noted, since a call with such patience would otherwise never end.
  const realFetch = globalThis.fetch;
  const aborted = [];
  globalThis.fetch = async (url, { signal, ...request }) => {
    await new Promise((resume) => setTimeout(resume, 20));
    aborted.push(signal.aborted);
    return realFetch(url, request);
  };
  for (const patienceMs of [2 ** 32, Infinity]) await against([settled], pay, patienceMs);
  globalThis.fetch = realFetch;
  assert.deepEqual(aborted, [false, false]);
  assert.throws(() => new Gateway(undefined, { patienceMs: NaN }), TypeError);
});

test("a refusal is thrown only if no attempt before it can have paid", async () => {
  await assert.rejects(against([problem(422)], pay), ProblemError);
  assert.equal((await against([hangUp, problem(422)], pay))[0].status, "unknown");
});

test("a refusal that may be about a proxy's second attempt leaves the outcome unknown", async () => {
  for (const status of [400, 401, 403, 404, 405, 413, 415, 421]) {
    const refusal = answer(status, "application/problem+json", { type: "urn:keelhold:problem:x", status, detail: "Because." });
    const [outcome, seen] = await against([refusal], pay);
    assert.deepEqual([outcome.status, outcome.detail.endsWith("Because.")], ["unknown", true]);
    assert.ok(seen.length <= (status === 421 ? 2 : 1), "only fetch() itself repeats one, after a 421");
    const [outcomes] = await against([refusal], (gateway) => gateway.batch("payroll", [payment], via));
    assert.deepEqual(outcomes.map((one) => one.status), ["unknown"]);
  }
});

test("a charset that a proxy adds changes nothing", async () => {
  const dressed = answer(200, "Application/JSON; charset=utf-8", { id: "7", status: "settled" });
  assert.deepEqual((await against([dressed], pay, 2000))[0], { id: 7n, status: "settled" });
  const refusal = answer(422, "application/problem+json;charset=UTF-8", { type: "urn:keelhold:problem:x", status: 422 });
  await assert.rejects(against([refusal], pay, 2000), ProblemError);
});

test("the URL may have a path and end in a slash, and one that would be misread is refused", async () => {
  const realFetch = globalThis.fetch;
  const asked = [];
  globalThis.fetch = async (url) => {
    asked.push(String(url));
    return new Response("{}", { headers: { "Content-Type": "application/json" } });
  };
  for (const url of ["http://bank/pay/", new URL("http://bank")]) await new Gateway(url).balance(7n);
  globalThis.fetch = realFetch;
  assert.deepEqual(asked, ["http://bank/pay/v1/accounts/7/balance", "http://bank/v1/accounts/7/balance"]);
  for (const url of ["", "localhost:8470", "http://bank/?a=1", "http://bank/#a"]) assert.throws(() => new Gateway(url), TypeError);
  assert.throws(() => new Gateway(undefined, { token: "" }), TypeError);
});

test("without a key or a gateway's number, nothing is sent", async () => {
  const [, seen] = await against([settled], async (gateway) => {
    for (const key of [undefined, null, "", " ", 17, {}, "two words"]) {
      await assert.rejects(gateway.transfer(key, payment, via), TypeError);
      await assert.rejects(gateway.batch(key, [payment], via), TypeError);
    }
    for (const named of [undefined, {}, { gateway: NaN }, { gateway: -1 }]) {
      await assert.rejects(gateway.transfer("rent", payment, named), TypeError);
      await assert.rejects(gateway.lookUp(7n, named), TypeError);
    }
  });
  assert.deepEqual(seen, []);
});

test("a payment that is held back is reported at once", async () => {
  const [outcome, seen] = await against([answer(202, "application/json", { id: "7-8812", status: "held" })], pay);
  assert.deepEqual([outcome.status, outcome.id, seen.length], ["held", "7-8812", 1]);
});
