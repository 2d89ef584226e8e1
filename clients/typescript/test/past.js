// Searches and statements against a real gateway with an index: tests/cluster/test_index.py runs this.

import assert from "node:assert/strict";

import { Gateway } from "keelhold";

const gateway = new Gateway(process.argv[2]);

const { entries: [offer], complete_to } = await gateway.find({ end_to_end_id: "offer A+1", from: new Date(0) });
assert.deepEqual([offer.creditor.account, offer.end.type, offer.returns[0].amount], ["0012345", "capture", 5n]);
assert.equal(complete_to, (await gateway.member()).sequence);
await assert.rejects(gateway.find({ reference: undefined }), TypeError);

const accounts = [];
for await (const { account } of gateway.accounts()) accounts.push(account);
assert.deepEqual(accounts.slice(0, 2), [1n, 5n]);

const statement = await gateway.periodStatement(1n, { window: 1n });
let balance = statement.opening_balance;
for await (const entry of statement.entries) assert.equal((balance += entry.change), entry.balance);
assert.deepEqual([statement.account, statement.final, balance], [1n, true, statement.closing_balance]);
assert.deepEqual(await gateway.balanceAt(1n, "2001-01-01"), { account: 1n, balance: 10_000n, at: new Date("2001-01-01"), final: true });
assert.match(await gateway.statementFile(1n, "csv", { window: 1n }), /opening_balance/);
assert.match(await gateway.statementFile(1n, "camt.053", { window: 1n, currency: "USD" }), /CLBD/);
