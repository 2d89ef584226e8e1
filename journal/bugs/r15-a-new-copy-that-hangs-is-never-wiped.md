# R15: A new copy of a shard that hangs is never wiped

**How it showed.** The later of a shard's two disks hung every process before its first report. It was restarted for ever, the earlier was never retired, and the shard was not rebuilt again.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** Only restarts within 10 s counted as failing, and a start is given 30 s.

**Fix.** A copy also counts as failing once a process on it has been given up before its first report. The conditions for wiping it have not changed.

**Tests.** `HostileShard.ANewCopyWhoseDiskHangsEveryProcessIsWiped` in `unit_warden`.

**Cost.** A new copy that was only paused or slow for 30 s as it started is begun again, on an empty disk.
