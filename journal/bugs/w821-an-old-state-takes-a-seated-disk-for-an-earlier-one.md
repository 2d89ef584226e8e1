# W821: A warden's old state takes the seated disk for an earlier one

**How it showed.** A seat was rebuilt until its replica was on its first host again. The warden's state and the agents' records then went back to the start, while another seat was down. The witnesses showed the later incarnation, but the warden did not resume it, and the cluster stayed stopped.

**Found by** reading, as the rest of [W101](w101-an-incarnation-that-voted-starts-afresh.md). A scenario showed it.

**Cause.** An incarnation was not recalled if the old state had any disk in its bay. That earlier disk was then resumed there, or wiped.

**Fix.** A genuine lease of a later incarnation in that bay shows that the earlier disk is gone, so it takes that disk's place in the state. The exception is a disk that the warden knows to be there now: it runs, fills the seat, or was made since the warden started.
If no witness remembers either, [the disk's mark](w460-a-fork-can-go-unseen.md) names its incarnation, and the warden lets no wipe through while the attested roster names that one.

**Cost.** None.

**Test.** `JournalMarks.AWardenWithAnOldStateResumesTheLaterReplicaInABayThatItKnows` and `ForkNotices.ADiskWhoseMarkNamesTheSeatedIncarnationIsNotWiped`.
