# W410: `transfer` ignores the outbox of format 1

**How it showed.** A `keelhold transfer` of 0.1.0 paid, and was killed before it printed. 0.1.0 refused the next equal run, and told the verdict. After the upgrade, that run paid again. No release had the bug.

**Found by** reading, and then shown on the stored cluster `stopped`, with such a row put into its outbox.

**Cause.** Only the HTTP gateway read old outboxes. Two more faults had that cause. `--id` with a UUIDv7 that an old HTTP gateway had decided paid anew. And an id such as `17-8812`, of a payment that had waited at the upgrade,
was looked up as id 17, which may by then be another payment's, although its key may have paid.

**Fix.** `transfer` reads the outbox too. It tells each untold verdict once, and leaves a mark beside the file, which is never written. It sends old keys, and ids that may be an HTTP gateway's, to that gateway.
Following the old keys' rules itself would have meant reading the whole book since the upgrade, in each run.

**Tests.** `test_a_killed_run_and_an_old_key_are_not_paid_again`. Mutants `transfer-repeats-an-old-run` and `transfer-repeats-an-old-key`.
