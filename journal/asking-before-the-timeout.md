# A gateway asks before its timeout
Topic: The ledger and its gateways

A gateway asks its spare doors after its timeout, but within 2 s. Before its first answer, it goes by the usual wait that doors tell of in their greetings.

**Problem.** One timeout said both when to ask, and how slow the cluster is known to be. A new gateway's is a guess of 400 ms ([S1763](bugs/s1763-a-new-gateway-waits-at-a-silent-door.md)), and stalls stretch it to 16 s ([S1760](bugs/s1760-stalls-stretch-a-gateways-timeout.md)).
A question costs little, since [a door holds it](races-and-trials.md) while it would be no quicker.

## A new gateway
| Option | Outcome |
|---|---|
| Ask after 40 ms | Built. **Questions are not as cheap as we thought.** Idle doors invite a copy, and doors of 0.3.2 are asked again and again. `QuickestDoor.*` had 1.068 messages a request against its limit of 1.03, and `Storms.*` 1.28 against 1.25 |
| Go by the doors' distance | On paper. It says nothing of slow disks, and most gateways have one door that is near |
| Ask each door for its wait on connecting | On paper. f more messages for each gateway |
| **The greeting tells the usual wait** | Chosen. It costs 8 bytes. The shortest counts, so a liar cannot put the questions off. But [it can win the early race](bugs/s1970-a-false-usual-wait-wins-a-race.md) |

## After stalls
| Option | Outcome |
|---|---|
| Cap the timeout itself | On paper. Doors of 0.3.2 would get f copies of every request in a deep overload |
| Believe the wait that doors tell at the end of a race | On paper. A door remembers a stall for a second, and one liar among the spares would have most gateways race every request |
| A standing question: "tell me when you are quick again" | On paper. One message for each slow spell, but a new kind, and the same liar |
| **Ask after 2 s at the latest** | Chosen. While answers take over 2 s, it costs f questions in 4 s |

After five stalls of 0.5 to 5 s, a simulated request waited 9.05 s at a silent door. Now it waits under 2.1.

## Two smaller changes to races
- **What the loser holds moves as soon as a spare door has answered in time.** It used to wait for the race's end, which only judges the other doors. With answers of 100 ms, the longest wait at a door that fell silent was 568 ms, and is now under 495.
- **After the answer, a door gets a copy only if it was quicker than that answer.** We compared its wait with the request's age, which went on growing, so almost every door qualified in the end.
  With a latency that keeps changing, `Storms.*` had 0.044 such copies for each payment, and now has 0.015. That figure includes the other changes of this page and [of gathering](when-a-gateway-holds-calls-back.md).
