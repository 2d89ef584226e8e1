# W130: An empty option value swallows the next word, or counts as not given

**How it showed.** With an unset variable in a script, `transfer --reference= --id=1` took `--id=1` for the reference and paid again. `gateway --token-file ""` served with no token, `admin fund --propose ""` submitted at once, and `admin sign --dir ""` checked nothing.

**Cause.** CLI11 2.1 reads `--name=` as `--name`, and gives an option the next word whatever that looks like. Commands then tested a path for emptiness to learn whether it was given. `--serial 0`, a public key of zeros and an empty path in a TOML file counted as absent in the same way. Options that bypassed `add_number` read `010` as eight, and `nan` passed every range.

**Fix.** `parse_arguments` goes over the words before CLI11 does, so the rules hold for commands that are not written yet. Only `transfer --reference` may be empty. A validator on each option was the other way, but it cannot see `--name=`, which the parser has resolved by then.

**Tests.** `test_arguments.py`, which takes the options from each command's `--help`. Mutants `argument-may-be-empty` and `argument-swallows-an-option`.

**Cost.** A value that begins with `--` must be written as `--name=VALUE`.
