# R715: A lost segment pins the safe mark

**How it showed.** All four stores were replaced by empty ones while the cluster was stopped, and the operators gave the old history up with `keelhold store accept`. New segments were stored in every seat, but none became safe, so replicas kept them all.

**Found by** CI, in `test_empty_directories_in_place_of_all_stores_take_no_only_copy[they-are-given-up]`, after at least 20 runs that passed.

**Cause.** From that run's files, and from reading. The old stores had segments 0 to 36. Replicas had copies of 33 to 35, but not of 36, and their disks said only that those below 36 were safe.
The mark moves only over segments that 2f+1 vaults confirm, so it never passes one that nobody has. `store accept` lets a vault confirm what it has, and does not move the mark.

Replicas also forgot part of the mark. Their disks recorded how far they had deleted, which is four segments below it. So after a restart of all, a loss among those four pinned it too.

**Fix.** A replica records the whole mark. That settles every loss of a segment that was once safe, with no operator.

For one that never was, `store accept` now writes a mark with the end of the store's segments. The vault of such a store counts a lost segment as confirmed, if it lies below that end or in the gap that begins there.
Everything else is read back as before, so the mark passes once 2f+1 stores are accepted. `history_lost` names the command while the mark waits for it.

**Rejected.**
- Passing whatever vaults call lost, unaided. That takes the denials of 2f+1 seats, of which f may lie, while a seat that is away has the only copy. So may an old disk that is kept, which nothing serves. Both would then be wiped.
  `spec/store.pml` shows the first with `BREAK_operators_word`.
- A mark with exceptions, so that nobody deletes what was passed over. Replicas, their disks and the warden's state would all have to carry the list, for ever.
- An acceptance with no end. It would give up every later loss too.

**Cost.** An operator must act on 2f+1 seats, and each acceptance replaces the vault. An agent lists one more folder at each look, which on a bucket is one more request every 3 s. A grant and two reports have new fields.

**Tests.** `SafeMark.*` force both cases. `test_empty_directories_in_place_of_all_stores_take_no_only_copy` has no expected failure any more.
