# C745: A watcher's key shuts the office out of a warden

**How it showed.** The key's holder connected 1,200 times a second. An office 50 ms away then got `warden_silent` every time, and 7 of its 9 rebuilds failed. That key lies on the console's web server.

**Found by** a model testing the guards.

**Cause.** Both keys shared 64 places, and a newcomer displaced the oldest caller of either.

**Fix.** Each key has 64 places, and a newcomer displaces only a caller with its own key.

**Cost.** A warden may hold 128 such connections. Whoever has the watchers' key can still displace other watchers.

**Test.** `ConsolePlaces.WatchersDisplaceOnlyEachOther`.
