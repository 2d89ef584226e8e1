# R45: A new copy of a shard that never fills is never given up

**How it showed.** A new copy ran, heard the replicas, and gained no segment. It was restarted on its disk for ever, even with a third host free, and the old copy was never wiped.
An intruder who takes each process on that disk does this, and so does a host that reaches no vault. So does a disk on which each clean process crashes after more than 10 s, long after the intruder has left.

**Found by** a review of the code. It was reproduced with a real warden and agents around make-believe vaults, and not on real processes.

**Cause.** A copy counted as failing only by how its processes ended: within 10 s, before their first report, or without hearing the replicas.

**Fix.** A shard's newest copy also counts as failing once it has gained no segment for a lease and a slack. Only time in which an earlier copy, or 2f+1 other seats, had the segments counts.
The next copy avoids that host, as for [R46](r46-a-bad-vault-host-stops-a-shard.md). The conditions for wiping have not changed.

**Tests.** `BadVaultHosts.NoCopyFills*`, `EachProcess*` and `ACopyThatGains*` in `unit_warden`, and the mutant `stuck-copy-kept`.

**Cost.** Such a copy still delays the rebuild by 24 minutes, with `slow_copy` raised and the window widened, and a bad host is tried again at later turns. The warden forgets the count when it restarts.
An intruder who takes every process on the disk can claim one more segment in each lease, or take the next copy too. It then holds the seat all that time, and the window says so.
