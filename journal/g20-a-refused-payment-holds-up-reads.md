# G20: A payment that is refused for full vaults holds up its gateway's reads

**How it showed.** The doors refused transfers, as [R18](r18-full-vaults-refuse-nothing.md) has them do. After one payment, every balance read and `/v1/health` on that gateway got 503 after 10 s, until the vaults were back.
No answer was wrong. Gateways with no waiting payment were served.

**Found by** a tester of R18's fix, on real processes.

**Cause.** A refusal pauses the whole gateway, which is right in an overload, and the refused request is the first to go out again. So nothing ever gets past it.

**Open.** Reads must pass a refused payment, without making it go out more often, and without undoing the pause in an overload.

**Tests.** `RefusedPayments.HoldUpNoRead`, which is expected to fail.
