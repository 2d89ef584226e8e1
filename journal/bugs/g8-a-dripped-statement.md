# G8: Two doors drip a statement past its deadline

**How it showed.** Two colluders of seven seats handed out one entry every 150 ms, and the gateway never asked a third door.

**Found by** a review at commit cfc5235.

**Cause.** Each short page ended one query and began a new one, with no age and no failures.

**Fix.** The rest of a short page is as old as the question was. After 300 ms each short page brings one more seat, up to f+1, and after a second [the search](g1-a-flickering-door-hides-the-honest-ones.md) begins. Nobody is blamed, since honest replicas send short pages too.

**Tests.** `DrippedStatements.*`, `HostileDoorsSearch.*`, and the mutant `router-short-page-is-progress`.

**Cost.** A long statement from slow vaults can cost up to f-1 handshakes, and visits.
