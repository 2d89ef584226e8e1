# W460: A fork can go unseen by a seat that was away for long

**How it showed.** More than f seats lose their votes, which is beyond the threat model, and go on without a confirmed transfer. The one seat that has it is away meanwhile. Its disk was then wiped, and no alarm was raised.

**Found by** reading, while we built [the notice of a fork](../keeping-the-proof-of-a-fork.md). Unit tests confirmed it.

**Cause.** Nothing compared a disk with the whole journal before it was wiped. A warden missed the fork if it restarted, or first heard from the surviving side when that was the longer.
A replica missed it if it never ran again, or fetched a checkpoint in which the differing entries were sealed. It then pruned the true side's files itself.

**Fix.** One rule: what a disk holds is destroyed only once the journal is proved to continue it.
- A seated replica keeps its journal's size and root in the file `journal-mark`.
- An agent holds back the wipe of a disk that has a mark, and reports the mark. The warden asks any replica for the first entry beyond it. That entry's path under an attested header gives the root at the mark's size. If the roots differ, or the journal is shorter after a fresh read, the disk is set aside, and `fork_detected` pages.
- A replica that resumes, or installs a checkpoint, asks its own archive the same. Until it has the answer, the mark stays, with the checkpoint and the logs that lead to it. It votes meanwhile.

**Rejected.**
- Taking the journal's size from the replica's reports. A seat that loses power forgets them.
- Putting the mark into the log. The agent, which has no sandbox, would have to parse an intruder's frames and batches.
- Proving before the checkpoint is installed. With the vaults down and another seat dead, payments would wait for history.
- Wiping when no proof comes. Doubt destroys nothing, so the disk stays in its bay. If a rebuild has then lacked a host, it is set aside after 30 s, which pages although there may be no fork.

**Cost.** A mark takes two syncs, at most ten times a second and a twentieth of the writer's time. A wipe takes one more query and one more saved state. A warden may read single entries, which it could already by leasing a replica.

**What remains.** The mark is older than the log, by up to 10 s on a very slow disk. With 2 million accounts, a model testing this fix saw gaps of 126 ms in the median, and 1.8 s at worst. A fork is missed if it undid nothing older than that on this disk, and no replica runs there again.
A replica that has installed the other side's checkpoint drops its own sealed segments. The entries before its kept checkpoint are then only in the stores that had taken them.

**A second attempt failed.** We had the replica write and sync its mark after every block, before it did anything else, so that the mark was never older than the log. The test of the gap then passed, and the bug stayed.
A transfer is confirmed once f+1 seats have executed it, and the one true disk need not be among those. In a scenario it held only its lock on the block: `recover` got the transfer back from that disk alone, and its mark lacked it.
Replaying the log in a sandbox before a wipe has the same gap. Nor can the mark cover locks: a lock that the journal does not continue is what any view change leaves, and once the other seats have lost their votes, nothing shows whether it was decided.
So the gap can shrink to about one block, but closes only if every disk that dies with a lock is kept, with a false alarm. We took the attempt out, as it put two syncs for each block on the thread that votes.

**Tests.** `JournalMarks.*`, `Consistency.*`, `FetchedJournal.*`, `RolledBackLedger.*`, `ForkNotices.ADiskThatCannotBeCompared*`, `spec/forks.pml`, and in the soak `test_a_long_absence_keeps_its_proof.py`. Mutants `fork-mark-*`.
The two `JournalMarks.AMarkCovers*` show what remains, and are expected to fail.
