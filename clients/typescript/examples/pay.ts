// Pays 25.00 from account 0 to account 1, and checks the receipt. A second run with the same key pays nothing.
//
//   tsc && node dist/examples/pay.js http://127.0.0.1:8470 /tmp/bank/genesis [KEY]

import { readFileSync } from "node:fs";
import { argv } from "node:process";

import { Gateway, newKey, verifyReceipt } from "../src/index.js";

const [url, genesisFile, key = newKey()] = argv.slice(2);
if (!url || !genesisFile) throw new Error("usage: pay.js URL GENESIS [KEY]");

// A real program stores the key with its order, before it sends anything.
console.error(`The key is ${key}.`);
const gateway = new Gateway(url);
const outcome = await gateway.transfer(key, { debit: 0n, credit: 1n, amount: 2500n, reference: "rent" });

switch (outcome.status) {
  case "settled": {
    // The payee can do this too, and need not trust us or any one replica.
    const { entry, position, seats } = verifyReceipt(readFileSync(genesisFile), await gateway.entryReceipt(outcome.position));
    console.log(`Seats ${seats.join(" and ")} attest that ${entry.amount} moved at position ${position}.`);
    break;
  }
  case "declined":
    console.log(`Declined: ${outcome.reason}.`);
    break;
  case "discarded":
  case "unknown":
    console.log(`${outcome.status}: ${outcome.detail}`);
}

console.log(`Account 0 holds ${(await gateway.balance(0n)).balance}.`);
for await (const line of gateway.statement(0n)) {
  console.log(`${line.time.toISOString()}  ${line.amount} from ${line.debit} to ${line.credit}  ${line.reference}`);
}
