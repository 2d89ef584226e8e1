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

/** A member's customer. */
export interface Party {
  /** As that member writes it: 1 to 34 ASCII characters. */
  account?: string;
  /** Up to 70 bytes of UTF-8. */
  name?: string;
}

export interface RoutedPayment extends Pick<Payment, "debit" | "amount" | "reference" | "end_to_end_id" | "remittance"> {
  creditor: Party & { routing: string; account: string };
  debtor?: Party;
  /** Makes it an offer, which the payee's member has so long to accept: 1 to 60 seconds. */
  wait?: bigint;
}

/** What a payment by routing number shows, and the answer that ends it. If its envelope does not open, that is only `routing`. */
interface Routed {
  creditor?: Party & { routing: string };
  debtor?: Party;
  envelope?: "unreadable";
  wait?: bigint;
}

/** `payment` is the offer's position, and `reject` a code such as "AC01". */
export type Answer = { payment: bigint; credit: bigint } | { payment: bigint; reject: string };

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
/** An offer's `end_position` is that of the entry that ended it. */
export type RoutedOutcome = Outcome<
  Omit<RoutedPayment, keyof Routed> & Routed,
  { status: "settled" | "expired"; end_position?: bigint } | { status: "rejected"; code: string; end_position: bigint }
>;
export type AnswerOutcome = Outcome<{ payment: bigint; code?: string }, { status: "settled" | "done" } & Money>;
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

interface Journalled extends Routed {
  position: bigint;
  time: Date;
  /** The book and the id, if your own member made the call. */
  gateway?: number;
  id?: bigint;
  /** In an event of such a call: the gateway whose key signed it. */
  signer?: number;
  /** Of a transfer whose payer falsely called it a return of that position. */
  false_original?: bigint;
  /** Of a return or an answer whose original could not be read in time. */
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

/** The answer to an offer repeats its texts. */
type Answering = { payment?: bigint } & Pick<Payment, "reference" | "end_to_end_id" | "remittance">;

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

export interface Listing {
  member: number;
  name: string;
  routing: string;
  envelope_key: string;
  inbox_only: boolean;
}

export type Right = "read" | "pay" | "answer" | "accounts";

/** Those of the gateway's key. A call needs its right in the token too. */
export interface Rights {
  gateway: number;
  rights: Right[];
  max_paid?: bigint;
  paid_in_window?: bigint;
  token?: { name: string; rights: Right[] };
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
  | ({ type: "capture"; status: "settled"; hold: bigint } & Moved & Answering)
  | ({ type: "void" | "expiry"; status: "done"; hold: bigint; code?: string } & Moved & Answering)
  | ({ type: "return"; status: "settled"; original: bigint; code: string; reference: string; remittance?: string } & Moved)
  | { type: "funding" | "defunding"; status: "done"; account: bigint; amount: bigint; reference: string }
  | { type: "opening"; status: "done"; account: bigint; count: bigint }
  | { type: "account_state"; status: "done"; account: bigint; state: AccountState }
  | { type: "cancellation"; status: "discarded" }
  | { type: "void_ids"; status: "done"; count: bigint }
  | { type: "admission" | "revocation"; status: "done"; gateway: number; public_key?: string; rights?: Right[]; max_paid?: bigint }
  | ({ type: "listing"; status: "done"; inbox: bigint } & Listing)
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
