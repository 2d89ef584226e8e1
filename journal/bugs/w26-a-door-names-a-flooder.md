# W26: A door's word names a flooder

**How it showed.** `connection_flood` said that an address floods a host, and the runbook said to block it, when only a sandboxed process had said so. A hostile door could so have a member or another seat cut off.
Its claim also hid the agent's own word.

**Found by** a review of the code.

**Cause.** The warden worded a process's report like its agent's.

**Fix.** The agent's word comes first. A process's word is reported as an unconfirmed claim, and the runbook says how to check it before anything is blocked. The warden cannot check it: only the process sees its connections.

**Tests.** `LyingReports.AFlooderThatOnlyAProcessNamesIsCalledUnconfirmed`.

**Cost.** Operators must count connections before they block a door's flooder.
