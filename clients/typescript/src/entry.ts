// Reads a receipt's entry, in either format, and computes its leaf. See docs/auditor/entries.md.

import { REASONS } from "./types.js";
import { Malformed, Reader, sha256, toDate, toHex } from "./wire.js";

const OLD_KINDS = ["transfer", "void_ids", "funding", "opening", "admission", "revocation", "set_time"] as const;
const OLD_OUTCOMES = [
  "ok", "invalid", "forbidden", "insufficient_funds", "decided_earlier", "too_early", "not_admitted", "fenced",
] as const;
const KINDS = [
  "transfer", "hold", "capture", "void", "expiry", "return", "opening", "account_state", "cancellation", "void_ids", "funding",
  "defunding", "admission", "revocation", "member_added", "limits", "suspension", "resumption", "window", "window_closed",
  "window_settled", "set_time", "version", "recovery", "listing", "delegation",
] as const;
const OUTCOMES = ["ok", ...REASONS] as const;

const FORMAT_3 = [130, 131];
const HEAD_BYTES = 62;
const SALT_BYTES = 16;
const BYTES_BEFORE_TAIL = 147;
const MAX_ENTRY_BYTES = 1024;

/** Money moved from `debit` to `credit` only if `outcome` is "ok", and `kind` is "transfer", "capture" or "return". */
export interface Entry {
  /** Either is "unknown" if only a later release knows it. */
  kind: typeof KINDS[number] | "unknown";
  outcome: typeof OUTCOMES[number] | typeof OLD_OUTCOMES[number] | "unknown";
  /** The book and the id. A receipt that was fetched by position hides them. */
  gateway?: number;
  id?: bigint;
  debit: bigint;
  credit: bigint;
  amount: bigint;
  /** As the gateway writes it: text if it can be, else 32 hexadecimal digits. */
  reference: string;
  end_to_end_id?: string;
  remittance?: string;
  /** Of a payment by routing number, whose `credit` is the inbox. Its envelope stays shut. */
  routing?: string;
  time: Date;
}

export interface Leaf {
  entry: Entry;
  /** Missing if no journal can hold such an entry. */
  digest?: Uint8Array;
}

function readPayment(r: Reader) {
  const [debit, credit, amount, bytes] = [r.u64(), r.u64(), r.u64(), r.bytes(16)];
  const text = String.fromCharCode(...bytes).replace(/\0+$/, "");
  return { debit, credit, amount, reference: /^[ -~]*$/.test(text) ? text : toHex(bytes) };
}

export function readOldEntry(r: Reader): Leaf {
  return r.hashed("keelhold/entry", () => {
    const entry: Entry = {
      kind: r.oneOf(OLD_KINDS),
      outcome: r.oneOf(OLD_OUTCOMES),
      gateway: r.u32(),
      id: r.u64(),
      ...readPayment(r),
      time: toDate(r.microseconds()),
    };
    return { entry, previousOfDebit: r.u64(), previousOfCredit: r.u64(), origin: r.u64() };
  });
}

function readSide(r: Reader, domain: string, size: number): { seal: Uint8Array; open?: Uint8Array } {
  if (r.oneOf([true, false])) return { seal: r.digest() };
  const salted = r.bytes(SALT_BYTES + size);
  return { seal: sha256(domain, "\0", salted), open: salted.subarray(SALT_BYTES) };
}

function readCallName(r: Reader) {
  const side = { sequence: r.u64(), previous: r.u64(), book: r.u32(), signer: r.u32(), id: r.u64() };
  return { gateway: side.book, id: side.id };
}

/** A tail is stored without its trailing zeros. One that cannot be read has no texts, and will fail its proof. */
function readTexts(kind: Entry["kind"], tail: Uint8Array): Partial<Entry> {
  const padded = new Uint8Array(tail.length + MAX_ENTRY_BYTES);
  padded.set(tail);
  const r = new Reader(padded);
  const text = (name: string) => {
    const value = new TextDecoder("utf-8", { ignoreBOM: true }).decode(r.bytes(r.u32()));
    return value === "" ? {} : { [name]: value };
  };
  try {
    if (kind === "return") {
      r.bytes(8 + 8 + 8 + 4);
      return text("remittance");
    }
    if (kind !== "transfer" && kind !== "hold") return {};
    if (kind === "hold") r.bytes(4 + 8);
    r.optional(r.u32);
    const texts = { ...text("end_to_end_id"), ...text("remittance") };
    return r.oneOf([false, true]) ? { ...texts, routing: String(r.u32()).padStart(9, "0") } : texts;
  } catch (error) {
    if (error instanceof Malformed) return {};
    throw error;
  }
}

export function readView(r: Reader): Leaf {
  const headBytes = r.bytes(HEAD_BYTES);
  const first = readSide(r, "keelhold/first-side", 53);
  const second = readSide(r, "keelhold/second-side", 16);
  const tail = r.bytes(r.u32());

  const h = new Reader(headBytes);
  const head = { format: h.u8(), length: h.u16(), type: h.u8(), verdict: h.u8(), flags: h.u8(), members: [h.u32(), h.u32()] };
  const kind = KINDS[head.type] ?? "unknown";
  const entry: Entry = {
    kind,
    outcome: OUTCOMES[head.verdict] ?? "unknown",
    time: toDate(h.microseconds()),
    ...readPayment(h),
    ...(first.open && readCallName(new Reader(first.open))),
    ...readTexts(kind, tail),
  };
  if (!FORMAT_3.includes(head.format) || head.length !== BYTES_BEFORE_TAIL + tail.length || head.length > MAX_ENTRY_BYTES) {
    return { entry };
  }
  return { entry, digest: sha256("keelhold/entry\0", headBytes, first.seal, second.seal, tail) };
}
