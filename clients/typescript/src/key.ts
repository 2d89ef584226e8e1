import { randomUUID } from "node:crypto";

/** A new idempotency key: a UUIDv7 (RFC 9562). Its date lets a gateway with an empty disk pay it within seconds. */
export function newKey(): string {
  const date = Date.now().toString(16).padStart(12, "0");
  return `${date.slice(0, 8)}-${date.slice(8)}-7${randomUUID().slice(15)}`;
}
