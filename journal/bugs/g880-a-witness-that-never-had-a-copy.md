# G880: One dead witness stops a seat, if another has never had a copy

**Open.** The alarm now names a step that ends the stall, but the seat does not resume unaided.

**How it showed.** On the smallest plan, a spare host was off while its seat was rebuilt, and until a power cut. It then came back, and another host of that seat did not. With one more seat dead, nothing was answered.
Replacing the dead host did not help. Nothing was lost.

**Found by** a model testing the core.

**Cause.** The replica had written to only two of its three witnesses, and now found one copy. A witness that has never had a copy looks like one that has lost it, and the latest votes could have been at that one and at the dead one.

**What was done.** A replica used to say that it lacks copies only once every witness had answered. It now does so once two have, which is enough to vote. So `witness_down` names [`keelhold confirm-disks`](g686-replacing-dead-witnesses-does-not-end-the-stall.md) after 5 s, and no host has to be replaced first.

**Rejected, on paper.**
| Cure | Why not |
|---|---|
| Each copy names the witnesses that have been written | The seat resumes without the dead witness, whose copy still says that the third was never written. If that one returns while the first is away and the third has lost its file, an old disk forgets votes |
| The log names them | An old disk has the old list |
| Seat no successor that lacks a witness | One dead spare would stop the smallest plan's rebuilds |
| Let a replica with too few copies be unsure, and call the roll | A roll call trusts f+1 sure seats, which is safe only while none is hostile. An old disk beside one lost copy and a hostile seat waits today, and could then lose a transfer. Asking 2f+1 instead gains nothing, since those can rebuild the seat |
| Use the witness of the replica's own host | It is set back together with the replica's disk |

**The fix to try.** The witness must prove that it has never had a copy. Its directory gets a random id, and a record of the latest incarnation that it has stored, and loses the id with that record.
The warden remembers each host's id, and a replica's log keeps those of its first start. A witness with that id and an earlier incarnation then counts as an empty copy. This changes the witness's files, the warden's state and the log, and belongs in `spec/witnesses.pml` first.

**Tests.** `WitnessHosts.OneThatIsDeadStopsNoSeatThoughAnotherNeverHadACopy` is expected to fail. `TheNamedStepNeedsNoDeadHostToBeReplaced` takes the step.
