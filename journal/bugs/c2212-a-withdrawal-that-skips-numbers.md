# C2212: A withdrawal that skips numbers can undo a change

**Found by** the model that fixed [C2201](c2201-a-withdrawal-brings-a-dismissed-officer-back.md).

**How it shows.** Delegation 1 is in force. A delegation is made with `--number 9`, and abandoned. Its withdrawal takes number 9. A dismissal that was proposed before that withdrawal, or in another directory, takes number 2, and the withdrawal undoes it.
The same holds for a list of addresses with such a number, and for a warden's replacement.

**Cause.** Only a number of 9 or more voids the abandoned motion, and version 3 lets any such motion replace number 2.

**What was tried.** The directory notes the withdrawal's number, and proposes above it. That covers only its own later motions. For an earlier delegation, `submit` says how to void the withdrawal.
No construction within version 3 can do more: [the decision](../withdrawals-take-the-abandoned-number.md) has the options. A new kind of request that names its predecessor has not been built.

**Test.** `test_a_withdrawal_that_skips_numbers_undoes_no_dismissal_that_was_proposed_before_it`, which is expected to fail.
