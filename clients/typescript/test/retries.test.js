// The Python client is held to the same file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";

import { ProblemError } from "keelhold";

import { against } from "./server.js";

const { answers, echoed, cases } = JSON.parse(readFileSync(new URL("../../retry-cases.json", import.meta.url)));

const payment = { debit: 0n, credit: 1n, amount: 2n ** 62n + 1n };
const via = { gateway: 6 };
const calls = {
  transfer: (gateway) => gateway.transfer("rent", payment, via),
  batch: (gateway) => gateway.batch("rent", [payment, payment], via),
  hold: (gateway) => gateway.hold("rent", { ...payment, timeout: 60n }, via),
  capture: (gateway) => gateway.capture("rent", 3n, {}, via),
  void: (gateway) => gateway.voidHold("rent", 3n, via),
  return: (gateway) => gateway.returnPayment("rent", 3n, { amount: 5n, code: "AC04" }, via),
  open: (gateway) => gateway.openAccounts("rent", {}, via),
  state: (gateway) => gateway.setAccountState("rent", 0n, "frozen", via),
  cancel: (gateway) => gateway.cancel("rent", via),
  nacha: (gateway) => gateway.payNacha("101", via),
  balance: (gateway) => gateway.balance(0n),
};

const play = (call) => (name) => (response) => {
  const { fault, status, type, text, echoes, tag } = answers[name];
  const body = { ...(echoes && echoed[call]), ...answers[name].body };
  if (tag) response.setHeader("Request-Tag", tag);
  if (fault === "hang-up") response.destroy();
  if (!fault) response.writeHead(status, { "Content-Type": type, Connection: "close" }).end(text ?? JSON.stringify(body));
};

function asOutcome(error) {
  if (error instanceof ProblemError) return { status: "refused" };
  assert.match(error.message, /^No answer from/);
  return { status: "unavailable" };
}

for (const { rule, scripts, outcome, id, detail, patience_ms, ...one } of cases) {
  for (const [call, script] of one.calls.flatMap((call) => scripts.map((script) => [call, script]))) {
    test(`${rule}: ${call}, ${script}`, async () => {
      const [told, seen] = await against(script.map(play(call)), (gateway) => calls[call](gateway).catch(asOutcome), patience_ms);
      const outcomes = [told].flat();
      assert.deepEqual(outcomes.map(({ status }) => status), Array(call === "batch" && outcome !== "refused" ? 2 : 1).fill(outcome));
      if (id) assert.equal(String(outcomes[0].id), id);
      if (detail) assert.ok(outcomes[0].detail.endsWith(detail));
      if (patience_ms) return;
      assert.equal(new Set(seen).size, 1);
      assert.ok(["balance", "nacha"].includes(call) || seen[0].startsWith("6 rent "));
      assert.equal(seen.length, script.length);
    });
  }
}
