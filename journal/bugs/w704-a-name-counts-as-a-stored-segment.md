# W704: A name counts as a stored segment

**How it showed.** With an empty file under a segment's name in all four stores, as an interrupted copy leaves, `upgrade` succeeded. Once `before-upgrade/` was deleted, that segment would have been gone.
On many machines, a segment that was intact nowhere showed only after the motion was signed and the machine fenced, when the old release could no longer repair it.

**Found by** a model reviewing the design.

**Cause.** `FirstStores` took "that name exists" for success, so that a killed run could be repeated. `provision`, `join` and `recover` fill stores through it too. The checks before the fence looked only at the old segments' names.

**Fix.** An object whose name is taken is read and checked against its root. If it is intact it is synced, and otherwise it gets the next copy, as in a vault's repair. A failed read stops the command.
Every segment is now read and checked before each step that cannot be undone: at the office before there is a motion, and on a vault host before its fence.

We thought of filling the stores before the fence, which would read each segment only once. But a motion can still be dropped at that point, and a refusal would no longer leave everything as it was.

**Tests.** In `test_upgrade_passes_over_nothing.py`: `test_a_cut_object_does_not_count_as_stored`, `test_a_vault_host_finds_a_damaged_segment_before_it_changes_anything` and `test_no_motion_is_proposed_while_a_segment_is_intact_nowhere`.

**Cost.** The office needs a copy or a mount of one whole journal, and reads it. A vault host reads it twice. Both lengthen the stop, which was not timed at full size.
