# W38: A look-up calls a payment discarded although it was paid

**How it showed.** `recover` had executed a payment whose release was held, and the release was discarded, as [W23](w23-a-release-after-recover-pays-a-key-twice.md) advises. The key was told `settled`. But a look-up by the release's id,
which a retry may have been told, said `discarded`, and so did the command. The guide then says to pay with a new key.

**Found by** a tester of the clients, by reading. A test then reproduced it.

**Cause.** A look-up followed releases only forwards from the id that it was given.

**Fix.** Before a look-up or `Gateway::discard()` reports a discard, it goes back through the payment's earlier ids, as a release does, and reports the verdict that it finds there. If that cannot be told, or the
outbox is behind or never gave out the discard's id, it says `unknown`.

A tester read that `keelhold outbox` could still say `discarded` of a discard that it finished as it started. It now says `decided` there. That was not reproduced, and has no test.

**Tests.** `OutboxFaults.AReleaseIsNotReleasedAgain*`. Mutants `gateway-discard-hides-verdict` and `gateway-look-up-hides-verdict`.

**Cost.** A look-up of a discard looks up each earlier id too. A gateway that refuses payments says `unknown` to it.
