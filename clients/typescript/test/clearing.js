// Every call, against the real gateways of members 0 and 1. tests/cluster/test_clients.py runs it: clearing.js URL URL

import assert from "node:assert/strict";

import { Gateway, newKey, ProblemError } from "keelhold";

const [payer, payee] = process.argv.slice(2).map((url) => new Gateway(url));
const before = await payer.window(1n);

const { account, count } = await payee.openAccounts(newKey(), { count: 2n });
assert.equal(count, 2n);
const hold = { debit: 4n, credit: account, amount: 70n, timeout: 3600n };
const first = await payer.hold(newKey(), hold);
assert.equal(first.expires_at - first.time, 3_600_000);
const [second] = await payer.batch(newKey(), [{ ...hold, pending: true }]);
assert.equal((await payer.balance(4n)).reserved, 140n);

const captured = await payee.capture(newKey(), first.position, { amount: 50n });
assert.deepEqual([captured.status, captured.hold, captured.amount], ["settled", first.position, 50n]);
assert.deepEqual(await payee.lookUp(captured.id), captured);
assert.equal((await payee.voidHold(newKey(), second.position)).status, "done");
const back = { amount: 20n, code: "AC04" };
assert.equal((await payee.returnPayment(newKey(), captured.position, back)).credit, 4n);
await assert.rejects(payer.returnPayment(newKey(), captured.position, back), ProblemError);
assert.equal((await payee.setAccountState(newKey(), account, "closed")).reason, "not_empty");

const [member, window] = [await payer.member(), await payer.window(1n)];
assert.deepEqual([member.member, member.net_debit_cap, member.debt], [0, null, -window.net]);
assert.deepEqual([window.state, window.net - before.net, window.paid.count - before.paid.count], ["open", -30n, 1n]);
assert.equal((await payee.health()).gateway, 1);
