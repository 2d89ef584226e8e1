# R8: A warden with an old or lost state never catches up

**How it showed.** A warden that came back with an old copy of its directory, or without `state`, refused to run, although it still had its key. The operators must replace it.

**Cause.** Agents keep only a digest of the warden's state. That shows a state to be old, and gives nothing to catch up from.

**Open.** No fix has been tried yet. The design is for agents to keep the whole signed state. The warden would adopt the highest of a majority, have it witnessed again before it acts, and count its
marks as lost. Safety rests on this, so it goes into the model first. Rebuilding the state from the roster will not do: that forgets leases and offered handovers.

**Tests.** `test_a_warden_with_an_old_disk_never_catches_up.py`, whose cases `old` and `no-state` are expected to fail.
