# C681: A pause makes the network guard repeat a call, and the process halts

**How it showed.** At 2f7ca2cf, a process that was stopped and continued as it started ended with "cannot listen ... Invalid argument".

**Found by** a model testing faults on real processes.

**Cause.** A stop signal makes the kernel restart a call that waits for the guard. The guard had already bound the socket, and the second `bind` failed.

**Fix.** The guard gives a repeated call its first answer. That came with [other work](../sites-names-and-ipv6.md), which says why the kernel's killable wait was rejected. It costs one `getsockname` for each `bind`.

**Tests.** `Containment.ARepeatedCallGetsItsFirstAnswer`, and the mutant `guard-binds-twice`. Forty rebuilds under a storm of stop signals ended no process.
