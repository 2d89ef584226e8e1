// Verifies a receipt offline. It shares no code with the C++ verifier, and ../receipt-vectors.json keeps the two
// in step.

import { verify } from "node:crypto";

import { readOldEntry, readView } from "./entry.js";
import type { Entry } from "./entry.js";
import { checkOptions } from "./options.js";
import { decode, fromHex, Malformed, readGenesis, readReceipt, readWardens, sha256, toDate, toHex } from "./wire.js";
import type { Endorsement, Genesis, Receipt, Wardens } from "./wire.js";

const ADVICE = {
  malformed: "This is not a receipt, or not a whole one.",
  other_cluster: "This receipt is not from the cluster of that genesis file.",
  not_in_journal: "This receipt is false: its entry is not in the journal that it shows.",
  not_attested: "Too few seats have signed this receipt, or the warden of one has been replaced.",
  expired: "This receipt had expired, and a retired key may have been stolen: fetch it again.",
  premature: "This receipt cannot have existed yet at that time: check the clock.",
};

export type Flaw = keyof typeof ADVICE;

export class ReceiptError extends Error {
  constructor(readonly flaw: Flaw) {
    super(ADVICE[flaw]);
  }
}

export interface Proof {
  entry: Entry;
  position: bigint;
  /** The genesis file says that this entry was made up for a trial. No gateway signed it. */
  invented: boolean;
  /** The journal that the seats attest. */
  journalSize: bigint;
  journalRoot: string;
  seats: number[];
  /** It convinces only those who had it before this time. */
  expires: Date;
}

const CLOCK_SKEW_US = 2_000_000n;
const INCARNATIONS_PER_TERM = 1_000_000_000n;
const MOST_WARDEN_LIST_BYTES = 768;
const ED25519_KEY_PREFIX = fromHex("302a300506032b6570032100");
const FIELD_PRIME = 2n ** 255n - 19n;
const Y_OF_ORDER_8 = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
const YS_OF_SMALL_ORDER = [0n, 1n, FIELD_PRIME - 1n, Y_OF_ORDER_8, FIELD_PRIME - Y_OF_ORDER_8];

/**
 * Says what the journal holds, or throws a ReceiptError. The caller must still see whether `entry` is the payment
 * that it expects, whether it settled, and that it has not counted that `position` before.
 *
 * `heldSince` is when you yourself got this text, and now by default. Never take it from the bearer: a thief keeps
 * stolen keys, and can date a forgery as it likes. `wardenList` is the operators' file `warden-list`, if they
 * have published one.
 */
export function verifyReceipt(
  genesisFile: Uint8Array,
  text: string,
  options: { heldSince?: Date; wardenList?: Uint8Array } = {},
): Proof {
  checkOptions(options, ["heldSince", "wardenList"]);
  const { genesis, known } = readTrusted(genesisFile, options.wardenList);
  const receipt = parse(text);
  const { header, endorsements } = receipt;
  if (toHex(receipt.cluster) !== toHex(genesis.digest)) throw new ReceiptError("other_cluster");
  if (!isInJournal(receipt)) throw new ReceiptError("not_in_journal");
  if (!isAttested(genesis, known, receipt)) throw new ReceiptError("not_attested");

  const at = BigInt((options.heldSince ?? new Date()).getTime()) * 1000n;
  const ends = endorsements.map(({ lease }) => lease.expires);
  if (ends.some((end) => end <= at)) throw new ReceiptError("expired");
  for (const { lease } of endorsements) {
    const isTooLong = lease.expires > lease.starts + genesis.maxLease;
    if (isTooLong || lease.starts > at + 2n * CLOCK_SKEW_US) throw new ReceiptError("premature");
  }
  const leap = genesis.descent?.renumbering?.leaps.filter(({ index }) => index <= receipt.position).pop();
  return {
    entry: receipt.leaf.entry,
    position: receipt.position + (leap ? leap.position - leap.index : 0n),
    invented: receipt.position < (genesis.invented?.segments ?? 0n) << BigInt(genesis.segmentBits),
    journalSize: header.journalSize,
    journalRoot: toHex(header.journalRoot),
    seats: endorsements.map(({ lease }) => lease.seat),
    expires: toDate(ends.reduce((first, end) => (end < first ? end : first))),
  };
}

function readTrusted(genesisFile: Uint8Array, wardenList?: Uint8Array) {
  try {
    const genesis = decode(genesisFile, readGenesis);
    const known = wardenList ? [decode(wardenList, readWardens)] : [];
    if (known.every((wardens) => isAuthentic(genesis, wardens))) return { genesis, known };
  } catch (error) {
    if (!(error instanceof Malformed)) throw error;
  }
  throw new Error("That is not a genesis file, or not a warden list that its operators have signed.");
}

function parse(text: string): Receipt {
  try {
    // Mail may wrap and indent it, and an editor may add a byte order mark.
    const joined = text.replace(/^\uFEFF|[ \t\r\n]/g, "");
    const [, format, hex] = /^keelhold-receipt-([12]):([0-9a-fA-F]*)$/.exec(joined) ?? [];
    if (hex) return decode(fromHex(hex), (r) => readReceipt(r, format === "1" ? readOldEntry : readView));
  } catch (error) {
    if (!(error instanceof Malformed)) throw error;
  }
  throw new ReceiptError("malformed");
}

/** RFC 9162, section 2.1.3.2. */
function isInJournal({ position, leaf, path, header }: Receipt): boolean {
  if (position >= header.journalSize || !leaf.digest) return false;
  let [index, last, node] = [position, header.journalSize - 1n, leaf.digest];
  for (const sibling of path) {
    if (last === 0n) return false;
    if (index % 2n === 1n || index === last) {
      node = sha256("\x01", sibling, node);
      while (index % 2n === 0n && index !== 0n) [index, last] = [index / 2n, last / 2n];
    } else {
      node = sha256("\x01", node, sibling);
    }
    [index, last] = [index / 2n, last / 2n];
  }
  return last === 0n && toHex(node) === toHex(header.journalRoot);
}

function isAttested(genesis: Genesis, known: Wardens[], { header, endorsements }: Receipt): boolean {
  const seats = new Set(endorsements.map(({ lease }) => lease.seat));
  if (seats.size <= genesis.faults || seats.size !== endorsements.length) return false;
  if (!endorsements.every((endorsement) => isGenuine(genesis, endorsement, header.digest))) return false;
  // Any of the leases may bring the news that another's warden has been replaced.
  const appointments = [...known, ...endorsements.map(({ lease }) => lease.wardens)].flatMap((one) => one.appointments);
  // Of two keys for one term, neither counts.
  const inForce = appointments.filter((one) =>
    appointments.every(({ seat, term, key }) => seat !== one.seat || term < one.term || (term === one.term && toHex(key) === toHex(one.key))),
  );
  return endorsements.every(({ lease }) => {
    const own = lease.wardens.appointments.find(({ seat }) => seat === lease.seat)?.term ?? 0;
    const rivals = appointments.filter(({ seat, term }) => seat === lease.seat && term >= own);
    const keys = new Set(rivals.map(({ key }) => toHex(key)));
    // Nor does one key for two seats.
    const isShared = inForce.some(({ seat, key }) => seat !== lease.seat && keys.has(toHex(key)));
    return rivals.every(({ term }) => term <= own) && keys.size <= 1 && !isShared;
  });
}

function isGenuine(genesis: Genesis, { lease, wardenSignature, signature }: Endorsement, subject: Uint8Array): boolean {
  const charter = genesis.seats[lease.seat];
  if (lease.role !== "replica" || lease.slot !== 0) return false;
  if (charter === undefined || !isAuthentic(genesis, lease.wardens)) return false;
  const warden = lease.wardens.appointments.find(({ seat }) => seat === lease.seat) ?? { term: 0, key: charter.warden };
  return (
    lease.incarnation / INCARNATIONS_PER_TERM <= BigInt(warden.term) &&
    isSigned(genesis, warden.key, lease.digest, wardenSignature) &&
    isSigned(genesis, lease.key, subject, signature)
  );
}

function isAuthentic(genesis: Genesis, { appointments, signatures, digest, byteLength }: Wardens): boolean {
  if (appointments.length === 0) return signatures.length === 0;
  // No key is named twice, except that of nobody, which is all zeros.
  const keys = [...genesis.seats.map(({ warden }) => toHex(warden)), ...appointments.map(({ key }) => toHex(key))];
  const isNew = (key: string) => keys.indexOf(key) === keys.lastIndexOf(key) || /^0+$/.test(key);
  return (
    appointments.every(({ key }) => isNew(toHex(key))) &&
    byteLength <= MOST_WARDEN_LIST_BYTES &&
    isIncreasing(appointments.map(({ seat }) => seat)) &&
    appointments.every(({ seat, term }) => seat < genesis.seats.length && term > 0) &&
    signatures.length >= genesis.operatorThreshold &&
    isIncreasing(signatures.map(({ operator }) => operator)) &&
    signatures.every(({ operator, signature }) => isSigned(genesis, genesis.operators[operator], digest, signature))
  );
}

function isIncreasing(numbers: number[]): boolean {
  return numbers.every((number, index) => number > (numbers[index - 1] ?? -1));
}

function isSigned(genesis: Genesis, key: Uint8Array | undefined, subject: Uint8Array, signature: Uint8Array): boolean {
  if (key === undefined || hasSmallOrder(key)) return false;
  const publicKey = { key: Uint8Array.of(...ED25519_KEY_PREFIX, ...key), format: "der", type: "spki" } as const;
  return verify(null, Uint8Array.of(...genesis.digest, ...subject), publicKey, signature);
}

/** Anybody can sign for such a key, and OpenSSL accepts that. One is all zeros, which in a warden list means nobody. */
function hasSmallOrder(key: Uint8Array): boolean {
  const y = BigInt.asUintN(255, key.reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n));
  return YS_OF_SMALL_ORDER.includes(y % FIELD_PRIME);
}
