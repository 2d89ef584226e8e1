# S21: A door's bare openings depose honest leaders

**How it showed.** The backstop of [S1](s1-a-two-faced-leader-stops-all-payments.md) caused it. With 40 ms or more between seats, one hostile door, and no hostile seat, had honest leaders deposed.
It opened run after run, each as the last was executed, and completed no batch in any.

**Found by** a developer or a reviewer, during the work on earlier fixes. Which of them was not recorded.

**Cause.** The bare opening of a run was owed like a batch, but its execution ends no wait. So the waits for a string of them added up to a late lane.

**Fix.** A bare opening holds no request, and is not owed.

**Tests.** `BareOpenings.*`.

**Cost.** None.
