# R413: An idle cluster on the shorter side of a fork is not rebuilt

**How it showed.** Three whole seats of four came back from snapshots and forked the ledger, which is beyond the promises. The fork was found and its disk kept, but no successor ever got ready.

**Found by** `test_the_seat_with_the_true_block_keeps_it`, once, on an overloaded machine. Twelve more runs passed.

**Cause.** A warden keeps the highest attested header that it has seen, and seats no successor below it. That header was the lost side's. An idle cluster makes no block, so it never passed it.

**Tried.** We first added reads to the test, and listed the stall as a known issue. A review refused that, since it only steered the test round the bug.

Then we seated a successor that was as far as a stuck incumbent, so that handovers made blocks. A second review found that this missed the seat that matters. Its incumbent has halted, so it is never stuck.
The test passed only if another warden happened to see the lost header before that halt, and only with the lost side cut from 20 blocks to 5. A real rollback loses millions. The rule also let a hostile incumbent lower the height that its successor must reach.

**Fix.** A header's era and time never fall along one chain. So an attested header that is later and no higher proves a fork, and the warden follows it. If a successor calls itself ready below the warden's header until it is given up,
the warden orders one read, so that an idle cluster makes such a header. It also [keeps the disk](../keeping-the-proof-of-a-fork.md#when-no-replica-can-compare) that filled the seat.

**Left.** If the lost side had seated a later incarnation of a seat whose warden was not rolled back, that warden's handovers name an incumbent that the roster lacks. That is from reading. The alarm pages, and replacing the warden should end it.

**Tests.** `RolledBackLedger.*` loses a million blocks, and failed under the second attempt. On real processes, the case `R413` has its 20 blocks again. Mutants `successor-waits-for-a-lost-height` and `fork-unseen-by-the-warden`.
