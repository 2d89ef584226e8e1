# One debt for each leader

Topic: Ordering

A replica charges a leader for each moment in which it is overdue, and forgives that at a rate which follows the other seats' stalls. A leader in arrears is reminded of each certificate at once,
so the bound is one delay in place of two. [The protocol](../docs/internals/protocol.md#a-leaders-debt) has the rules.

## The problem
In [the national run](national-run.md), about 360 views began in 20 minutes, as many under honest leaders as under hostile ones. A leader could overrun its bound by 70 ms, and needed 14 s to earn that back.
One stall of a host spent it all. Since f hostile seats always complain, one honest complaint is enough, and each change brought the lead nearer to a hostile seat.

## Method
`keelhold-national` runs the real replicas, doors, witnesses and wardens in the simulator: seven seats on four sites, 10 to 30 ms apart, with syncs of 1.6 ms. Each honest host stalls for 20 to 100 ms, on average every 5 s (*light*)
or 1.5 s (*heavy*). Those rates are guesses, since the real ones were not recorded. There is no processor time, hedging or congestion control. The *floor* is six messages and two syncs through the same stalls.
Times are in ms. Each figure is one run, unless it says otherwise.

## The first prototype
It charged the time overdue alone, repaid at 0.1 ms plus the jitter, and also chose the deputy by its own votes. Three seeds of 60 s, with two handovers each: p50 / p99 / p99.9, and honest leaders deposed in all three.

| Stalls, hostile seats | Floor | 7164d066 | Deposed | Prototype | Deposed |
|---|---|---|---|---|---|
| Light, none | 41 / 90 / 128 | 51 / 108 / 138 | 4 | 52 / 106 / 141 | 0 |
| Light, silent | 53 / 129 / 156 | 76 / 151 / 194 | 0 | 69 / 145 / 185 | 0 |
| Light, complaining | 53 / 129 / 156 | 66 / 165 / 405 | 6 | 66 / 142 / 180 | 0 |
| The same, with 1% loss | | 121 / 285 / 623 | 9 | 123 / 196 / 236 | 0 |
| Heavy, none | 41 / 114 / 140 | 53 / 132 / 174 | 17 | 52 / 130 / 168 | 0 |
| Heavy, silent | 63 / 156 / 205 | 76 / 184 / 239 | 3 | 73 / 182 / 231 | 0 |
| Heavy, complaining | 63 / 156 / 205 | 73 / 283 / 528 | 23 | 70 / 181 / 231 | 0 |

| Each part's gain: heavy stalls, complaining seats, two seeds | p99 | p99.9 | Deposed |
|---|---|---|---|
| 7164d066 | 333, 283 | 600, 528 | 10, 7 |
| Debts alone | 316, 392 | 757, 861 | 0, 0 |
| And the shorter bound | 277, 354 | 700, 787 | 0, 0 |
| And a deputy that is not hostile | 181, 181 | 233, 225 | 0, 0 |
| All but the jitter | 213, 209 | 515, 477 | 3, 3 |

So debts keep honest leaders, but make the tail worse if handovers walk the lead into hostile seats. [Who succeeds a leader](../docs/internals/succession.md) is a decision of its own, and no figure here includes it.
A change of leader costs little in itself: seventeen with nobody hostile left p99 within 2 ms.

## What we changed in it
| The prototype | What was wrong | Now |
|---|---|---|
| Charged d for a moment overdue by d | A leader could be 10 ms late for a hundredth of the time, and always 2 ms late for seconds (calculated) | A fee of 20 ms on top |
| Charged at its polls, 2 ms apart | Lateness of under 2 ms was free (read in the code) | Charges up to the proposal's arrival |
| Capped each charge after the follower's own pause | The clocks still ran through the pause | They skip it |
| Capped the allowance at a stall of 250 ms | With each replica stalled for 90 ms in 400, the debt outran the cap (calculated) | No cap, but any stall of 300 ms spends it |
| Repaid one jitter, with 20 s of credit | With the fee, a Monte Carlo model of the debt lost 1.3 leaders in 20 minutes of light stalls. Twice the jitter lost 0.02. Pings that keep step with stalls saw only 60% of them, and `BusyMachines` still failed | Twice the jitter, and 30 s |
| Took one reminder into a block | With the fee, hidden lanes deposed the leader: p99 340 | All that fit in a proof: nobody deposed, p99 88 |
| Cut a proof that was too long | Followers could not have justified the block (read in the code) | The table and the reminders then take turns |
| Held the leader to each certificate | The next reminder replaces the last, so a withdrawn summary could leave a tip owed and never shown | It owes what the last reminder shows. Followers keep no certificates |
| Doubled the bound when f+1 seats were deposed, for any reason | Roll calls and lost links counted, and a doubled bound is a slow leader's gain | Only debts count, and only the time for a decision doubles |

**A new leader's first second.** A smaller allowance for it was rejected on paper: in an overload each new leader stalls twice in that second, and the lead would never settle. Its longest stall is 120 ms instead.
Seats that vote until they lead, and then stop, cost a longest wait of 503 in heavy stalls (`--lurk`). The prototype's was put at 800, and 7164d066's is 438 without stalls. The limit's own gain was not measured.

**A wrong guess.** We expected a debt that outlasts epochs to stop leaders in relay. But epochs of 27 ms cut their stall into pieces, and pieces are cheap: a payment waited 514 ms, against the test's 500.
In the first second each ms now costs as much as in a stall of 110.

With all that, six runs of 40 s beside complaining seats deposed nobody: heavy stalls (p99 173 to 180), light stalls with 1% loss (189), and heavy stalls with loss (223). Four of them were before the last changes to the allowance.

## The bound
An honest leader needs a round trip and a gap between blocks to answer a reminder. A hostile one may take that long for everything. The hostile seats are 0 and 1, and the leader is at the site given.

| The slowest leader that kept its place for 5 to 8 s: how late, and p99 | Site 0 | Site 1 | Site 2 |
|---|---|---|---|
| The same seats silent, under an honest leader | 75 | 84 | 84 |
| 7164d066 | 50: 132 | 65: 145 | 65: 146 |
| 1.4 delays | 41: 124 | at least 44: 123 | at least 44: 123 |
| **9/8 of a delay** | 35: 117 | at least 42: 120 | 44: 123 |
| So it adds, before and after | 57, **42** | 61, **36** | 63, **39** |

    build/bin/keelhold-national --attack slow --hostile 0,1 --first-site 0 --hold 35 --seconds 5

We searched in steps of 2 to 5 ms. Pauses on top of that, of 20 to 40 ms every few seconds, cost the attacker its place under both rules.
With light stalls, silent seats give a p99 of 147. A leader 38 ms late gave 184, and 192 if it also stopped for 120 ms every 7 s. That is not the most that it could spend. Under 7164d066 our attackers overstepped, and p99 was 188.

On real processes, `slow-leader` is deposed within a second at the whole reported bound, and keeps its place at nine tenths. With seven seats, disks in memory and 10,000 payments a second, it then gave a p50 of 17.7, 17.9 and 18.4, against 19.5 under 7164d066. Without it the p50 is about 10.

With exactly one delay a slow leader gained about 4 ms less, but hidden lanes left almost no margin. 1.4 delays did not save [a leader at the furthest site](bugs/s1380-hidden-lanes-depose-a-far-leader.md), and 1.5 did in the one case tried.

## What reminders cost
In the simulator, followers send none in calm, 40 to 100 a second in all under heavy stalls, 160 to 200 with 1% loss, and 300 to 800 beside hidden lanes or a slow leader. Each takes up to six signature checks.
On real processes, with seven seats at 10,000 payments a second on 12 cores of a busy machine, honest replicas used:

| Cores | 7164d066 | Debts |
|---|---|---|
| No attack | 3.4 | 3.4 |
| `starve` | 2.5, 2.5, 2.5 | 2.5, 2.6, 2.5, 2.6 |
| `slow-leader`, late enough to be in arrears | 2.5, 2.4 | 2.6, 2.6, 2.6, 2.6 |

So they cost at most about 5%. With the disks shared, p99 in those runs ranged from 35 to 520 with debts, and from 39 to 176 before. We did not trace the stalls; none came with disks in memory.

## Beside 7164d066
No message changed. Four seats, two of each release, led in turn for 10 s each under load. On two overloaded cores no leader was deposed. On twelve, an old leader was deposed once, and the logs were not kept.
Old followers still have only the grace, so stalls can depose any leader until they are rebuilt.

## Rivals
These were argued, from memory and abstracts.

| Design | Why not |
|---|---|
| A longer grace | A hostile leader gets as much, however steady the hosts are |
| Aardvark, RBFT: compare with other leaders | Hostile followers make honest leaders look slow, and so set the standard. RBFT also multiplies the votes by f+1 |
| AWARE: place the leader by measured delays | Worth perhaps 10 ms, and the measurements can be faked |
| Simplex, Mysticeti: rotating leaders | Hostile seats then lead 2/7 of the blocks, far above 1% |
| A longer bound for the lanes of only f seats | A slow leader then delays f honest doors, which is as bad for p99 |
