# C3: Headers without end fill the gateway's memory

**How it showed.** A caller without the token sent 64 MB of header, where 8 KB is the limit, and the HTTP gateway grew by 1.3 GB. The console has the same server.

**Found by** a review at commit cfc5235.

**Cause.** Beast applies its limit to each piece that it parses. A piece that ends one byte into a field is consumed whole, so no limit was ever reached.

**Fix.** The server feeds the parser itself (`read_part`), and counts all that it has taken of a header.

**Tests.** `test_a_stranger_fills_the_gateways_memory_with_headers.py`, `HttpPieces.TheHeadersLimitIsForAllOfThemTogether`. The fuzzer `http` now cuts its input into pieces.

**Cost.** None.
