// A client of `keelhold gateway`, as ../openapi.yaml describes it.

import { randomUUID } from "node:crypto";

import { type Fields, isAbout, isAboutPayment } from "./echoes.js";
import type { NachaExport, NachaOptions, NachaReport } from "./nacha.js";
import { checkOptions } from "./options.js";
import { PastReads } from "./past.js";
import { type Request, send } from "./send.js";
import type {
  AccountState, Answer, AnswerOutcome, Balance, BatchOutcome, CaptureOutcome, Event, EventPage, Health, Hold, HoldOutcome, Id, Listing,
  Member, OpeningOutcome, Outcome, Payment, Return, ReturnOutcome, Rights, RoutedOutcome, RoutedPayment, SettlementWindow, StatementLine,
  StateOutcome, Via, VoidOutcome,
} from "./types.js";

/** The gateway refused a request. The message says what to change. */
export class ProblemError extends Error {
  constructor(readonly problem: { type: string; title: string; status: number; detail: string; pointer?: string; final?: true }) {
    super(`${problem.title}. ${problem.detail}`);
  }
}

export interface GatewayOptions {
  token?: string;
  /** How long a call keeps retrying. The default is a minute, and Infinity is allowed. */
  patienceMs?: number;
  /** How long one attempt may take before the next is made, at the next URL if there are several. The default is 15 s. */
  attemptMs?: number;
  /** An Agent of node:https or node:http, as the URLs are, for a client certificate, a private CA or a proxy. */
  agent?: object;
}

interface Reply {
  status: number;
  body: any;
}

interface Attempts {
  attempts: number;
  trouble: string;
  reply?: Reply;
  refusal?: ProblemError;
}

const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;
// setTimeout() takes anything longer for 1 ms.
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const LINES_PER_PAGE = 200;
// Longer than a gateway's default timeout, so that only one that hangs is given up.
const ATTEMPT_MS = 15_000;
// How much longer than other requests a NACHA file may take.
const NACHA_BYTES_PER_SECOND = 1_000_000;
const NACHA_EXPORT_SECONDS = 120;
const FOLLOW_WAIT_SECONDS = 20;
// After a poll has failed, a follower's wait is halved. It then takes 70 polls to double again.
const FOLLOW_WAIT_GROWTH = 1.01;
const BIG_FIELDS = new Set([
  "id", "debit", "credit", "amount", "position", "account", "balance", "reserved", "available", "sequence", "timeout", "hold",
  "original", "false_original", "count", "net_debit_cap", "max_accounts", "max_holds", "max_returns", "window", "sum", "net",
  "funded", "defunded", "debt", "wait", "payment", "end_position", "inbox", "max_paid", "paid_in_window",
  "complete_to", "opening_balance", "closing_balance", "change",
]);
const TIME_FIELDS = new Set(["time", "expires_at", "at", "from", "to", "feed_began"]);
const FINAL_TYPES = new Set(["urn:keelhold:problem:bad-field", "urn:keelhold:problem:idempotency-key-reused"]);
const VERDICTS = new Set(["settled", "pending", "done", "declined", "discarded", "rejected", "expired"]);

/** Whether a body answers the request. A proxy's own page may have any code and type, and a `status` too. */
type Fits = (body: any) => boolean;

const has = (field: string): Fits => (body) => body?.[field] !== undefined;
const echoes = (field: string, value: unknown): Fits => (body) => String(body?.[field]) === String(value);
const both = (one: Fits, other: Fits): Fits => (body) => one(body) && other(body);
const isReceipt: Fits = (body) => typeof body === "string" && body.startsWith("keelhold-receipt");
const isOutcome: Fits = (body) => has("id")(body) && (body.status === "unknown" || (VERDICTS.has(body.status) && has("position")(body)));
const isCancellation: Fits = (body) => isOutcome(body) && ["unknown", "discarded"].includes(body.status);

/** The fields are copied as they are sent, since the caller may change its object while the call waits. */
function isOutcomeOf(fields: object, matches = isAbout): Fits {
  const sent: Fields = JSON.parse(JSON.stringify(fields, toWire));
  return (body) => isOutcome(body) && matches(body, sent);
}

export class Gateway extends PastReads {
  private readonly urls: string[];
  private current = 0;

  /** With several URLs, all of one member's gateways, a request that fails at one goes on at the next. */
  constructor(url: string | URL | (string | URL)[] = "http://127.0.0.1:8470", private readonly options: GatewayOptions = {}) {
    super();
    checkOptions(options, ["token", "patienceMs", "attemptMs", "agent"]);
    this.urls = [url].flat().map(baseOf);
    if (this.urls.length === 0) throw new TypeError("Give the URL of at least one gateway.");
    if (!((options.attemptMs ?? ATTEMPT_MS) > 0)) throw new TypeError("attemptMs must be a positive number of milliseconds.");
    if (options.token === "") throw new TypeError("The token is empty: give one, or leave it out.");
    if (!/^[ -~]*$/.test(options.token?.trim() ?? "")) throw new TypeError("The token has a line's end, or is not ASCII: give only its word.");
    if (Number.isNaN(options.patienceMs)) throw new TypeError("patienceMs must be a number of milliseconds.");
    if (options.agent !== undefined && !("addRequest" in Object(options.agent))) {
      throw new TypeError("agent must be an Agent of node:https or node:http, as in new https.Agent({ ca }).");
    }
  }

  /**
   * Pays at most once for each `key`. Make it with newKey(), and store it with the order before calling.
   * After `unknown` or a crash, call again with it. Throws only if this call is sure to have paid nothing,
   * which says nothing about an earlier call with the key. After any other refusal the outcome is `unknown`,
   * with the reason in `detail`: a proxy may have sent the request twice, and shown only the second answer.
   */
  transfer(key: string, payment: Payment, via?: Via): Promise<Outcome> {
    return this.call("/v1/transfers", key, via, payment);
  }

  /** Pays another member's customer. An offer's call returns once it is `settled`, `rejected` or `expired`. */
  async pay(key: string, payment: RoutedPayment, via?: Via): Promise<RoutedOutcome> {
    const fits = isOutcomeOf({ ...payment }, isAboutPayment);
    const result = await this.post("/v1/payments", key, via, payment, fits, Number(payment?.wait) || 0);
    return outcomeOf(result, result.reply?.body);
  }

  /** Pays a NACHA file once, however often it is sent. After `unknown`, send it again. */
  async payNacha(file: Uint8Array | string, options: NachaOptions & Via = {}): Promise<NachaReport | { status: "unknown"; detail: string }> {
    checkOptions(options, ["debit", "rest", "dryRun", "earlier", "gateway"]);
    if (typeof file !== "string" && !(file instanceof Uint8Array)) throw new TypeError("Give the file's bytes, or its text.");
    const query = new URLSearchParams({ rest: String(options.rest ?? false), dry_run: String(options.dryRun ?? false) });
    if (options.debit !== undefined) query.set("debit", String(options.debit));
    if (options.earlier !== undefined) query.set("earlier", options.earlier);
    const fields = { ...gatewayHeader("gateway" in options ? { gateway: options.gateway } : {}), "Content-Type": "application/x-nacha" };
    const lasts = file.length / NACHA_BYTES_PER_SECOND;
    const result = await this.insist(`/v1/nacha?${query}`, has("declined_entries"), "POST", fields, file, 0, lasts);
    throwIfNoCopyCanExecute(result);
    return outcomeOf(result, result.reply?.body);
  }

  /** The payments and returns that came in a closed window. */
  async exportNacha(window: bigint): Promise<NachaExport> {
    const [path, fits] = [`/v1/windows/${encodeURIComponent(String(window))}/nacha`, both(has("file"), echoes("window", window))];
    return this.answerOf(await this.insist(path, fits, "GET", {}, undefined, 0, NACHA_EXPORT_SECONDS));
  }

  /** Ends up to 1,000 offers to your member. Credit a customer only once its acceptance is `settled`. */
  async answer(key: string, answers: Answer[], via?: Via): Promise<AnswerOutcome[]> {
    const each = answers.map((one: Fields) => isOutcomeOf({ hold: one.payment, credit: one.credit, code: one.reject }));
    const fits: Fits = (body) => body?.answers?.length === each.length && each.every((isItsOutcome, index) => isItsOutcome(body.answers[index]));
    const result = await this.post("/v1/answers", key, via, { answers }, fits);
    return each.map((_, index) => outcomeOf(result, result.reply?.body.answers[index]));
  }

  /** Reserves the money until it is captured or voided, or expires. Every call with a key follows the rules of transfer(). */
  hold(key: string, hold: Omit<Hold, "pending">, via?: Via): Promise<HoldOutcome> {
    return this.call("/v1/transfers", key, via, { ...hold, pending: true });
  }

  /** Pays all or part of the hold at that position, and frees the rest. Either party may, once. */
  capture(key: string, hold: bigint, part: { amount?: bigint } = {}, via?: Via): Promise<CaptureOutcome> {
    return this.call(`${entryPath(hold)}/capture`, key, via, part, { hold });
  }

  /** Frees the hold at that position. Only the payee may. */
  voidHold(key: string, hold: bigint, via?: Via): Promise<VoidOutcome> {
    return this.call(`${entryPath(hold)}/void`, key, via, {}, { hold });
  }

  /** Pays back all or part of the transfer or capture that you received at that position. */
  returnPayment(key: string, original: bigint, back: Return, via?: Via): Promise<ReturnOutcome> {
    return this.call(`${entryPath(original)}/returns`, key, via, back, { original });
  }

  /** One by default, and up to 1,000. */
  openAccounts(key: string, opening: { count?: bigint; reference?: string } = {}, via?: Via): Promise<OpeningOutcome> {
    return this.call("/v1/accounts", key, via, opening, { count: opening?.count ?? 1n });
  }

  setAccountState(key: string, account: bigint, state: AccountState, via?: Via): Promise<StateOutcome> {
    return this.call(`/v1/accounts/${encodeURIComponent(String(account))}/state`, key, via, { state }, { account });
  }

  /** Up to 1,000 payments or holds. They execute in order, and each has its own outcome, unless they are `atomic`. */
  async batch<Sent extends Payment | Hold>(key: string, payments: Sent[], options: Via & { atomic?: boolean } = {}): Promise<BatchOutcome<Sent>[]> {
    checkOptions(options, ["gateway", "atomic"]);
    const via = "gateway" in options ? { gateway: options.gateway } : {};
    const { length } = payments;
    const each = payments.map((payment) => isOutcomeOf({ ...payment }));
    const fits: Fits = (body) => body?.transfers?.length === length && each.every((isItsOutcome, index) => isItsOutcome(body.transfers[index]));
    const result = await this.post("/v1/batches", key, via, { transfers: payments, atomic: options.atomic }, fits);
    return Array.from({ length }, (_, index) => outcomeOf(result, result.reply?.body.transfers[index]));
  }

  /**
   * Gives up a payment whose outcome is unknown. After `discarded`, nothing will ever move under the key.
   * After `already_decided`, repeat the original call to learn its verdict.
   */
  async cancel(key: string, via?: Via): Promise<Extract<Outcome, { detail: string }> | { status: "already_decided" }> {
    const result = await this.post("/v1/cancellations", key, via, {}, isCancellation);
    if (result.refusal?.problem.type === "urn:keelhold:problem:already-decided") return { status: "already_decided" };
    return outcomeOf(result, result.reply?.body);
  }

  /** Give the id as it was told. */
  async lookUp(id: Id, via?: Via): Promise<Outcome> {
    return this.read(`/v1/transfers/${encodeURIComponent(String(id))}`, isOutcome, gatewayHeader(via));
  }

  /** A fresh proof of the transfer's verdict, for verifyReceipt(). It shows your book and id. */
  async receipt(id: Id, via?: Via): Promise<string> {
    return this.read(`/v1/transfers/${encodeURIComponent(String(id))}/receipt`, isReceipt, gatewayHeader(via));
  }

  /** The event at that position, if it names your member. */
  entry(position: bigint): Promise<Event> {
    return this.read(entryPath(position), both(has("sequence"), echoes("position", position)));
  }

  /** A fresh proof of that event, for either party. It shows nobody's ids, so it is safe to hand on. */
  entryReceipt(position: bigint): Promise<string> {
    return this.read(`${entryPath(position)}/receipt`, isReceipt);
  }

  /** One page of your member's feed, oldest first. With `wait`, it waits up to that many seconds for an event. */
  async events(options: { after?: string | bigint; limit?: number; wait?: number } = {}): Promise<EventPage> {
    checkOptions(options, ["after", "limit", "wait"]);
    const { after = "0", limit = 100, wait = 0 } = options;
    return this.read(eventsPath(after, limit), has("next_after"), {}, wait);
  }

  /**
   * Every page of the feed after that cursor, without end. Store a page's `next_after` in the transaction that posts its
   * events, and start from it again after a crash or an error.
   */
  async *follow(after: string | bigint = "0"): AsyncGenerator<EventPage, never> {
    for (let wait = FOLLOW_WAIT_SECONDS; ; ) {
      const result = await this.insist(eventsPath(after, 1000), has("next_after"), "GET", {}, undefined, Math.floor(wait));
      const page: EventPage = this.answerOf(result);
      wait = result.attempts > 1 ? Math.max(wait / 2, 1) : Math.min(wait * FOLLOW_WAIT_GROWTH, FOLLOW_WAIT_SECONDS);
      if (page.events.length > 0) yield page;
      after = page.next_after;
    }
  }

  balance(account: bigint): Promise<Balance> {
    return this.read(`/v1/accounts/${encodeURIComponent(String(account))}/balance`, both(has("balance"), echoes("account", account)));
  }

  /** The account's settled transfers, newest first, fetched as they are needed. */
  async *statement(account: bigint): AsyncGenerator<StatementLine, void> {
    const path = `/v1/accounts/${encodeURIComponent(String(account))}/statement`;
    for (let cursor = ""; ; ) {
      const page = await this.read(`${path}?limit=${LINES_PER_PAGE}${cursor}`, has("transfers"));
      yield* page.transfers;
      if (page.next_cursor === undefined) return;
      cursor = `&cursor=${encodeURIComponent(page.next_cursor)}`;
    }
  }

  member(): Promise<Member> {
    return this.read("/v1/member", has("debt"));
  }

  /** Those that can be paid by routing number. */
  async members(): Promise<Listing[]> {
    return (await this.read("/v1/members", has("members"))).members;
  }

  rights(): Promise<Rights> {
    return this.read("/v1/rights", has("rights"));
  }

  window(number: bigint): Promise<SettlementWindow> {
    return this.read(`/v1/windows/${encodeURIComponent(String(number))}`, both(has("net"), echoes("window", number)));
  }

  /** Returns once one of the gateways can pay. */
  health(): Promise<Health> {
    return this.read("/v1/health", has("unsettled"));
  }

  private async call(path: string, key: string, via: Via | undefined, body: object, implied: Fields = {}): Promise<any> {
    const result = await this.post(path, key, via, body, isOutcomeOf({ ...body, ...implied }));
    return outcomeOf(result, result.reply?.body);
  }

  protected override async read(path: string, fits: Fits, fields: Record<string, string> = {}, wait = 0): Promise<any> {
    return this.answerOf(await this.insist(path, fits, "GET", fields, undefined, wait));
  }

  private answerOf({ reply, refusal, trouble }: Attempts): any {
    if (reply) return reply.body;
    throw refusal ?? new Error(`No answer from ${this.urls.join(" or ")}: ${trouble}`);
  }

  private async post(path: string, key: string, via: Via | undefined, body: unknown, fits: Fits, lasts = 0) {
    // Headers would send anything else as its text, so that every payment without a key shared "undefined".
    if (typeof key !== "string" || !/^[!-~]{1,255}$/.test(key)) {
      throw new TypeError("The idempotency key must be a string of 1 to 255 ASCII characters without spaces.");
    }
    const fields = { ...gatewayHeader(via), "Idempotency-Key": key, "Content-Type": "application/json" };
    const text = JSON.stringify(body, toWire);
    const result = await this.insist(path, fits, "POST", fields, text, 0, lasts);
    throwIfNoCopyCanExecute(result);
    return result;
  }

  /**
   * Repeats a request until it is answered for now or refused, or patience ends. `reply` is the last 2xx.
   * Only the first attempt asks the gateway to `wait` that many seconds, since a proxy may have cut it off for that.
   * A body that makes the gateway wait says in `lasts` for how many.
   */
  private async insist(
    path: string, fits: Fits, method: string, fields: Record<string, string>, body?: string | Uint8Array, wait = 0, lasts = 0,
  ): Promise<Attempts> {
    const { token, patienceMs = 60_000, attemptMs = ATTEMPT_MS, agent } = this.options;
    const headers = token === undefined ? fields : { ...fields, Authorization: `Bearer ${token.trim()}` };
    const deadline = performance.now() + patienceMs + 1000 * (wait + lasts);
    const result: Attempts = { attempts: 0, trouble: "" };
    for (let pauseMs = FIRST_PAUSE_MS, turn = this.current; ; this.current = turn = (turn + 1) % this.urls.length) {
      ++result.attempts;
      const timeoutMs = Math.min(deadline - performance.now(), attemptMs + 1000 * (wait + lasts));
      const url = new URL(this.urls[turn] + path + (wait === 0 ? "" : `&wait=${wait}`));
      wait = 0;
      try {
        result.reply = await exchange(url, { method, headers, body, agent }, timeoutMs, fits);
        if (result.reply.status === 200) return result;
      } catch (error) {
        result.trouble = String((error as Error).cause ?? error);
        if (error instanceof ProblemError && error.problem.status < 500) return { ...result, refusal: error };
      }
      if (performance.now() + pauseMs >= deadline) return result;
      if (result.attempts % this.urls.length !== 0) continue;
      await new Promise((resume) => setTimeout(resume, pauseMs * (0.5 + Math.random() / 2)));
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }
  }
}

/** A refusal speaks for its own attempt, and a proxy may have made others. It covers those only if no state of the ledger lifts it. */
function throwIfNoCopyCanExecute({ refusal, attempts }: Attempts): void {
  if (refusal && attempts === 1 && (FINAL_TYPES.has(refusal.problem.type) || refusal.problem.final === true)) throw refusal;
}

/** `told` is from the last 2xx. A later refusal keeps its id, and says what to change. */
function outcomeOf({ refusal, trouble }: Attempts, told: any): any {
  const preface = refusal ? "It may have executed, or yet execute: keep its key. One attempt was refused: " : "";
  return told && !refusal ? told : { ...told, status: "unknown", detail: preface + trouble };
}

/** JSON has only null for NaN and Infinity, and a gateway takes that for a field that is absent. */
function toWire(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`${name} must be a whole number, not ${value}.`);
  return typeof value === "bigint" ? String(value) : value;
}

function eventsPath(after: string | bigint, limit: number): string {
  return `/v1/events?after=${encodeURIComponent(String(after))}&limit=${limit}`;
}

function entryPath(position: bigint): string {
  return `/v1/entries/${encodeURIComponent(String(position))}`;
}

function baseOf(url: string | URL): string {
  const base = new URL(url);
  if (!/^https?:$/.test(base.protocol) || base.search || base.hash || base.username || base.password) {
    throw new TypeError("The gateway's URL must begin with http:// or https://, and have no query, fragment or user.");
  }
  return base.origin + base.pathname.replace(/\/+$/, "");
}

/** `{ gateway: undefined }` is refused: an order that has lost its number must not be paid again in the default book. */
function gatewayHeader(via: Via = {}): Record<string, string> {
  checkOptions(via, ["gateway"]);
  if (!("gateway" in via)) return {};
  if (via.gateway === undefined || !Number.isInteger(via.gateway) || via.gateway < 0) {
    throw new TypeError("Name the book by a gateway's number, as in { gateway: 6000 }, or leave it out.");
  }
  return { "Keelhold-Gateway": String(via.gateway) };
}

/** Throws a ProblemError only for the gateway's own word. What a proxy says tells nothing about a payment. */
async function exchange(url: URL, request: Request, timeoutMs: number, fits: Fits): Promise<Reply> {
  const tag = randomUUID();
  const abort = new AbortController();
  const timer = setTimeout(() => abort.abort(), Math.min(Math.max(timeoutMs, 1), LONGEST_TIMER_MS));
  const tagged = { ...request, headers: { ...request.headers, "Request-Tag": tag } };
  const { status, headers, text } = await send(url, tagged, abort.signal).finally(() => clearTimeout(timer));
  // A gateway of release 0.3.2 echoes none. Then only `fits` can tell.
  if ((headers["request-tag"] ?? tag) !== tag) throw new Error("the answer is to another request");
  const type = headers["content-type"]?.split(";")[0]?.trim().toLowerCase();
  if (type === "application/problem+json") {
    const problem = JSON.parse(text);
    if (String(problem.type).startsWith("urn:keelhold:")) throw new ProblemError(problem);
  }
  if (status >= 200 && status < 300) {
    const body = type === "application/json" ? JSON.parse(text, revive) : text;
    if (fits(body)) return { status, body };
  }
  throw new Error(`HTTP ${status}, and no gateway's answer to this request`);
}

function revive(this: Fields, name: string, value: any) {
  // A customer's account is a text, with its leading zeros. The ledger's own always stands beside a position, or `final`.
  if (name === "account" && !("position" in this || "final" in this)) return value;
  if (value === null || (name === "id" && value.includes("-"))) return value;
  if (BIG_FIELDS.has(name)) return BigInt(value);
  return TIME_FIELDS.has(name) ? new Date(value) : value;
}
