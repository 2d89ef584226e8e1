# C2202: Withdrawing the first list of addresses publishes it

**Found by** a model testing the operator's tools.

**How it showed.** A first list had a wrong address. Its withdrawal had the same one, under number 2.

**Cause.** With no list in force, the withdrawal was drafted from the office's `warden.toml` files, which nobody signs, and which had been edited for the abandoned list.

**Fix.** It lists the genesis file's hosts, and the wardens of the signed founding's plan. It is refused if f+1 seats have a later list than the directory. One that skips numbers needs 2f+1 seats to confirm that they have none.

**Cost.** `withdraw` asks the wardens, for up to 3 seconds.

**Tests.** `test_a_withdrawn_list_of_addresses_restates_only_what_is_signed_and_in_force`.
