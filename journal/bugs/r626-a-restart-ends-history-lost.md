# R626: A restart ends `history_lost` with nothing repaired

**How it showed.** One chunk was damaged in every store. After `down` and `up`, all seats said `history_complete`, while `audit` still failed.

**Found by** a model testing the history, on real processes.

**Cause.** The list of damaged and lost objects was only in the warden's memory, and a census reads names, not contents.

**Fix.** The warden saves the list, and gives it to each new vault. A vault reports its census as complete only once it has read those objects, and only such a report takes one off the list.

**Rejected.** Dropping the list some seconds after a start, which a slow store would outlast.

**Cost.** Up to 32 entries in the warden's state. A warden that replaces another starts without them, and learns of the damage from a query or the scrub.

**Test.** `SeparateStores.AKnownLossIsStillKnownAfterAPowerCut`.
