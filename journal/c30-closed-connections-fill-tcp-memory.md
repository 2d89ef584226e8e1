# C30: Closed connections fill a door's or a replica's memory for TCP

**How it showed.** A stranger with 20 connections at a time asked, read almost nothing, and hung up. The door's kernel held 238 MiB after 70 s, and that grew steadily. One hostile seat did the same to an honest replica: 137 MiB from 147 links.

**Found by** a review of the code, and shown on real processes.

**Cause.** A connection was closed gracefully, whatever was unsent. The kernel then keeps that for as long as the other end reads a little now and then, and [C16](c16-strangers-fill-a-doors-tcp-memory.md)'s count covers only open connections.

**Fix.** A connection that is closed with over 4 KiB in the kernel is reset. For that, the sandbox allows `SO_LINGER`.

**Tests.** `Connections.MuchThatIsUnsentGoesWithTheConnection`, and `SandboxTest.RefusesCallsThatAreNotListed`. Mutants `connection-closes-with-much-unsent` and `sandbox-forbids-resets`.

**Cost.** A long last message may be lost when a link is closed. A process that is broken into can set a long linger time. The kernel ignores that when the process is killed, but it can hold up the one thread of the agent that makes that process's connections.
