# G130: Ordinary HTTP is refused

**How it showed.** HEAD got a 405, a whole URL or a trailing slash a 404, an empty line before the request a 400, and `"reference": null` a 422. A compressed body was told to mend its JSON. Responses had no `Date`. The TypeScript client took no answer to which a proxy had added a charset, and doubled the slash at the end of its URL.

**Cause.** The server and the client had been tested only against each other and curl.

**Fix.** Boost.URL parses and decodes the target. The rest are single rules of RFC 9110 and 9112. A compressed body gets a 415 that says so: bodies are small, and inflating one would need a limit of its own.

**Tests.** `test_ordinary_variations_of_a_request_are_served`, and `clients/typescript/test/gateway.test.js`.

**Cost.** None.
