# C18: The watcher's key reads every layout's seed

**How it showed.** With the live page's key, `keelhold status` gave the seed of every running process of every seat. Whoever took that one machine could work out all their addresses, anew after each rebuild.

**Found by** a review of the code, and reproduced on real processes.

**Cause.** A warden sent the office and the watcher the same status.

**Fix.** The watcher's has no seeds. With that key, `status` shows none, and `relink` says that it needs the office's.

**Tests.** `test_a_watcher_sees_all_and_can_ask_for_nothing`.

**Cost.** `relink` cannot verify running processes from the live page's machine.
