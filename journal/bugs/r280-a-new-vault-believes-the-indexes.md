# R280: A new vault calls history complete although files have vanished

**How it showed.** Stop a vault, remove one segment, page or lower index, and start it: `history_complete` was true until a sample, a query or the scrub met the gap. With ten years of history that could take weeks.
Up to two of the newest segments could also be missing for a vault's first 6 s, as they passed for segments on their way.

**Found by** review of [R177](r177-segments-vanish-below-their-indexes.md).

**Cause.** A survey stops at the first index that it finds. That is what makes a vault's start cheap.

**Fix.** A census: each vault lists the store, folder by folder. A name carries its object's root, so the names of a page's children must add up to the page's root, and nothing is read unless they do not.
The warden reports a complete history only after a census has ended, and only while vaults have served without a break since.

| Option | Why not |
|---|---|
| Read every summary at each start, as R177's survey does | A listing and two reads a segment: 46 million calls a period at 10^12 entries, against 60,000 listings |
| Say "complete" only after a pass of the scrub | 2.5 hours for 180 GB at the default rate, after every crash |
| Count the files in each folder | A segment of a journal that was given up has the same number, and would hide the gap |
| Begin each vault's census at zero, unpaced | A period's work would grow with the journal. Paced and begun at zero, it would never end beyond 3 x 10^11 entries |

**Cost.** At most 256 listings at a start and 20 a second after it. After a crash, a store of 10^12 entries is reported incomplete for 50 minutes (computed), because nobody knows better.
A hostile vault can make its successor skip part of one census, by a false place to go on from. The census after that begins at zero.

**Tests.** `Stores.AVaultThatStartsAfterAFileVanishedNeverCallsHistoryCompleteWithoutIt`, `Keeping.TheCensusTakesNoOtherJournalsSegmentForOneThatIsGone`, `VaultKeeping.ALongCensusIsHandedOnAndBeginsAnewAfterACrash`.
