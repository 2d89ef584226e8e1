// What a gateway says of NACHA files. docs/developer/nacha.md is the guide.

export interface NachaTotal {
  count: bigint;
  sum: bigint;
}

export interface NachaOptions {
  /** The paying account. Only a file of returns needs none. */
  debit?: bigint;
  /** You undertake to hand `rest_file` to your ACH operator. */
  rest?: boolean;
  dryRun?: boolean;
  /** You vouch that no run before the last recovery gave a rest or a returns file. */
  earlier?: "none";
}

/** Each entry is in one of the six totals. Every run gets the same two files, so hand each on once. */
export interface NachaReport extends Record<"paid" | "already_paid" | "declined" | "rest" | "offset" | "unpaid", NachaTotal> {
  status?: undefined;
  name: string;
  gateway: number;
  /** The first 1,000. */
  declined_entries: { line: number; trace: string; amount: bigint; reason: string; position: bigint }[];
  rest_file?: string;
  returns_file?: string;
}

export interface NachaExport {
  window: bigint;
  entries: NachaTotal;
  /** Money that has come, and that NACHA cannot tell of. Post it from the feed, or return it. */
  left_out: { position: bigint; amount: bigint; detail: string }[];
  file: string;
}
