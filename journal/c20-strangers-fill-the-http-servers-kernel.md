# C20: Strangers fill the memory for TCP of a gateway's or the console's machine

**How it showed.** A stranger with no token had a gateway's kernel hold 507 MiB, in 4,096 connections that waited for a place. Callers that asked the console for its metrics, and read nothing, had it hold 1.5 GB.

**Found by** a tester of [C16](c16-strangers-fill-a-doors-tcp-memory.md)'s fix, on real processes.

**Cause.** The HTTP server left its sockets' buffers to the kernel, which lets each grow to megabytes.

**Fix.** A connection has 16 KiB each way while it waits, and 64 KiB once it is served. That is about 130 MiB for all.

**Tests.** `HttpPieces.CallersThatSendAndNeverReadLeaveLittleInTheKernel`. Mutant `http-kernel-buffers-unlimited`.

**Cost.** A large body or page takes a round trip for every 32 KiB or so. That was not measured.
