# G1210: Putting two restored seats' true volumes back stops the cluster for good

**How it showed.** Two whole seats of four ran from snapshots, and the cluster waited in `seats_awaited`. The operators put the true volumes back on every machine of both. The cluster ordered a block, and stopped with `votes_lost` on all four seats. P13 says that it goes on when the real disks are back. Nothing was lost: `recover` kept every confirmed transfer, though it says NOT known.

**Found by** a model testing the promises on real processes. A model testing restored seats repeated it.

**Cause.** A warden rebuilds a replica that was resumed, and signs the handover as soon as the successor is ready, even if the cluster stands still. The request waits at the other seats. The true volumes let the cluster order it, and have neither successor. So two seats are filled by incarnations that have no disk. Each warden then resumes its member on an empty disk, unfit ([G1019](g1019-one-old-seat-after-a-power-cut.md)), and wipes the true disk once that member has its state.

The same happens if the snapshots are from before the seats' last rebuilds. The alarm is then `votes_lost` from the start, and itself says to put a true disk back.

**Fix.** A warden whose replica does not vote signs a handover only once a read of the ledger, asked for when the successor was ready, has been answered (`may_commit_soon`). A cluster that can order the handover can order the read.

The first attempt asked for the read before every handover. It also worked, but four `Handovers` scenarios, which lose the messages of the next block, then caught the read's block in place of the handover's. A seat whose replica votes needs no repair, so planned rebuilds were left as they are.

**Cost.** A rebuild after a fault waits for one more block.

**What is left.** A handover that was signed just before the cluster stopped still waits, and so does one of a seat whose replica votes. So the runbook still says to put volumes back one seat at a time.

**Test.** `VolumesPutBack.AfterSeatsAwaitedLetTheClusterGoOn` and `AfterVotesLostLetTheClusterGoOn` fail without the fix. The two `AtOneSeat` cases follow the runbook. Mutant: `handover-signed-in-a-standstill`.
