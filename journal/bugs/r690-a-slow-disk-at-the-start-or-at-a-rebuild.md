# R690: A disk that stalls for seconds causes a rebuild, or fails `keelhold rebuild`

**How it showed.** After [G680](g680-a-pause-costs-a-replica-its-witnesses.md), `test_follower_paused_for_long_catches_up` passed 98 of 100 runs on two cores, beside many other clusters on one disk. Neither failure was the stall.

**Found by** a model repeating that test.

**Causes.**
1. As the cluster was founded, one agent took over 3 s to start. Its warden began to rebuild a replica that had never run, and so replaced it later in the test.
2. A warden took 4.7 s to have an operator's request saved. `keelhold rebuild` gave up at 5 s and said that the warden does not answer, though the rebuild went ahead.

**Fix.** A warden waits 15 s for the host of a first replica that it has never started, since machines start in any order. `keelhold rebuild` waits 30 s, since a disk may take 10 s for a write before it counts as hung.
Calling a rebuild off when its reason ends was rejected: a hostile replica could then put its rebuilds off.

**Cost.** A seat whose first host is dead at its founding is filled 12 s later. `keelhold rebuild` takes 30 s to give up on a paused warden.

**Tests.** `FirstHosts.*`. The longer wait of `keelhold rebuild` has no test of its own.
