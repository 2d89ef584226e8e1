# W20: A forged lock can hold a payment and a replacement that differs from it

**How it showed.** Fewer than 2f+1 logs survive, and the honest ones lack the block that made a transfer void. An attacker holds another survivor, and has collected the keys of 2f+1 members of that
block's roster. It forged a lock, and `recover` paid both the transfer and its replacement, as NOT proved entries of a NOT known result.

**Found by** the developer, while fixing [W9](w9-recover-pays-a-void-transfer-and-its-replacement.md).

**Cause.** `recover` executed a block that one seat had locked, unless two transfers in it looked alike. But a replacement can have any contents. The same rule also took one seat's word for the view of a
block that several had locked.

**Fix.** The comparison of contents is gone. A lock counts as genuine only if f+1 seats hold it, or the trusted one, and its view is one that an honest holder bears out. After any other lock, `recover` executes
at most one transfer, and no order but a revocation. Beyond that it refuses, unless it has 2f+1 intact logs (`salvage/unconfirmed.cpp`).

Where damage has taken a block's record, [the chain of digests](r10-a-block-at-only-one-other-seat.md) in the next record shows that the seat executed it. Without that, one flipped bit could put saved transfers in doubt.

No rule can do without that refusal. The forged disks can be the same as those of two honest survivors, of which one has locked two separate payments that were both saved. So the operators choose, and
[neither choice](../../docs/operator/recovery.md#a-payment-and-its-replacement) needs `--trust-seat`:

- `--accept-locks N` takes seat N's word for its blocks, and the founding motion says so. It checks every signature, and executes no funding on that word. If the operators name a seat that was broken into,
  a transfer and its replacement can still both be paid.
- `--leave-out-unconfirmed` takes nobody's word. It lists the requests of those blocks for their members, and the seats that hold them no longer count as intact.

| Not chosen | Why not |
|---|---|
| A request names what it replaces | The gateway cannot know. A member may replace a declined payment under a new key, or through another gateway |
| Leave such blocks out unasked | It gives up saved transfers in an ordinary recovery from honest seats |
| Believe a lock while its leases are live | Operators who examine the same disks at different times would get different ledgers |

**Tests.** `StaleLocks.*`, `LoneLocks.*`, `test_the_operators_sign_for_the_locks_that_they_accept`. In the simulator's `replacement_drill.cpp`, liars now forge locks whatever the replacement holds.
`SalvagesAtAnyMoment.*` demanded that any two honest seats recover with no flag, which no safe rule allows. It now accepts this one refusal, only if the last lock really has one holder, and then demands everything with `--accept-locks`.

**Cost.** A recovery from fewer than 2f+1 honest seats of a busy cluster often needs `--accept-locks`, where it needed no flag. A tester counted 39 of 66 at four seats and 15 of 30 at seven when all seats stopped at once, and 1 of 21 when the lost seats stopped first. The findings in a recovered cluster's genesis file have one more field.
