# W708: An upgrade fills no store on a vault host that was added

**How it showed.** Every seat's vault had moved to a host that was added after the founding, and the cluster stopped while some segments were on replicas alone.
Each machine said `upgraded`, and none stored those segments. All seats then raised `history_lost`.

**Found by** a model testing the fixes to `upgrade`.

**Cause.** A host knows where the vault is only by a number, and looks its own up in its copy of `warden.toml`. An added host has the founding's copy, which does not name it. That was taken for "not this host".

**Fix.** Such a vault host is refused, until it has the warden's own file. To fill every such store instead would ask a spare host for the whole journal.

**Tests.** `test_a_vault_host_that_its_copy_of_the_wardens_file_does_not_name_is_refused`.

**Cost.** One file to copy for each added vault host.
