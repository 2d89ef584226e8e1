export * from "./gateway.js";
export { newKey } from "./key.js";
export type { Found, Instant, PastBalance, Period, Search, Statement, StatementEntry } from "./past.js";
export * from "./nacha.js";
export { ReceiptError, verifyReceipt } from "./receipt.js";
export type { Flaw, Proof } from "./receipt.js";
export * from "./types.js";
export type { Entry } from "./entry.js";
