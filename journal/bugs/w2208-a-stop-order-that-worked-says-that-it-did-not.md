# W2208: A stop order that worked says that it did not

**Found by** a model running a clearing house.

**How it showed.** Submitted again after the officers had changed, it said "this order has NOT suspended institution 1". And with `--json`, an order that had lost its serial or was not sent had no `outcome`.

**Cause.** The ledger refuses former signers before it looks at the target, and the command took that for "never executed".

**Fix.** After that refusal it reads the target, and says `already` if that is stopped. Every failure of an order has an outcome.

**Cost.** One read.

**Tests.** `test_a_stop_is_in_force_after_its_signers_have_gone`, `test_an_order_that_is_not_carried_out_has_an_outcome`.
