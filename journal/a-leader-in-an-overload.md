# A leader in an overload

Topic: Ordering

**The problem.** On separate machines, seven honest seats were offered 120,000 payments a second, and three of them lost half their cores to other tenants. There were 22 views in 90 s, and each change cost seconds without an answer.

**What the logs showed.** The three starved seats led 9 of those views, and most lost them within a second, for `late_proposal`. That is right: they were behind.
The four sound seats lost theirs mostly for `undecided_block` and `late_execution`, after 1 to 12 s. Every quorum needs one starved seat, so their blocks waited for it. Each such change led on towards the starved seats again.
We first took the quick depositions for the fault, and supposed that each leader inherited a backlog.

The measured delay did not help, presumably because a seat that is short of batches still answers pings. The timeouts double only after f+1 leaders have been deposed, and the doubling lapses.

**The decision.** A leader answers only for what it has power over. Once f+1 seats have prepared a block, the others adopt it, whatever the leader does. So while the oldest block is in that state, both loose timers run at a sixteenth of their speed.
[The protocol](../docs/internals/protocol.md#slow-seats) has the rule.

- **They do not stop.** A restarted seat that can vote only in another view, beside f hostile seats that claim to be content, looks just like a slow one. And the backstop stays a bound that no flaw in the votes can lift.
- **They run at full speed when a change may help:** a seat wishes for one, and the rest that are present are no quorum. A restarted seat knows that it is barred, so it wishes in the usual time.
- **The bound on proposals is untouched,** so an overload lets no leader censor, and a slow leader gains nothing. It kept its place at the same lateness as before, at three sites.
- **With spare seats it takes f+k+1 preparers.** The first version took f+1. Those can be a hostile leader and a seat that is down, who alone have a batch. That was found by reading, and no test shows it.

| Simulated | Before | After |
|---|---|---|
| Three of seven seats get their batches 900 ms late, for 8 s | Leaders are deposed, with either half of the rule missing | None |
| One does, beside two hostile seats that complain and never vote | The same | None |
| [A near seat never votes](bugs/s27-a-mute-near-seat-changes-leaders.md), and the fourth is far off | 16 changes at 75 ms | None at 150 ms, in 4 s |

The last row made the doubling of the decision's timeout needless, so it is deleted. The rule has not met the separate machines.

| Rival | Why not |
|---|---|
| Add each seat's own backlog to the delay | The delay also sets the bound on proposals and the lanes' credit. A hostile leader can make followers lag, and more credit makes the backlog longer |
| Time out by recent decisions, as TCP does by round trips | A leader can lengthen what f honest followers measure, a little more each time |
| Start the clock once a quorum lists the block's batches | It misses seats that are slow to execute, and the backstop's lanes still wait behind other lanes' batches |
| Double sooner, or further | Each doubling still costs f+1 leaders |

**What is left.** A starved leader is still deposed, as it should be. So is a sound one whose execution falls two blocks behind its followers', and one whose blocks wait for over 4 s.
