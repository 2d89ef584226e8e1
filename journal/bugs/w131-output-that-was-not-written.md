# W131: A verdict that was never printed is forgotten, and its repeat pays twice

**How it showed.** `transfer` wrote to a closed pipe, as when an ssh connection drops, and exited with 0. The caller ran it again, and paid twice. `receipt fetch` and `audit` exited with 0 on a full disk.

**Cause.** Nothing looked at the result of a write to standard output, and the outbox forgot a payment once the library had called back. So [W92](w92-an-interrupted-transfer-is-paid-twice.md)'s guard also ended as soon as any other process of that gateway had sent the waiting payment.

**Fix.** All output passes through `Output`, which fails the command if a line was lost, and puts what it can of the report on standard error. A closed standard descriptor is occupied first, or the outbox's lock file would get the text. An operators' order is not sent if the line that names its serial was lost.

A payment without a key stays in the outbox until its verdict has been written to a caller who asked about it: its own run, a repeat, `--id`, or `outbox list`. Other processes send it, and keep it. A file of untold payments beside the outbox was the other way, but it needs two more syncs for each transfer, and a crash between the two files leaves a gap.

To tell keyless payments from keyed ones, a starting gateway reads keys from the newest back, until each waiting payment has one. Only a keyless payment makes it read them all.

**Tests.** `test_output.py`. Mutants `transfer-forgets-before-it-prints`, `transfer-forgotten-by-another-process` and `output-loss-is-ignored`.

**Cost.** Until somebody has heard such a verdict, each `transfer` of that gateway looks it up again, and prints it.
