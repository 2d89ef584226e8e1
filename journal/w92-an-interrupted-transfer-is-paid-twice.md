# W92: A `transfer` that is interrupted, and run again, pays twice

**How it showed.** A payment waited, and the user pressed Ctrl-C. The command printed nothing, and the statement never showed the payment. Run again, the command paid both that one and the new one.

**Found by** a tester of the clients, on real processes.

**Cause.** A payment is in the outbox before its id is told, and the next process sends whatever it finds there. The command has no idempotency key, so nothing tied the second run to the first. It is [W64](w64-a-failed-commit-hides-a-payment-in-doubt.md) with a signal for the fault.

**Fix.** If the outbox still has an equal payment with no key, `transfer` takes in nothing new. It learns what became of that one, says so, and fails. It does not report success, since the user may have meant a second payment.

**Tests.** `test_transfer_does_not_repeat_what_a_killed_run_left_in_the_outbox`, which kills the command as it syncs the payment. Mutant `transfer-repeats-a-killed-run`.

**Cost.** A second, equal payment needs one more run if the first was left unknown. If the first is held, it must be released or discarded.
