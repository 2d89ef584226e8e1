# W92: A `transfer` that is interrupted, and run again, pays twice

**How it showed.** A payment waited, and the user pressed Ctrl-C. The command printed nothing, and the statement never showed the payment. Run again, the command paid both that one and the new one.

**Found by** a tester of the clients, on real processes.

**Cause.** A payment is in the outbox before its id is told, and the next process sends whatever it finds there. The command has no idempotency key, so nothing tied the second run to the first. It is [W64](w64-a-failed-commit-hides-a-payment-in-doubt.md) with a signal for the fault.

**Fix.** If the outbox still has an equal payment with no key, `transfer` takes in nothing new. It learns what became of that one, says so, and fails. It does not report success, since the user may have meant a second payment.

A tester of that fix still paid twice in two ways. With `--json`, the outbox forgot the payment before anything was printed; it now closes last. And during an outage the repeat said "not sent, and never will be"; it now names the earlier payment.

That left a gap, which [W131](w131-output-that-was-not-written.md) closed: any other run of that gateway sent the waiting payment too, and the outbox then forgot it.

**Tests.** `test_transfer_does_not_repeat_what_a_killed_run_left_in_the_outbox`, which kills the command as it syncs the payment. Mutants `transfer-repeats-a-killed-run` and `transfer-forgets-before-it-prints`.

**Cost.** A second, equal payment needs one more run if the first was left unknown. If the first is held, it must be released or discarded.
