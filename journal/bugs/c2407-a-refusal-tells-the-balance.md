# C2407: A refused file tells the balance to a token without `read`

**How it showed.** A token with only `pay` sent a file that was too large, and the 422 said how much was available.

**Found by** a model testing files and statements.

**Cause.** The refusal was the command's, whose user may read.

**Fix.** The balance, the debt and the limits are withheld from such a token.

**Cost.** None. Whoever may pay still learns whether an amount is covered, as from a decline.

**Test.** `test_a_return_is_not_sent_to_be_declined_or_on_a_guess`.
