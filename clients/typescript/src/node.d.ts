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

declare module "node:http" {
  interface IncomingMessage extends AsyncIterable<Uint8Array> {
    statusCode: number;
    headers: Record<string, string | undefined>;
  }
  interface ClientRequest {
    on(event: "error", listener: (error: Error) => void): ClientRequest;
    end(body?: string | Uint8Array): void;
  }
  const http: {
    Agent: new (options: { keepAlive: boolean; timeout: number }) => object;
    request(url: URL, options: object, onResponse: (response: IncomingMessage) => void): ClientRequest;
  };
  export default http;
}

declare module "node:https" {
  export { default } from "node:http";
}

declare module "node:stream/consumers" {
  export function text(stream: AsyncIterable<Uint8Array>): Promise<string>;
}

declare module "node:process" {
  export const argv: string[];
}
