# R49: A replaced warden is never told, and runs on

**How it showed.** On a busy machine, a warden that had been replaced never exited. It could do nothing, but raised alarms about silent hosts and wardens for ever.

**Found by** `test_no_one_holds_every_key_and_a_stolen_warden_is_shut_out`, during a review.

**Cause.** It learned the news only from replicas, which it asks only while its clock is confirmed. The other wardens stop confirming it as soon as they have the news, so the new warden had 2 s to get a lease to a replica.

**Fix.** A warden that is called by a key which an authentic, older list names answers its first query with its own list. That answer confirms no clock.

**Tests.** `test_a_replaced_warden_that_was_away_is_told_so`, and the mutant `replaced-warden-not-told`.

**Cost.** One more connection for each other seat, which is cut after 40 messages.
