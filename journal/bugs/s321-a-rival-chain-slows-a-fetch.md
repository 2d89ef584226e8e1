# S321: A chain beside a rival is fetched one batch at a time

**How it showed.** A hostile leader proved one chain of its door to a follower, and then proposed a longer one. That block took 211 ms in place of 10, and no clock ran, since it was adopted.

**Found by** a review of [the new ordering](../prepares-promise-the-disk.md), and then shown in the simulator.

**Cause.** A fetch stops at the nearest number that is already held and vouched for. With rivals, that batch may be of the other chain. Each reply then brought one batch, and the next request waited for a retry.

**Fix.** A fetch that reaches a rival asks again at once, down to the executed number. Always asking that far would send a starved replica each batch once for every block in the pipeline.

**Tests.** `RivalChains.*`.

**Cost.** One more round trip beside a rival.
