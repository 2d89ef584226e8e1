# T3: Commands in the guides fail as written

**Found by** running the tests and the guides at commit cfc5235.

| How it showed | Cause | Fix |
|---|---|---|
| `fund` and `open-accounts` refused `--serial` with `--propose` | `--serial` always needed `--reference` | Only asking again needs it. Without it that would be another order, which is told that it did nothing |
| `set-time` refused the flags that it had just printed | It left out `--not-before` | It prints that too |
| A warden's replacement could not be withdrawn on the machine that proposed it | The withdrawal took the abandoned motion's key | That key is set aside as `key.abandoned`, and a new one is made |
| Step 6 of installing.md failed without `keys/console` | The step did not say on which machine to run it | It does now |

**Tests.** `test_operators_commands_fail_as_written.py`.

A key that root makes for a systemd unit that has already run is [T4](t4-a-unit-cannot-read-roots-key.md).
