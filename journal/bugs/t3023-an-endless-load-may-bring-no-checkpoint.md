# T3023: An endless load may bring no checkpoint

**How it showed.** The tests of a restore waited 120 s in vain for "a checkpoint of the load", three times, at a load average of 200 on 32 cores. In one, no replica took a checkpoint in 91,390 entries.

**Found by** those runs. Their logs are gone.

**Cause.** A span brings a checkpoint after a request for each 120 bytes of state. A call adds 65 bytes. A command with k calls counts 1 + k/6, and raises the mark by 0.54 k, so from three calls on the mark runs away.
A gateway bundles calls only when its window is full, and each `busy` from a door halves that window.
We filled the window by sending the load through one gateway, with replicas that were stopped for 0.7 s at a time. In one run each, the old wait had no checkpoint after 60 s and 47,645 entries, and the new step ended in 23 s. That `busy` filled it in the three failures is an inference.

**A wrong guess.** Slow blocks alone do not do it. With twelve gateways, and replicas stopped for 0.3 to 0.9 s at a time, the old wait ended in 10 to 38 s, since the windows grew.

**Fix.** The rule is agreed, and stays. The tests pay 4,000 rows, which keeps the mark at its least, 2,000. Then they read until each store has a checkpoint. Reads add nothing, and count a twelfth each at worst, so four rounds of 6,000 always reach the mark. The load under which the cluster is killed comes after that.

**Cost.** A few seconds in each test.
