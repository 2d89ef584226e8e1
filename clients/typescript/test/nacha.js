// NACHA files against two members' real gateways: tests/cluster/test_nacha.py runs this.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { Gateway, ProblemError } from "keelhold";

const [payer, payee] = process.argv.slice(2, 4).map((url) => new Gateway(url));
const [payroll, exported] = process.argv.slice(4, 6).map((path) => readFileSync(path));

const report = await payer.payNacha(payroll, { debit: 4n, rest: true });
assert.deepEqual([report.paid.count, report.already_paid, report.rest.count], [0n, { count: 2n, sum: 700n }, 1n]);
assert.match(report.rest_file, /^101/);
await assert.rejects(payer.payNacha("no file", { debit: 4n }), (error) => error instanceof ProblemError && /line 1/.test(error.message));
assert.equal((await payee.exportNacha(1n)).file, exported.toString());
