# W2307: An abandoned `recover --keep-stores` spoils every store

**How it showed.** The stores' last segment cut a batch in two, and a restore was killed just before its end. Every later restore then said that a seat had lied. With no batch cut, a second run took the first one's entries for the lost cluster's, and said that the loss began at a position of 16 digits.

**Found by** a model testing the operators' tools.

**Cause.** The first run adds the segments that its own entries seal to the stores that it keeps. They follow from the journal by every rule, so nothing told them from the true ones.

**Fix.** Beyond a cluster's founding, a segment that ends in a `recovery` entry or a run of `void_ids` is an abandoned recovery's, and is passed over. That also mends stores which are spoiled already.
Writing to the stores only after the commit would not do: a finished recovery can be abandoned too.

**Cost.** None. This fix was incomplete: see W2350.

**Test.** `test_a_second_choice_of_flags_keeps_the_history_that_the_first_kept`.
