# W702: An upgrade passes over homes, and their history is wiped

**How it showed.** `upgrade` said "is upgraded, and ready to start" although it had left some homes as they were.

| The home | Then |
|---|---|
| Had no `key` at that moment, as when keys are restored apart from the data | The wardens took the old segments for junk, and wiped all 36 files within a second |
| Already had the new `format` line, from a tool that manages configurations | The same |
| Was an empty mount point | Two seats had no first disk, and nothing was served. The new state was deleted, so no second run helped |

**Found by** a model testing mounts and permissions, and a model reviewing the design.

**Cause.** Every machine has a folder for each warden, so the upgrade must tell its own homes from the others. It went by the key and by the `format` line. Neither says what a home holds, and a folder without a configuration was not looked at.

**Fix.** A home is converted if it holds anything besides its configuration.
- A host needs no key for that. A warden's state cannot be converted without its key, so that is refused.
- A `format` line counts only if the signed motion is stored in the directory, and the host does not remember an earlier list of images.
- A folder among the homes that has no configuration is refused by name. On one machine, so is the absence of any warden, or of any host that a warden names.

We did not make the key a condition for every home: it may be a link to a secret that exists only while the unit runs.

**What remains.** On many machines, a warden's unmounted home can show the `warden.toml` that `join` wrote beneath it, and then looks like another machine's. Nothing is lost: the warden refuses its old configuration, and a second `--from` converts it.

**Tests.** `test_upgrade_passes_over_nothing.py`. Each case failed before the fix.

**Cost.** On one machine, a host that is lost for good needs its `agent.toml` back before the upgrade.
