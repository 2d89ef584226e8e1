# W3020: A restore gives up a tail that the store shows, unasked

**How it showed.** A bit was flipped in a store's newest part of the tail. Or its newest segment was gone, and the tail after it was intact. Either way `store verify` passed, and `recover` dropped those payments with no refusal and no `FURTHER AHEAD`.

**Found by** a model that tested the stored tail, before any release had it.

**Cause.** A restore looked only at intact parts, and only in the segment in which it ended.

**Fix.** `tail_reach` says how far a store's parts show the journal to go, in any segment. A damaged part counts by its name, since an object appears whole or not at all, so no kill or power cut leaves one.
A restore that ends sooner needs `--accept-damage`, and lists the seat. One refusal now serves for tails and checkpoints. `store verify` takes that measure before it lists the segments, so a store in use does not fail by growing.

**Cost.** A restore and a test list all of `piece/1` a few times, which grows by up to 4,320 names a day. A damaged part that an earlier recovery gave up, in a kept store, counts until the journal has passed it.

**Tests.** `RestoredTails.InADamagedLastPartAreNotGivenUpUnasked` and `.BehindALostSegmentAreNotGivenUpUnasked`.
