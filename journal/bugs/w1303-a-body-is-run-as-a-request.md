# W1303: A body is run as a request

**How it showed.** `GET /v1/member` with `Transfer-Encoding: gzip`, and a whole `POST /v1/transfers` as its body, got two answers, and the transfer settled. The harm takes a proxy that passes such a header on.

**Found by** reading the server beside RFC 9112.

**Cause.** Beast takes a request whose last coding is not `chunked` to have no body, and leaves the refusal to its caller. It also took `gzip, chunked` for plain chunks.

**Fix.** The only coding is `chunked` alone, in HTTP/1.1. Any other gets a 400, and the connection ends. Following the RFC's list of codings would only add ways to say no.

The same reading found two more. Headers that are too long now get a 431, not a 413. A POST with `If-None-Match` or `If-Unmodified-Since` was executed, and is now refused like one with `If-Match`.

**Tests.** `HttpPieces.ABodyIsNeverRunAsARequest`, which also tries lengths that disagree, and `test_no_part_of_a_request_is_ignored`. Mutant `http-takes-any-coding`.
