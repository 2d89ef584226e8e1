# One job for a class, and a compile error for a new kind

Topic: Checking and measuring

`Replica` and `Ingress` are split by job, joining is a variant that only moves forward, and a new kind of entry, operation or outcome fails to compile until it is handled.
No behaviour changed.

## The problem
At 607c68a6 `Replica` had 47 members and 828 lines in three files, for six jobs. The files were separate, but any function could touch any member. Joining was 13 loose fields,
and nothing in the folder asserted anything: that an unfit replica never votes followed from several flags that different functions set and tested.
`Ingress` had 708 lines. It knew who its callers were and who paid, tracked the replicas, passed queries on, drained, and took requests into its lane.
Saving votes on other hosts, lower latency and a new way to keep history all had to change these two classes.

The ledger was about to gain kinds of entries. To see what that would break, we added an entry kind, an operation and an outcome, and compiled the 19 source files that tell kinds apart and matter most.
**Seventeen compiled without a warning**, and were then wrong:

| Where | What a new kind became |
|---|---|
| `Replay::follow` | A revocation, since that was the last branch |
| `is_verdict` | No verdict. It was `<= insufficient_funds`, and a stored enum can only grow at its end |
| Fencing, the full door, repeated verdicts, recovery, the gateway's router | A read, since each asked `holds_alternative<Transfer>` for itself |
| The indexes of the tail and of segments | An entry whose id cannot be looked up |
| Net positions, statements, the audit's export | An entry that moves no money |
| The two tables of names | An empty name, since an array may have fewer initializers than elements |

## The split
| Was | Is |
|---|---|
| `Replica` | `Joining`, `CheckpointFetcher`, `CommitPipeline`, `ProbeServer`, and a `Replica` that connects them, dispatches and reports |
| `Ingress` | `Clients`, `ReplicaDirectory`, `QueryProxy`, and an `Ingress` that takes requests in and answers them |

The plan had two classes fewer. Fetching a checkpoint looked like a stage of joining, but a replica that has long been voting does it too when it falls behind, so it cannot be in the variant.
The list of replicas looked like part of `Ingress`, but `Clients` and `QueryProxy` both read it, and would have had to point back at their owner.

Joining and the pipeline need each other: joining gives the pipeline a state, and after each block the pipeline must let joining restore votes and start a new log file. We weighed three ways, and built the last:

| Option | Why not, or why |
|---|---|
| One struct with all of the replica's parts, passed to each class | The shortest, but every class could still touch everything |
| The pipeline returns after each block, and `Replica` loops | One poll executes up to 16 blocks, with batches and votes between them. That loop is the pipeline |
| Each class lists the parts that it uses, and the pipeline calls an `Owner` with three methods | Chosen. It costs some lines of references, and the pipeline knows nothing of joining |

The stages are `Unread`, `Restoring`, `Recalling`, `CatchingUp`, `Joined` and `Unfit`. Each holds only its own data. `Joining::enter` asserts that a stage never goes back, that none follows `Joined`,
and that the replica is not yet voting. We first took votes that wait for their state to be independent of doubt about the log, since they were separate flags. They are not: peers' answers were ignored until the votes were restored,
so the two are consecutive stages.

One assertion was wrong, and was moved before it ran. "The executed block has the state's height" was first placed where replayed blocks pass too. Those come from the disk, which is untrusted input and must never trip an assertion.

## How we know that nothing changed
The simulator is deterministic, and prints what every process logs, with its time. Seeds 1 to 27 printed the same log before and after the split of `Replica`, line for line,
and seeds 28 to 60 after both splits. With the checks for new kinds too, seeds 1 to 16 gave the same log and the same hash of the whole trace. That is a far sharper test than passing: a message sent in another order changes the rest of the run.
All 503 scenarios passed after the first split.

Forty-two mutants lay in code that moved or was reworded. Those whose lines were unchanged were found again by their content. The others were rewritten for the variant, and keep their killers.

## New kinds
| Option | Why not, or why |
|---|---|
| A switch at each of some 60 places | Most ask the same few questions, and 60 lists of kinds would be answered by rote |
| A `static_assert` on the number of kinds beside each | It is fixed by changing a number |
| A few questions beside the enum, each a switch with no default, and a switch wherever the kinds are treated one by one | Chosen |

The questions are `decides_id`, `is_operators_order`, `is_gateways_payment`, `JournalEntry::moves_money_in` and `is_verdict`. For operations there is `payment_in`, a visit that names every alternative.
It returns a `Transfer`, so an operation that pays in another way must change that type, and then every caller fails too. A `static_assert` beside each switch of names fails if `highest()` is not the last value; otherwise the codec would refuse the new one.

With the same three kinds added, all 19 files now fail, and the errors name 15 lines. (`Reenactment` and `Ledger::execute` were the two that failed before.)

## What is left
- `RecentVerdicts` and `Reenactment` assume that an operation which pays makes exactly one entry. No type says so; the comment on `payment_in` does. An assertion on consecutive positions was not added, since the unit tests of `RecentVerdicts` make up their positions.
- Code that wants one particular kind, such as an opening, still compares with it. That stays right when a kind is added.
- `gateway_named_by` in the state machine names the two operators' actions that change a gateway, and would pass over a third. A new action does fail to compile in the ledger.
- The simulator's and the checker's own statements of the rules were not changed.
