# T747: `provision` fails on a host that has the documented files

**How it showed.** A host was given its part of a trial's directory, by the guide's table. `provision` could not open a `warden.toml`. Copying all of `wardens/` would have put each warden's secret key on the host.

**Found by** a model testing deployments.

**Cause.** `provision` and `status` read every seat's `warden.toml`, which the table gave only to that warden. The older test copied more than the table lists.

**Fix.** The table gives those public files to every machine.

**Test.** `test_a_host_is_provisioned_from_the_files_that_the_guide_gives_it` copies what the table says.
