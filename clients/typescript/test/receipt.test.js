// The C++ verifier is held to the same file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";

import { ReceiptError, verifyReceipt } from "keelhold";

const vectors = JSON.parse(readFileSync(new URL("../../receipt-vectors.json", import.meta.url)));

function verify({ genesis, receipt, at, warden_list }) {
  const options = { heldSince: new Date(at), wardenList: warden_list && Buffer.from(warden_list, "hex") };
  return verifyReceipt(Buffer.from(vectors.genesis[genesis], "hex"), receipt, options);
}

function verdictOn(vector) {
  try {
    verify(vector);
    return "proved";
  } catch (error) {
    if (error instanceof ReceiptError) return error.flaw;
    throw error;
  }
}

for (const vector of vectors.receipts) {
  test(vector.name, () => {
    assert.equal(verdictOn(vector), vector.verdict);
    if (vector.verdict !== "proved") return;
    const { entry, position, invented } = verify(vector);
    assert.equal(invented, vector.genesis === "recovered");
    for (const [name, value] of Object.entries(vector.proves)) assert.equal(String({ ...entry, position }[name]), value);
  });
}

test("a change to any one byte of a good receipt is caught", () => {
  const [good] = vectors.receipts;
  assert.equal(verdictOn(good), "proved");
  for (let index = good.receipt.indexOf(":") + 2; index < good.receipt.length; index += 2) {
    const digit = (parseInt(good.receipt[index], 16) ^ 1).toString(16);
    const receipt = good.receipt.slice(0, index) + digit + good.receipt.slice(index + 1);
    assert.notEqual(verdictOn({ ...good, receipt }), "proved", `digit ${index}`);
  }
});

test("a receipt that was wrapped, indented and saved on Windows proves the same", () => {
  const good = vectors.receipts.find((vector) => vector.verdict === "proved");
  const mailed = "\uFEFF\r\n" + good.receipt.replace(/.{1,76}/g, "\t$&\r\n");
  assert.deepEqual(verify({ ...good, receipt: mailed }), verify(good));
});
