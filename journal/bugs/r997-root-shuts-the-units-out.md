# R997: Root's `join` and `deploy` shut the units out

**How it showed.** After a recovery on the same vault hosts, `join` filled stores that no agent could use, and said "ready to start". Under umask 077, a trial's `deploy` left `hosts` and `wardens` closed, so no unit started. So did `make-key` for an added host.

**Found by** a model testing the operator's pages.

**Cause.** systemd hands `stores` to the agent's user only once. [R48](r48-roots-disks-in-a-units-home.md) had covered homes alone. And only `join` opened the folders above the homes.

**Fix.** `join` and `provision` give a store that they have filled to the owner of `stores`, as `upgrade` does with the same function. A trial's `deploy` opens those folders as `join` does, and so does `make-key` on a machine that has joined.

**Tests.** `test_root_fills_a_store_for_the_unit_that_has_the_stores`, `test_a_trial_under_a_strict_umask_shuts_no_unit_out`, `test_an_added_hosts_key_shuts_no_unit_out`.

**Cost.** None.
