export * from "./gateway.js";
export { ReceiptError, verifyReceipt } from "./receipt.js";
export type { Flaw, Proof } from "./receipt.js";
export type { Entry } from "./wire.js";
