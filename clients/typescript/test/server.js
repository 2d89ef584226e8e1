import { once } from "node:events";
import { createServer } from "node:http";

import { Gateway } from "keelhold";

/** Runs `call` against a server that answers as `script` says, and repeats the last answer. */
export async function against(script, call, patienceMs = 60_000) {
  const seen = [];
  const server = createServer(async (request, response) => {
    let body = "";
    for await (const piece of request) body += piece;
    seen.push(`${request.headers["keelhold-gateway"]} ${request.headers["idempotency-key"]} ${body}`);
    script[Math.min(seen.length, script.length) - 1](response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  try {
    return [await call(new Gateway(`http://127.0.0.1:${server.address().port}`, { patienceMs })), seen];
  } finally {
    server.close();
    server.closeAllConnections();
  }
}
