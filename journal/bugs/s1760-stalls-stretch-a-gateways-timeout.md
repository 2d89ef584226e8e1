# S1760: Stalls in a row stretch a gateway's timeout, and hide a silent door

**How it showed.** Six seats were paused five times, for 0.5 to 5 s. One door was silent, and another paused. Afterwards some gateways waited 14 s more, though the cluster served.

**Found by** a test of real processes, by somebody who had not written [races and trials](../races-and-trials.md).

**Likely cause.** The timeout doubles at each race that every door loses, up to 16 s, and only answers bring it down. A gateway at a silent door gets none.

**Open.** Asking costs little, since a door holds the question, so the time before a gateway asks could have a lower cap than the time before it copies. That has not been tried, and there is no test yet.
