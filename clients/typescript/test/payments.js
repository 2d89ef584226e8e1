// Payments and offers against two members' real gateways: tests/cluster/test_payments.py runs this.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { Gateway, newKey, verifyReceipt } from "keelhold";

const [payer, payee] = process.argv.slice(2, 4).map((url) => new Gateway(url));
const [genesis, creditor] = [readFileSync(process.argv[4]), JSON.parse(process.argv[5])];

assert.ok((await payer.members()).some((member) => member.routing === creditor.routing));
assert.deepEqual((await payer.rights()).rights, ["read", "pay", "answer", "accounts"]);

const paid = await payer.pay(newKey(), { debit: 4n, amount: 30n, creditor, debtor: { account: "007" } });
assert.deepEqual([paid.status, paid.creditor, paid.debtor], ["settled", creditor, { account: "007" }]);
assert.equal(verifyReceipt(genesis, await payee.entryReceipt(paid.position)).entry.routing, creditor.routing);

const feed = payee.follow((await payee.member()).sequence);
const offers = [50n, 60n].map((amount) => payer.pay(newKey(), { debit: 4n, amount, creditor, wait: 60n }));
const answers = [];
while (answers.length < 2) {
  for (const { position, amount, wait } of (await feed.next()).value.events) {
    assert.equal(wait, 60n);
    answers.push(amount === 50n ? { payment: position, credit: 5n } : { payment: position, reject: "AC01" });
  }
}
assert.deepEqual((await payee.answer(newKey(), answers)).map((one) => one.status).sort(), ["done", "settled"]);
assert.deepEqual((await Promise.all(offers)).map((one) => [one.status, one.code]), [["settled", undefined], ["rejected", "AC01"]]);
