# C622: A store that is mounted while its vault runs is writable in the sandbox

**How it showed.** A store's volume was mounted after the vault had started, with mounts that propagate, as under systemd. The drill `destroy` then renamed all 45 objects.

**Found by** a model testing the cluster's surroundings, on real processes.

**Cause.** Only a read-only bind protected the store. Bubblewrap makes read-only the mounts that exist at the start, and a later one arrives with the host's flags.
The seccomp filter gave a vault the same calls on files as a replica.

**Fix.** The filter of a process that reads a store allows `open` and `openat` only to read, without `O_CREAT` or `O_TRUNC`, and no `renameat`, `unlinkat` or `ftruncate`. That holds on any mount,
also one inside the store. The agent also [ends such a vault](w620-a-replaced-store-stays-empty.md), but that alone would leave an intruder half a second.

**Cost.** None: a vault has no disk.

**Test.** `SandboxTest.WhoeverReadsAStoreCanChangeNoFileOnAnyMount`.
