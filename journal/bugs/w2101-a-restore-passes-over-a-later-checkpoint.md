# W2101: A restore passes over a later checkpoint

**How it showed.** A seat's three stores had taken their checkpoints at different times of one day. `recover` used that of the store that was named first, and gave up 1,636 to 7,912 confirmed entries without a word.
After all clocks had been a year ahead, it used the checkpoint of that date for the rest of the year, and `store verify` passed.

**Found by** a model testing the operator's tools, and one testing wrong clocks.

**Cause.** Three loops went through checkpoints by the date in their names, and took the first that was intact: for a restore, for `store verify`, and in the search for later clusters.
The checker also counted a misdated checkpoint as its period's, once that period came.

**Fix.** All three use `rank_checkpoints`, which [orders by height](../ranking-stored-checkpoints.md) across the seat's stores. `--keep-stores` needs the pages in any store of the seat, so the order of flags decides nothing.
The checker counts a period's checkpoint only if the period before has no higher one.

**Cost.** Those commands read every manifest. One that can never be read stops them, however old it is, and they name it.

**Tests.** `FurthestCheckpoints.*`, `StoredCheckpoints.OneThatWasMisdatedDoesNotCountWhenItsPeriodComes`, and the mutants `recover-ranks-checkpoints-by-date` and `misdated-checkpoint-counts-as-stored`.
