# W668: A declined transfer of 0 is looked up as `discarded`

**How it showed.** At 2f7ca2cf, `keelhold transfer 0 1 0` said `invalid`, and a look-up of its id said `discarded`.

**Found by** a model testing the clients, on real processes.

**Cause.** A discard was written as a transfer of 0.

**Fix.** A cancellation has had a type of its own since keys are in the journal, so only the test is new. In older entries the two cannot be told apart. Neither moved money.

**Cost.** None.

**Tests.** `test_a_declined_transfer_of_nothing_has_one_verdict_and_one_time`.
