# W662: `transfer` pays twice after a silent release, or pays after a plain disk error

**How it showed.** At 2f7ca2cf a `transfer` was killed, held after a new key, and released by a command that could not print. Its repeat paid again. Another halted with only "disk I/O error" and no JSON, and its payment was made.

**Found by** a model testing the clients, on real processes.

**Cause.** The outbox took its own note of a release for a caller's key, and dropped the payment from the guard. And it warned of a payment in doubt only if the failed commit itself had saved one.

**Fix.** Both went with the outbox. A run now writes one note before it sends anything, and removes it once the verdict is printed. Nothing is released, and no other process sends its payment.
An old outbox's released payment without a key counts as untold. We played both faults against that code, and changed nothing.

**Cost.** None.

**Tests.** `test_a_transfer_that_cannot_sync_or_print_pays_once_and_says_so`, `test_a_payment_that_the_old_release_released_is_neither_denied_nor_repeated`.
