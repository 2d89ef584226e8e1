# W90: Calls that were given up look like a flood

**How it showed.** With 221 shards a seat on a starved machine, `connection_flood` named an honest vault host for over a minute. The runbook has the operators treat that as a break-in. In the same run, three seats went on refusing transfers for 45 s after their vaults had started, which may have been [R86](r86-shards-outgrow-a-replicas-links.md).

**Found by** the independent check, on real processes.

**Cause.** While a process is paused or starved, the kernel goes on accepting connections for it. Each caller sends its first message, gives up after 5 s, and calls again. The listener looked for a hang-up by peeking at the input,
where that first message hides it. So it kept the dead connections, counted those that it had no room for as a flood, and made handshakes with the rest before it came to a caller that was still there.

**Fix.** It asks the kernel whether the caller has closed the connection, and drops such a one before it takes any room or work.

**Tests.** `Floods.AreNotWhatCallersGaveUpWhileTheListenerWasPaused`, and the mutant `hang-up-hidden-by-input`.

**Cost.** None was measured. A flooder that closes each connection at once is not named, and now that also holds if it sends something first. It takes no room either.
