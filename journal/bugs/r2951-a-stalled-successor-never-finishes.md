# R2951: A successor whose host has stalled never finishes its fetch

**How it showed.** After its process had been paused 20 times, a healthy successor fetched 0.7 pieces a second in place of about 150. It had not been seated a minute later. No release had this.

**Found by** a model testing the changes for speed, on real processes with 10 million accounts.

**Cause.** [A new price](../what-a-flood-earns.md#two-prices) made a repeated piece cost 524 ms times f at its source. A successor gives a request up after 500 ms, drops the late reply and asks again. So every request had become a repeat that came too late.

**Fix.** The price is taken out. It had gained no latency, and block contents and batches had the same trap.

**Cost.** A flooder again gets 10 MB/s of repeats from each source, which is about 0.15 cores in all.

**Test.** `SteadyFloods.GetRepeatsAtARateThatStaysTheSame`.
