# T442: Three tests depend on a race

None of them had found a bug in the system. Each still has all its assertions.

| Test | How it showed | Cause | Now |
|---|---|---|---|
| `test_f_hostile_seats_gain_nothing[equivocate-4-leader]` | Once in CI, the attacker never proposed two blocks | Its first act was a false vote, which convicted it. Each successor voted falsely too, and so was deposed the moment that it led | The attack ends, the lead is brought back to that seat, and the attack begins anew |
| `test_junk_over_an_object_is_repaired_*` | Once in CI, the vault halted for its checker, and did not name the bucket's process | The checker uses that process too, and ended first | The successor's process is killed too, until a vault names it |
| `test_runs_that_are_killed_or_race_*` | Found by reading | It waited for an exact count of rows, which a run skips if the one before was killed late | It waits for at least that count |
