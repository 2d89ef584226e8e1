# S320: A repeated proposal's proof is checked without end

**How it showed.** A hostile leader sent one proposal 1,000 times in 100 ms, with seven forged summaries. The follower's voting thread checked 7,083 signatures.

**Found by** a review of [the new ordering](../prepares-promise-the-disk.md), and then shown in the simulator.

**Cause.** The leader's proposals cost it nothing of its budget for checks, a repeat may bring a proof that the first lacked, and the follower went on past each false signature.

**Fix.** A proof is dropped at its first false signature, and only a proposal above the highest accepted height is free. One with a false signature of its own still costs a free check for each message, as it always did.

**Tests.** `RepeatedProposals.WithForgedProofsCostFewChecks`.

**Cost.** An honest leader pays for proposals that fill a gap.
