# C737: Once the stores are full, a hostile door fills honest disks

**How it showed.** It is what [R18](r18-full-vaults-refuse-nothing.md) left. With every store full, honest doors refuse transfers. A hostile door lets them in, and every replica executes and keeps them, until its disk is full and it halts. The scenario shows the first such transfer; no disk was filled.

**Found by** the developer who added `max_unsafe_history`.

**Cause.** Only doors apply the limit. Execution cannot, since replicas do not agree on what is safe. Nothing compares the limit with the size of the disk either.

**Fix.** A full replica no longer finds a batch authentic by its own tags or checks, if a gateway's request in it may write. It takes only the word of f+1 seats. So once all honest replicas are full, no such batch gets a proof or a prepare vote.
To its peers that looks like a signature check that takes long, which `spec/batches.cpp` already allows, so no rule of voting changed. A leader answers only for what is certified, so it keeps its place. Two more things were needed:
- An honest door may have transfers in its lane at that moment, and reads, orders and handovers would wait behind them. After a second without progress it starts a new run, and refuses them as busy.
- A successor counted only the segments on its own disk, and so had room until it had fetched them all. With f hostile seats it would have made f+1. It now counts what f+1 seats' replicas keep.

**Rejected.** Refusing such a batch even on the word of f+1 seats. Replicas become full at different moments, so an honest leader's block could then lack its votes.

**Cost.** When the limit is reached, a read can wait about a second, once. The highest limit among the honest seats is what binds a hostile one, so each seat's must fit on every seat's disks.
A replica counts every segment as large as the last that it sealed, or at 86 bytes an entry before its first. So each rebuild can let one more segment in, until that lower count reaches the limit too.

**Tests.** `FullStores.*`, `SafeMark.ASuccessorCounts*`, and a tenth of the seeds above 300, whose limit is 4 KiB. Mutants `full-replica-vouches`, `full-replica-forgets-at-epoch`, `full-successor-has-room` and `full-door-keeps-its-run`.
