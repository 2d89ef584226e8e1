# G21: One silent door holds up all reads while payments are refused

**How it showed.** Honest doors refused transfers, as they do while the vaults are full. A gateway's primary door took a payment and fell silent. From then on no read of that gateway was answered, though three seats' doors would have served it.

**Found by** a review of the code, and then shown with the real gateway in a unit test.

**Cause.** The hedge and the search each try only the oldest request, and go on to others once it is answered. That was the payment, which no honest door answers. Its copies were refused, but the refusal of a copy was ignored,
so no read was allowed [to pass](g20-a-refused-payment-holds-up-reads.md) either.

**Fix.** The refusal of a payment's copy counts too. While a refused payment waits, a visited door is also given the oldest overdue request that has no transfer, and becomes the primary if it answers that at once.

**Tests.** `RefusedPayments.HoldUpNoReadBeside*`, and the mutants `race-keeps-a-refused-payment` and `refused-copy-ignored`.

**Cost.** While doors refuse its payments, a gateway sends copies of its overdue reads, one at a time.
