# C31: An HTTP caller that stays silent leaves its answer in the kernel

**How it showed.** 200 callers a second asked the console for some pages, and neither read nor hung up. Its kernel held 224 MiB after 25 s, and that grew steadily.

**Found by** a tester of the fix of [C20](c20-strangers-fill-the-http-servers-kernel.md), on real processes.

**Cause.** When a stream's timer ends, Beast closes the socket itself, gracefully. The server then found nothing open to reset.

**Fix.** The reset is set ahead, whenever something is unsent. The server waits for its answer to go out before it begins to close.

**Tests.** `HttpPieces.ACallerThatNeitherReadsNorHangsUpKeepsItsPlaceAndWouldBeReset`. Mutant `http-timeout-leaves-unsent`.

**Cost.** Three more system calls for each request. An idle connection may end with a reset.
