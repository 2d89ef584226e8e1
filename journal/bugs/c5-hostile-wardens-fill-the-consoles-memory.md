# C5: Hostile wardens fill the console's memory

**How it showed.** Two hostile wardens of seven took the console past the 1 GB of its unit. Without the console, no alert fires.

**Found by** a review at commit cfc5235.

**Cause.** A status of 4 MiB could decode to 256 MB, and the console held two for each such warden.

**Fix.** On every `Link`, a message may decode to no more than four times the link's longest frame, and 1 MiB. For a status that is 17 MiB. The same rule keeps
one agent's report, which could take 1 GB, from ending its warden. The console also hangs up after a warden's first answer.

**Tests.** `Connections.ALinksMessageTakesAtMostAFewTimesTheLongestFrame`; in the soak, `test_hostile_wardens_fill_the_consoles_memory.py`.

**Cost.** None.
