# S2940: One stall makes the leader copy every batch

**How it showed.** With nobody hostile, at 120,000 requests a second between sites, the cluster made two blocks in each slot. Three seats' payments took 12 ms longer, and the leader sent 50 MB a second on the links that carry votes.

**Found by** the developer who profiled the voting thread, on counting its messages by kind.

**Cause.** One fetch began 22 s of copies of that seat's batches, for any number of seats. They used up their allowance, so the last seats' tips had to be certified.

**Fix.** The leader copies for at most f seats, and for long only if a follower keeps asking. [The journal](../copies-in-a-calm-cluster.md) has the options and the figures.

**Cost.** A door that withholds batches gets two more fetches from each follower in an epoch.

**Test.** `Copying.SoonEndsAfterAStall` and `Copying.IsOfTheLastFSeatsThatAFollowerHasAskedAbout`.
