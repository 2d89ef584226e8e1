# G2204: The stop order of a key with named rights cannot be withdrawn

**Found by** a model testing the operator's tools, and a model running a clearing house.

**How it showed.** Each withdrawal was `invalid`, and asked for `--rights`, which `withdraw` lacked.

**Cause.** It admitted the new key without rights, which the ledger refuses for a narrowed gateway.

**Fix.** It carries the old key's rights over. No read shows them to the clerk, and none can be added at version 3, so it searches the journal's last 2^20 entries. For an older narrowing, `withdraw` takes `--rights`. The ledger's rule keeps a miss from widening the key.

**Cost.** Proposing reads up to 2^20 entries.

**Tests.** `test_a_stop_orders_withdrawal_keeps_the_keys_rights`.

A model that tried this fix found that it gave the old key's rights to a key that another gateway had, which could widen that one. A key that is in use now needs `--rights`.
