# C2352: `recover --into` turns fresh hosts off

**How it showed.** A cluster of `up --fresh-hosts` was recovered into another directory, and ran there without containers. Nothing said so.

**Found by** a model testing the fixes of recovery.

**Cause.** `up` remembers the switch by the folder `recycling`, which stayed in the old directory.

**Fix.** A recovery for one machine makes that folder in the new directory if the old one has it. A switch in `cluster.toml` would not know of the clusters that exist.

**Cost.** If the new plan has too few hosts for it, `up` refuses until it is given `--no-fresh-hosts`.

**Test.** `test_a_new_directory_gets_the_envelope_keys_and_a_lost_console_key_is_made_anew`.
