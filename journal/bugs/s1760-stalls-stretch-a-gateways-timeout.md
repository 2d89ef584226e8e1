# S1760: Stalls in a row stretch a gateway's timeout, and hide a silent door

**How it showed.** Six seats were paused five times, for 0.5 to 5 s. One door was silent, and another paused. Afterwards some gateways waited 14 s more, though the cluster served.

**Found by** a test of real processes, by somebody who had not written [races and trials](../races-and-trials.md).

**Cause.** The timeout doubles at each race that every door loses, up to 16 s, and only answers bring it down. A gateway at a silent door gets none.

**Fix.** A gateway [asks its spare doors](../asking-before-the-timeout.md) after 2 s at the latest, whatever its timeout.

**Test.** `EarlyQuestions.StallsInARowHideASilentDoorForTwoSecondsAtMost`, which is simulated. The run of real processes was not repeated.
