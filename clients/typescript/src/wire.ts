// Reads the canonical encoding, as docs/developer/wire-protocol.md gives it. It keeps only the fields that a
// verifier needs, and hashes a value's bytes as they came.

import { createHash } from "node:crypto";

import type { Leaf } from "./entry.js";

export class Malformed extends Error {}

export function sha256(...parts: (Uint8Array | string)[]): Uint8Array {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

export function toHex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function fromHex(text: string): Uint8Array {
  if (text.length % 2 !== 0 || /[^0-9a-f]/i.test(text)) throw new Malformed();
  return Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

export class Reader {
  offset = 0;

  constructor(private readonly input: Uint8Array) {}

  bytes(count: number): Uint8Array {
    if (count > this.input.length - this.offset) throw new Malformed();
    return this.input.subarray(this.offset, (this.offset += count));
  }

  /** Takes that byte, if it is next. */
  skip(byte: number): boolean {
    return this.input[this.offset] === byte && this.u8() === byte;
  }

  private unsigned(width: number): bigint {
    return this.bytes(width).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
  }

  u8 = () => Number(this.unsigned(1));
  u16 = () => Number(this.unsigned(2));
  u32 = () => Number(this.unsigned(4));
  u64 = () => this.unsigned(8);
  microseconds = () => BigInt.asIntN(64, this.u64());
  digest = () => this.bytes(32);
  key = () => this.bytes(32);
  signature = () => this.bytes(64);
  /** Skips an IPv4 or IPv6 address, and returns the port. */
  address = () => {
    if (this.u32() === 0xffffffff) this.bytes(16);
    return this.u16();
  };

  oneOf<T>(values: readonly T[]): T {
    const value = values[this.u8()];
    if (value === undefined) throw new Malformed();
    return value;
  }

  list<T>(read: () => T): T[] {
    const values = [];
    for (let left = this.u32(); left > 0; --left) values.push(read());
    return values;
  }

  optional<T>(read: () => T): T | undefined {
    return this.oneOf([false, true]) ? read() : undefined;
  }

  /** The value, with the digest of its encoding under `domain`. */
  hashed<T>(domain: string, read: () => T): T & { digest: Uint8Array } {
    const start = this.offset;
    const value = read();
    return { ...value, digest: sha256(domain, "\0", this.input.subarray(start, this.offset)) };
  }
}

export function decode<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(bytes);
  const value = read(reader);
  if (reader.offset !== bytes.length) throw new Malformed();
  return value;
}

function readSeatCharter(r: Reader) {
  return {
    warden: r.key(),
    replicaHosts: r.list(() => [r.address(), r.address()]),
    vaultHosts: r.list(r.address),
    doorHosts: r.list(() => [r.address(), r.address()]),
    agents: r.list(r.key),
  };
}

const FAULTS_TAG = 0xff;

/** There are 3f + 2k + 1 seats, and f is stated unless k is 0. */
function readSeats(r: Reader) {
  const stated = r.skip(FAULTS_TAG) ? r.u8() : undefined;
  const seats = r.list(() => readSeatCharter(r));
  const faults = stated ?? Math.floor((seats.length - 1) / 3);
  const extra = seats.length - 3 * faults - 1;
  if (faults < 1 || extra < 0 || extra % 2 !== 0 || (extra === 0) !== (stated === undefined)) throw new Malformed();
  return { faults, seats };
}

const RENUMBERING_TAG = 2;
const VERSION_TAG = 0xfe;

function readRenumbering(r: Reader) {
  return {
    leaps: r.list(() => ({ index: r.u64(), position: r.u64() })),
    date: r.microseconds(),
    journalRoot: r.digest(),
    ledger: r.digest(),
  };
}

function readDescent(r: Reader) {
  return {
    origin: r.digest(),
    parent: r.digest(),
    ledger: r.digest(),
    time: r.microseconds(),
    journalSize: r.u64(),
    journalRoot: r.digest(),
    provedSize: r.u64(),
    survivors: r.list(r.u16),
    trusted: r.optional(r.u16),
    accepted: r.list(r.u16),
    flaws: r.list(() => ({ seat: r.u16(), kind: r.u8() })),
    renumbering: r.skip(RENUMBERING_TAG) ? readRenumbering(r) : undefined,
  };
}

export function readGenesis(r: Reader) {
  return r.hashed("keelhold/genesis/1", () => ({
    salt: r.digest(),
    ...readSeats(r),
    operators: r.list(r.key),
    operatorThreshold: r.u16(),
    opening: { accounts: r.u64(), gateways: r.u32(), institutions: r.u32(), balance: r.u64() },
    maxLease: r.microseconds(),
    minHandoverGap: r.microseconds(),
    segmentBits: r.u8(),
    checkpointBlocks: r.u64(),
    checkpointOperations: r.u64(),
    gatewayKeys: r.digest(),
    clerk: r.key(),
    descent: r.optional(() => readDescent(r)),
    invented: r.optional(() => ({ seed: r.u64(), segments: r.u64(), ends: r.microseconds() })),
    openingVersion: r.skip(VERSION_TAG) ? r.u16() : 2,
  }));
}

export function readWardens(r: Reader) {
  const start = r.offset;
  const list = r.hashed("keelhold/warden-list", () => ({
    appointments: r.list(() => ({ seat: r.u16(), term: r.u32(), key: r.key() })),
  }));
  const signatures = r.list(() => ({ operator: r.u16(), signature: r.signature() }));
  return { ...list, signatures, byteLength: r.offset - start };
}

function readEndorsement(r: Reader) {
  const lease = r.hashed("keelhold/lease", () => ({
    seat: r.u16(),
    role: r.oneOf(["replica", "vault", "door"] as const),
    slot: r.u8(),
    incarnation: r.u64(),
    number: r.u64(),
    key: r.key(),
    image: r.digest(),
    addresses: [r.address(), r.address()],
    starts: r.microseconds(),
    expires: r.microseconds(),
    wardens: readWardens(r),
  }));
  return { lease, wardenSignature: r.signature(), signature: r.signature() };
}

function readHeader(r: Reader) {
  return r.hashed("keelhold/block-header", () => ({
    height: r.u64(),
    parent: r.digest(),
    block: r.digest(),
    era: r.u64(),
    time: r.microseconds(),
    resultCount: r.u32(),
    resultsRoot: r.digest(),
    journalSize: r.u64(),
    journalRoot: r.digest(),
    epoch: r.u64(),
    roster: r.list(r.u64),
  }));
}

export function toDate(microseconds: bigint): Date {
  return new Date(Number(microseconds / 1000n));
}

export function readReceipt(r: Reader, readLeaf: (r: Reader) => Leaf) {
  return {
    cluster: r.digest(),
    position: r.u64(),
    leaf: readLeaf(r),
    path: r.list(r.digest),
    header: readHeader(r),
    endorsements: r.list(() => readEndorsement(r)),
  };
}

export type Genesis = ReturnType<typeof readGenesis>;
export type Wardens = ReturnType<typeof readWardens>;
export type Endorsement = ReturnType<typeof readEndorsement>;
export type Receipt = ReturnType<typeof readReceipt>;
