# W51: A warden that catches up erases its own marks

**How it showed.** Two wardens came back with an old or lost `state` and intact `marks`, and their replicas' disks were 2 s old. Both replicas voted, and a balance that was confirmed as 1020 read 1000. No alarm was raised.

**Found by** a tester of [R8's fix](r8-an-old-warden-never-catches-up.md), on real processes.

**Cause.** The warden forgot the mark of every disk that its state lacked, even if no agent had witnessed that state. A state from before the last rebuild lacks the present disk.

**Fix.** Marks are forgotten only on the word of a saved state. The rule of [W52](w52-lost-marks-are-taken-from-the-state.md) covers a warden that goes on to take a later state.
Since [marks are kept by bay](r8-an-old-warden-never-catches-up.md#the-marks), none is forgotten at all.

**Tests.** `RecentMarks.Outlive*` and `RecentMarks.AreNotErased*`.

**Cost.** None.
