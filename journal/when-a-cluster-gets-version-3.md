# When a cluster gets version 3
Topic: Operators

**The problem.** Version 3 fixes wrong answers and stalls, so a new cluster should have it. But the genesis file cannot name a version: gateways and receipt verifiers of 0.3.2 refuse one with a further field.

| Option | Why, or why not |
|---|---|
| A last field in the genesis file | Every member would have to upgrade before it could join a new cluster |
| A pattern in the genesis file's salt | Old programs would read the file, and judge by the wrong rules without a word. An export would not show the version either |
| `up` submits `raise-version` as the first order | The journal then describes itself. But it takes position 0 and serial 1. The released guides capture `/v1/entries/0`, and the tests run those guides as they stand |
| **A cluster stays at 2 until its operators raise it** | Chosen for now. Version 3 may change until the release is cut, so nobody should get it unasked |

We had begun on the third before we saw the guides' positions. The choice between the last two is open again at the release.

**In tests,** an order would shift every position too. So a `Cluster` in C++ can open at either version, as it can have a smaller ring. Scenarios open at 3.
Of the seeds with operators, 60% open at 2, and those operators raise the version amid the faults. So do 15% of the others, which stay there.
Tests of real processes stay at 2, but for those of attacks and doors, and half of those of crashes and rebuilds. We first moved all of those, which left what new clusters run without them. Running each at both versions would not fit CI.
