// Searches, past balances and statements of a period. They need a gateway that was started with --index.

import { checkOptions } from "./options.js";
import type { Balance, Event } from "./types.js";

/** A text is a day in UTC, such as "2027-01-04", which means its start, or a time of RFC 3339. */
export type Instant = Date | string;

/** A settlement window, or what lies from `from` to just before `to`. */
export interface Period {
  window?: bigint;
  from?: Instant;
  to?: Instant;
}

/** An event must meet all that is given. */
export interface Search extends Period {
  reference?: string;
  end_to_end_id?: string;
  /** The debtor's or the creditor's account. */
  customer?: string;
  amount?: bigint;
  account?: bigint;
  signer?: number;
  /** Only returns of the payment at this position. */
  original?: bigint;
  /** Only holds and offers that have not ended. */
  open?: true;
  /** The default is 100. */
  limit?: number;
  cursor?: string;
}

export interface Found {
  /** Newest first. A hold has the `end` that ended it, and a payment its first 10 `returns`. */
  entries: (Event & { end?: Event; returns?: Event[]; more_returns?: true })[];
  /** The search covered all events up to this sequence number. */
  complete_to: bigint;
  /** With it, there may be older ones. */
  next_cursor?: string;
  /** Payments that may be the customer's, whose envelopes do not open. */
  unreadable?: number;
  /** At an upgrade. No earlier payment is found. */
  feed_began?: Date;
}

export interface PastBalance {
  account: bigint;
  balance: bigint;
  at: Date;
  /** False if the time has not come. `at` is then the present. */
  final: boolean;
}

export type StatementEntry = Event & { change: bigint; balance: bigint };

/** The opening balance plus the credits less the debits is the closing balance. */
export interface Statement {
  statement_id: string;
  account: bigint;
  member: number;
  window?: bigint;
  from: Date;
  to: Date;
  /** False if the period has not ended. `to` is then the present. */
  final: boolean;
  opening_balance: bigint;
  credits: { count: bigint; sum: bigint };
  debits: { count: bigint; sum: bigint };
  closing_balance: bigint;
  /** Oldest first, fetched as they are needed. */
  entries: AsyncGenerator<StatementEntry, void>;
}

const LINES_PER_PAGE = 1000;
const PERIOD: (keyof Period)[] = ["window", "from", "to"];

/** A part of Gateway. */
export abstract class PastReads {
  protected abstract read(path: string, fits: (body: any) => boolean): Promise<any>;

  /** The newest `limit` events that meet the search. */
  async find(search: Search = {}): Promise<Found> {
    checkOptions(search, ["reference", "end_to_end_id", "customer", "amount", "account", "signer", "original", "open", "limit", "cursor", ...PERIOD]);
    // It would find every payment, as if they were the one that was wanted.
    const lost = Object.entries(search).find(([name, value]) => value === undefined && name !== "cursor");
    if (lost) throw new TypeError(`Give ${lost[0]} a value, or leave it out.`);
    const { limit = 100 } = search;
    const entries: Found["entries"] = [];
    for (let { cursor } = search, unreadable = 0; ; ) {
      const path = `/v1/entries${queryOf({ ...search, cursor, limit: limit - entries.length })}`;
      const page: Found = await this.read(path, (body) => body?.complete_to !== undefined);
      entries.push(...page.entries);
      unreadable += page.unreadable ?? 0;
      cursor = page.next_cursor;
      if (cursor === undefined || entries.length >= limit) return { ...page, entries, ...(unreadable > 0 && { unreadable }) };
    }
  }

  /** All of your member's, by rising number, fetched as they are needed. */
  async *accounts(): AsyncGenerator<Balance, void> {
    for (let after: string | undefined; ; ) {
      const page = await this.read(`/v1/accounts${queryOf({ limit: LINES_PER_PAGE, after })}`, (body) => body?.accounts !== undefined);
      yield* page.accounts;
      after = page.next_after;
      if (after === undefined) return;
    }
  }

  async balanceAt(account: bigint, at: Instant): Promise<PastBalance> {
    if (at === undefined) throw new TypeError("Give the time.");
    return this.read(`${accountPath(account)}/balance${queryOf({ at })}`, isPastOf(account));
  }

  async periodStatement(account: bigint, period: Period): Promise<Statement> {
    const query = { ...checkedPeriod(period, PERIOD), limit: LINES_PER_PAGE };
    const read = (cursor?: string) => this.read(`${accountPath(account)}/statement${queryOf({ ...query, cursor })}`, isPastOf(account));
    const { next_cursor, ...first } = await read();
    async function* entries(): AsyncGenerator<StatementEntry, void> {
      yield* first.entries;
      for (let cursor = next_cursor; cursor !== undefined; ) {
        const page = await read(cursor);
        yield* page.entries;
        cursor = page.next_cursor;
      }
    }
    return { ...first, entries: entries() };
  }

  /** The same as a file, of up to 20,000 lines. camt.053 needs the ledger's `currency`, such as "USD". */
  async statementFile(account: bigint, format: "csv" | "camt.053", period: Period & { currency?: string }): Promise<string> {
    const query = queryOf({ ...checkedPeriod(period, [...PERIOD, "currency"]), format });
    const [start, end] = format === "csv" ? ["account,time,", /,closing_balance,.*\n$/] : ["<?xml", /<\/Document>\n$/];
    return this.read(`${accountPath(account)}/statement${query}`, (body) => typeof body === "string" && body.startsWith(start) && end.test(body.slice(-200)));
  }
}

const accountPath = (account: bigint) => `/v1/accounts/${encodeURIComponent(String(account))}`;
const isPastOf = (account: bigint) => (body: any) => body?.final !== undefined && String(body.account) === String(account);

function checkedPeriod<Given extends Period>(period: Given, known: (keyof Given & string)[]): Given {
  checkOptions(period, known);
  if (PERIOD.every((name) => period[name] === undefined)) throw new TypeError("Give a window, or from or to.");
  return period;
}

function queryOf(parameters: object): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return `?${given.map(([name, value]) => `${name}=${encodeURIComponent(value instanceof Date ? value.toISOString() : String(value))}`).join("&")}`;
}
