# Ordering on slots of the clock

Topic: Ordering

**The problem.** At 30,000 requests a second, a batch waited 3.5 ms at four seats and 6.5 ms at seven between its arrival and its proposal. Most of the cost was for each block, and not for each request:
89, 319 and 1,172 messages at 4, 7 and 13 seats, and 249, 792 and 1,648 context switches. Doors cut their batches when their replica told them of a proposal, and six timers covered the cases in which it did not.

**Tried on prototypes,** on 32 cores with one disk, for 5 s without faults. Times are p50 / p99 in ms. Seven seats had one run each.

| Change | 4 seats | 7 seats | Kept |
|---|---|---|---|
| None | 9.3 / 15.6 | 19.2 / 35.8 | |
| Timers at half or less | 9.0 / 14.9, on 3.3 more cores | 21.5 / 43.5 | No |
| Votes through a collector | | 22.0 / 39.9 | No |
| Unsigned prepares and summaries (unsafe) | 6.9 / 14.2 | 14.9 / 38.4 | No |
| Sockets and signature checks on the voting thread | 7.0 / 12.9 | 16.9 / 32.5 | Yes |
| Slots, with uncertified tips and one sync (unsafe) | 6.0 / 10.6 | 11.7 / 22.3 | The slots |

With stand-ins for a safe protocol, slots of 1.5 ms gave 7.5 / 15.2 at four seats, and 2.5 ms gave 6.9 / 12.7. At seven, 2.5 ms gave 12.0 / 23.0 and 4 ms gave 11.4 / 22.3.
On another processor, 2 ms beat 2.5 at four seats (5.3 / 10.8 against 6.3 / 12.5), and 3.2 ms was no worse than 4 at seven. Honest leaders were deposed in many of those runs, and nobody could tell by which rule. So each suspicion now names its reason.

**The choice.** A slot is f+1 ms. A first try with 3.5 ms at seven seats broke the door's own limit of 10 ms in `Fairness.NobodyIsRefusedOrKeptWaitingAtPeak`.

- **A lone request waits for no slot at its door.** With one batch a slot for every door, about one request in eight at 700 a second would wait once at the door and again at the replica (by arithmetic). So only a steady lane keeps to the slots.
- **Nor does bulk.** A member's quota holds three large requests, so each wait for a slot slowed a payroll: 2.5 s in place of under 2.2 in `Fairness.APayrollTakesWhatOthersLeave`.
- **The leader has no slots of its own.** It proposes when a batch of a new slot is proved. A batch that missed its block goes with the next, or after a slot and a quarter.
  At first it also made a block for such a remainder, half a slot later. That is the likely cause of 1.4 more cores at four seats. A leader that may propose once in each slot of the clock has a stable bad phase: after one late block,
  it proposes each slot's batches at the start of the next. That was argued, and not built.

Timed through rebuilds, these slots were too short for a shared disk. They now [double while the delay is long](the-ordering-path.md#longer-slots).
