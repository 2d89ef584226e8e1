# W460: A fork can go unseen by a seat that was away for long

**How it showed.** More than f seats lose their votes, which is beyond the threat model, and go on without a confirmed transfer. The one seat that has it is away meanwhile. Its disk is then wiped, and no alarm is raised.

**Found by** reading, while we built [the notice of a fork](../keeping-the-proof-of-a-fork.md). Unit tests confirm it.

**Cause.** Nothing compares a disk with the whole journal before it is wiped.

**Fix, in part.** A warden now sees a fork in the attested headers, and a replica in a checkpoint that it fetches. [The options](../keeping-the-proof-of-a-fork.md#when-no-replica-can-compare).

**Open.** The fork is still missed if both miss it:
- The warden does if it restarts, or first hears from the surviving side when that is already the longer.
- The replica does if it never runs again, or fetches a checkpoint in which the differing entries lie in a segment or page that only the other side has closed.

A full cure needs a consistency proof from the stores before each wipe. A member's receipt for the lost transfer still shows the fork.

**Tests.** `RolledBackLedger.TheDiskIsKeptThoughTheOtherSideIsTheLongerWhenItIsFirstSeen` and `FetchedJournal.ShowsAForkInASegmentThatOnlyTheOthersHaveSealed` are expected to fail.
