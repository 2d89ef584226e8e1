# C30: Closed connections fill a door's or a replica's memory for TCP

**How it showed.** A stranger with 20 connections at a time asked, read almost nothing, and hung up. The door's kernel held 238 MiB after 70 s, and that grew steadily. One hostile seat did the same to an honest replica: 137 MiB from 147 links.

**Found by** a review of the code, and shown on real processes.

**Cause.** A connection was closed gracefully, whatever was unsent. The kernel then keeps that for as long as the other end reads a little now and then, and [C16](c16-strangers-fill-a-doors-tcp-memory.md)'s count covers only open connections.

**Fix.** A connection that is closed with over 4 KiB in the kernel is reset. In a sandbox every close is a reset, which the agent arranges as it binds or connects the socket.

At first the sandbox allowed `SO_LINGER` instead. A tester of that fix showed that a process could then choose a long time, and hang the thread that measures its disk, if that happened to let go of a socket last.

**Tests.** `Connections.MuchThatIsUnsentGoesWithTheConnection`, `Containment.WhatAProcessClosesIsReset` and `SandboxTest.RefusesCallsThatAreNotListed`. Mutants `connection-closes-with-much-unsent`, `sandbox-closes-gracefully` and `sandbox-allows-lingering`.
A reset leaves no connection behind, so `host-process-clears-reuseaddr` is now killed by a new test, in which the connection is shut down first.

**Cost.** A client must take a reset for a hang-up, which the independent client in `wire_client.mjs` did not at first. A last message that is long, or whose packet is lost, may not arrive when a link is closed or a process ends. A sandbox that runs without the agent's guard of its network does not have this fix.
