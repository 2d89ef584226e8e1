# S323: A backdated summary deposes an honest leader at a handover

**How it showed.** At four seats, two followers' clocks were 1 s ahead of the leader's, and a hostile seat dated its summaries 4.4 s early. An honest seat handed over, and its successor's first two summaries did not reach the leader. The view changed once. With true dates it did not, and neither did it when those summaries arrived.

**Found by** a review of [the new ordering](../prepares-promise-the-disk.md), and confirmed in the simulator.

**Cause.** Since [S260](s260-a-block-dated-by-a-predecessors-clock.md), a new epoch has no reading of the successor's clock. With only 2f+1 readings, the (2f+1)th latest is the earliest, which a liar chooses. The leader heeds one up to 4.5 s before its own clock, and a follower refuses a block that is 5 s old by its own.

**Rejected.** The leader cannot tell the liar from an honest seat whose clock is 4 s behind. It could wait for the successor's summary when the readings lie far apart, but a hostile successor need never send one, so that wait needs a limit. Dating by the latest reading only lets a late liar do the same.

**Fix.** A successor has been sending heartbeats, which carry its time, since long before its handover. Each replica keeps the last, and the new epoch begins with that reading. No message changes.
The reading lasts 500 ms, so the old weakness is back only if the leader hears nothing at all from the successor for that long. Two seats are then faulty or cut off.

**Tests.** `BackdatedSummaries.AnEarlyTimeDeposesNobodyAtAHandover`, which used to fail, and the mutant `successors-clock-unheard`.

**Cost.** One change of leader at such a handover. No answer is wrong.
