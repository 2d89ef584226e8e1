// What a gateway takes and gives. Fields have the names of ../../openapi.yaml.

/** Amounts are in minor units. The payee sees both texts, and they can never be erased. */
export interface Payment {
  debit: bigint;
  credit: bigint;
  amount: bigint;
  /** Up to 16 ASCII characters, or 32 hexadecimal digits. */
  reference?: string | null;
  /** Whose the credit account must be. */
  credit_member?: number | null;
  /** 1 to 35 printable ASCII characters. */
  end_to_end_id?: string | null;
  /** 1 to 140 characters. */
  remittance?: string | null;
}

/** In the order of their numbers in an entry, from 1. */
export const REASONS = [
  "invalid", "forbidden", "insufficient_funds", "member_suspended", "debit_blocked", "exceeds_net_debit_cap", "exceeds_quota",
  "wrong_member", "credit_closed", "credit_blocked", "no_open_hold", "exceeds_pending_amount", "too_late",
  "exceeds_returnable_amount", "not_empty", "linked_failed",
] as const;

export type Reason = typeof REASONS[number];

export type AccountState = "active" | "debits_blocked" | "frozen" | "closed";

/** In a batch, a payment that only reserves its amount. */
export interface Hold extends Payment {
  pending: true;
  /** In seconds: at most 30 days. */
  timeout: bigint;
}

export interface Return extends Pick<Payment, "amount" | "reference" | "remittance"> {
  /** Four capital letters or digits, such as "AC04". */
  code: string;
}

interface Decided {
  id: bigint;
  position: bigint;
  /** A verdict from before the upgrade to format 3 has none. */
  time?: Date;
}

type Paid = Payment & { reference: string };
type Money = Pick<Payment, "debit" | "credit" | "amount">;

/** A hold's `position` names it. */
export type HoldOutcome = Outcome<Paid & Hold, { status: "pending"; expires_at: Date }>;
export type CaptureOutcome = Outcome<{ hold: bigint }, { status: "settled" } & Money>;
export type VoidOutcome = Outcome<{ hold: bigint }, { status: "done" } & Money>;
export type ReturnOutcome = Outcome<Money & Return & { original: bigint }>;
/** The accounts are the `count` numbers from `account` on. */
export type OpeningOutcome = Outcome<{ count: bigint; reference: string }, { status: "done"; account: bigint }>;
export type StateOutcome = Outcome<{ account: bigint; state: AccountState }, { status: "done" }>;
export type BatchOutcome<Sent> = Sent extends { pending: true } ? HoldOutcome : Outcome;

/** By default, a transfer's. */
export type Outcome<Sent = Paid, Success = { status: "settled" }> =
  | (Success & Sent & Decided)
  | ({ status: "declined"; reason: Reason } & Sent & Decided)
  /** Its key was cancelled. Nothing has moved under it, and nothing will. */
  | { status: "discarded"; id: Id; position: bigint; detail: string }
  /** No failure: it may have settled, or yet settle. Call again with the same key. */
  | { status: "unknown"; id?: Id; detail: string };

/** A number once it has a verdict. Before that it is two numbers joined by a dash: store all of it. */
export type Id = bigint | string;

/** The book of a key or an id, by a gateway's number. The default is the member's first. A key must keep its book. */
export interface Via {
  gateway?: number;
}

export interface Balance {
  account: bigint;
  /** It includes what is reserved. */
  balance: bigint;
  reserved: bigint;
  available: bigint;
  state: AccountState;
  /** The balance is that after exactly the journal's entries below this. */
  position: bigint;
}

interface Journalled {
  position: bigint;
  time: Date;
  /** The book and the id, if your own member made the call. */
  gateway?: number;
  id?: bigint;
  /** In an event of such a call: the gateway whose key signed it. */
  signer?: number;
  /** Of a transfer whose payer falsely called it a return of that position. */
  false_original?: bigint;
  /** Of a return whose original could not be read in time. */
  unchecked?: true;
}

export interface StatementLine extends Payment, Journalled {
  reference: string;
  type?: "transfer" | "capture" | "return";
  hold?: bigint;
  original?: bigint;
  code?: string;
}

interface Moved {
  debit: bigint;
  credit: bigint;
  amount: bigint;
  debit_member: number;
  credit_member: number;
}

interface Total {
  count: bigint;
  sum: bigint;
}

interface WindowTotals {
  window: bigint;
  /** To and from other members. */
  paid: Total;
  received: Total;
  /** Received less paid. */
  net: bigint;
  funded: bigint;
  defunded: bigint;
}

export type SettlementWindow = WindowTotals & ({ state: "open" } | { state: "closed" | "settled"; position: bigint });

export interface Member {
  member: number;
  status: "active" | "suspended";
  /** Of its last event. */
  sequence: bigint;
  /** The open one. */
  window: bigint;
  debt: bigint;
  net_debit_cap: bigint | null;
  max_accounts: bigint;
  max_holds: bigint;
  max_returns: bigint;
}

export interface Health {
  cluster: string;
  gateway: number;
  position: bigint;
  unsettled: number;
}

/** An entry that names your member. Later releases add types: skip those that you do not know. */
export type Event = Journalled & { sequence: bigint } & (
  | ({ type: "transfer"; status: "settled" } & Payment & Moved)
  | ({ type: "hold"; status: "pending"; timeout: bigint; expires_at: Date } & Payment & Moved)
  | ({ type: "capture"; status: "settled"; hold: bigint } & Moved)
  | ({ type: "void" | "expiry"; status: "done"; hold: bigint } & Moved)
  | ({ type: "return"; status: "settled"; original: bigint; code: string; reference: string; remittance?: string } & Moved)
  | { type: "funding" | "defunding"; status: "done"; account: bigint; amount: bigint; reference: string }
  | { type: "opening"; status: "done"; account: bigint; count: bigint }
  | { type: "account_state"; status: "done"; account: bigint; state: AccountState }
  | { type: "cancellation"; status: "discarded" }
  | { type: "void_ids"; status: "done"; count: bigint }
  | { type: "admission" | "revocation"; status: "done"; gateway: number; public_key?: string }
  | { type: "limits"; status: "done"; net_debit_cap?: bigint | null; max_accounts?: bigint; max_holds?: bigint; max_returns?: bigint }
  | { type: "member_added" | "suspension" | "resumption"; status: "done" }
  | ({ type: "window"; status: "done" } & WindowTotals)
  | ({ type: "transfer" | "hold" | "capture" | "void" | "return" | "opening" | "account_state"; status: "declined"; reason: Reason } &
      Partial<Payment>)
);

export interface EventPage {
  events: Event[];
  next_after: string;
}
