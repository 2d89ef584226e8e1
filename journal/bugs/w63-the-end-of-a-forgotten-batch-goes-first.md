# W63: The end of a batch is released before a start that the outbox had forgotten

**How it showed.** Two batches of 1,000 settled, the gateway was killed, and `recover` lost both. The outbox held the second batch's last 976 payments. `outbox release --all` paid them without the first 24, and a good payment was declined for ever.

**Found by** a tester of the clients, on real processes.

**Cause.** The outbox forgets 1,024 payments at a time, wherever a batch ends. [W35](w35-a-held-batch-executes-out-of-order.md)'s check looked only for earlier payments that had been released.

**Fix.** The command finds each payment's batch by its key, and looks up the payments before it. It holds back again any that the ledger lacks, and then releases nothing.
A batch of the C++ library has no key, so its caller, which was told the verdicts, must check them after a recovery.

A tester of that fix ran the refused command again, and it paid the end alone. So it now refuses while an earlier payment of the same batch is held and not among those to be released.

**Tests.** `test_nor_before_a_start_that_had_settled_and_was_forgotten`. Mutant `outbox-release-passes-a-forgotten-start`.

**Cost.** `outbox release` reads all keys once, and makes one look-up for each earlier payment of a batch that is held only in part.
It also looks up as many as 1,024 earlier payments that were held and released, one after another, and prints nothing meanwhile. On a starved machine a tester saw three payments take 62 s, whatever `--timeout` said. Releasing all at once avoids that.
