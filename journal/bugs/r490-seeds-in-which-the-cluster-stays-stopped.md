# R490: In some seeds the cluster stays stopped

**How it showed.** In seeds 2735, 9399, 10048, 11305, 13888, 14900, a request is unanswered 90 s after the faults.

**Found by** [17,600 seeds at f2eb8bd3](../faults-against-operations.md).

**Cause.** Not established. Only 2735 and 9399 were read. In both, every seat loses power and hosts are lost for good. Two of four replicas then vote, and another is resumed again and again, and stays catching up.
The faults may be more than the promises cover.

**What was tried.** Nothing. Begin with `keelhold-sim --seed 2735`. It has no test that is expected to fail.
