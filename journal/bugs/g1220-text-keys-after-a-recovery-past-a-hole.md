# G1220: After a recovery past a hole, an intact key cache pays no text key

**How it showed.** A gateway paid ten times, all in a segment that was then lost in every store. It went on paying with the hole. After `recover --accept-lost-history` it answered 503 to every new text key, and to `/v1/health`, though it had seen every key and still had its file. UUIDv7 keys paid again after about a minute. Nothing was lost or paid twice.

**Found by** a model testing lost history on real processes.

**Cause.** A key file from another cluster is loaded only after a proof of its last entry (`KeyFileKeeper::on_opened`), since a recovery may have given that entry up. Here the entry is in the hole, so the proof never comes. Only this cluster's own files are loaded without one. By the code, it lasts until the entry is put back, or the hole is older than the keys that must be kept.

**Open.** We found no simple rule that is safe, and a stall is better than a key that pays twice.
- Loading any file whose proof is late makes the new test pass. It is the mutant `payer-unproved-file-of-another-cluster`. A file that reaches past what a recovery kept would be believed about ids that now name other calls, and the gateway would miss their keys.
- The genesis file says how far the journal is proved, as a position. A key file has only its book's ids, their times, and a hash of the journal before its last entry. Only the lost entry links the two.
- Believing the parent's files after a recovery that says Complete does not help one that says NOT known, or a restore from the stores. The genesis file names only the parent and the origin, so a later recovery would bring the stall back. This was not built.

A fix could save the position and the subtree roots of a file's last entry, and check them by a consistency proof. That is a new layout for key files, does not help those already written, and needs the tree's nodes inside the hole.

The runbook's `history_lost` says what to do meanwhile: UUIDv7 keys for new orders, or putting the entry back.

**Test.** `MissingHistory.AFileThatEndsInAHoleOutlivesARecovery` is expected to fail. `ARecoveryPastAHoleStopsNoNewDatedKeyAndNoKeyOnceTheHoleIsFilled` follows the runbook.
