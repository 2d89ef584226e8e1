# W705: On a quiet ledger, each period stores an old checkpoint

**How it showed.** With a short `checkpoint_period`, 300 payments were saved, and each store then took eight more checkpoints. `has_checkpoint` was true. A restore gave none of the payments: all eight were copies of height 0.

**Found by** a model testing the operator's tools.

**Cause.** The vault copied whichever checkpoint its replica had last taken. Replicas take one when replaying the log would cost more, which takes about 12,000 entries or 4,096 blocks.

**Fix.** A replica offers its own vault only a checkpoint that has every entry from before the period began. So that such a one comes, a checkpoint is also due once an entry has been in none for five minutes.

| Rival | Why not |
|---|---|
| Our first fix: every entry from before the vault began to ask | A new store then had no checkpoint at all for minutes, and each rebuild began the wait again. The script that saves a cluster for the tests found that |
| An ordered request for a checkpoint | A new kind of request, with which a hostile seat could order writes of the whole state |
| A checkpoint in each span of 5 s that has an entry | A nearly idle ledger of 2 million accounts would write more than one at peak |
| Storing the open segment by itself | A new kind of object, which `recover` and `--keep-stores` would have to learn |

**Tests.** `QuietBackups.ACheckpointHasEveryEntryFromBeforeItWasDue`, and the mutants `stale-checkpoint-is-stored` and `quiet-ledger-takes-no-checkpoint`.

**Cost.** A quiet ledger writes its state every five minutes. A period's checkpoint is stored up to that much later, and in an idle cluster only once rebuilds have made eight blocks. Until then `has_checkpoint` is false.
