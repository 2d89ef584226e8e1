# G130: Ordinary HTTP is refused

**How it showed.** HEAD got a 405, a whole URL or a trailing slash a 404, an empty line before the request a 400, and `"reference": null` a 422. A compressed body was told to mend its JSON. Responses had no `Date`. The TypeScript client took no answer to which a proxy had added a charset, and doubled the slash at the end of its URL.

**Cause.** The server and the client had been tested only against each other and curl.

**Fix.** `parse_target` splits and decodes the URL. The rest are single rules of RFC 9110 and 9112. A compressed body gets a 415 that says so: bodies are small, and inflating one would need a limit of its own.

The first version used Boost.URL 1.81, and passed every test. Fuzzing it found two faults within seconds: `parse_query` reads past the end of its view, and a short URL trips an assertion in a `noexcept` function, which would let any caller end the gateway. So the 60 lines are our own, and the HTTP fuzzer covers them.

**Tests.** `test_ordinary_variations_of_a_request_are_served`, and `clients/typescript/test/gateway.test.js`.

**Cost.** None.
