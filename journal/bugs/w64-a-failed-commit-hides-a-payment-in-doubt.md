# W64: `transfer` reports a plain failure of a payment that is made later

**How it showed.** One sync of the outbox failed. `keelhold transfer` ended with "a read failed", and no word of the payment. Run again, it paid both that one and the new one.

**Found by** a tester of the clients, on real processes, with the error injected.

**Cause.** Since [W21](w21-a-failed-sync-costs-a-gateway-its-number.md), the next process keeps a commit that it can read. The message was the same whether or not the commit had a payment in it.

**Fix.** If the commit had one, the message says that its outcome is unknown, and how to learn it before paying anew. A failed write or sync is no longer called a read.

A tester of that fix followed the message and still paid twice, since `outbox list` looked at another gateway than `transfer` had chosen. The message now has the number.

**Tests.** `WithDirectory.AFailedCommitSaysWhetherAPaymentIsInDoubt`. Mutant `outbox-failed-commit-hides-doubt`.

**Cost.** None.
