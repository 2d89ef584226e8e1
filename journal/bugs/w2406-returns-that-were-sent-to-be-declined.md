# W2406: Returns leave the wrong account, or are sent to be declined

**How it showed.** After a change of inbox, returns were paid from the old one, unchecked. A return to the paying account passed the dry run, and was declined for good. So was one that chose a partly returned payment.

**Found by** the models testing files and the clearing house, and a review.

**Cause.** A return's paying account came from its original, and the check skipped accounts that it had not read. Only credits were checked for paying their own account. The search skipped returns of other amounts.

**Fix.** A run has one paying account, which is always read, and no entry may pay it. Every return in the feed counts. Among rivals of different originators, the run refuses rather than take the newest.

**Cost.** Such a return must be made by its position.

**Test.** `test_a_return_is_not_sent_to_be_declined_or_on_a_guess`.
