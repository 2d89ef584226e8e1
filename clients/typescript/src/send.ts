// One HTTP request. Not by fetch(), which takes about as long as the cluster does: see journal/the-clients-speed.md.

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";

// Idle connections are closed well within the time for which a gateway or a proxy keeps one.
const POOL = { keepAlive: true, timeout: 4000 };
const plain = { client: http, shared: new http.Agent(POOL) };
const secure = { client: https, shared: new https.Agent(POOL) };

export interface Request {
  method: string;
  headers: Record<string, string>;
  body?: string | Uint8Array;
  /** In place of the shared one. */
  agent?: object;
}

export interface Response {
  status: number;
  /** By their names in lower case. */
  headers: Record<string, string | undefined>;
  text: string;
}

/** It follows no redirect. `signal` ends it at any point. */
export function send(url: URL, { method, headers, body, agent }: Request, signal: AbortSignal): Promise<Response> {
  const { client, shared } = url.protocol === "https:" ? secure : plain;
  return new Promise((resolve, reject) => {
    const request = client.request(url, { method, headers, agent: agent ?? shared, signal }, (response) => {
      text(response).then((whole) => resolve({ status: response.statusCode, headers: response.headers, text: whole }), reject);
    });
    request.on("error", reject).end(body);
  });
}
