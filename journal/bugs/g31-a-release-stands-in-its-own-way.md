# G31: `outbox release` refuses for ever, because of a payment that it is releasing

**How it showed.** After several recoveries, 73 keys never got past `held`. `outbox release --all` said each time that an earlier payment was missing, although that was among those to be released.

**Found by** a tester of the clients, on real processes.

**Cause.** [W35](w35-a-held-batch-executes-out-of-order.md)'s second fix walked back over the ids before each payment's first, and took each for another payment's first id. One was a release's.

**Fix.** The walk ends at a release's id, since no batch reaches over one.

**Tests.** `test_a_payment_that_was_held_three_times_does_not_stand_in_its_own_way`. Mutant `outbox-release-takes-a-middle-id-for-a-first`.

**Cost.** One more read of the outbox for each id that the walk passes.
