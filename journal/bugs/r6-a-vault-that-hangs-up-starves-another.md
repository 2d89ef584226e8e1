# R6: A vault that hangs up starves an emptied one

**How it showed.** A hostile vault hung up when it was asked for a segment, and called again. An emptied vault spent its copy rate on that source, beside two honest ones, and did not fill within the slack.

**Found by** a review at commit cfc5235.

**Cause.** Hanging up cost a source only the time that it had taken, so a quick one stayed the cheapest. Turns were counted by link, so a new link got a new turn.

**Fix.** Hanging up costs as much as refusing. If a link that was tried for a segment has gone, its seat's other links in that role get no turn until the next round.

**Tests.** The scenarios `VaultHangUps.*`.

**Cost.** A segment that only a restarted source has may wait half a second longer.
