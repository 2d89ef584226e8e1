# W2412: Searches miss accepted offers and declined returns

**How it showed.** A search for an account and a reference missed an offer that was accepted into that account. `original` found no declined return.

**Found by** a model testing files and statements.

**Cause.** Only the offer has the texts, and only its acceptance has the account. Only settled returns were indexed by their originals.

**Fix.** With a text, the account may be that of the offer's end. Every return is indexed.

**Cost.** Each index is made anew once. A search with both no longer narrows its blocks by the account. A declined capture is still not found by `account`, since its entry names none.

**Test.** `test_statements_that_follow_each_other_and_searches_miss_and_repeat_nothing`.
