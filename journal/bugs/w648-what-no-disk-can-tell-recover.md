# W648: What no disk can tell `recover`

**How it showed.** Five limits of `recover` were listed as open faults. Each was examined again by reading, and none was changed.

**Found by** a model listing the faults that the documents admit.

| Limit | Finding |
|---|---|
| A NOT proved entry can differ from what its gateway was told ([W20](w20-a-forged-lock-on-another-replacement.md)) | No fix is possible. Let the survivors lock a block and then hear nothing. The lost seats may have decided it, or a rival in a later view, and the surviving disks are the same. To keep the block is wrong in one case, and to drop it loses a confirmed transfer in the other |
| An early backup, with no other disks named, repeats old findings ([W60](w60-other-survivors-get-old-findings.md)) | That copy is byte for byte the directory of a recovery that was just finished, and a rerun after a kill must succeed there. Only a disk from the later service tells them apart, and naming one does |
| `--into` takes silence for a dead cluster ([W13](w13-recover-beside-a-live-cluster.md)) | No message tells a dead cluster from one that is out of reach. On one machine `recover` could destroy the old wardens' keys, as it does in place, but then a rehearsal with `--into` would end a healthy, stopped cluster. It stays a step of the guide |
| `--into` writes no first disks for `one_machine` with named keys | Not a fault. The founding is unsigned at that point, and `join` writes the disks |
| `transfer --id` says "may yet settle" for ever of a lost payment | Gone. The id now falls in a `void_ids` entry, and the command says that a recovery may have lost it |
