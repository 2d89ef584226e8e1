# W865: After `recover --into`, a repeated `transfer` pays twice

**How it showed.** A `transfer` paid, and could not print. The cluster was recovered into a new directory, as the guide says for volumes. Repeated there, the command paid again. An upgraded cluster's gateways also lacked their old outboxes there.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** `recover` copied the gateways' keys, but not `gateways/`, which has the notes of untold transfers, or `default-books`.

**Fix.** Those go wherever the keys go, and are synced before the new cluster can start. If the lost cluster is in a `lost-*` folder, they are taken from beside it.

**Rejected.** A step in the guide. Moving them: a rehearsal must leave the old directory whole.

**Cost.** The key files are copied too.

**Test.** `test_recover_into_keeps_notes.py`.
