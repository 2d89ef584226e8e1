# W311: A lost note changes an upgraded trial's default book

**How it showed.** Gateway 4 of a trial had served requests that named no gateway. After the upgrade, `default-gateway-0` was removed. A retry at gateway 4 then went into book 0, and paid again. No release had the bug.

**Found by** reading, and then shown on a stored cluster of format 1.

**Cause.** Format 1 paid such a request in the gateway's own book, so a lost note did no harm while the same gateway got the retry. Format 2 fell back on the member's first book.

**Fix.** If there is no note, and the gateway's own book has old payments and is not the first, a request that names no book gets a 421. Taking the gateway's own book instead would give two gateways different defaults.

**Tests.** `test_a_trial_that_has_lost_its_default_book_pays_no_unnamed_retry`. Mutant `gateway-guesses-default-book`.

**What remains.** As in format 1, a retry pays again if the note was lost [before the upgrade](w300-a-sibling-has-another-default-book.md) and it goes to another gateway, such as the member's first. A gateway that never served unnamed requests also says 421, as each one on a member's own machine did in format 1.
