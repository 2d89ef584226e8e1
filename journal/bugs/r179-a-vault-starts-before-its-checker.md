# R179: A vault that starts before its checker is killed

**How it showed.** On an overloaded machine an agent logged "the process has ended" and killed a vault that had just started. The warden started another, and the predecessor served meanwhile.

**Found by** reading the logs of tests of real processes. The next vault starts on its predecessor's host, which can also fail a test that expects each rebuild to change hosts.

**Cause.** From reading: the agent sets the checker's limits when the vault gets its lease. If the checker's sandbox had not yet started its process, that looked like a process that had ended.

**Fix.** The agent waits up to a second for that process.

**Tests.** None forces the race.

**Cost.** The agent's loop stands still for as long as it waits.
