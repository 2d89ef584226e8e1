# C32: A hostile seat's links as vaults fill every machine's memory for TCP

**How it showed.** A seat whose warden's key was stolen linked as dozens of vaults, and sent more than the pace reads. An honest replica's kernel held 163 MiB for it, and each honest vault's 152 MiB. A vault host runs dozens of vaults.

**Found by** a review of the code, and shown on real processes.

**Cause.** A seat may have 64 such links or more, the kernel lets each hold megabytes, and only a door counted what the kernel holds.

**Fix.** What the kernel holds for a link to a vault now counts towards the limit of the thread that carries it: 64 MiB in a vault, and 192 MiB in a replica. The seat that holds the most loses a link.

**Tests.** `Meshes.WhatTheKernelHoldsForVaultsLinksCountsTowardsTheLimit`. Mutant `vault-links-kernel-uncounted`.
Once a seat could have only four such links, that limit dropped the test's thirteenth, and the mutant survived. The test now fills twelve.

**Cost.** Four system calls a second for each such link. An attacker can still reach those limits, in every vault at once.
