# W1305: A failed search gives a 404

**How it showed.** The receipt of a settled payment, asked for by an id from before its verdict, got "That id has no verdict so far" from a gateway that lacked the old outbox. A revoked gateway said the same of any such id, without having searched.

**Found by** reading. One try at a revoked gateway gave a 503: its searches fail early only once it has learned of the revocation, and the doors may shut it out before that.
The first draft of the test waited for it to learn, and so failed in 3 of 19 runs.

**Cause.** One empty value stood for both "none was found" and "the search failed". The receipt's path told them apart by whether its deadline had passed, so a search that failed early was a 404.

**Fix.** A failure is passed on as such, in all five places, and the look at the clock is gone. If the old outbox cannot be read, the new journal is still searched, but finding nothing there proves nothing.

**Test.** `test_a_receipt_gets_no_404_from_a_gateway_that_cannot_search`.
