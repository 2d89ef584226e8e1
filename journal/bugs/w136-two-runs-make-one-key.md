# W136: Of two `make-key` at once, one prints a key whose secret is gone

**How it showed.** Both runs succeeded, with different public keys, and the file held one secret. A leftover `key.partial` with mode 0644 also gave that mode to the next key.

**Cause.** `make-key` looked whether the file existed, and wrote it later, through a temporary name that every run shared and that was opened if it was there. `deploy` and `--propose` had the same race.

**Fix.** `store_file` writes under a name of its own, sets the mode itself, and for keys and proposals renames with `RENAME_NOREPLACE`. A lock on the directory would have kept the fixed name, but deadlocks under `flock DIR keelhold ...`.

**Tests.** `test_private_files.py`, which delays the sync so that the two runs always overlap. Mutant `key-is-written-over`.

**Cost.** A run that is killed leaves a `.partial-` file, which no later run reuses or removes.
