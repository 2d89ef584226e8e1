# W53: A leader backdates entries

**How it showed.** The fix of [S20](s20-doors-wait-for-an-ending-lease.md) caused it. A hostile leader held agreed time still for all 30 s of a test. 300 transfers bore the date of its start, and the leader stayed.

**Found by.** A tester of that fix, in the simulator.

**Cause.** A batch that 2f+1 summaries list is in f+1 honest ones, which date the block. A batch that f+1 have seen certified need be in only one. The leader quoted that one, its own with an old time,
and an old summary of another honest seat. It made the honest seat vouch by showing it a lease that was about to end.

**Fix.** A summary's word that a batch was seen certified counts only if the summary is at most 5 s later than the block. Honest clocks differ by at most 4 s, so beside f+1 fresh honest summaries an honest
voucher always counts. A leader that holds time still for longer can propose nothing new, and is deposed.

**Tests.** `BackdatingLeaders.*`, `Cut.TakesNoWordThatIsMuchLaterThanTheBlock`, and `A_BLOCK_IS_NOT_BACKDATED` in `spec/certificates.pml`.

**Cost.** A hostile leader can still date an entry 5 s earlier than it could before S20 was fixed: up to 7 s before its batch was made, where it was 2 s. The rule for a valid proposal has changed.
