# S2507: One member's false returns stall another member's feed

**How it showed.** One key signed 48,000 returns of one minor unit in 1.5 s, within the default quotas. They named positions outside the victim's feed. Its follower then read 400 events a second, and a third member's offer to it expired.

**Found by** a model testing the clients, on real processes.

**Cause.** A page waits until its returns are compared with their originals, and each false claim takes a bisection of the feed to refute.

**Fix.** [Each signer has a budget](../a-budget-for-false-claims.md) for the time that its claims waste.

**Cost.** Beyond its budget, a member's returns are `unchecked` in pages, true ones too. Each is compared when it is read alone.

**Tests.** `FalseReturns.*`. Mutant `false-claims-have-no-budget`.
