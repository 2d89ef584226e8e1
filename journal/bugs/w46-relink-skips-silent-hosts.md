# W46: `relink` skips what runs on a silent host

**How it showed.** With a vault host's agent paused, `relink` left the shard out and succeeded. It skipped a process that did not report in the same way.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** A warden gave a program's digest only for a process that was reporting, and `relink` took a missing digest to mean that nothing runs.

**Fix.** `relink` fails while any host is silent, and names it. A warden gives the digest of every leased process that an agent reports.

**Tests.** `Statuses.NameTheProgramOfAProcessThatDoesNotReport`, and `test_operators_tools_mislead.py`.

**Cost.** A silent host fails `relink` even if it was idle.
