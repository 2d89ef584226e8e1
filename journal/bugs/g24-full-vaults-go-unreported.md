# G24: The health check and a new door do not know that payments are refused

**How it showed.** While doors refused transfers because [the vaults were full](r18-full-vaults-refuse-nothing.md), `/v1/health` said 200 at a gateway whose payments had waited for any time. And a door that was new, or had lost its links,
took transfers for up to half a second.

**Found by** a tester of R18's fix, and a review of the code.

**Cause.** The check only had a read executed, and doors take reads. Replicas told a door of another seat that they were full only in their periodic news, which came after all that the door needs to open.

**Fix.** `/v1/health` says 503 while a payment that the doors of f+1 seats have refused has waited for about 5 s. A replica that is full says so in its first message to a door.

**What remains.** [G862](g862-an-idle-gateway-calls-itself-healthy.md) fixed the gateway with no payment waiting. A door that opens on the word of f hostile replicas and one honest one takes transfers until the first messages of f more have come.

**Tests.** `RefusedPayments.AreReportedUntilTheyAreMade`, `RefusedPayments.AreNotReportedOnOneSeatsWord`, `FullVaults.ANewDoorHearsOfItBeforeItOpens`, and the mutant `new-door-not-told-of-full-vaults`. The 503 itself was seen by hand, on real processes with two seats' vaults stopped.

**Cost.** An overload that has one payment refused for 5 s fails the health check too.
