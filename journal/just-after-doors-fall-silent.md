# Just after doors fall silent
Topic: The ledger and its gateways

A door's wait stops growing when its oldest request is answered ([S1971](bugs/s1971-a-busy-door-overstates-its-wait.md)). Gateways ask no sooner than before, and doors look at no more questions.

**Problem.** [At peak beside two silent seats](the-second-national-run.md#at-peak-on-one-machine-beside-the-last-release), p99 was 295 ms where 7164d066 had 190. There were four suspects.

## Telling them apart
That command ran for 10 s on a 32-core AMD EPYC, with one compilation and a trace of every race. Answers were not checked, and the host withheld up to 0.12 cores.
The 7,500th slowest row is what p99 would be in 25 s, if the other 15 s were calm. Times are in ms, and each figure is one run. Ages are medians, of the requests that met a silent door first.

| | Age at the question | At the copy | Rows over 300 ms | The 7,500th slowest | Messages a row |
|---|---|---|---|---|---|
| 7164d066 | | | 3,807; 4,158 | 180; 202 | 1.13; 1.13 |
| Before | 219; 217 | 259 to 342; 266 to 336 | 7,374; 6,665 | 289; 230 | 1.09; 1.09 |
| **S1971 fixed** | 213; 216 | 235; 239 | 6,005; 5,907 | 202; 193 | 1.09; 1.09 |
| And only the doors are silent | 219 | 241 | 5,930 | 172 | 1.08 |
| And 1,000 questions to a round | 225 | 249 | 6,505 | 221 | 1.09 |
| And asking one usual latency before the timeout | 130 | 160 | 1,822 | 202 | 1.24 |
| The last two together | 126; 129 | 170; 163 | 3,607; 2,611 | 221; 221 | 1.26; 1.28 |
| A timeout of 1.75 latencies and 20 ms, with 1,000 to a round | 158 | 182 | 2,974 | 208 | 1.10 |

- **S1971 was the one fault.** It cost 30 to 100 ms at the median, and up to 180 in the slowest tenth. The copy now follows the question by a round trip.
- **The 100 questions to a round cost nothing** that shows.
- **Gateways ask after about 215 ms,** and not the 320 that we had guessed. Asking earlier made seven times the races.
- **No leader stalls at the attack.** In both releases seat 1 leads from a roll call at the start. The second change comes about 4 s after the attack, when silent seat 2 is passed over as the stand-in. It took 16 to 20 ms.
- **We had missed a fifth cause.** Gateways prefer near doors, and the hostile seats 0 and 2 are near. So 43 to 45% of the first rows are late, against 28% in 7164d066, which chose by a hash. They come to almost 1% of a run of 25 s, so its p99 is at the mercy of any other stall.

## The whole run
These ran in turn for 25 s, and every answer was checked. The host was less quiet than for the earlier figures, and the cores that it withheld are in brackets.

| `silent`, ms | p50 | p99 | p99.9 | p99 from second 5 to 10 |
|---|---|---|---|---|
| 7164d066 | 109, 131, 123 | 262 (0.15), 283 (0.06), 260 (0.27) | 532, 606, 573 | 448, 517, 481 |
| **S1971 fixed** | 112, 111, 116 | 244 (0.53), 229 (0.04), 270 (0.84) | 426, 422, 446 | 381, 394, 389 |
| And [a timeout of two latencies and 30 ms](alternatives/a-shorter-timeout.patch) | 111, 111, 112 | 238 (0.20), 227 (0.02), 246 (0.43) | 414, 430, 418 | 360, 382, 368 |

So the two releases are now about level. Neither reached the 190 that 7164d066 had on the quieter host.

**The shorter timeout was not taken.** Its gain is within the noise, and under `flood-carefully` its p99 was 414 (0.02), 557 (1.8) and 3,080 (4.1), where the earlier runs had 287 to 401.
With 1.75 latencies, `Storms.NorDoesALatencyThatKeepsChanging` had 1.27 messages a payment against its limit of 1.25.

**Not shown.** The fix alone ran under `flood-carefully` only once, for 10 s: the 7,500th slowest row took 231 ms, with 1.09 messages a row.
