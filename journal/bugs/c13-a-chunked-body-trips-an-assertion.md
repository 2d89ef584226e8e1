# C13: A chunked body trips an assertion in Beast

**How it showed.** While reading Beast's parser for C3. A caller without the token sent `0\r\n` and then `\r` as a chunked body, and the console aborted.
The HTTP gateway has the same server.

**Found by** the developer, while fixing C3.

**Cause.** Beast 1.81 asserts that five bytes of a last chunk have arrived, where there may be four. Its assertions are on in our builds.

**Fix.** In the HTTP server Boost's assertions throw, and the parser is called only where that is caught. Whichever one a caller trips, it gets a 400.
Turning them off would have let the parser go on in a state that its authors did not expect.

**Tests.** `HttpPieces.AnEmptyChunkedBodyInSingleBytesEndsNoProcess`, and an example of the fuzzer `http`.

**Cost.** An empty chunked body that is cut at just that byte is refused, although it is valid.
