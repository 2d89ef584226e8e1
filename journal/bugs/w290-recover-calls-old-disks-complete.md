# W290: `recover` calls rolled-back disks complete

**How it showed.** Five of seven replicas' disks were rolled back during a blackout, and `recover` ran before any replica did. It found six intact logs, said Complete, and **lacked a confirmed transfer.**

**Found by** the simulator's recovery drills, at seed 596. The drill was first told to excuse such disks, since the guide excluded them. A reviewer pointed out that the cluster itself now survives them, so an operator would not expect this of `recover`.

**Cause.** A log that is cleanly rolled back looks like that of a seat which lagged. A replica learns better from its witnesses when it resumes, and `recover` read none.

**Fix.** `recover` joins the witnesses' copies with each log, as a replica does. Their locks are the seat's locks, and a lock at height h shows that block h - 8 was decided. A block that cannot be executed then makes the seat not intact.
It says Complete only of logs for which it has read all witnesses but one. Copies from before a seat's oldest surviving log are passed over: witnesses keep those of wiped replicas, which a moving attacker may have written in every seat.

Two other cures were weighed. To call a log rolled back whenever a witness is ahead of it would fail after most power cuts, since the three writes run at once. To read witnesses only when they are given would leave the false claim to whoever follows the old guide.

**Tests.** `SalvagesOfUnstartedOldDisks.*`, `test_recover_does_not_call_old_disks_complete`, and the drills, which now also recover with the witnesses, and excuse no rollback where the result is Complete. Mutants `recover-*witness*`.

**Cost.** On many machines the operators copy the `witness/` folders too. Without them the ledger is the same, but it is called NOT known, and a block that few seats locked may need `--accept-locks`.
More than f seats that are rolled back together with their witnesses still pass for complete. Nothing that is left could show it.
