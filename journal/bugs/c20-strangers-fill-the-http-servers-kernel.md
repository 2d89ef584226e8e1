# C20: Strangers fill the memory for TCP of a gateway's or the console's machine

**How it showed.** A stranger with no token had a gateway's kernel hold 507 MiB, in 4,096 connections that waited for a place. Callers that asked the console for its metrics, and read nothing, had it hold 1.5 GB.

**Found by** a tester of [C16](c16-strangers-fill-a-doors-tcp-memory.md)'s fix, on real processes.

**Cause.** The HTTP server left its sockets' buffers to the kernel, which lets each grow to megabytes.

**Fix.** A connection has 16 KiB each way while it waits, and 64 KiB once it is served. That is about 130 MiB for all.

A tester of that fix left 460 MiB at the console, with 8,000 callers that asked, hung up and read nothing. Such a caller now keeps its place until its answer is sent, and is reset if it loses that place first.

**Tests.** `HttpPieces.CallersThatSendAndNeverReadLeaveLittleInTheKernel`, `HttpPieces.ACallerThatHangsUp*`. Mutants `http-closes-with-an-answer-unsent` and `http-kernel-buffers-unlimited`.

**Cost.** A large body takes more round trips. A batch of 520 KB took 1.0 s with a round trip of 30 ms, where it took 0.5, and 9.8 s at 600 ms, where it took 2.8 (one run each).
