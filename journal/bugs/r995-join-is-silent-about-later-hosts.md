# R995: `join` is silent about hosts that came later

**How it showed.** A replacement host was "ready to start" with empty `more_replicas`, so its processes could not call a host that had been added. The replacement of an added host was told to add `--replacement`, which it had given.
A new warden got the founding keys of replaced hosts ([R882](r882-a-new-warden-has-founding-keys.md)), and lost its `watcher_key`. A seat that had a bucket came back on a plain directory.

**Found by** a model testing the core, partly by reading, and one testing the operator's pages.

**Cause.** `join` writes only what the operators signed, which is the founding. Neither it nor the guide said what that leaves out.

**Fix.** `join` compares the copy's `warden.toml` files with the founding, and lists each host that was added, moved or given a new key, and each seat whose settings differ, with the step to take. It sends a host that the founding does not name to the steps for adding one. The guide has both.

**Rejected.** Writing those changes. Whoever hands out the copy could then open a sandbox's network, or choose who gets a seat's leases. So the owner must still make them, and a copy without the changed files lists none.

**Tests.** `test_join_names_the_hosts_that_have_changed_and_believes_none`, `Joining.SendsAHostThatWasAddedLaterToTheGuide`. `test_a_new_warden_knows_a_host_that_was_added` is expected to fail until operators can sign such a change.

**Cost.** None.
