# W2110: A restore gives up every store's checkpoint with the newest segment

**How it showed.** The newest segment was missing in all four stores, and each had an intact checkpoint from after it. `recover` restored 64 of 129 entries, and named no flag. `--accept-lost-history` would have kept every balance.

**Found by** a model testing the operator's tools.

**Cause.** A checkpoint whose segments are missing cannot be replayed, so it was passed over. The rule that f+1 stores' entries are not given up used the same search, and so never saw it.

**Fix.** That rule counts every intact checkpoint. With stores alone, the trusted seat's own is enough to stop `recover`, which names `--accept-lost-history`. `--accept-damage` gives it up on purpose.
`store verify` is not affected: it has already failed at such a gap, and a store in use may finish a checkpoint while it is being read.

**Cost.** A cluster that is lost while all its stores lag behind a checkpoint now needs one of those flags.

**Test.** `FurthestCheckpoints.AreNotGivenUpUnaskedWithTheNewestSegment`.
