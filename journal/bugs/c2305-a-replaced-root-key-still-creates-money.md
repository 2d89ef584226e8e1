# C2305: A replaced root key still creates money

**How it showed.** The clerk had once been changed with `delegate --clerk`, which makes every root key an officer. A stolen root key was later replaced by a recovery. The founding said that it was no operator's any more. With one other key it then created 1,000,000,000.

**Found by** a model testing the operators' tools.

**Cause.** A recovery keeps the delegation, and `recover` compared only the two genesis files.

**Fix.** `recover` refuses a plan that drops an operator's key, or the clerk's, while the delegation in force names it. The founding now lists the officers too.

**Cost.** The refusal comes once the journal has been executed, since only that shows the delegation.

**Test.** `test_a_root_key_is_not_replaced_while_it_is_an_officer`.
