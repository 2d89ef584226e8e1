# G2819: Without the old outbox, a command cannot cancel the key that it has just drawn

**How it shows.** A book is from format 1, and a machine lacks its outbox. `transfer` pays there, and one run ends as `unknown`. `cancel --id` refuses that run's key, since it "may have paid before".

**Found by** a model testing the clients.

**Cause.** `cli/call_run.cpp` knows only the note of an equal command, and `cli/old_runs.cpp` does not look at the key's date.

**Proposed rule.** One test of whether a key may be old, for the commands, the library and HTTP.

**Open: not tried yet.**

**Test.** `test_a_machine_without_the_old_outbox_can_cancel_its_own_key`, in `test_open_bugs_of_members.py` (*soak*), is expected to fail.
