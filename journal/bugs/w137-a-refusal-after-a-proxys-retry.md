# W137: After a proxy's retry, the TypeScript client says that nothing was paid

**How it showed.** A proxy lost the first gateway's answer and tried the second, which said 421. The client threw, which means that nothing was paid. The money had moved.

**Cause.** The client took a refusal of its first attempt to cover the call, but cannot count the attempts that a proxy makes. The guide's "this request did nothing; the key is not used up" and the gateway's "Nothing was sent" invited the same mistake.

**Fix.** It throws only for a 422. That comes from the gateway that the request names, and is about contents that all attempts share. Every other refusal gives `unknown` at once, with its reason. A 400 is among those, since a proxy can lose the body as it retries. The gateway's texts now speak of one attempt.

**Tests.** `clients/typescript/test/gateway.test.js`. Mutant `typescript-any-refusal-is-final`.

**Cost.** A wrong token shows as `unknown`, and not as an exception.
