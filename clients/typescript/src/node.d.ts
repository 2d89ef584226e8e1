// The little of Node that this package uses, so that it builds with the compiler alone.

declare module "node:crypto" {
  interface Hash {
    update(data: Uint8Array | string): Hash;
    digest(): Uint8Array;
  }
  export function createHash(algorithm: "sha256"): Hash;
  export function randomUUID(): string;
  export function verify(
    algorithm: null,
    data: Uint8Array,
    key: { key: Uint8Array; format: "der"; type: "spki" },
    signature: Uint8Array,
  ): boolean;
}

declare module "node:fs" {
  export function readFileSync(path: string): Uint8Array;
}

declare module "node:process" {
  export const argv: string[];
}
