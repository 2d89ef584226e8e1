// A client of `keelhold gateway`, as ../openapi.yaml describes it.

/** Amounts are in minor units. */
export interface Payment {
  debit: bigint;
  credit: bigint;
  amount: bigint;
  /** Up to 16 ASCII characters, or 32 hexadecimal digits. */
  reference?: string | null;
}

interface Decided extends Payment {
  reference: string;
  id: bigint;
  position: bigint;
}

export type Outcome =
  | ({ status: "settled" } & Decided)
  | ({ status: "declined"; reason: "invalid" | "forbidden" | "insufficient_funds" } & Decided)
  /** It was held back and given up. Nothing has moved under its key, and nothing will. */
  | { status: "discarded"; id: bigint; position: bigint; detail: string }
  /** Unpaid, unless by another copy of the outbox. It waits for the gateway's owner to release or discard it; ask again after that. */
  | { status: "held"; id: Id; detail: string }
  /** No failure: it may have settled, or yet settle. Call again with the same key. */
  | { status: "unknown"; id?: Id; detail: string };

/** A number once it has a verdict. Before that it is one word with its origin, as "17-8812": store all of it. */
export type Id = bigint | string;

/** The gateway that a request is meant for. Any other refuses it, since keys and ids are each gateway's own. */
export interface Via {
  gateway: number;
}

export interface Balance {
  account: bigint;
  balance: bigint;
  /** The balance is that after exactly the journal's entries below this. */
  position: bigint;
}

export interface StatementLine extends Decided {
  gateway: number;
  time: Date;
}

/** The gateway refused a request. The message says what to change. */
export class ProblemError extends Error {
  constructor(readonly problem: { type: string; title: string; status: number; detail: string; pointer?: string }) {
    super(`${problem.title}. ${problem.detail}`);
  }
}

export interface GatewayOptions {
  token?: string;
  /** How long a call keeps retrying. The default is a minute, and Infinity is allowed. */
  patienceMs?: number;
}

interface Reply {
  status: number;
  body: any;
}

const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;
// setTimeout() takes anything longer for 1 ms.
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const LINES_PER_PAGE = 200;
const BIG_FIELDS = new Set(["id", "debit", "credit", "amount", "position", "account", "balance"]);

export class Gateway {
  private readonly url: string;

  constructor(url: string | URL = "http://127.0.0.1:8470", private readonly options: GatewayOptions = {}) {
    const base = new URL(url);
    if (!/^https?:$/.test(base.protocol) || base.search || base.hash || base.username || base.password) {
      throw new TypeError("The gateway's URL must begin with http:// or https://, and have no query, fragment or user.");
    }
    this.url = base.origin + base.pathname.replace(/\/+$/, "");
    if (options.token === "") throw new TypeError("The token is empty: give one, or leave it out.");
    if (Number.isNaN(options.patienceMs)) throw new TypeError("patienceMs must be a number of milliseconds.");
  }

  /**
   * Pays at most once for each `key`. Store the key and the gateway's number with the order before calling,
   * and after `unknown` or a crash call again with both. Throws only if this call is sure to have paid nothing,
   * which says nothing about an earlier call with the key. After any other refusal the outcome is `unknown`,
   * with the reason in `detail`: a proxy may have sent the request twice, and shown only the second answer.
   */
  async transfer(key: string, payment: Payment, via: Via): Promise<Outcome> {
    const { reply, trouble } = await this.pay("/v1/transfers", key, via, payment);
    return reply?.body ?? { status: "unknown", detail: trouble };
  }

  /** The same for up to 1,000 payments. They execute in order, and each has its own outcome. */
  async batch(key: string, payments: Payment[], via: Via): Promise<Outcome[]> {
    const { reply, trouble } = await this.pay("/v1/batches", key, via, { transfers: payments });
    return reply?.body.transfers ?? payments.map(() => ({ status: "unknown", detail: trouble }));
  }

  /** Give the id as it was told. */
  async lookUp(id: Id, via: Via): Promise<Outcome> {
    return this.read(`/v1/transfers/${encodeURIComponent(String(id))}`, gatewayHeader(via));
  }

  /** A fresh proof of the transfer's verdict, for verifyReceipt(). */
  async receipt(id: Id, via: Via): Promise<string> {
    return this.read(`/v1/transfers/${encodeURIComponent(String(id))}/receipt`, gatewayHeader(via));
  }

  balance(account: bigint): Promise<Balance> {
    return this.read(`/v1/accounts/${encodeURIComponent(String(account))}/balance`);
  }

  /** The account's settled transfers, newest first, fetched as they are needed. */
  async *statement(account: bigint): AsyncGenerator<StatementLine, void> {
    const path = `/v1/accounts/${encodeURIComponent(String(account))}/statement`;
    for (let cursor = ""; ; ) {
      const page = await this.read(`${path}?limit=${LINES_PER_PAGE}${cursor}`);
      yield* page.transfers;
      if (page.next_cursor === undefined) return;
      cursor = `&cursor=${encodeURIComponent(page.next_cursor)}`;
    }
  }

  private async read(path: string, fields: Record<string, string> = {}): Promise<any> {
    const { reply, refusal, trouble } = await this.insist(path, "GET", fields);
    if (reply) return reply.body;
    throw refusal ?? new Error(`No answer from ${this.url}: ${trouble}`);
  }

  private async pay(path: string, key: string, via: Via, body: unknown) {
    // Headers would send anything else as its text, so that every payment without a key shared "undefined".
    if (typeof key !== "string" || !/^[!-~]{1,255}$/.test(key)) {
      throw new TypeError("The idempotency key must be a string of 1 to 255 ASCII characters without spaces.");
    }
    const fields = { ...gatewayHeader(via), "Idempotency-Key": key, "Content-Type": "application/json" };
    const text = JSON.stringify(body, (_, value) => (typeof value === "bigint" ? String(value) : value));
    const result = await this.insist(path, "POST", fields, text);
    // A refusal speaks for its own attempt alone, and a proxy may have made others. Only a 422 covers those too:
    // it comes from the gateway that is named, and is about the contents, which every attempt shares.
    if (result.refusal?.problem.status === 422 && result.attempts === 1) throw result.refusal;
    return result;
  }

  /** Repeats a request until it is answered for now or refused, or patience ends. `reply` is the last 2xx. */
  private async insist(path: string, method: string, fields: Record<string, string>, body?: string) {
    const { token, patienceMs = 60_000 } = this.options;
    const url = new URL(this.url + path);
    const headers = new Headers(token === undefined ? fields : { ...fields, Authorization: `Bearer ${token}` });
    const deadline = performance.now() + patienceMs;
    const result: { attempts: number; trouble: string; reply?: Reply; refusal?: ProblemError } = {
      attempts: 0,
      trouble: "",
    };
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      ++result.attempts;
      try {
        result.reply = await exchange(url, { method, headers, body }, deadline - performance.now());
        if (result.reply.status === 200 || isHeld(result.reply.body)) return result;
      } catch (error) {
        result.trouble = String((error as Error).cause ?? error);
        if (error instanceof ProblemError && error.problem.status < 500) return { ...result, refusal: error };
      }
      if (performance.now() + pauseMs >= deadline) return result;
      await new Promise((resume) => setTimeout(resume, pauseMs * (0.5 + Math.random() / 2)));
    }
  }
}

function gatewayHeader(via: Via) {
  if (!Number.isInteger(via?.gateway) || via.gateway < 0) {
    throw new TypeError("Name the gateway that the request is for, as in { gateway: 6000 }.");
  }
  return { "Keelhold-Gateway": String(via.gateway) };
}

/** Only a person can change such an answer, so repeating the request is of no use. */
function isHeld(body: any): boolean {
  return (body.transfers ?? [body]).every((outcome: Outcome) => outcome.status !== "unknown");
}

/** Throws a ProblemError only for the gateway's own word. What a proxy says tells nothing about a payment. */
async function exchange(url: URL, request: RequestInit, timeoutMs: number): Promise<Reply> {
  const abort = new AbortController();
  const timer = setTimeout(() => abort.abort(), Math.min(Math.max(timeoutMs, 1), LONGEST_TIMER_MS));
  const [response, text] = await fetch(url, { ...request, signal: abort.signal })
    .then(async (head) => [head, await head.text()] as const)
    .finally(() => clearTimeout(timer));
  const type = response.headers.get("Content-Type")?.split(";")[0]?.trim().toLowerCase();
  if (type === "application/problem+json") {
    const problem = JSON.parse(text);
    if (String(problem.type).startsWith("urn:keelhold:")) throw new ProblemError(problem);
  }
  if (response.ok && type === "application/json") return { status: response.status, body: JSON.parse(text, revive) };
  if (response.ok && text.startsWith("keelhold-receipt")) return { status: response.status, body: text };
  throw new Error(`HTTP ${response.status}, and not from a gateway`);
}

function revive(name: string, value: any) {
  if (name === "id" && value.includes("-")) return value;
  if (BIG_FIELDS.has(name)) return BigInt(value);
  return name === "time" ? new Date(value) : value;
}
